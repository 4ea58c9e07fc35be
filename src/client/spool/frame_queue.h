#pragma once

#include "client/spool/take_log.h"
#include "protocol/room.pb.h"

namespace cuckoo::spool {

/// The frames of one take that a spool holds, in stamp order, and which of them are to be uploaded.
class FrameQueue {
 public:
  /// No frame is before `first_stamp`.
  explicit FrameQueue(Stamp first_stamp) : end_stamp_(first_stamp) {}

  /// Requires a stamp above all earlier ones.
  void add_frame(Stamp stamp, std::string payload);
  /// No later frame is before `stamp`.
  void skip_to(Stamp stamp) { end_stamp_ = std::max(end_stamp_, stamp); }
  /// Returns null if the frame is absent or settled.
  PendingFrame* find_unsaved_frame(Stamp stamp);
  /// `frame` is a result of find_unsaved_frame().
  void settle_frame(PendingFrame& frame) {
    frame.is_settled = true;
    --unsaved_count_;
  }
  void remove_settled_frames() {
    while (!frames_.empty() && frames_.front().is_settled) frames_.pop_front();
  }
  /// The frames before `end_stamp` are to be uploaded.
  void release_frames(Stamp end_stamp) { released_end_ = std::max(released_end_, end_stamp); }
  /// Adds the oldest released frames that are not settled.
  void append_runs(size_t max_frame_count, pb::UploadRequest& request) const;

  [[nodiscard]] const std::deque<PendingFrame>& get_frames() const { return frames_; }
  [[nodiscard]] bool is_empty() const { return frames_.empty(); }
  [[nodiscard]] size_t get_unsaved_count() const { return unsaved_count_; }
  /// Follows the newest frame.
  [[nodiscard]] Stamp get_end_stamp() const { return end_stamp_; }
  [[nodiscard]] bool has_released_frames() const {
    return !frames_.empty() && frames_.front().stamp < released_end_;
  }

 private:
  std::deque<PendingFrame> frames_;
  size_t unsaved_count_ = 0;
  Stamp end_stamp_;
  Stamp released_end_;
};

}  // namespace cuckoo::spool
