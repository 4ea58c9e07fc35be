#pragma once

#include "mixer/room/hosted_room.h"

namespace cuckoo::mixer {

/// The planned transfer of a room from its primary to a standby: in a drain of the mixer, or in a
/// move off a thread that is above its capacity.
class RoomHandover {
 public:
  explicit RoomHandover(HostedRoom& room) : room_(room) {}

  void set_moving(bool is_moving) { is_moving_ = is_moving; }
  /// `target_id` is 0 if there is none. `lacks_target` means that every peer is at its seat limit,
  /// so the room stays for now.
  void set_target(uint32_t target_id, bool lacks_target = false);
  /// Gives the members time to open sessions with the target, if there is one.
  void start_preparation();
  /// Accounts for one maintenance round. Returns true if a move has timed out, and is cancelled.
  bool advance_handover(bool is_placement_pending);
  void cancel_handover();

  [[nodiscard]] bool is_moving() const { return is_moving_; }
  [[nodiscard]] bool is_draining() const { return context_.is_draining || is_moving_; }
  [[nodiscard]] uint32_t get_target_id() const { return target_id_; }
  /// True once the members are to leave this mixer.
  [[nodiscard]] bool is_prepared() const;
  /// True while the target is first in rank, and still has time to take over.
  [[nodiscard]] bool awaits_target() const;

 private:
  Detached check_target_sessions(bool is_placement_pending);

  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  bool is_moving_ = false;
  /// The standby chosen to take the room, and for how long it has been first in rank.
  uint32_t target_id_ = 0;
  Duration drain_time_{};
  bool lacks_target_ = false;
  /// The handover added its target to the placement, so members must first open sessions with it.
  bool is_target_new_ = false;
  /// The target last reported that a member of this mixer has not reached it.
  bool target_lacks_session_ = false;
  Duration session_wait_time_{};
};

}  // namespace cuckoo::mixer
