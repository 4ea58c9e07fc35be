#pragma once

#include <atomic>

#include "harness/real_testbed/client_sockets.h"
#include "harness/real_testbed/timer_wheel.h"
#include "platform/event_loop.h"

namespace cuckoo::load {

/// An event loop for hundreds of clients. Each pass reads every socket and runs the timers that are
/// due, so neither a datagram nor a timer costs a wake-up of its own. The kernel's receive
/// timestamps and the client clock hide the interval between passes from the clients: it delays
/// only departures.
class PollingHost final : public ClientHost, private Scheduler {
 public:
  /// The host gives up once it is `max_backlog` behind.
  PollingHost(Duration interval, Duration max_backlog, const std::string& ca_file,
              std::optional<ClientNetworkPrefix> client_network = {});

  /// Does all work that is due, without blocking. Returns when to call it again.
  Time run_pass();

  /// True once the host has fallen so far behind that it gave up. Callable from any thread.
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }
  /// The host's first failure, if any.
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] int64_t get_sent_count() const { return sockets_.get_sent_count(); }

  platform::EventLoop& get_loop() { return loop_; }

  Scheduler& get_scheduler() override { return *this; }
  http::Client& get_http_client() override { return *http_client_; }
  std::unique_ptr<DatagramSender> open_socket(const WorkingSet& working_set,
                                              DatagramHandler handler) override;
  void post_callback(std::function<void()> callback) override {
    loop_.post_callback(std::move(callback));
  }
  [[nodiscard]] bool prefers_batches() const override { return true; }
  Time get_client_time() override { return timers_.get_time(); }
  void schedule_client_timer(TimerKind kind, Time time, std::function<void()> callback,
                             const WorkingSet& working_set) override;

 private:
  [[nodiscard]] Time now() const override { return loop_.now(); }
  [[nodiscard]] WallTime get_wall_time() const override { return loop_.get_wall_time(); }
  void schedule_at(Time time, std::function<void()> callback) override;
  void add_timer(TimerWheel& wheel, Time time, TimerWheel::Timer timer);
  /// Does nothing unless the departures last ran at least `min_age` ago.
  void run_departures(Duration min_age);

  Duration interval_;
  Duration max_backlog_;
  std::atomic<bool> is_overloaded_ = false;
  /// Carries the HTTP connections, and the timers beyond the wheels' horizon.
  platform::EventLoop loop_;
  Status status_;
  std::unique_ptr<http::Client> http_client_;
  ClientSockets sockets_;
  /// CLOCK_REALTIME, which the kernel's timestamps use, minus the monotonic clock.
  Duration wall_clock_offset_{};
  TimerWheel timers_{loop_.now()};
  TimerWheel departures_{loop_.now()};
  /// Timers that `loop_` has handed back, to be added to their wheels in the next pass.
  std::vector<std::tuple<TimerWheel*, Time, TimerWheel::Timer>> distant_timers_;
};

}  // namespace cuckoo::load
