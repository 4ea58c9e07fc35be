#include "client/session/frame_outbox.h"

#include <algorithm>

#include "protocol/capture.h"

namespace cuckoo::session {
namespace {
constexpr Duration kMaxCaptureInterval = 150ms;
/// A frame that was sent longer ago says nothing about the present link.
constexpr Duration kMaxLossAge = 1s;
}  // namespace

void FrameOutbox::add_frame(Time now, const CapturedFrame& frame) {
  std::ranges::rotate(recent_, recent_.end() - 1);
  StoredFrame& stored = recent_.front();
  const bool is_kept = frame.stamp.is_recorded() && !frame.payload.empty();
  stored.serial = is_kept ? next_serial_++ : 0;
  stored.tick = frame.tick;
  stored.stamp = frame.stamp;
  stored.last_sent = now;
  stored.payload.assign(frame.payload.begin(), frame.payload.end());
  stored.is_reduced = false;
  if (is_kept) unsaved_.push_back(stored);
  if (frame.reduced_payload.empty()) return;
  if (is_kept) unsaved_.back().last_sent = Time::min();
  stored.is_reduced = true;
  stored.payload.assign(frame.reduced_payload.begin(), frame.reduced_payload.end());
}

void FrameOutbox::add_declaration(uint32_t take_number, ByteSpan declaration) {
  unsaved_.push_back({.serial = next_serial_++,
                      .stamp = protocol::make_declaration_stamp(take_number),
                      .last_sent = Time::min(),
                      .payload = {declaration.begin(), declaration.end()}});
}

bool FrameOutbox::append_frame(const StoredFrame& frame, protocol::UplinkPacket& packet,
                               size_t& byte_budget) {
  const size_t size = frame.payload.size() + protocol::kMaxFrameOverheadBytes;
  if (frame.payload.empty() || size > byte_budget || packet.frame_count == packet.frames.size())
    return false;
  byte_budget -= size;
  packet.frames[packet.frame_count++] = {true,        frame.serial,  frame.tick,
                                         frame.stamp, frame.payload, frame.is_reduced};
  return true;
}

void FrameOutbox::append_recent_frames(size_t count, protocol::UplinkPacket& packet,
                                       size_t& byte_budget) const {
  for (const StoredFrame& frame : std::span(recent_).first(count)) {
    // What preceded a break in capturing is too late for the mix.
    if (frame.tick + kRecentFrameCount <= recent_.front().tick ||
        frame.last_sent + kMaxCaptureInterval < recent_.front().last_sent)
      return;
    append_frame(frame, packet, byte_budget);
  }
}

bool FrameOutbox::append_missing_frames(Time now, Time sent_before,
                                        const protocol::SaveProgress& progress,
                                        protocol::UplinkPacket& packet, size_t& byte_budget) {
  const uint32_t first_serial = get_first_unsaved_serial();
  const uint32_t end = std::min(
      {progress.accepted_end + 64, progress.saved_end + protocol::kSaveWindowFrames, next_serial_});
  bool has_repeated = false;
  for (uint32_t serial = std::max(progress.accepted_end, first_serial); serial < end; ++serial) {
    StoredFrame& frame = unsaved_[serial - first_serial];
    const bool is_accepted = (progress.accepted_mask >> (serial - progress.accepted_end) & 1) != 0;
    if (is_accepted || frame.is_saved || frame.is_muted || frame.last_sent >= sent_before) continue;
    if (!append_frame(frame, packet, byte_budget)) break;
    has_repeated |= std::exchange(frame.last_sent, now) > now - kMaxLossAge;
  }
  return has_repeated;
}

void FrameOutbox::mark_saved(uint32_t begin_serial, uint32_t end_serial) {
  for (uint32_t serial = std::max(begin_serial, get_first_unsaved_serial());
       serial < std::min(end_serial, next_serial_); ++serial) {
    StoredFrame& frame = unsaved_[serial - get_first_unsaved_serial()];
    if (!std::exchange(frame.is_saved, true)) save_handler_(frame.stamp);
  }
}

void FrameOutbox::confirm_saved(const protocol::SaveProgress& progress) {
  if (progress.refused_serial) refused_serial_ = progress.refused_serial;
  mark_saved(0, progress.saved_end);
  mark_saved(progress.saved_run_end - progress.saved_run_length, progress.saved_run_end);
  drop_saved_frames();
}

void FrameOutbox::drop_saved_frames() {
  while (!unsaved_.empty() && unsaved_.front().is_saved) unsaved_.pop_front();
}

bool FrameOutbox::has_refused_frame() const {
  if (!refused_serial_) return false;
  const uint32_t index = *refused_serial_ - get_first_unsaved_serial();
  return index < unsaved_.size() && !unsaved_[index].is_muted;
}

void FrameOutbox::mark_muted_frames(Tick first_tick) {
  for (StoredFrame& frame : unsaved_)
    frame.is_muted |= frame.tick >= first_tick && !protocol::is_declaration(frame.stamp);
}

std::optional<Stamp> FrameOutbox::pop_muted_frame() {
  if (unsaved_.empty() || !unsaved_.front().is_muted) return std::nullopt;
  const Stamp stamp = unsaved_.front().stamp;
  unsaved_.pop_front();
  drop_saved_frames();
  return stamp;
}

void FrameOutbox::drop_unwritable(const pb::RoomState& state) {
  while (!unsaved_.empty() &&
         !protocol::is_take_writable(state, unsaved_.front().stamp.take_number)) {
    unsaved_.pop_front();
  }
}

void FrameOutbox::drop_take(uint32_t take_number) {
  while (!unsaved_.empty() && unsaved_.front().stamp.take_number == take_number)
    unsaved_.pop_front();
}

void FrameOutbox::list_working_set(WorkingSet& working_set) const {
  working_set.add_bytes(recent_.back().payload.data(), recent_.back().payload.size());
  if (unsaved_.empty()) return;
  working_set.add_object(unsaved_.front());
  const size_t recent_count = std::min(unsaved_.size(), kRecentFrameCount);
  working_set.add_bytes(&*std::prev(unsaved_.end(), static_cast<ptrdiff_t>(recent_count)),
                        (recent_count + 1) * sizeof(StoredFrame));
}

}  // namespace cuckoo::session
