#include "protocol/capture_proof.h"

#include <algorithm>
#include <ranges>

#include "protocol/instance_hash.h"

namespace cuckoo::protocol {
namespace {

constexpr size_t kProofCodeBytes = 16;

std::string compute_proof_code(const Key& secret, RoomId room_id, std::string_view content) {
  const Key code = compute_hmac(secret, "cuckoo capture proof 1",
                                {get_object_bytes(room_id), as_byte_span(content)});
  return std::string(as_string_view(code).substr(0, kProofCodeBytes));
}

}  // namespace

std::string sign_capture_proof(const Key& secret, const pb::TakeDescription& take,
                               std::string_view user_id) {
  pb::CaptureProof proof;
  for (const pb::Participant& participant : take.participants()) {
    if (participant.windows().empty()) continue;
    const bool has_window_of_play =
        participant.windows_size() == 1 && participant.windows(0).first_tick() == 0;
    if (user_id.empty() ? !has_window_of_play : participant.user_id() != user_id) continue;
    pb::CaptureProof::Singer& singer = *proof.add_singers();
    singer.set_member_id(participant.member_id());
    *singer.mutable_window() = *participant.windows().rbegin();
    singer.set_instance_hash(hash_instance(participant.user_id(), singer.window().instance_id()));
    singer.mutable_window()->clear_instance_id();
    singer.set_window_count(participant.windows_size());
    singer.set_fence_number(participant.fence_number());
  }
  if (proof.singers().empty() || take.segments().empty()) return {};
  proof.set_take_number(take.number());
  *proof.mutable_song() = take.song();
  proof.set_started_unix_ms(take.started_unix_ms());
  if (take.has_origin()) *proof.mutable_origin() = take.origin();
  *proof.add_segments() = take.segments(0);
  if (take.segments_size() > 1) *proof.add_segments() = *take.segments().rbegin();
  const std::string content = proof.SerializeAsString();
  return compute_proof_code(secret, take.room_id(), content) + content;
}

void attach_capture_proof(const Key& secret, const pb::RoomRecord& record, pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  const bool is_unmute = command.kind() == pb::COMMAND_SET_MUTED && !command.flag();
  const bool begins_take = event.segment().take_number() == event.sequence();
  if (!begins_take && (!is_unmute || command.user_id().empty())) return;
  for (const pb::TakeDescription& take : record.open_takes() | std::views::reverse) {
    if (take.number() > event.sequence()) continue;
    if (begins_take && take.number() != event.sequence()) return;
    std::string proof = sign_capture_proof(secret, take, is_unmute ? command.user_id() : "");
    if (!proof.empty()) event.set_capture_proof(std::move(proof));
    return;
  }
}

std::optional<pb::CaptureProof> parse_capture_proof(std::string_view signed_proof) {
  pb::CaptureProof proof;
  if (signed_proof.size() <= kProofCodeBytes ||
      !proof.ParseFromString(std::string(signed_proof.substr(kProofCodeBytes))))
    return std::nullopt;
  return proof;
}

std::optional<pb::CaptureProof> verify_capture_proof(std::span<const Key> secrets, TakeId take_id,
                                                     std::string_view signed_proof) {
  if (signed_proof.size() <= kProofCodeBytes) return std::nullopt;
  const auto is_signer = [&](const Key& secret) {
    const std::string code =
        compute_proof_code(secret, take_id.room_id, signed_proof.substr(kProofCodeBytes));
    return is_equal_in_constant_time(as_byte_span(code),
                                     as_byte_span(signed_proof.substr(0, kProofCodeBytes)));
  };
  if (std::ranges::none_of(secrets, is_signer)) return std::nullopt;
  std::optional<pb::CaptureProof> proof = parse_capture_proof(signed_proof);
  return proof && proof->take_number() == take_id.number ? proof : std::nullopt;
}

const pb::CaptureProof::Singer* find_proven_singer(const pb::CaptureProof& proof,
                                                   std::string_view user_id, uint64_t instance_id) {
  const auto singer = std::ranges::find(proof.singers(), hash_instance(user_id, instance_id),
                                        &pb::CaptureProof::Singer::instance_hash);
  return singer == proof.singers().end() ? nullptr : &*singer;
}

}  // namespace cuckoo::protocol
