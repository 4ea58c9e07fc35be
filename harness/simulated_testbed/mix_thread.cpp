#include "harness/simulated_testbed/mix_thread.h"

namespace cuckoo::simulator {
namespace {

// These are the values of platform::MixThread and platform::MediaSocket.
constexpr size_t kQueueCapacity = 8192;
constexpr size_t kBatchSize = 64;
constexpr int kMaxBatchesPerPoll = 32;
constexpr Duration kMaxReceiveAge = 500us;

}  // namespace

MixThread::MixThread(Simulation& simulation, const Process& mixer_process)
    : process(simulation.world.create_process(mixer_process.get_host(),
                                              mixer_process.get_clock_error())),
      socket(simulation.network, process, [this](const SocketAddress& source, ByteSpan datagram) {
        receive_datagram(source, datagram);
      }) {}

void MixThread::send_datagram(const SocketAddress& destination, ByteSpan datagram) {
  busy_time_ += slow_cpu_.charge_send(datagram.size());
  if (busy_time_ == Duration()) return socket.send_datagram(destination, datagram);
  unsent_datagrams_.emplace_back(destination, std::vector(datagram.begin(), datagram.end()));
}

void MixThread::receive_datagram(const SocketAddress& source, ByteSpan datagram) {
  if (cpu_load == 0 && receive_queue_.empty()) {
    busy_time_ += slow_cpu_.charge_receive();
    loop->receive_datagram(process.now(), source, datagram);
  } else if (receive_queue_.size() < kQueueCapacity) {
    receive_queue_.push_back({process.now(), source, {datagram.begin(), datagram.end()}});
  }
}

void MixThread::poll_loop() { read_queue(0); }

void MixThread::read_queue(int batch_count) {
  if (receive_queue_.empty() || batch_count == kMaxBatchesPerPoll) return run_poll();
  size_t datagram_count = 0;
  for (; datagram_count < kBatchSize && !receive_queue_.empty(); ++datagram_count) {
    const QueuedDatagram& datagram = receive_queue_.front();
    busy_time_ += slow_cpu_.charge_receive();
    loop->receive_datagram(datagram.arrival_time, datagram.source, datagram.bytes);
    receive_queue_.pop_front();
  }
  finish_work([=, this, start_time = process.now()] {
    const bool has_more =
        datagram_count == kBatchSize || process.now() - start_time > kMaxReceiveAge;
    has_more ? read_queue(batch_count + 1) : run_poll();
  });
}

void MixThread::run_poll() {
  const Time now = process.now();
  slow_cpu_.set_load(now, cpu_load);
  finish_work([this, next_poll_time = loop->poll(now)] {
    process.schedule_at(next_poll_time, [this, due_time = std::max(next_poll_time, process.now())] {
      if (process.now() < due_time + 1us) return poll_loop();
      // After a stall, a real thread reads its socket before it polls.
      process.schedule_after(0s, [this] { poll_loop(); });
    });
  });
}

void MixThread::finish_work(std::function<void()> continuation) {
  if (busy_time_ == Duration()) return continuation();
  process.schedule_after(std::exchange(busy_time_, {}),
                         [this, continuation = std::move(continuation),
                          datagrams = std::exchange(unsent_datagrams_, {})] {
                           for (const auto& [destination, datagram] : datagrams)
                             socket.send_datagram(destination, datagram);
                           continuation();
                         });
}

}  // namespace cuckoo::simulator
