#pragma once

#include "base/working_set.h"
#include "client/spool/frame_observer.h"
#include "client/spool/frame_queue.h"
#include "client/spool/frame_totals.h"

namespace cuckoo::spool {

/// What one run of the app still owes the servers for one take: its declaration, and the frames
/// that are not saved yet. The mixers save both, unless they are released for upload.
class SpooledTake {
 public:
  /// `log` is null if the spool has no storage.
  SpooledTake(FrameTotals& totals, pb::SpoolCheckpoint checkpoint, std::shared_ptr<TakeLog> log);
  virtual ~SpooledTake() = default;

  /// Adds the frames of a log, notes the declared ones that it lacks, and releases all.
  /// Unless `is_end_known`, or `exit_slot` is that of the log's end, the take is never declared.
  void recover_frames(std::map<Stamp, std::string> payloads, bool is_end_known = true,
                      std::optional<uint32_t> exit_slot = {});

  virtual void set_observer(FrameObserver* observer) { observer_ = observer; }
  void set_upload_token(const std::string& upload_token);
  void set_capture_proof(const std::string& signed_proof);
  void set_token_rejected(bool is_rejected);

  /// Requires !is_closed(), and a stamp above all earlier ones.
  void add_frame(Stamp stamp, ByteSpan payload);
  /// Requires !is_closed(). See CaptureDeclaration::unplayed_frame_count.
  void add_unplayed_frame();
  /// Requires !is_closed(). See CaptureDeclaration::missed_frame_count.
  void adjust_missed_frame_count(int64_t count_change);
  /// All three require !is_closed(). See CaptureDeclaration::needs_timing_verification.
  void require_timing_verification();
  void add_verified_frame(Stamp stamp);
  void add_unverified_frame(Stamp stamp);
  /// Makes the declaration final.
  void close_take();
  /// A mixer has saved the frame, or with a declaration's stamp, the declaration.
  void mark_saved(Stamp stamp);
  /// The newest `frame_count` frames were captured after a mute or removal, so they are no loss,
  /// after a kill too. Returns how many of them the take holds.
  size_t mark_muted_frames(size_t frame_count);
  /// The mixers will not save the frames added so far, nor the declaration if the take is closed.
  void release_for_upload() { release_frames(frames_.get_end_stamp()); }
  /// The same for the frames before `end_stamp` only. The declaration waits for the later ones.
  void release_frames(Stamp end_stamp);

  [[nodiscard]] TakeId get_id() const { return {checkpoint_.room_id(), checkpoint_.take_number()}; }
  [[nodiscard]] const pb::SpoolCheckpoint& get_checkpoint() const { return checkpoint_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool is_recovered() const { return is_recovered_; }
  [[nodiscard]] bool has_released_frames() const { return frames_.has_released_frames(); }
  [[nodiscard]] bool is_released() const { return is_released_; }
  [[nodiscard]] bool is_finished() const {
    return is_closed_ && frames_.is_empty() && !needs_declaration() &&
           checkpoint_.missing_ranges().empty();
  }
  /// A later run needs nothing of the log.
  [[nodiscard]] bool is_removable() const {
    return is_finished() && checkpoint_.unlogged_take_numbers().empty() &&
           checkpoint_.unreported_loss_cause().empty();
  }
  [[nodiscard]] bool has_synced_log() const { return log_ && log_->has_synced_checkpoint(); }
  /// An error while a kill would lose frames of this run.
  [[nodiscard]] Status get_storage_status() const;
  [[nodiscard]] size_t get_unsaved_count() const { return frames_.get_unsaved_count(); }

  [[nodiscard]] bool needs_upload() const {
    return has_released_frames() || (is_released_ && frames_.is_empty() && !is_finished());
  }
  /// Requires needs_upload(). Has the oldest released frames, or after those the declaration, or
  /// after that the missing ranges.
  [[nodiscard]] virtual pb::UploadRequest make_upload(size_t max_frame_count) const;
  virtual void finish_upload(const pb::UploadRequest& request, const pb::UploadResponse& response);
  /// Gives up everything that `request` had, because the servers will never accept it.
  virtual void abandon_upload(const pb::UploadRequest& request, std::string_view cause);
  /// Tells the observer, once, that the servers do not find the take. The frames are kept.
  void report_not_found(const Error& error);

  /// See SpoolCheckpoint::unlogged_take_numbers.
  void set_unlogged_takes(const std::vector<uint32_t>& take_numbers);
  /// See SpoolCheckpoint::unreported_loss_cause.
  void set_unreported_loss(const std::string& cause, uint64_t lost_count);
  /// Does nothing if the log is up to date. Removes the log if is_removable().
  void write_checkpoint(WallTime now);
  /// Adds what the next frame will touch.
  void list_working_set(WorkingSet& working_set) const;

 protected:
  [[nodiscard]] FrameObserver* get_observer() const { return observer_; }
  [[nodiscard]] bool has_frames() const { return !frames_.is_empty(); }
  void set_take_number(uint32_t take_number);
  /// Closes the take, which then owes no declaration.
  void close_without_declaration();

 private:
  /// Without a declaration the stem stays incomplete.
  [[nodiscard]] bool is_undeclarable() const {
    return checkpoint_.is_end_unknown() && !checkpoint_.is_for_unknown_takes();
  }
  [[nodiscard]] bool needs_declaration() const {
    return !checkpoint_.is_declared() && !is_undeclarable();
  }
  void settle_missing_frames(uint64_t lost_count);
  [[nodiscard]] bool is_muted(Stamp stamp) const;
  void update_checkpoint();
  /// Call it after each change that a recovery cannot derive from the frames.
  void force_checkpoint();
  void check_durability();
  void settle_frame(PendingFrame& frame, bool is_saved);
  void remove_settled_frames();
  void mark_declared();
  void record_loss(uint64_t frame_count, std::string_view cause);

  FrameTotals& totals_;
  FrameObserver* observer_ = nullptr;
  FrameQueue frames_;
  bool is_closed_ = false;
  bool is_released_ = false;
  bool has_changed_ = true;
  bool is_recovered_ = false;
  bool has_reported_spool_error_ = false;
  bool has_reported_not_found_ = false;
  pb::SpoolCheckpoint checkpoint_;
  std::shared_ptr<TakeLog> log_;
};

}  // namespace cuckoo::spool
