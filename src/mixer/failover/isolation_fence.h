#pragma once

#include "mixer/room/hosted_room.h"

namespace cuckoo::mixer {

/// Keeps a mixer that may have been dropped unnoticed from serving a member who returns to it.
class IsolationFence {
 public:
  explicit IsolationFence(HostedRoom& room) : room_(room) {}

  /// Runs one maintenance round.
  void update_fence();
  /// Makes a primary give up the room if etcd names a later one, and otherwise lifts the fence.
  /// Fails if etcd does not answer.
  Future<Status> check_replacement();
  [[nodiscard]] bool is_fenced() const { return remaining_fence_time_ > Duration(); }

 private:
  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  Duration remaining_fence_time_{};
};

}  // namespace cuckoo::mixer
