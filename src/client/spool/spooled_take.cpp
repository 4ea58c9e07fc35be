#include "client/spool/spooled_take.h"

#include <fmt/core.h>

#include "base/log.h"
#include "client/spool/missing_frames.h"
#include "protocol/capture.h"

namespace cuckoo::spool {
namespace {

bool contains_stamp(const protocol::FrameRanges& ranges, Stamp stamp) {
  return std::ranges::any_of(ranges, [&](const pb::FrameRange& range) {
    return range.segment() == stamp.segment &&
           stamp.frame_index - range.first_frame_index() < range.frame_count();
  });
}

uint64_t count_frames(const protocol::FrameRanges& ranges) {
  uint64_t count = 0;
  for (const pb::FrameRange& range : ranges) count += range.frame_count();
  return count;
}

std::vector<Stamp> list_stamps(const pb::UploadRequest& request) {
  std::vector<Stamp> stamps;
  for (const pb::UploadRequest::Run& run : request.runs()) {
    for (int offset = 0; offset < run.payloads_size(); ++offset)
      stamps.push_back({run.segment(), run.first_frame_index() + offset});
  }
  return stamps;
}

}  // namespace

SpooledTake::SpooledTake(FrameTotals& totals, pb::SpoolCheckpoint checkpoint,
                         std::shared_ptr<TakeLog> log)
    : totals_(totals),
      frames_({checkpoint.pending_segment(), checkpoint.pending_frame_index()}),
      checkpoint_(std::move(checkpoint)),
      log_(std::move(log)) {}

void SpooledTake::recover_frames(std::map<Stamp, std::string> payloads, bool is_end_known,
                                 std::optional<uint32_t> exit_slot) {
  is_recovered_ = true;
  log_ ? add_missing_frames(checkpoint_, frames_.get_end_stamp(), payloads)
       : checkpoint_.clear_missing_ranges();
  const protocol::FrameRanges declared = checkpoint_.declaration().ranges();
  uint64_t unlisted_missing_count = checkpoint_.unlisted_pending_frame_count();
  const protocol::StampInterval unlisted =
      protocol::get_unlisted_interval(checkpoint_.declaration());
  const Stamp declared_end = unlisted.end;
  payloads.erase(payloads.begin(), payloads.lower_bound(frames_.get_end_stamp()));
  for (auto& [stamp, payload] : payloads) {
    if (stamp >= declared_end) {
      // It follows the last intact checkpoint.
      add_frame(stamp, as_byte_span(payload));
    } else if (unlisted.contains_stamp(stamp) || contains_stamp(declared, stamp)) {
      if (unlisted_missing_count > 0 && unlisted.contains_stamp(stamp)) --unlisted_missing_count;
      frames_.add_frame(stamp, std::move(payload));
    }
  }
  frames_.skip_to(declared_end);
  if (unlisted_missing_count > 0) checkpoint_.set_unlisted_missing_count(unlisted_missing_count);
  is_end_known |= exit_slot == get_log_position(checkpoint_) % kExitRecordSlots;
  if (!checkpoint_.is_end_unknown())
    is_end_known ? checkpoint_.set_is_final(true) : checkpoint_.set_is_end_unknown(true);
  remove_settled_frames();
  is_closed_ = true;
  release_for_upload();
}

void SpooledTake::settle_missing_frames(uint64_t lost_count) {
  if (lost_count > 0) record_loss(lost_count, "the spool was full, unwritable or damaged");
  checkpoint_.clear_missing_ranges();
  has_changed_ = true;
}

bool SpooledTake::is_muted(Stamp stamp) const {
  return contains_stamp(checkpoint_.muted_ranges(), stamp);
}

Status SpooledTake::get_storage_status() const {
  if (!log_ || is_recovered_ || (is_closed_ && frames_.is_empty())) return {};
  return log_->check_durability();
}

void SpooledTake::check_durability() {
  if (observer_ == nullptr || has_reported_spool_error_) return;
  const Status status = get_storage_status();
  if (status) return;
  has_reported_spool_error_ = true;
  observer_->on_spool_error(
      {status.error().code,
       fmt::format(
           "the unsaved frames of take {} are only in memory, so a kill would lose them: {}",
           format_take_id(get_id()), status.error().message)});
}

void SpooledTake::report_not_found(const Error& error) {
  if (observer_ == nullptr || get_unsaved_count() == 0 ||
      std::exchange(has_reported_not_found_, true))
    return;
  observer_->on_spool_error(
      {error.code, fmt::format("{} frames cannot be saved, and are kept on the device: {}",
                               get_unsaved_count(), error.message)});
}

void SpooledTake::set_upload_token(const std::string& upload_token) {
  checkpoint_.set_upload_token(upload_token);
  has_changed_ = true;
}

void SpooledTake::set_capture_proof(const std::string& signed_proof) {
  if (checkpoint_.capture_proof() == signed_proof) return;
  checkpoint_.set_capture_proof(signed_proof);
  has_changed_ = true;
  force_checkpoint();
}

void SpooledTake::set_token_rejected(bool is_rejected) {
  has_changed_ |= is_rejected != checkpoint_.is_token_rejected();
  checkpoint_.set_is_token_rejected(is_rejected);
}

void SpooledTake::set_take_number(uint32_t take_number) {
  checkpoint_.set_take_number(take_number);
  has_changed_ = true;
}

void SpooledTake::close_without_declaration() {
  is_closed_ = has_changed_ = true;
  checkpoint_.set_is_declared(true);
}

void SpooledTake::add_frame(Stamp stamp, ByteSpan payload) {
  protocol::add_declared_frame(*checkpoint_.mutable_declaration(), stamp, payload);
  frames_.add_frame(stamp, std::string(as_string_view(payload)));
  checkpoint_.set_captured_frame_count(checkpoint_.captured_frame_count() + 1);
  has_changed_ = true;
  if (log_ && !is_recovered_) log_->append_frames(frames_.get_frames(), checkpoint_);
  check_durability();
}

void SpooledTake::add_unplayed_frame() {
  pb::CaptureDeclaration& declaration = *checkpoint_.mutable_declaration();
  declaration.set_unplayed_frame_count(declaration.unplayed_frame_count() + 1);
  has_changed_ = true;
  if (declaration.unplayed_frame_count() == 1) force_checkpoint();
}

void SpooledTake::adjust_missed_frame_count(int64_t count_change) {
  pb::CaptureDeclaration& declaration = *checkpoint_.mutable_declaration();
  const uint32_t previous_count = declaration.missed_frame_count();
  declaration.set_missed_frame_count(static_cast<uint32_t>(previous_count + count_change));
  has_changed_ = true;
  if (previous_count == 0 || declaration.missed_frame_count() == 0) force_checkpoint();
}

void SpooledTake::require_timing_verification() {
  checkpoint_.mutable_declaration()->set_needs_timing_verification(true);
  has_changed_ = true;
  force_checkpoint();
}

void SpooledTake::add_verified_frame(Stamp stamp) {
  protocol::add_verified_frame(*checkpoint_.mutable_declaration(), stamp);
  has_changed_ = true;
}

void SpooledTake::add_unverified_frame(Stamp stamp) {
  protocol::add_unverified_frame(*checkpoint_.mutable_declaration(), stamp);
  has_changed_ = true;
}

void SpooledTake::close_take() {
  if (std::exchange(is_closed_, true)) return;
  checkpoint_.set_is_final(true);
  // Outranks what a relaunch would declare from an earlier checkpoint.
  checkpoint_.mutable_declaration()->set_version(checkpoint_.declaration().version() + 1);
  has_changed_ = true;
}

void SpooledTake::mark_saved(Stamp stamp) {
  if (protocol::is_declaration(stamp)) {
    if (!is_released_) mark_declared();
  } else if (PendingFrame* frame = frames_.find_unsaved_frame({stamp.segment, stamp.frame_index})) {
    settle_frame(*frame, true);
    remove_settled_frames();
  }
}

size_t SpooledTake::mark_muted_frames(size_t frame_count) {
  const std::deque<PendingFrame>& frames = frames_.get_frames();
  frame_count = std::min(frame_count, frames.size());
  for (size_t index = frames.size() - frame_count; index < frames.size(); ++index) {
    const Stamp stamp = frames[index].stamp;
    protocol::append_position(*checkpoint_.mutable_muted_ranges(), stamp.segment,
                              stamp.frame_index);
  }
  if (frame_count > 0) force_checkpoint();
  return frame_count;
}

void SpooledTake::release_frames(Stamp end_stamp) {
  frames_.release_frames(end_stamp);
  is_released_ = is_closed_;
}

pb::UploadRequest SpooledTake::make_upload(size_t max_frame_count) const {
  pb::UploadRequest request;
  request.set_take_number(checkpoint_.take_number());
  request.set_capture_proof(checkpoint_.capture_proof());
  if (frames_.is_empty()) {
    if (needs_declaration()) {
      *request.mutable_declaration() = checkpoint_.declaration();
    } else {
      *request.mutable_counted_ranges() = checkpoint_.missing_ranges();
    }
  }
  frames_.append_runs(max_frame_count, request);
  return request;
}

void SpooledTake::finish_upload(const pb::UploadRequest& request,
                                const pb::UploadResponse& response) {
  pb::CaptureDeclaration& declaration = *checkpoint_.mutable_declaration();
  uint64_t refused_count = 0;
  uint64_t lost_count = 0;
  for (const Stamp stamp : list_stamps(request)) {
    PendingFrame* frame = frames_.find_unsaved_frame(stamp);
    if (frame == nullptr) continue;
    const bool is_refused = contains_stamp(response.refused_ranges(), stamp);
    if (is_refused) {
      ++refused_count;
      if (!is_muted(stamp)) ++lost_count;
      protocol::remove_declared_frame(declaration, stamp, as_byte_span(frame->payload));
    }
    settle_frame(*frame, !is_refused);
  }
  if (refused_count > 0) {
    // Once is enough, because a declaration is uploaded only after the last frame.
    if (is_closed_ && !checkpoint_.is_version_raised()) {
      // Also outranks a final declaration that a mixer saved after this log's last checkpoint.
      declaration.set_version(declaration.version() + 2);
      checkpoint_.set_is_version_raised(true);
    }
    checkpoint_.set_is_declared(false);
  }
  if (lost_count > 0) {
    record_loss(lost_count,
                "the singer was muted, had left or was removed at their positions, or those are "
                "too far past the take's end");
  }
  remove_settled_frames();
  if (request.has_declaration()) mark_declared();
  if (!request.counted_ranges().empty()) settle_missing_frames(response.missing_frame_count());
}

void SpooledTake::abandon_upload(const pb::UploadRequest& request, std::string_view cause) {
  if (!request.counted_ranges().empty())
    return settle_missing_frames(count_frames(request.counted_ranges()));
  if (request.has_declaration()) {
    log_warning("the declaration for take {} was refused: {}", format_take_id(get_id()), cause);
    checkpoint_.set_is_declared(true);
    has_changed_ = true;
    return;
  }
  // They stay in the declaration, so that the take does not call itself complete without them.
  uint64_t abandoned_count = 0;
  for (const Stamp stamp : list_stamps(request)) {
    if (PendingFrame* frame = frames_.find_unsaved_frame(stamp)) {
      settle_frame(*frame, false);
      if (!is_muted(stamp)) ++abandoned_count;
    }
  }
  if (abandoned_count > 0) record_loss(abandoned_count, cause);
  remove_settled_frames();
}

void SpooledTake::set_unlogged_takes(const std::vector<uint32_t>& take_numbers) {
  if (std::ranges::equal(take_numbers, checkpoint_.unlogged_take_numbers())) return;
  checkpoint_.mutable_unlogged_take_numbers()->Assign(take_numbers.begin(), take_numbers.end());
  has_changed_ = true;
}

void SpooledTake::set_unreported_loss(const std::string& cause, uint64_t lost_count) {
  has_changed_ |= cause != checkpoint_.unreported_loss_cause() ||
                  lost_count != checkpoint_.unreported_lost_count();
  checkpoint_.set_unreported_loss_cause(cause);
  checkpoint_.set_unreported_lost_count(lost_count);
}

void SpooledTake::write_checkpoint(WallTime now) {
  if (!is_closed_ && !checkpoint_.is_final()) checkpoint_.set_captured_unix_ms(to_unix_ms(now));
  if (!log_) return;
  check_durability();
  if (has_changed_) update_checkpoint();
  // For a finished take too: after a kill between two removals, the rest must show no loss.
  log_->append_checkpoint(frames_.get_frames(), checkpoint_, std::exchange(has_changed_, false));
  if (is_removable()) std::exchange(log_, nullptr)->remove_files();
}

void SpooledTake::force_checkpoint() {
  if (!log_) return;
  update_checkpoint();
  log_->force_checkpoint(frames_.get_frames(), checkpoint_);
}

void SpooledTake::update_checkpoint() {
  const std::deque<PendingFrame>& frames = frames_.get_frames();
  const Stamp pending = frames_.is_empty() ? frames_.get_end_stamp() : frames.front().stamp;
  checkpoint_.set_pending_segment(pending.segment);
  checkpoint_.set_pending_frame_index(pending.frame_index);
  checkpoint_.set_sequence(checkpoint_.sequence() + 1);
  const Stamp listed_end = protocol::get_unlisted_interval(checkpoint_.declaration()).begin;
  const uint64_t listed_count =
      std::ranges::lower_bound(frames, listed_end, {}, &PendingFrame::stamp) - frames.begin();
  checkpoint_.set_unlisted_pending_frame_count(
      checkpoint_.declaration().has_last_unlisted_frame() ? frames.size() - listed_count : 0);
  protocol::FrameRanges& muted = *checkpoint_.mutable_muted_ranges();
  muted.erase(muted.begin(), std::ranges::find_if(muted, [&](const pb::FrameRange& range) {
                return Stamp{range.segment(), range.first_frame_index() + range.frame_count()} >
                       pending;
              }));
}

void SpooledTake::list_working_set(WorkingSet& working_set) const {
  working_set.add_object(*this);
  const protocol::FrameRanges& ranges = checkpoint_.declaration().ranges();
  if (ranges.empty() || frames_.is_empty()) return;
  working_set.add_object(checkpoint_.declaration());
  working_set.add_bytes(static_cast<const void*>(&ranges.data()[ranges.size() - 1]), sizeof(void*));
  working_set.add_object(*ranges.rbegin());
  working_set.add_bytes(&frames_.get_frames().back(), 2 * sizeof(PendingFrame));
}

void SpooledTake::settle_frame(PendingFrame& frame, bool is_saved) {
  frames_.settle_frame(frame);
  if (is_saved) ++totals_.saved_count;
  if (observer_ == nullptr || (!is_saved && is_muted(frame.stamp))) return;
  const Stamp stamp{frame.stamp.segment, frame.stamp.frame_index, checkpoint_.take_number()};
  is_saved ? observer_->on_frame_saved(stamp) : observer_->on_frame_abandoned(stamp);
}

void SpooledTake::remove_settled_frames() {
  frames_.remove_settled_frames();
  has_changed_ = true;
  if (!is_recovered_ || !frames_.is_empty() || !log_) return;
  // Only now, so that one launch reports it, and an app that stops at a loss has uploaded the rest.
  if (is_undeclarable()) totals_.record_unknown_end(get_id());
  if (checkpoint_.unlisted_missing_count() > 0) {
    totals_.record_possible_loss(fmt::format(
        "take {}: the spool lacks frames whose positions are unknown", format_take_id(get_id())));
  }
  checkpoint_.clear_unlisted_missing_count();
}

void SpooledTake::mark_declared() {
  checkpoint_.set_is_declared(true);
  has_changed_ = true;
  if (observer_ != nullptr) observer_->on_take_declared(checkpoint_.take_number());
}

void SpooledTake::record_loss(uint64_t frame_count, std::string_view cause) {
  totals_.has_own_loss |= !is_recovered_;
  totals_.record_loss(frame_count, fmt::format("take {}: {}", format_take_id(get_id()), cause));
}

}  // namespace cuckoo::spool
