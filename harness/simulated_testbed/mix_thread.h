#pragma once

#include <deque>

#include "base/mix_loop.h"
#include "harness/load/slow_cpu.h"
#include "harness/simulator/simulation.h"

namespace cuckoo::simulator {

/// A process of its own, on the mixer's host and clock, so that it can hang alone. Its work takes
/// no time unless `cpu_load` is set. Datagrams then wait in a bounded queue, which the thread reads
/// before each poll as platform::MixThread does.
class MixThread final : public DatagramSender {
 public:
  MixThread(Simulation& simulation, const Process& mixer_process);

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override;
  void poll_loop();

  Process& process;
  Socket socket;
  MixLoop* loop = nullptr;
  /// Of a slow_cpu fault.
  double cpu_load = 0;

 private:
  struct QueuedDatagram {
    Time arrival_time;
    SocketAddress source;
    std::vector<uint8_t> bytes;
  };

  void receive_datagram(const SocketAddress& source, ByteSpan datagram);
  /// `batch_count` batches have been read since the last poll.
  void read_queue(int batch_count);
  void run_poll();
  /// Lets `busy_time_` pass, sends `unsent_datagrams_`, and calls `continuation`.
  void finish_work(std::function<void()> continuation);

  std::deque<QueuedDatagram> receive_queue_;
  load::SlowCpu slow_cpu_;
  /// The CPU time charged since the last poll, and the datagrams that leave once it has passed.
  Duration busy_time_{};
  std::vector<std::pair<SocketAddress, std::vector<uint8_t>>> unsent_datagrams_;
};

}  // namespace cuckoo::simulator
