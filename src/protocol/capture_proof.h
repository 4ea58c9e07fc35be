#pragma once

#include <span>
#include <string>

#include "base/ids.h"
#include "protocol/capture_proof.pb.h"
#include "protocol/crypto.h"

// A signed proof is a 16-byte authentication code, followed by a serialized pb::CaptureProof.

namespace cuckoo::protocol {

/// Covers the participant with `user_id`, or if that is empty, those whose only capture window
/// began with the take, who are at most kMaxSeats. Returns an empty string if none of them has a
/// window.
std::string sign_capture_proof(const Key& secret, const pb::TakeDescription& take,
                               std::string_view user_id);

/// Adds a signed proof to `event`, which is one of the events of `record`, if it opens a capture
/// window of a seated singer.
void attach_capture_proof(const Key& secret, const pb::RoomRecord& record, pb::RoomEvent& event);

/// Does not check the code. Returns nothing if `signed_proof` is malformed.
std::optional<pb::CaptureProof> parse_capture_proof(std::string_view signed_proof);

/// Returns nothing unless one of `secrets` signed the proof for `take_id`.
std::optional<pb::CaptureProof> verify_capture_proof(std::span<const Key> secrets, TakeId take_id,
                                                     std::string_view signed_proof);

/// Returns null if the proof does not cover that run.
const pb::CaptureProof::Singer* find_proven_singer(const pb::CaptureProof& proof,
                                                   std::string_view user_id, uint64_t instance_id);

}  // namespace cuckoo::protocol
