#pragma once

#include <atomic>

#include "harness/load/testbed.h"
#include "runtime/event_loop.h"
#include "runtime/files.h"

namespace cuckoo::load {

/// An event loop for thousands of clients. It wakes once per quantum, reads every socket and runs
/// the timers that are due, so neither a datagram nor a timer costs a wake-up of its own. The
/// kernel's receive timestamps keep arrival times exact.
class PollingHost final : public ClientHost, private Scheduler {
 public:
  /// The host gives up once it is `max_backlog` behind.
  PollingHost(Duration quantum, Duration max_backlog, const std::string& ca_file);

  /// Carries this host's HTTP connections and its distant timers. Run it to run the host.
  runtime::EventLoop& get_event_loop() { return loop_; }
  /// True once the host has fallen so far behind that it gave up. Callable from any thread.
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }
  /// The host's first failure, if any.
  [[nodiscard]] const Status& get_status() const { return status_; }

  /// Time spent on sockets and timers, per datagram sent.
  [[nodiscard]] Duration get_cost_per_datagram() const {
    return busy_time_ / std::max<int64_t>(sent_count_, 1);
  }

  Scheduler& get_scheduler() override { return *this; }
  http::Client& get_http_client() override { return *http_client_; }
  std::unique_ptr<DatagramSender> open_socket(DatagramHandler handler) override;
  void post_callback(std::function<void()> callback) override {
    loop_.post_callback(std::move(callback));
  }

 private:
  class Socket;
  using Callbacks = std::vector<std::function<void()>>;
  static constexpr int64_t kWheelSlotCount = 512;

  [[nodiscard]] Time now() const override { return loop_.now(); }
  [[nodiscard]] WallTime get_wall_time() const override { return loop_.get_wall_time(); }
  void schedule_at(Time time, std::function<void()> callback) override;
  void run_quantum();
  void receive_datagrams();

  Duration quantum_;
  Duration max_backlog_;
  std::atomic<bool> is_overloaded_ = false;
  runtime::EventLoop loop_;
  Status status_;
  std::unique_ptr<http::Client> http_client_;
  runtime::FileDescriptor epoll_;
  /// CLOCK_REALTIME, which the kernel's timestamps use, minus the monotonic clock.
  Duration wall_clock_offset_{};
  /// Slot N % kWheelSlotCount holds the timers that are due at N * quantum_.
  std::vector<Callbacks> wheel_{kWheelSlotCount};
  int64_t next_slot_;
  Duration busy_time_{};
  int64_t sent_count_ = 0;
};

}  // namespace cuckoo::load
