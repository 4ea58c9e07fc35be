#include "coordinator/uploads/proven_capture.h"

#include <algorithm>
#include <map>

#include "coordinator/uploads/upload_rules.h"
#include "protocol/capture_proof.h"

namespace cuckoo::coordinator {
namespace {

/// Returns true if `take` has changed.
bool apply_proven_timeline(const pb::CaptureProof& proof, Tick window_tick, api::Take& take) {
  pb::TakeDescription& description = *take.mutable_description();
  if (has_derived_description(take)) {
    *description.mutable_song() = proof.song();
    description.set_started_unix_ms(proof.started_unix_ms());
    description.clear_stop_sequence();
    description.clear_segments();
  }
  std::map<uint32_t, pb::Segment> segments;
  for (const pb::Segment& segment : description.segments()) segments[segment.sequence()] = segment;
  bool has_changed = false;
  for (const pb::Segment& segment : proof.segments()) {
    if (segments[segment.sequence()].start_tick() >= segment.start_tick()) continue;
    segments[segment.sequence()] = segment;
    has_changed = true;
  }
  description.clear_segments();
  for (auto& [sequence, segment] : segments) {
    // A segment that the stores derive from its frames lacks the duration of earlier pauses.
    if (sequence > proof.segments().rbegin()->sequence())
      segment.set_start_tick(std::max(segment.start_tick(), window_tick));
    *description.add_segments() = segment;
  }
  return has_changed;
}

/// Returns the participant if the proof's window is the next of theirs, and was appended.
const pb::Participant* append_proven_window(const pb::CaptureProof::Singer& singer,
                                            const pb::UploadClaims& claims,
                                            pb::TakeDescription& description) {
  auto& participants = *description.mutable_participants();
  const auto known =
      std::ranges::find(participants, singer.member_id(), &pb::Participant::member_id);
  const uint32_t window_count = known == participants.end() ? 0 : known->windows_size();
  if (window_count + 1 != singer.window_count()) return nullptr;
  pb::Participant& participant = known == participants.end() ? *participants.Add() : *known;
  if (window_count == 0) {
    participant.set_member_id(singer.member_id());
    participant.set_user_id(claims.user_id());
    participant.set_name(claims.name());
    participant.set_is_name_public(claims.is_name_public());
  } else if (pb::CaptureWindow& last = *participant.mutable_windows()->rbegin();
             !last.has_end_tick()) {
    last.set_end_tick(singer.window().first_tick());
  }
  pb::CaptureWindow& window = *participant.add_windows() = singer.window();
  window.set_instance_id(claims.instance_id());
  participant.set_fence_number(singer.fence_number());
  if (std::ranges::count(participant.declarations(), claims.instance_id(),
                         &pb::CaptureDeclaration::instance_id) == 0)
    participant.add_declarations()->set_instance_id(claims.instance_id());
  return &participant;
}

}  // namespace

std::optional<store::ProvenCapture> apply_capture_proof(const pb::CaptureProof& proof,
                                                        const pb::UploadClaims& claims,
                                                        api::Take& take) {
  const pb::CaptureProof::Singer* singer =
      protocol::find_proven_singer(proof, claims.user_id(), claims.instance_id());
  if (singer == nullptr) return std::nullopt;
  const bool has_new_segment = apply_proven_timeline(proof, singer->window().first_tick(), take);
  const pb::Participant* participant =
      append_proven_window(*singer, claims, *take.mutable_description());
  if (!has_new_segment && participant == nullptr) return std::nullopt;
  store::ProvenCapture capture;
  *capture.timeline.mutable_song() = proof.song();
  capture.timeline.set_started_unix_ms(proof.started_unix_ms());
  if (proof.has_origin()) *capture.timeline.mutable_origin() = proof.origin();
  *capture.timeline.mutable_segments() = proof.segments();
  if (participant != nullptr) {
    capture.participant = *participant;
    // The stores have the other runs' declarations, which can be large.
    for (pb::CaptureDeclaration& declaration : *capture.participant->mutable_declarations()) {
      const uint64_t instance_id = declaration.instance_id();
      declaration.Clear();
      declaration.set_instance_id(instance_id);
    }
  }
  return capture;
}

}  // namespace cuckoo::coordinator
