#include "client/spool/frame_queue.h"

namespace cuckoo::spool {

void FrameQueue::add_frame(Stamp stamp, std::string payload) {
  frames_.push_back({.stamp = {stamp.segment, stamp.frame_index}, .payload = std::move(payload)});
  ++unsaved_count_;
  end_stamp_ = {stamp.segment, stamp.frame_index + 1};
}

PendingFrame* FrameQueue::find_unsaved_frame(Stamp stamp) {
  if (frames_.empty()) return nullptr;
  const auto frame = frames_.front().stamp == stamp
                         ? frames_.begin()
                         : std::ranges::lower_bound(frames_, stamp, {}, &PendingFrame::stamp);
  return frame != frames_.end() && frame->stamp == stamp && !frame->is_settled ? &*frame : nullptr;
}

void FrameQueue::append_runs(size_t max_frame_count, pb::UploadRequest& request) const {
  Stamp run_end;
  for (const PendingFrame& frame : frames_) {
    if (frame.stamp >= released_end_ || max_frame_count-- == 0) break;
    if (frame.is_settled) continue;
    if (frame.stamp != run_end) {
      pb::UploadRequest::Run& run = *request.add_runs();
      run.set_segment(frame.stamp.segment);
      run.set_first_frame_index(frame.stamp.frame_index);
    }
    request.mutable_runs()->rbegin()->add_payloads(frame.payload);
    run_end = {frame.stamp.segment, frame.stamp.frame_index + 1};
  }
}

}  // namespace cuckoo::spool
