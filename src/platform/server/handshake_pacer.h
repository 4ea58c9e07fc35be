#pragma once

#include "platform/server/connection_table.h"
#include "platform/server/scheduling.h"

namespace cuckoo::platform {

/// Limits handshakes to a quarter of the CPU time of a thread that relays members' audio, whatever
/// one costs. Waiting clients take turns. It must live as long as the loop runs.
class HandshakePacer {
 public:
  using CpuClock = std::function<Duration()>;

  static constexpr size_t kMaxClientStepCount = 1024;
  static constexpr size_t kMaxStepCount = 8192;

  explicit HandshakePacer(
      Scheduler& scheduler, CpuClock cpu_clock = [] { return read_cpu_time(); })
      : scheduler_(scheduler), cpu_clock_(std::move(cpu_clock)) {}

  /// Runs `step` now or later. Returns false instead if too many steps are waiting.
  bool schedule_step(const SocketAddress& client, std::function<void()> step);

 private:
  Detached run_steps();

  Scheduler& scheduler_;
  const CpuClock cpu_clock_;
  std::map<ConnectionTable::ClientId, std::deque<std::function<void()>>> steps_;
  /// The keys of `steps_`, in the order of their next turns.
  std::deque<ConnectionTable::ClientId> turns_;
  size_t step_count_ = 0;
  bool is_running_ = false;
  /// When the steps so far are within the share.
  Time balanced_time_{};
};

}  // namespace cuckoo::platform
