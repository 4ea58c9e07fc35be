#pragma once

#include "client/session/frame_outbox.h"
#include "client/spool/spool.h"

namespace cuckoo::session {

/// Follows each take in which the member has a singer's seat until its frames and its declaration
/// are saved: by the mixers, through the outbox, or else by the spool's upload.
class TakeRecorder {
 public:
  /// The references must outlive it.
  TakeRecorder(const Scheduler& scheduler, spool::Spool& spool, FrameOutbox& outbox,
               spool::FrameObserver& observer, uint64_t instance_id);
  ~TakeRecorder();

  void set_upload_token(const std::string& upload_token);
  [[nodiscard]] const std::string& get_upload_token() const { return upload_token_; }
  /// Call before the first join, after set_upload_token(), so that the takes of that join are
  /// declared even if its grant never arrives.
  void prepare_join(const pb::RoomState& state);
  /// Call with each state of the room, to open the take that is recording.
  void follow_state(const pb::RoomState& state, MemberId member_id);
  /// Keeps `signed_proof` with its take if it covers this run. Call it after follow_state().
  void store_capture_proof(const std::string& signed_proof, const std::string& user_id);
  /// Declares the takes that began after the event `sequence` and before `end_sequence`, which the
  /// run will never see. Call it before follow_state() with a later state.
  void skip_events(uint32_t sequence, uint32_t end_sequence);

  /// True for a talk frame, and for a frame of an open take.
  [[nodiscard]] bool accepts_stamp(Stamp stamp) const;
  /// Requires accepts_stamp().
  void add_frame(const CapturedFrame& frame);
  /// All three require accepts_stamp(), and a recorded stamp.
  void add_unplayed_frame(Stamp stamp) { find_take(stamp.take_number)->add_unplayed_frame(); }
  void adjust_missed_frame_count(uint32_t take_number, int64_t count_change) {
    find_take(take_number)->adjust_missed_frame_count(count_change);
  }
  void add_unverified_frame(Stamp stamp) {
    find_take(stamp.take_number)->add_unverified_frame(stamp);
  }
  void require_timing_verification() { needs_timing_verification_ = true; }
  void mark_timing_verified(Stamp stamp);

  /// Declares the takes for which no frame can follow `min_capture_stamp`, and releases those that
  /// the mixers no longer write.
  void advance_takes(const pb::RoomState& state, Stamp min_capture_stamp);
  /// Declares every take, because no more frames will be added.
  void close_takes();
  /// Moves everything from the outbox to the upload.
  void release_takes();
  /// Moves the frames captured so far from `first_tick` on to the upload, once the mixers have
  /// saved the earlier ones.
  void upload_frames_from(Tick first_tick) { outbox_.mark_muted_frames(first_tick); }
  /// As SpooledTake::mark_muted_frames(), over all takes.
  void mark_muted_frames(size_t frame_count);
  /// Closes and releases every take. Unless the run has seen every event up to the end of its seat,
  /// the spool also declares the takes that it missed.
  void end_run(bool knows_every_take);

  [[nodiscard]] bool is_finished() const;
  /// Requires end_run().
  [[nodiscard]] bool are_missed_takes_declared() const;
  [[nodiscard]] size_t get_unsaved_count() const;
  void list_working_set(WorkingSet& working_set) const;

 private:
  [[nodiscard]] spool::SpooledTake* find_take(uint32_t take_number) const;
  void open_take(const pb::RoomState& state, uint32_t take_number);
  void release_muted_frames();
  void declare_take(spool::SpooledTake& take);
  void hold_seal(const pb::RoomState& state);

  const Scheduler& scheduler_;
  spool::Spool& spool_;
  FrameOutbox& outbox_;
  spool::FrameObserver& observer_;
  const uint64_t instance_id_;
  std::string upload_token_;
  uint32_t join_sequence_ = 0;
  uint32_t newest_take_number_ = 0;
  bool needs_timing_verification_ = false;
  /// Oldest first.
  std::vector<std::shared_ptr<spool::SpooledTake>> takes_;
  /// Null for a listener. It has no frames, so is_finished() does not wait for it.
  std::shared_ptr<spool::UnknownTakes> unknown_takes_;
  /// The spool's entries for skip_events(), and after end_run() `unknown_takes_` too.
  std::vector<std::shared_ptr<spool::UnknownTakes>> missed_takes_;
};

}  // namespace cuckoo::session
