#pragma once

#include <string_view>

#include "base/bytes.h"
#include "base/frame.h"
#include "base/result.h"
#include "protocol/capture.pb.h"
#include "protocol/room_state.h"

// Declarations of captured frames, and late uploads. See docs/protocol.md.

namespace cuckoo::protocol {

using FrameRanges = google::protobuf::RepeatedPtrField<pb::FrameRange>;

inline constexpr std::string_view kUploadPath = "/v1/member/uploads";
/// A serialized pb::UploadRequest.
inline constexpr std::string_view kUploadContentType = "audio/vnd.cuckoo.upload.v1";
/// Twice the limit on song positions, because a client can miss the stop at that limit.
inline constexpr uint32_t kMaxCapturedFrameIndex = 2 * kMaxFrameIndex;
inline constexpr size_t kMaxUploadFrames = 500;
inline constexpr int kMaxDeclaredRanges = 4096;
inline constexpr int kMaxVerifiedRanges = 256;
inline constexpr size_t kMaxUploadBytes = 256 << 10;
/// A take accepts uploads for this long after the last stamp that its room played.
inline constexpr Duration kUploadPeriod = 7 * 24h;
/// The frame that a client is capturing lies within this many ticks of the room clock.
inline constexpr Tick kCaptureSkewTicks = 15;

/// An uplink frame with this stamp has a serialized pb::CaptureDeclaration as its payload.
constexpr Stamp make_declaration_stamp(uint32_t take_number) { return {0, 0, take_number}; }
constexpr bool is_declaration(Stamp stamp) { return stamp.segment == 0 && stamp.is_recorded(); }

/// The 64-bit XXH3 of `payload`, with the seed (segment << 32) | frame_index. Sums of these can be
/// extended and reduced in any order.
uint64_t hash_frame(uint32_t segment, uint32_t frame_index, ByteSpan payload);

/// The position must follow every position of `ranges`.
void append_position(FrameRanges& ranges, uint32_t segment, uint32_t frame_index);

/// The stamps, without a take number, from `begin` to before `end`.
struct StampInterval {
  [[nodiscard]] bool contains_stamp(Stamp stamp) const {
    stamp.take_number = 0;
    return begin <= stamp && stamp < end;
  }

  Stamp begin;
  Stamp end;
};

/// Where `declaration` can have frames that it does not list. It begins at the end of `ranges`.
StampInterval get_unlisted_interval(const pb::CaptureDeclaration& declaration);

/// `stamp` must follow every position that `declaration` lists.
void add_declared_frame(pb::CaptureDeclaration& declaration, Stamp stamp, ByteSpan payload);

/// `stamp` must follow every verified position. Past kMaxVerifiedRanges, it stays unverified.
void add_verified_frame(pb::CaptureDeclaration& declaration, Stamp stamp);
/// Ignores `stamp` unless it follows every unverified position. Past kMaxVerifiedRanges, all frames
/// of the run become unverified.
void add_unverified_frame(pb::CaptureDeclaration& declaration, Stamp stamp);
/// Does nothing unless `stamp` is listed, or is in the unlisted interval.
void remove_declared_frame(pb::CaptureDeclaration& declaration, Stamp stamp, ByteSpan payload);

/// Both fail with kInvalidArgument if `bytes` is malformed, unordered or past a limit.
Result<pb::CaptureDeclaration> parse_declaration(ByteSpan bytes);
Result<pb::UploadRequest> parse_upload(ByteSpan bytes);

}  // namespace cuckoo::protocol
