#pragma once

#include "mixer/failover/fence_keeper.h"
#include "mixer/room/take_sealer.h"

namespace cuckoo::mixer {

/// Proposes the events that RoomTimeouts finds due. In a recovered room it first waits until the
/// members have arrived, or have had to leave the room's former mixers.
class TimeoutProposer {
 public:
  TimeoutProposer(HostedRoom& room, RoomTimeouts& timeouts, FenceKeeper& fence_keeper,
                  TakeSealer& sealer)
      : room_(room), timeouts_(timeouts), fence_keeper_(fence_keeper), sealer_(sealer) {}

  /// The room had lost all its mixers.
  void record_recovery();
  /// Belongs to each of the primary's maintenance rounds.
  void propose_due_events();
  void export_timers(pb::SyncRoomRequest& request) const;
  void import_timers(const pb::SyncRoomRequest& request);

  /// True while a member may still be with the mixers from which the room was recovered.
  [[nodiscard]] bool awaits_members() const;
  /// True until the first round after awaits_members().
  [[nodiscard]] bool is_recovering() const { return member_lease_end_ != RoomTime(); }
  /// True while the event that begins a seal waits for its turn in BackgroundWrites.
  [[nodiscard]] bool is_seal_queued() const { return is_seal_queued_; }

 private:
  [[nodiscard]] std::vector<pb::RoomEvent> list_due_events(const pb::RoomRecord& record) const;
  void queue_seal(bool is_late);
  /// Resolves with true if an event was due, and has committed.
  Future<bool> propose_due_event();
  [[nodiscard]] bool is_song_over() const;

  HostedRoom& room_;
  RoomTimeouts& timeouts_;
  FenceKeeper& fence_keeper_;
  TakeSealer& sealer_;
  RoomTime member_lease_end_;
  /// The proposals that the log has not answered yet.
  size_t pending_event_count_ = 0;
  bool is_seal_queued_ = false;
};

}  // namespace cuckoo::mixer
