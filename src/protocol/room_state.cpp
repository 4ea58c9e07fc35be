#include "protocol/room_state.h"

#include <algorithm>

#include "base/check.h"

namespace cuckoo::protocol {
namespace {

/// A segment is dropped once it ended this long before the newest one starts.
constexpr Tick kSegmentRetentionTicks = 250;

void append_segment(pb::RoomState& state, const pb::Segment& segment) {
  auto& segments = *state.mutable_segments();
  *segments.Add() = segment;
  while (std::cmp_greater(segments.size(), Timeline::kMaxSegments) ||
         (segments.size() > 1 &&
          segments[1].start_tick() + kSegmentRetentionTicks < segment.start_tick())) {
    segments.erase(segments.begin());
  }
}

void apply_member_event(pb::RoomState& state, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  auto& members = *state.mutable_members();
  const auto member = std::find_if(
      members.begin(), members.end(),
      [&](const pb::Member& candidate) { return candidate.user_id() == command.user_id(); });
  if (command.kind() == pb::COMMAND_JOIN) {
    (member == members.end() ? *members.Add() : *member) = event.member();
    return;
  }
  if (member == members.end()) return;
  switch (command.kind()) {
    case pb::COMMAND_SET_READY:
      return member->set_is_ready(command.flag());
    case pb::COMMAND_SET_MUTED:
      return member->set_is_muted(command.flag());
    case pb::COMMAND_SET_GAIN:
      return member->set_gain_db(command.gain_db());
    case pb::COMMAND_LEAVE:
    case pb::COMMAND_REMOVE:
      members.erase(member);
      return;
    default:
      return;
  }
}

}  // namespace

void apply_event(pb::RoomState& state, const pb::RoomEvent& event) {
  CUCKOO_CHECK(event.sequence() == state.sequence() + 1);
  state.set_sequence(event.sequence());
  if (event.has_segment()) append_segment(state, event.segment());
  const pb::Command& command = event.command();
  switch (command.kind()) {
    case pb::COMMAND_PLAY:
      if (state.take_number() == 0) state.add_writable_take_numbers(event.sequence());
      state.set_playback(pb::PLAYBACK_PLAYING);
      state.set_take_number(event.segment().take_number());
      break;
    case pb::COMMAND_PAUSE:
      state.set_playback(pb::PLAYBACK_PAUSED);
      state.set_resume_frame_index(event.segment().left_frame_index());
      break;
    case pb::COMMAND_SEEK:
      state.set_resume_frame_index(command.frame_index());
      break;
    case pb::COMMAND_CLOSE:
      state.set_is_closed(true);
      [[fallthrough]];
    case pb::COMMAND_STOP:
      state.set_playback(pb::PLAYBACK_STOPPED);
      state.set_take_number(0);
      state.set_resume_frame_index(0);
      break;
    case pb::COMMAND_SET_SONG:
      *state.mutable_song() = command.song();
      state.set_resume_frame_index(0);
      for (pb::Member& member : *state.mutable_members()) member.set_is_ready(false);
      break;
    case pb::COMMAND_PLACE:
      *state.mutable_placement() = event.placement();
      break;
    case pb::COMMAND_ERASE_USER: {
      auto& members = *state.mutable_members();
      const auto has_left = [&](const pb::Member& member) {
        const auto& ids = event.erasure().member_ids();
        return std::find(ids.begin(), ids.end(), member.id()) == ids.end();
      };
      members.erase(std::remove_if(members.begin(), members.end(), has_left), members.end());
      break;
    }
    case pb::COMMAND_SEAL_TAKE: {
      auto& numbers = *state.mutable_writable_take_numbers();
      numbers.erase(std::remove(numbers.begin(), numbers.end(), command.take_number()),
                    numbers.end());
      break;
    }
    default:
      apply_member_event(state, event);
  }
}

int get_seat_price(const pb::RoomSettings& settings) {
  const auto seat_count = static_cast<int>(settings.seat_count());
  if (settings.codec_profile() == pb::CODEC_PROFILE_STANDARD) return seat_count;
  if (settings.codec_profile() == pb::CODEC_PROFILE_ANY)
    return seat_count * (1 + kSeatsPerFallbackDecoder);
  return seat_count + (seat_count + kOffProfileSendersPerSeat - 1) / kOffProfileSendersPerSeat;
}

const pb::Member* find_member(const pb::RoomState& state, std::string_view user_id) {
  for (const pb::Member& member : state.members()) {
    if (member.user_id() == user_id) return &member;
  }
  return nullptr;
}

const pb::Member* find_member(const pb::RoomState& state, MemberId member_id) {
  for (const pb::Member& member : state.members()) {
    if (member.id() == member_id) return &member;
  }
  return nullptr;
}

bool is_take_writable(const pb::RoomState& state, uint32_t take_number) {
  const auto& numbers = state.writable_take_numbers();
  return std::find(numbers.begin(), numbers.end(), take_number) != numbers.end();
}

Timeline::Segment make_timeline_segment(const pb::Segment& segment) {
  return {segment.start_tick(),
          {segment.sequence(), segment.start_frame_index(), segment.take_number()}};
}

Timeline make_timeline(const pb::RoomState& state) {
  Timeline timeline;
  for (const pb::Segment& segment : state.segments())
    timeline.append_segment(make_timeline_segment(segment));
  return timeline;
}

}  // namespace cuckoo::protocol
