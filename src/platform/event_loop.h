#pragma once

#include <memory>

#include "base/scheduler.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace cuckoo::platform {

/// Reads CLOCK_MONOTONIC, the clock of every EventLoop on this machine.
inline Time read_monotonic_clock() { return std::chrono::steady_clock::now(); }

/// A single-threaded event loop on the real clocks. Declare it before the objects that use it, so
/// that it is destroyed after them, and do not run it again once they are destroyed.
class EventLoop final : public Scheduler {
 public:
  EventLoop();
  ~EventLoop() override;

  [[nodiscard]] Time now() const override { return read_monotonic_clock(); }
  [[nodiscard]] WallTime get_wall_time() const override { return std::chrono::system_clock::now(); }
  void schedule_at(Time time, std::function<void()> callback) override;

  /// Runs callbacks until stop() is called.
  void run();

  /// Runs callbacks until `future` is ready, and returns its value. Not callable from a callback.
  template <typename T>
  T run_until_ready(Future<T> future) {
    while (!future.is_ready()) run_one_callback();
    return future.take_value();
  }

  /// Callable from any thread.
  void post_callback(std::function<void()> callback);
  /// Makes the current or next run() return. Callable from any thread.
  void stop();

  /// From now on, SIGINT and SIGTERM call `handler(signal_number)` instead of ending the process.
  /// So does the first SIGHUP, unless the process ignores that signal, as under nohup.
  void set_termination_handler(std::function<void(int)> handler);

  boost::asio::io_context& get_io_context();

 private:
  struct State;
  void run_one_callback();
  void wait_for_signal();

  std::unique_ptr<State> state_;
};

}  // namespace cuckoo::platform
