#include "coordinator/http/api_views.h"

#include <fmt/format.h>

#include "coordinator/export/export.h"
#include "protocol/room_state.h"
#include "protocol/take_timeline.h"
#include "store/client/stem_ranges.h"

namespace cuckoo::coordinator {
namespace {

void copy_frame_ranges(const google::protobuf::RepeatedPtrField<pb::FrameRange>& ranges,
                       google::protobuf::RepeatedPtrField<api::FrameRun>& runs) {
  for (const pb::FrameRange& range : ranges) {
    api::FrameRun& run = *runs.Add();
    run.set_segment(range.segment());
    run.set_first_frame_index(range.first_frame_index());
    run.set_frame_count(range.frame_count());
  }
}

/// A run vouches only for the frames that it declares, which excludes its refused ones.
store::PositionSet find_verified_positions(const pb::CaptureDeclaration& declaration) {
  store::PositionSet positions = store::to_position_set(declaration.ranges());
  if (declaration.needs_timing_verification())
    return positions & store::to_position_set(declaration.verified_ranges());
  return positions - store::to_position_set(declaration.unverified_ranges());
}

/// A frame is on the beat only if a declaration says so. An undeclared run can be a browser's.
void copy_unverified_timing(const pb::TakeDescription& description, const pb::Stem& stem,
                            api::Stem& view) {
  store::PositionSet positions = store::to_position_set(stem.ranges());
  bool needs_verification = stem.has_undeclared_from();
  for (const pb::Participant& participant : description.participants()) {
    if (participant.member_id() != stem.member_id()) continue;
    for (const pb::CaptureDeclaration& declaration : participant.declarations()) {
      needs_verification |=
          declaration.needs_timing_verification() || !declaration.unverified_ranges().empty();
      positions -= find_verified_positions(declaration);
    }
  }
  if (!needs_verification || positions.empty()) return;
  const protocol::FrameRanges unverified = store::to_frame_ranges(positions);
  copy_frame_ranges(unverified, *view.mutable_unverified_timing_ranges());
  view.mutable_unverified_timing_from()->set_segment(unverified[0].segment());
  view.mutable_unverified_timing_from()->set_frame_index(unverified[0].first_frame_index());
}

}  // namespace

api::Room make_room_view(const pb::RoomState& state, bool is_reachable) {
  api::Room room;
  room.set_is_reachable(is_reachable);
  room.set_room_id(state.room_id());
  room.set_sequence(state.sequence());
  *room.mutable_settings() = state.settings();
  for (const pb::MixerEndpoint& mixer : state.placement().mixers()) {
    *(room.primary().empty() ? room.mutable_primary() : room.add_standbys()) = mixer.node_id();
  }
  room.set_playback(state.playback());
  if (state.take_number() != 0) {
    room.set_take_id(format_take_id({state.room_id(), state.take_number()}));
  }
  if (state.has_song()) *room.mutable_song() = state.song();
  room.set_is_closed(state.is_closed());
  for (const pb::Member& member : state.members()) {
    api::RoomMember& view = *room.add_members();
    view.set_id(member.id());
    view.set_user_id(member.user_id());
    view.set_name(member.name());
    view.set_role(member.role());
    view.set_is_ready(member.is_ready());
    view.set_is_muted(member.is_muted());
    view.set_gain_db(member.gain_db());
  }
  return room;
}

api::Room make_room_view(const pb::RoomStatus& status) {
  api::Room room = make_room_view(status.state(), true);
  // Like the other fields, the position describes the room once its last segment has started.
  const Tick tick = std::max(status.tick(), status.state().segments().rbegin()->start_tick());
  const Stamp stamp = protocol::make_timeline(status.state()).get_stamp(tick);
  room.set_frame_index(stamp.is_recorded() ? stamp.frame_index
                                           : status.state().resume_frame_index());
  room.set_deadline_us(status.deadline_us());
  for (api::RoomMember& member : *room.mutable_members()) {
    for (const auto& member_status : status.members()) {
      if (member_status.member_id() != member.id()) continue;
      member.set_is_connected(member_status.is_connected());
      *member.mutable_link() = member_status.link();
    }
  }
  return room;
}

api::TakeState get_open_take_state(const pb::TakeDescription& description) {
  return description.stop_sequence() == 0 ? api::TAKE_STATE_RECORDING : api::TAKE_STATE_SAVING;
}

api::TakeSummary make_take_summary(const pb::TakeDescription& description, api::TakeState state) {
  api::TakeSummary summary;
  summary.set_take_id(format_take_id({description.room_id(), description.number()}));
  summary.set_state(state);
  summary.set_started_unix_ms(description.started_unix_ms());
  *summary.mutable_song() = description.song();
  for (const pb::Participant& participant : description.participants()) {
    api::TakeSinger& singer = *summary.add_singers();
    singer.set_member_id(participant.member_id());
    singer.set_user_id(participant.user_id());
    singer.set_name(participant.name());
  }
  return summary;
}

api::TakeSummary make_take_summary(const pb::Manifest& manifest) {
  api::TakeSummary summary = make_take_summary(manifest.description(), api::TAKE_STATE_FINISHED);
  summary.set_frame_count(make_finished_take_view(manifest).frame_count());
  return summary;
}

api::Take make_open_take_view(const pb::TakeDescription& description) {
  api::Take take;
  take.set_take_id(format_take_id({description.room_id(), description.number()}));
  take.set_state(get_open_take_state(description));
  *take.mutable_description() = description;
  take.mutable_description()->clear_origin();
  protocol::clamp_segments_to_song(*take.mutable_description());
  // Only a seal compares a stem with its declarations.
  for (pb::Participant& participant : *take.mutable_description()->mutable_participants())
    participant.clear_is_complete();
  return take;
}

api::Take make_finished_take_view(const pb::Manifest& manifest) {
  api::Take take = make_open_take_view(manifest.description());
  *take.mutable_description()->mutable_participants() = manifest.description().participants();
  take.set_state(api::TAKE_STATE_FINISHED);
  take.set_revision(manifest.revision());
  take.set_manifest_revision(manifest.revision() + manifest.erased_member_ids_size());
  if (!manifest.lost_ranges().empty()) take.set_has_unreachable_frames(true);
  take.set_is_complete(!manifest.description().is_interrupted() &&
                       std::ranges::count(manifest.description().participants(), true,
                                          &pb::Participant::is_complete) == manifest.stems_size());
  for (const pb::Stem& stem : manifest.stems()) {
    api::Stem& view = *take.add_stems();
    view.set_member_id(stem.member_id());
    view.set_frame_count(stem.frame_count());
    view.set_sha256(fmt::format("{:02x}", fmt::join(as_byte_span(stem.sha256()), "")));
    copy_frame_ranges(stem.ranges(), *view.mutable_ranges());
    copy_frame_ranges(stem.holes(), *view.mutable_holes());
    copy_frame_ranges(stem.missing_ranges(), *view.mutable_missing_ranges());
    copy_unverified_timing(manifest.description(), stem, view);
    if (!stem.has_undeclared_from()) continue;
    view.mutable_undeclared_from()->set_segment(stem.undeclared_from().segment());
    view.mutable_undeclared_from()->set_frame_index(stem.undeclared_from().frame_index());
  }
  take.set_frame_count(
      exporting::get_frame_count(take.description(), exporting::list_passes(take)));
  return take;
}

void redact_for_link(pb::TakeDescription& description) {
  description.clear_listeners();
  for (int number = 0; pb::Participant & participant : *description.mutable_participants()) {
    ++number;
    if (!participant.is_name_public() && !participant.user_id().empty() &&
        participant.name() == participant.user_id())
      participant.set_name(fmt::format("Singer {}", number));
    participant.clear_user_id();
    participant.clear_link();
    participant.clear_declarations();
    participant.clear_windows();
  }
}

}  // namespace cuckoo::coordinator
