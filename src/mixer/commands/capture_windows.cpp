#include "mixer/commands/capture_windows.h"

#include <algorithm>

#include "protocol/capture.h"
#include "protocol/room_state.h"
#include "protocol/window_runs.h"

namespace cuckoo::mixer {
namespace {

using protocol::kCaptureSkewTicks;

/// Bounds the room's record. Further windows are merged.
constexpr int kMaxWindows = 64;
/// A singer has no more runs in a take. Only runs that alternate can exceed it.
constexpr int kMaxRunsPerWindow = 256;

pb::CaptureWindow* find_open_window(pb::Participant& participant) {
  return may_be_capturing(participant) ? &*participant.mutable_windows()->rbegin() : nullptr;
}

void close_window(pb::Participant& participant, Tick end_tick) {
  if (pb::CaptureWindow* window = find_open_window(participant))
    window->set_end_tick(std::max(end_tick, window->first_tick()));
}

/// Requires that the gap follows those of `window`. `last_gap_end` is the tick after them.
void append_gap(pb::CaptureWindow& window, Tick& last_gap_end, Tick first_tick, Tick end_tick) {
  if (first_tick >= end_tick) return;
  window.add_gap_tick_counts(first_tick - std::exchange(last_gap_end, end_tick));
  window.add_gap_tick_counts(end_tick - first_tick);
}

void copy_gaps(const pb::CaptureWindow& source, pb::CaptureWindow& window, Tick& last_gap_end) {
  Tick tick = source.first_tick();
  for (int index = 0; index + 1 < source.gap_tick_counts_size(); index += 2) {
    const Tick first_tick = tick + source.gap_tick_counts(index);
    tick = first_tick + source.gap_tick_counts(index + 1);
    append_gap(window, last_gap_end, first_tick, tick);
  }
}

/// Requires closed windows. The gap between them counts in the first run of `next`.
pb::CaptureWindow merge_windows(const pb::CaptureWindow& previous, const pb::CaptureWindow& next) {
  pb::CaptureWindow merged;
  merged.set_first_tick(previous.first_tick());
  merged.set_end_tick(next.end_tick());
  Tick last_gap_end = merged.first_tick();
  copy_gaps(previous, merged, last_gap_end);
  append_gap(merged, last_gap_end, previous.end_tick(), next.first_tick());
  copy_gaps(next, merged, last_gap_end);
  if (previous.instance_id() != 0 && previous.instance_id() == next.instance_id()) {
    merged.set_instance_id(previous.instance_id());
    return merged;
  }
  int64_t end_tick = merged.first_tick();
  for (const pb::CaptureWindow* window : {&previous, &next}) {
    for (const protocol::WindowRun& run : protocol::list_window_runs(*window)) {
      if (merged.run_tags().empty() || *merged.run_tags().rbegin() != run.tag) {
        if (merged.run_tags_size() == kMaxRunsPerWindow) return merged;
        merged.add_run_tags(run.tag);
        merged.add_run_tick_counts(0);
      }
      *merged.mutable_run_tick_counts()->rbegin() += run.end_tick - end_tick;
      end_tick = run.end_tick;
    }
  }
  return merged;
}

/// Requires closed windows.
void merge_closest_windows(pb::Participant& participant) {
  auto& windows = *participant.mutable_windows();
  // Of equal gaps, one within a run makes the record smaller.
  const auto get_merge_cost = [&](int index) {
    return std::pair(windows[index + 1].first_tick() - windows[index].end_tick(),
                     windows[index + 1].instance_id() != windows[index].instance_id());
  };
  int closest_index = 0;
  for (int index = 1; index + 1 < windows.size(); ++index) {
    if (get_merge_cost(index) < get_merge_cost(closest_index)) closest_index = index;
  }
  windows[closest_index] = merge_windows(windows[closest_index], windows[closest_index + 1]);
  windows.erase(windows.begin() + closest_index + 1);
}

void open_window(pb::Participant& participant, uint64_t instance_id, Tick first_tick) {
  if (may_be_capturing(participant)) return;
  auto& windows = *participant.mutable_windows();
  if (!windows.empty()) first_tick = std::max(first_tick, windows.rbegin()->end_tick());
  if (windows.size() == kMaxWindows) merge_closest_windows(participant);
  pb::CaptureWindow& window = *windows.Add();
  window.set_instance_id(instance_id);
  window.set_first_tick(first_tick);
}

Tick subtract_skew(Tick tick) { return tick - std::min(tick, kCaptureSkewTicks); }

void apply_join(pb::Participant& participant, const pb::RoomEvent& event, bool is_recording) {
  const pb::Member& member = event.member();
  const pb::CaptureWindow* window = find_open_window(participant);
  if (window != nullptr && window->instance_id() != member.instance_id())
    close_window(participant, std::max(member.first_tick(), event.tick()));
  if (member.role() == pb::ROLE_LISTENER || member.is_muted())
    end_capture(participant, event.tick());
  if (is_recording && member.role() != pb::ROLE_LISTENER)
    start_capture(participant, member, subtract_skew(event.tick()));
}

}  // namespace

bool has_declaration(const pb::Participant& participant, uint64_t instance_id) {
  return std::ranges::count(participant.declarations(), instance_id,
                            &pb::CaptureDeclaration::instance_id) > 0;
}

void start_capture(pb::Participant& participant, const pb::Member& member, Tick first_tick) {
  // A run of release 0.1.0 left frames unsaved. No client can declare for instance 0.
  if (participant.declarations().empty() && !participant.is_complete())
    participant.add_declarations();
  if (!has_declaration(participant, member.instance_id()))
    participant.add_declarations()->set_instance_id(member.instance_id());
  if (!member.is_muted()) open_window(participant, member.instance_id(), first_tick);
}

void update_capture(pb::Participant& participant, uint64_t instance_id, const pb::RoomEvent& event,
                    bool is_recording) {
  const pb::Command& command = event.command();
  switch (command.kind()) {
    case pb::COMMAND_JOIN:
      return apply_join(participant, event, is_recording);
    case pb::COMMAND_LEAVE:
      // A member whose seat timed out does not know it, and sings on.
      if (!is_capture_ending_leave(event)) return;
      [[fallthrough]];
    case pb::COMMAND_REMOVE:
      return end_capture(participant, event.tick());
    case pb::COMMAND_SET_MUTED: {
      if (command.flag()) return end_capture(participant, event.tick());
      if (has_declaration(participant, instance_id))
        open_window(participant, instance_id, subtract_skew(event.tick()));
      return;
    }
    default:
      return;
  }
}

bool may_be_capturing(const pb::Participant& participant) {
  return !participant.windows().empty() && !participant.windows().rbegin()->has_end_tick();
}

int count_capture_gaps(const pb::Participant& participant) {
  const auto& windows = participant.windows();
  int gap_count = 0;
  for (int index = 0; index < windows.size(); ++index) {
    gap_count += windows[index].gap_tick_counts_size() / 2;
    if (index > 0 && windows[index - 1].end_tick() < windows[index].first_tick()) ++gap_count;
  }
  return gap_count;
}

Tick get_latest_song_end_tick(const pb::TakeDescription& take) {
  const uint32_t song_end = protocol::get_song_end(take.song());
  Tick end_tick = 0;
  for (const pb::Segment& segment : take.segments()) {
    if (segment.take_number() == 0 || segment.start_frame_index() >= song_end) continue;
    end_tick = std::max(end_tick, segment.start_tick() + song_end - segment.start_frame_index());
  }
  return end_tick;
}

void end_capture(pb::Participant& participant, Tick tick) {
  const Tick end_tick = tick + kCaptureSkewTicks;
  close_window(participant, end_tick);
  // The window of a replaced run lasts until its successor's first tick, which can be in the
  // future.
  for (pb::CaptureWindow& window : *participant.mutable_windows()) {
    if (window.end_tick() > end_tick) window.set_end_tick(std::max(end_tick, window.first_tick()));
  }
}

}  // namespace cuckoo::mixer
