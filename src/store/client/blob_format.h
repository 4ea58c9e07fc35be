#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/frame.h"
#include "base/ids.h"
#include "store/client/replica.pb.h"

// The encodings of docs/store-formats.md.

namespace cuckoo::store {

/// A block is this many consecutive song positions of one segment. No chunk spans two blocks.
inline constexpr uint32_t kBlockFrames = 512;
inline constexpr size_t kMaxChunkBytes = 32 << 10;
/// How many blobs one member can add to a take by uploads, and again through a mixer besides the
/// room's regular chunks. Uploading eight hours takes 5,800.
inline constexpr uint32_t kMaxBlobsPerMember = 16'384;
/// Of one member. A seal reads a whole block at once, and the largest frames fill 164 KiB of one.
inline constexpr uint32_t kMaxUploadedBytesPerBlock = 8 << 20;
/// A take of eight hours at five chunks a second has 144,000, and 64 members can add 2,100,000.
inline constexpr size_t kMaxBlobsPerTake = 3'000'000;
inline constexpr size_t kEncodedTakeIdBytes = 12;

/// Names a chunk, a participant entry or a manifest within its take.
struct BlobKey {
  static constexpr uint32_t kManifestBlock = UINT32_MAX;
  /// Of blobs whose body is a pb::Participant that extends the take's description.
  static constexpr uint32_t kParticipantBlock = UINT32_MAX - 1;
  /// Of the blobs in that block whose body instead is a pb::TakeDescription with some segments.
  static constexpr uint32_t kTimelineSegment = UINT32_MAX - 1;

  uint32_t segment = 0;
  uint32_t block_index = 0;
  uint64_t id = 0;

  [[nodiscard]] bool is_manifest() const { return block_index == kManifestBlock; }
  [[nodiscard]] bool is_participant() const { return block_index == kParticipantBlock; }
  [[nodiscard]] bool is_timeline() const { return is_participant() && segment == kTimelineSegment; }
  [[nodiscard]] bool has_same_block(const BlobKey& other) const {
    return segment == other.segment && block_index == other.block_index;
  }
  auto operator<=>(const BlobKey&) const = default;
};

/// Ascending, without duplicates.
using BlobKeys = std::vector<BlobKey>;
using BlobRuns = google::protobuf::RepeatedPtrField<pb::BlobRun>;

constexpr BlobKey make_manifest_key(uint64_t manifest_id) {
  return {UINT32_MAX, BlobKey::kManifestBlock, manifest_id};
}

BlobRuns encode_blob_runs(std::span<const BlobKey> keys);
Result<BlobKeys> decode_blob_runs(const BlobRuns& runs, size_t max_key_count = kMaxBlobsPerTake);
BlobKeys unite_keys(const BlobKeys& left, const BlobKeys& right);
BlobKeys subtract_keys(const BlobKeys& keys, const BlobKeys& excluded_keys);

template <typename Integer>
void append_big_endian(std::string& output, Integer value) {
  char bytes[sizeof(Integer)];
#pragma GCC unroll 8
  for (size_t index = 0; index < sizeof(Integer); ++index) {
    bytes[index] = static_cast<char>(value >> (8 * (sizeof(Integer) - 1 - index)));
  }
  output.append(bytes, sizeof(Integer));
}

/// Removes the integer from the front of `input`, which must be long enough.
template <typename Integer>
Integer consume_big_endian(std::string_view& input) {
  Integer value = 0;
#pragma GCC unroll 8
  for (size_t index = 0; index < sizeof(Integer); ++index) {
    value = static_cast<Integer>(value << 8 | static_cast<uint8_t>(input[index]));
  }
  input.remove_prefix(sizeof(Integer));
  return value;
}

/// Encoded take ids and blob keys sort like the values.
void append_take_id(std::string& output, TakeId take_id);
TakeId consume_take_id(std::string_view& input);
void append_blob_key(std::string& output, BlobKey key);
BlobKey consume_blob_key(std::string_view& input);

/// A blob is built by start_blob(), appending its body, and finish_blob().
std::string start_blob();
void finish_blob(std::string& blob, TakeId take_id, BlobKey key);
/// Returns nothing unless the version is known and the checksum matches the bytes and the key.
std::optional<std::string_view> open_blob(std::string_view blob, TakeId take_id, BlobKey key);

/// Equal bytes get equal ids, so a repeated request leaves one blob. Never 0.
uint64_t compute_content_id(std::string_view bytes);

struct ChunkFrame {
  MemberId member_id = 0;
  uint32_t frame_index = 0;
  std::string_view payload;

  auto operator<=>(const ChunkFrame&) const = default;
};

void append_chunk_frame(std::string& blob, const ChunkFrame& frame);
inline bool is_chunk_full(const std::string& blob) {
  return blob.size() + 2 * kMaxPayloadBytes > kMaxChunkBytes;
}
pb::Chunk finish_chunk(std::string blob, TakeId take_id, BlobKey key);
/// Like finish_chunk(), but derives the key's id from `blob`, and lists the chunk's one user.
pb::Chunk finish_member_chunk(std::string blob, TakeId take_id, BlobKey key,
                              const pb::Participant& participant);

pb::Chunk encode_participant_blob(TakeId take_id, const pb::Participant& participant);
pb::Chunk encode_timeline_blob(TakeId take_id, const pb::TakeDescription& timeline);
std::optional<pb::TakeDescription> parse_timeline_blob(std::string_view blob, TakeId take_id,
                                                       BlobKey key);
/// Returns nothing if `blob` is corrupt. An erased entry is an empty message.
std::optional<pb::Participant> parse_participant_blob(std::string_view blob, TakeId take_id,
                                                      BlobKey key);

/// Appends the frames, which point into `blob`. Returns false, and appends none, if it is corrupt.
bool parse_chunk(std::string_view blob, TakeId take_id, BlobKey key,
                 std::vector<ChunkFrame>& frames);

/// For each chunk that a take's first manifest lacks, the index of the manifest that added it.
using LateChunks = std::map<BlobKey, uint32_t>;

inline uint32_t get_manifest_index(const LateChunks& late_chunks, const BlobKey& key) {
  const auto entry = late_chunks.find(key);
  return entry == late_chunks.end() ? 0 : entry->second;
}

/// A DiskIdentity.revision_floor other than 0 is at least this, and every consecutive manifest
/// index is lower.
inline constexpr uint32_t kMinRevisionFloor = 1'000'000'000;

/// The members are those of pb::SealedTake.
struct SealedTake {
  pb::Manifest manifest;
  /// All chunks and participant entries, late ones included.
  BlobKeys chunk_keys;
  LateChunks late_chunks;
  uint32_t manifest_index = 0;
  /// By revision.
  std::map<uint32_t, uint64_t> earlier_manifest_ids;
  BlobKeys lost_keys;
  std::vector<MemberId> confirmed_member_ids;
  uint32_t revision_floor = 0;
  bool is_loss_proven = false;
  bool is_final = false;

  /// Every blob that the manifest refers to.
  [[nodiscard]] BlobKeys list_referenced_keys() const;
};

std::string encode_manifest_blob(const SealedTake& sealed, TakeId take_id, uint64_t manifest_id);
std::optional<SealedTake> parse_manifest_blob(std::string_view blob, TakeId take_id,
                                              uint64_t manifest_id);

/// Returns the intact `blob` without the members' audio and names, or nothing if it is unchanged.
std::optional<std::string> erase_members(std::string_view blob, TakeId take_id, BlobKey key,
                                         std::span<const MemberId> member_ids);

/// Removes the members from `manifest`. Returns false if it is unchanged.
bool erase_members(pb::Manifest& manifest, std::span<const MemberId> member_ids);

template <typename Message>
void remove_member(google::protobuf::RepeatedPtrField<Message>& entries, MemberId member_id) {
  const auto has_id = [&](const Message& entry) { return entry.member_id() == member_id; };
  entries.erase(std::remove_if(entries.begin(), entries.end(), has_id), entries.end());
}

}  // namespace cuckoo::store
