#include "store/replica/take_description.h"

#include <algorithm>
#include <map>
#include <set>

namespace cuckoo::store {
namespace {

/// Each change of the windows closes the last one or appends one, and so raises this rank.
std::tuple<int, uint32_t, bool> rank_windows(const pb::Participant& participant) {
  if (participant.windows().empty()) return {};
  const pb::CaptureWindow& last = *participant.windows().rbegin();
  return {participant.windows_size(), last.first_tick(), last.has_end_tick()};
}

}  // namespace

void merge_participant(pb::TakeDescription& description, const pb::Participant& participant) {
  auto& participants = *description.mutable_participants();
  const auto entry =
      std::ranges::find(participants, participant.member_id(), &pb::Participant::member_id);
  if (entry == participants.end()) {
    *participants.Add() = participant;
    return;
  }
  if (entry->user_id().empty()) entry->set_user_id(participant.user_id());
  if (entry->name().empty()) entry->set_name(participant.name());
  if (rank_windows(participant) > rank_windows(*entry))
    *entry->mutable_windows() = participant.windows();
  auto& declarations = *entry->mutable_declarations();
  for (const pb::CaptureDeclaration& declaration : participant.declarations()) {
    const auto known = std::ranges::find(declarations, declaration.instance_id(),
                                         &pb::CaptureDeclaration::instance_id);
    if (known == declarations.end()) {
      *declarations.Add() = declaration;
    } else if (declaration.version() > known->version()) {
      *known = declaration;
    }
  }
}

void merge_recovered_participant(pb::TakeDescription& description,
                                 const pb::Participant& participant) {
  merge_participant(description, participant);
  pb::Participant& entry = *std::ranges::find(*description.mutable_participants(),
                                              participant.member_id(), &pb::Participant::member_id);
  if (participant.name().empty()) return;
  entry.set_name(participant.name());
  entry.set_is_name_public(participant.is_name_public());
}

bool has_outdated_timeline(const pb::TakeDescription& description,
                           const std::vector<pb::TakeDescription>& timelines) {
  const auto continues_past_stop = [&](const pb::TakeDescription& timeline) {
    if (timeline.stop_sequence() != 0)
      return timeline.stop_sequence() > description.stop_sequence();
    return !timeline.segments().empty() &&
           timeline.segments().rbegin()->sequence() >= description.stop_sequence();
  };
  // A former primary gives its own stop the sequence of its successor's next event. A stop that has
  // moved is saved with each of its ticks.
  std::set<uint32_t> saved_stop_ticks;
  for (const pb::TakeDescription& timeline : timelines) {
    for (const pb::Segment& segment : timeline.segments()) {
      if (timeline.stop_sequence() != 0 && segment.sequence() == description.stop_sequence())
        saved_stop_ticks.insert(segment.start_tick());
    }
  }
  const bool has_other_stop =
      !saved_stop_ticks.empty() && !description.segments().empty() &&
      !saved_stop_ticks.contains(description.segments().rbegin()->start_tick());
  return description.is_interrupted() &&
         (has_other_stop || std::ranges::any_of(timelines, continues_past_stop));
}

void restore_timeline(pb::TakeDescription& description,
                      const std::vector<pb::TakeDescription>& timelines) {
  std::map<uint32_t, pb::Segment> segments;
  int64_t started_unix_ms = 0;
  uint32_t stop_sequence = 0;
  for (const pb::TakeDescription& timeline : timelines) {
    if (timeline.has_origin()) *description.mutable_origin() = timeline.origin();
    started_unix_ms = std::max(started_unix_ms, timeline.started_unix_ms());
    stop_sequence = std::max(stop_sequence, timeline.stop_sequence());
    for (const pb::Segment& segment : timeline.segments()) {
      // A segment that was committed too late to be announced has moved to a later tick.
      pb::Segment& known = segments[segment.sequence()];
      if (segment.start_tick() >= known.start_tick()) known = segment;
    }
  }
  if (!segments.contains(description.number())) return;

  // A derived segment's left_frame_index follows the last frame of its predecessor.
  std::map<uint32_t, uint32_t> end_frame_indexes;
  for (int index = 1; index < description.segments_size(); ++index)
    end_frame_indexes[description.segments(index - 1).sequence()] =
        description.segments(index).left_frame_index();
  const auto insert_segment = [&](pb::Segment segment) {
    const auto next = segments.upper_bound(segment.sequence());
    if (next == segments.begin() || segments.contains(segment.sequence())) return;
    const pb::Segment& previous = std::prev(next)->second;
    const uint32_t end_index =
        std::max(end_frame_indexes[previous.sequence()], previous.start_frame_index());
    segment.set_left_frame_index(previous.take_number() != 0 ? end_index
                                                             : previous.left_frame_index());
    segment.set_start_tick(
        std::min(previous.start_tick() + end_index - previous.start_frame_index(),
                 next == segments.end() ? UINT32_MAX : next->second.start_tick()));
    segments[segment.sequence()] = segment;
  };
  // Frames can be saved before their segment is.
  for (const pb::Segment& segment : description.segments()) {
    if (segment.take_number() != 0) insert_segment(segment);
  }
  if (stop_sequence == 0) {
    pb::Segment stop_segment;
    stop_sequence = segments.rbegin()->first + 1;
    stop_segment.set_sequence(stop_sequence);
    insert_segment(stop_segment);
  }
  *description.mutable_song() = timelines.front().song();
  description.set_started_unix_ms(started_unix_ms);
  description.set_stop_sequence(stop_sequence);
  description.clear_segments();
  for (const auto& [sequence, segment] : segments) *description.add_segments() = segment;
}

}  // namespace cuckoo::store
