#include "client/missed_frame_finder.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/room_state.h"

namespace cuckoo::client {

void MissedFrameFinder::add_gap(TickRange ticks, const Cause& cause) {
  if (ticks.begin >= ticks.end) return;
  if (gaps_.empty() || gaps_.back().ticks.end != ticks.begin || gaps_.back().cause != &cause) {
    if (gaps_.size() == kMaxGapCount) gaps_.erase(gaps_.begin());
    gaps_.push_back({.ticks = ticks, .cause = &cause});
  }
  Gap& gap = gaps_.back();
  gap.ticks.end = ticks.end;
  find_due_ranges(gap, ticks.begin);
  declare_gap(gap);
}

void MissedFrameFinder::follow_join(const pb::RoomState& state, const pb::Member& self) {
  const bool is_new_seat =
      std::exchange(join_sequence_, self.join_sequence()) != self.join_sequence();
  if (is_new_seat || !may_capture_ || self.is_muted()) first_due_tick_.reset();
  may_capture_ = !self.is_muted();
  // The events of these segments are gone.
  const auto segment = std::ranges::find_if(
      state.segments(), [this](const pb::Segment& other) { return other.sequence() > sequence_; });
  set_room_state(state);
  if (segment != state.segments().end()) follow_segment(segment->start_tick());
}

void MissedFrameFinder::follow_event(const pb::RoomEvent& event, const pb::RoomState& state,
                                     bool may_capture) {
  set_room_state(state);
  if (std::exchange(may_capture_, may_capture) != may_capture) {
    if (may_capture) first_due_tick_ = event.tick();
    recount_gaps(event.tick());
  } else if (event.has_segment()) {
    follow_segment(event.segment().start_tick());
  }
}

Status MissedFrameFinder::get_status() const {
  if (losses_.empty()) return {};
  int64_t frame_count = 0;
  for (const auto& [take_number, loss] : losses_) frame_count += loss.frame_count;
  const TakeLoss& loss = losses_.rbegin()->second;
  return Error{ErrorCode::kDataLoss,
               fmt::format("{} frames were not captured; {}", frame_count,
                           describe_loss(loss.first_range, *loss.first_cause))};
}

Stamp MissedFrameFinder::get_due_stamp(Tick tick) const {
  if (!may_capture_ || !first_due_tick_ || tick < *first_due_tick_) return {};
  const Stamp stamp = timeline_.get_stamp(tick);
  const bool is_past_song_end = stamp.take_number == take_number_ && stamp.frame_index >= song_end_;
  return !is_past_song_end && session_.is_position_open(stamp) ? stamp : Stamp();
}

void MissedFrameFinder::set_room_state(const pb::RoomState& state) {
  sequence_ = state.sequence();
  timeline_ = protocol::make_timeline(state);
  if (state.take_number() == 0) return;
  take_number_ = state.take_number();
  song_end_ = protocol::get_song_end(state.song());
}

void MissedFrameFinder::follow_segment(Tick start_tick) {
  if (first_due_tick_) return recount_gaps(start_tick);
  // It is unknown when the member could capture, so only the ticks that no take records are
  // removed.
  for (Gap& gap : gaps_) {
    for (const DueRange& range : std::exchange(gap.due_ranges, {})) {
      for (Tick tick = range.ticks.begin; tick < range.ticks.end; ++tick) {
        Stamp stamp = range.first_stamp;
        stamp.frame_index += tick - range.ticks.begin;
        add_due_tick(gap, tick, tick < start_tick ? stamp : timeline_.get_stamp(tick));
      }
    }
    declare_gap(gap);
  }
}

void MissedFrameFinder::recount_gaps(Tick first_tick) {
  reported_end_tick_ = std::min(reported_end_tick_, first_tick);
  for (Gap& gap : gaps_) {
    if (gap.ticks.end <= first_tick) continue;
    std::erase_if(gap.due_ranges,
                  [&](const DueRange& range) { return range.ticks.begin >= first_tick; });
    for (DueRange& range : gap.due_ranges) range.ticks.end = std::min(range.ticks.end, first_tick);
    find_due_ranges(gap, std::max(first_tick, gap.ticks.begin));
    declare_gap(gap);
  }
}

void MissedFrameFinder::find_due_ranges(Gap& gap, Tick first_tick) const {
  for (Tick tick = first_tick; tick < gap.ticks.end; ++tick)
    add_due_tick(gap, tick, get_due_stamp(tick));
}

void MissedFrameFinder::add_due_tick(Gap& gap, Tick tick, Stamp stamp) {
  if (!stamp.is_recorded()) return;
  std::vector<DueRange>& ranges = gap.due_ranges;
  if (ranges.empty() || ranges.back().ticks.end != tick ||
      ranges.back().first_stamp.segment != stamp.segment)
    ranges.push_back({{tick, tick}, stamp});
  ++ranges.back().ticks.end;
}

void MissedFrameFinder::declare_gap(Gap& gap) {
  std::map<uint32_t, int64_t> counts;
  for (const DueRange& range : gap.due_ranges)
    counts[range.first_stamp.take_number] += range.ticks.end - range.ticks.begin;
  std::erase_if(counts,
                [&](const auto& entry) { return entry.second < gap.cause->min_frame_count; });
  std::map<uint32_t, int64_t> changes = counts;
  for (const auto& [take_number, count] : gap.declared_counts) changes[take_number] -= count;
  gap.declared_counts = std::move(counts);
  for (const auto& [take_number, change] : changes) adjust_declared_count(gap, take_number, change);
  report_gap(gap);
}

void MissedFrameFinder::adjust_declared_count(const Gap& gap, uint32_t take_number,
                                              int64_t count_change) {
  if (count_change == 0 || !session_.adjust_missed_frame_count(take_number, count_change)) return;
  TakeLoss& loss = losses_[take_number];
  if (loss.frame_count == 0) {
    loss.first_range = *std::ranges::find_if(gap.due_ranges, [&](const DueRange& range) {
      return range.first_stamp.take_number == take_number;
    });
    loss.first_cause = gap.cause;
  }
  loss.frame_count += count_change;
  if (loss.frame_count == 0) losses_.erase(take_number);
}

void MissedFrameFinder::report_gap(const Gap& gap) {
  for (const DueRange& range : gap.due_ranges) {
    if (range.ticks.end <= reported_end_tick_ ||
        !gap.declared_counts.contains(range.first_stamp.take_number))
      continue;
    if (std::exchange(reported_end_tick_, range.ticks.end) < range.ticks.begin)
      observer_.on_device_error({ErrorCode::kDataLoss, describe_loss(range, *gap.cause)});
  }
}

std::string MissedFrameFinder::describe_loss(const DueRange& range, const Cause& cause) const {
  const bool is_state_known = range.ticks.begin <= newest_mix_tick_;
  return fmt::format(
      "take {} lacks the voice from {:.2f} s{}: {}",
      format_take_id({session_.get_room_state().room_id(), range.first_stamp.take_number}),
      to_seconds(kFrameDuration * range.first_stamp.frame_index),
      is_state_known ? "" : ", unless a command that has not arrived ended its capture",
      cause.description);
}

}  // namespace cuckoo::client
