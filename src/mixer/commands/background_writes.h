#pragma once

#include <functional>

#include "mixer/commands/write_pacer.h"

namespace cuckoo::mixer {

/// Gives the writes that no caller waits for what commands leave of etcd and of the control thread.
///
/// A window limits the writes in flight. It grows while they commit within kTargetLatency, and
/// otherwise shrinks, down to the mixer's share of kMinClusterWindow. So the writes of a wave wait
/// here instead of in etcd, where they would delay every mixer's commands (journal/waves.md). Must
/// live as long as the event loop runs.
class BackgroundWrites {
 public:
  /// In the order of priority. The write that begins a seal also starts three by a store.
  /// A late seal is of a take that has waited for an absent singer.
  enum class Kind : uint8_t { kLateTakeSeal, kTakeFinish, kTakeSeal, kRoomDeletion };

  static constexpr Duration kTargetLatency = 200ms;
  /// Carries the peak's steady load if each commit takes 400 ms.
  static constexpr size_t kMinClusterWindow = 256;

  /// `count_mixers` returns those of the cluster.
  BackgroundWrites(Scheduler& scheduler, WritePacer& pacer, std::function<size_t()> count_mixers)
      : scheduler_(scheduler), pacer_(pacer), count_mixers_(std::move(count_mixers)) {}

  /// Calls `start_write` in its turn. That resolves with true if it has committed a write.
  Future<> run_write(Kind kind, std::function<Future<bool>()> start_write);

  /// After this time a write starts out of turn. A take's two leave 10 of the 30 s in which it is
  /// to be finished, or 3 after protocol::kSealGracePeriod.
  static constexpr Duration get_max_delay(Kind kind) {
    if (kind == Kind::kLateTakeSeal) return 2s;
    return kind == Kind::kTakeFinish ? 5s : kind == Kind::kTakeSeal ? 15s : 60s;
  }

 private:
  void resize_window(double change);

  Scheduler& scheduler_;
  WritePacer& pacer_;
  const std::function<size_t()> count_mixers_;
  double window_size_ = 1;
  Semaphore window_{scheduler_, 1};
};

}  // namespace cuckoo::mixer
