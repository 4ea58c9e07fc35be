#pragma once

#include "mixer/realtime/seat_table.h"

namespace cuckoo::mixer {

struct RoomContext;

/// Queues the frames of one room that its members' permits allow for the writer thread, and bounds
/// the frames that clients abandon there.
class FrameSaver {
 public:
  /// `applied_sequence` is that of the packet with `frame`.
  void save_frame(const RoomContext& room, Time arrival_time, MemberSession& session,
                  const protocol::UplinkFrame& frame, uint32_t applied_sequence);
  void confirm_saved(MemberSession& session, uint32_t serial) {
    session.save_window.mark_saved(serial);
    orphaned_frame_count_ = 0;
  }
  /// The client no longer needs any serial below `first_unsaved_serial`.
  void abandon_frames_before(MemberSession& session, uint32_t first_unsaved_serial) {
    orphaned_frame_count_ += session.save_window.skip_to(first_unsaved_serial);
  }
  /// `session` has lost its seat.
  void abandon_session(const MemberSession& session) {
    orphaned_frame_count_ += session.save_window.get_pending_count();
  }
  /// Makes the clients resend the frames that are accepted but not saved.
  void discard_unsaved_frames(const SeatTable& table);

 private:
  /// Frames left with the writer, outside any save window, since it last saved any of this room.
  size_t orphaned_frame_count_ = 0;
};

}  // namespace cuckoo::mixer
