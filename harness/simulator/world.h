#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/random.h"
#include "base/scheduler.h"
#include "harness/simulator/event_queue.h"

namespace cuckoo::simulator {

class World;

struct ClockError {
  Duration offset{};  ///< The monotonic clock's reading at true time 0.
  double skew_ppm = 0;
};

/// One run of a single-threaded program. A restart is a new Process with the same host name.
class Process final : public Scheduler {
 public:
  Process(World& world, std::string host, ClockError clock_error);

  [[nodiscard]] Time now() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  void schedule_at(Time time, std::function<void()> callback) override;
  /// `working_set` is what `callback` will touch, and must live as long as the world runs.
  void schedule_at_true_time(Time true_time, std::function<void()> callback,
                             const WorkingSet* working_set = nullptr);

  /// Destroys all pending callbacks, and with them the coroutines that wait on them. Peers see only
  /// silence. Destroy the program's objects afterwards. Not callable from its own callbacks.
  void kill();
  /// Like kill(), but the host stays up and refuses connections.
  void exit();
  /// Callbacks that become due while paused run, in order, after resume(). Clocks run on.
  void pause() { is_paused_ = true; }
  void resume();
  /// Like a pause of `duration`, which pause() and resume() neither lengthen nor end.
  void stall_for(Duration duration);
  void jump_wall_clock(Duration step) { wall_clock_offset_ += step; }

  [[nodiscard]] bool is_alive() const { return is_alive_; }
  [[nodiscard]] bool is_running() const { return is_alive_ && !is_paused_; }
  [[nodiscard]] bool has_exited() const { return has_exited_; }
  [[nodiscard]] ClockError get_clock_error() const { return clock_error_; }
  [[nodiscard]] const std::string& get_host() const { return host_; }

 private:
  friend class World;
  [[nodiscard]] Time to_local_time(Time true_time) const;
  void run_callback(uint32_t slot);

  World& world_;
  std::string host_;
  ClockError clock_error_;
  Duration wall_clock_offset_{};
  /// In true time.
  Time stall_end_time_ = Time::min();
  bool is_alive_ = true;
  bool is_paused_ = false;
  bool has_exited_ = false;
  std::vector<std::function<void()>> callbacks_;
  std::vector<uint32_t> free_slots_;
  std::vector<uint32_t> overdue_slots_;
};

/// Virtual time for any number of processes on one thread. A seed determines the whole run.
class World {
 public:
  explicit World(uint64_t seed = 1) : seed_(seed), random_(seed) {}
  ~World() { kill_all(); }
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  /// The process lives as long as the world. Its clock has a random offset and up to 30 ppm of
  /// skew.
  Process& create_process(std::string host);
  /// With `ClockError{}`, the process's clock is the true clock.
  Process& create_process(std::string host, ClockError clock_error);
  /// Call before destroying objects that suspended coroutines refer to from their destructors.
  void kill_all();

  /// Starts at 0.
  [[nodiscard]] Time get_true_time() const { return true_time_; }
  /// For the test that drives the world. No simulated component draws from it.
  Random& get_random() { return random_; }
  /// Returns a stream that depends only on the seed, `name` and the number of earlier calls with
  /// that `name`. A change in one component's draws thus leaves the others' as they were.
  SeededRandom create_random_stream(const std::string& name);

  void run_for(Duration duration);
  /// Evaluates `condition` after every callback. Returns false if `timeout` passes first.
  bool run_until(const std::function<bool()>& condition, Duration timeout = 60s);

  /// Runs until `future` is ready, and aborts if it is not within `timeout`.
  template <typename T>
  T wait_for(Future<T> future, Duration timeout = 60s) {
    CUCKOO_CHECK(run_until([&] { return future.is_ready(); }, timeout));
    return future.take_value();
  }

 private:
  friend class Process;
  void push_event(Time time, Process& process, uint32_t slot,
                  const WorkingSet* working_set = nullptr);
  /// Loads what the next events touch, in stages, while the current one runs.
  void prefetch_events() const;
  bool run_next_event(Time end_time);

  const uint64_t seed_;
  SeededRandom random_;
  std::map<std::string, uint64_t> stream_counts_;
  Time true_time_{};
  uint64_t event_count_ = 0;
  EventQueue events_;
  std::deque<Process> processes_;
};

}  // namespace cuckoo::simulator
