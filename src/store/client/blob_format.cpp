#include "store/client/blob_format.h"

#include <fmt/core.h>
#include <isa-l/crc.h>

#include <algorithm>
#include <boost/endian/arithmetic.hpp>

#include "base/frame.h"
#include "protocol/crypto.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

constexpr char kBlobVersion = 1;
constexpr size_t kChecksumBytes = 4;
constexpr size_t kFrameHeaderBytes = 8;

uint32_t extend_crc32c(uint32_t state, std::string_view bytes) {
  return crc32_iscsi(const_cast<uint8_t*>(as_byte_span(bytes).data()),
                     static_cast<int>(bytes.size()), state);
}

uint32_t compute_checksum(std::string_view bytes, TakeId take_id, BlobKey key) {
  // As append_take_id() and append_blob_key(), without an allocation.
  const struct {
    boost::endian::big_uint64_t room_id;
    boost::endian::big_uint32_t take_number, segment, block_index;
    boost::endian::big_uint64_t id;
  } name{take_id.room_id, take_id.number, key.segment, key.block_index, key.id};
  static_assert(sizeof name == kEncodedTakeIdBytes + sizeof(BlobKey));
  const std::string_view name_bytes(reinterpret_cast<const char*>(&name), sizeof name);
  return ~extend_crc32c(extend_crc32c(UINT32_MAX, name_bytes), bytes);
}

bool parse_frames(std::string_view body, uint32_t block_index, std::vector<ChunkFrame>& frames) {
  if (block_index >= UINT32_MAX / kBlockFrames) return false;
  while (!body.empty()) {
    if (body.size() < kFrameHeaderBytes) return false;
    const auto member_id = consume_big_endian<uint32_t>(body);
    const auto offset = consume_big_endian<uint16_t>(body);
    const auto size = consume_big_endian<uint16_t>(body);
    if (offset >= kBlockFrames || size > kMaxPayloadBytes || size > body.size()) return false;
    frames.push_back({member_id, block_index * kBlockFrames + offset, body.substr(0, size)});
    body.remove_prefix(size);
  }
  return true;
}

template <typename Message>
std::optional<Message> parse_message_blob(std::string_view blob, TakeId take_id, BlobKey key) {
  const auto body = open_blob(blob, take_id, key);
  Message message;
  if (body && message.ParseFromArray(body->data(), static_cast<int>(body->size()))) return message;
  return std::nullopt;
}

}  // namespace

BlobRuns encode_blob_runs(std::span<const BlobKey> keys) {
  BlobRuns runs;
  pb::BlobRun* run = nullptr;
  for (size_t index = 0; index < keys.size(); ++index) {
    const BlobKey& key = keys[index];
    if (run == nullptr || !key.has_same_block(keys[index - 1]) ||
        key.id != keys[index - 1].id + 1) {
      run = runs.Add();
      run->set_segment(key.segment);
      run->set_block_index(key.block_index);
      run->set_first_id(key.id);
    }
    run->set_count(run->count() + 1);
  }
  return runs;
}

Result<BlobKeys> decode_blob_runs(const BlobRuns& runs, size_t max_key_count) {
  BlobKeys keys;
  for (const pb::BlobRun& run : runs) {
    if (keys.size() + run.count() > max_key_count) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the blob list has more than {} entries", max_key_count)};
    }
    for (uint32_t offset = 0; offset < run.count(); ++offset) {
      const BlobKey key{run.segment(), run.block_index(), run.first_id() + offset};
      if (!keys.empty() && key <= keys.back()) {
        return Error{ErrorCode::kInvalidArgument, "the blob list is not ascending"};
      }
      keys.push_back(key);
    }
  }
  return keys;
}

BlobKeys unite_keys(const BlobKeys& left, const BlobKeys& right) {
  BlobKeys keys;
  std::ranges::set_union(left, right, std::back_inserter(keys));
  return keys;
}

BlobKeys subtract_keys(const BlobKeys& keys, const BlobKeys& excluded_keys) {
  BlobKeys difference;
  std::ranges::set_difference(keys, excluded_keys, std::back_inserter(difference));
  return difference;
}

void append_take_id(std::string& output, TakeId take_id) {
  append_big_endian(output, take_id.room_id);
  append_big_endian(output, take_id.number);
}

TakeId consume_take_id(std::string_view& input) {
  return {consume_big_endian<uint64_t>(input), consume_big_endian<uint32_t>(input)};
}

void append_blob_key(std::string& output, BlobKey key) {
  append_big_endian(output, key.segment);
  append_big_endian(output, key.block_index);
  append_big_endian(output, key.id);
}

BlobKey consume_blob_key(std::string_view& input) {
  return {consume_big_endian<uint32_t>(input), consume_big_endian<uint32_t>(input),
          consume_big_endian<uint64_t>(input)};
}

std::string start_blob() { return {kBlobVersion}; }

void finish_blob(std::string& blob, TakeId take_id, BlobKey key) {
  append_big_endian(blob, compute_checksum(blob, take_id, key));
}

std::optional<std::string_view> open_blob(std::string_view blob, TakeId take_id, BlobKey key) {
  if (blob.size() < 1 + kChecksumBytes || blob[0] != kBlobVersion) return std::nullopt;
  const std::string_view covered = blob.substr(0, blob.size() - kChecksumBytes);
  blob.remove_prefix(covered.size());
  if (consume_big_endian<uint32_t>(blob) != compute_checksum(covered, take_id, key)) {
    return std::nullopt;
  }
  return covered.substr(1);
}

uint64_t compute_content_id(std::string_view bytes) {
  const protocol::Key digest = protocol::compute_sha256(as_byte_span(bytes));
  std::string_view digest_bytes = as_string_view(digest);
  return consume_big_endian<uint64_t>(digest_bytes) | 1;
}

void append_chunk_frame(std::string& blob, const ChunkFrame& frame) {
  append_big_endian<uint64_t>(blob, uint64_t{frame.member_id} << 32 |
                                        frame.frame_index % kBlockFrames << 16 |
                                        frame.payload.size());
  blob.append(frame.payload);
}

pb::Chunk finish_chunk(std::string blob, TakeId take_id, BlobKey key) {
  finish_blob(blob, take_id, key);
  pb::Chunk chunk;
  chunk.set_room_id(take_id.room_id);
  chunk.set_take_number(take_id.number);
  chunk.set_segment(key.segment);
  chunk.set_block_index(key.block_index);
  chunk.set_id(key.id);
  chunk.set_blob(std::move(blob));
  return chunk;
}

pb::Chunk finish_member_chunk(std::string blob, TakeId take_id, BlobKey key,
                              const pb::Participant& participant) {
  key.id = compute_content_id(blob);
  pb::Chunk chunk = finish_chunk(std::move(blob), take_id, key);
  if (participant.user_id().empty()) return chunk;
  pb::TakeState::User& user = *chunk.add_users();
  user.set_member_id(participant.member_id());
  user.set_user_hash(hash_user_id(participant.user_id()));
  return chunk;
}

pb::Chunk encode_participant_blob(TakeId take_id, const pb::Participant& participant) {
  return finish_member_chunk(start_blob() + participant.SerializeAsString(), take_id,
                             {UINT32_MAX, BlobKey::kParticipantBlock}, participant);
}

std::optional<pb::Participant> parse_participant_blob(std::string_view blob, TakeId take_id,
                                                      BlobKey key) {
  return parse_message_blob<pb::Participant>(blob, take_id, key);
}

pb::Chunk encode_timeline_blob(TakeId take_id, const pb::TakeDescription& timeline) {
  return finish_member_chunk(start_blob() + timeline.SerializeAsString(), take_id,
                             {BlobKey::kTimelineSegment, BlobKey::kParticipantBlock}, {});
}

std::optional<pb::TakeDescription> parse_timeline_blob(std::string_view blob, TakeId take_id,
                                                       BlobKey key) {
  return parse_message_blob<pb::TakeDescription>(blob, take_id, key);
}

bool parse_chunk(std::string_view blob, TakeId take_id, BlobKey key,
                 std::vector<ChunkFrame>& frames) {
  const size_t initial_count = frames.size();
  const auto body = open_blob(blob, take_id, key);
  if (body && parse_frames(*body, key.block_index, frames)) return true;
  frames.resize(initial_count);
  return false;
}

BlobKeys SealedTake::list_referenced_keys() const {
  BlobKeys manifest_keys;
  for (const auto& [revision, id] : earlier_manifest_ids)
    manifest_keys.push_back(make_manifest_key(id));
  std::ranges::sort(manifest_keys);
  return unite_keys(chunk_keys, manifest_keys);
}

std::string encode_manifest_blob(const SealedTake& sealed, TakeId take_id, uint64_t manifest_id) {
  pb::SealedTake message;
  *message.mutable_manifest() = sealed.manifest;
  std::map<uint32_t, BlobKeys> keys_by_manifest{{0, {}}, {sealed.manifest_index, {}}};
  for (const BlobKey& key : sealed.chunk_keys) {
    keys_by_manifest[get_manifest_index(sealed.late_chunks, key)].push_back(key);
  }
  *message.mutable_chunks() = encode_blob_runs(keys_by_manifest.extract(0).mapped());
  uint32_t next_index = 1;
  for (const auto& [index, keys] : keys_by_manifest) {
    // Stores that do not know skipped_index_count need a list for every consecutive index.
    for (; index < kMinRevisionFloor && next_index < index; ++next_index)
      message.add_later_chunks();
    pb::SealedTake::BlobList& list = *message.add_later_chunks();
    *list.mutable_blobs() = encode_blob_runs(keys);
    list.set_skipped_index_count(index - std::exchange(next_index, index + 1));
  }
  for (const auto& [revision, id] : sealed.earlier_manifest_ids) {
    message.add_earlier_manifest_ids(id);
    message.add_revisions(revision);
  }
  message.add_revisions(sealed.manifest.revision());
  if (sealed.manifest.revision() < kMinRevisionFloor) message.clear_revisions();
  message.set_revision_floor(sealed.revision_floor);
  message.set_is_loss_proven(sealed.is_loss_proven);
  message.set_is_final(sealed.is_final);
  *message.mutable_lost_chunks() = encode_blob_runs(sealed.lost_keys);
  message.mutable_confirmed_member_ids()->Assign(sealed.confirmed_member_ids.begin(),
                                                 sealed.confirmed_member_ids.end());
  std::string blob = start_blob();
  message.AppendToString(&blob);
  finish_blob(blob, take_id, make_manifest_key(manifest_id));
  return blob;
}

std::optional<SealedTake> parse_manifest_blob(std::string_view blob, TakeId take_id,
                                              uint64_t manifest_id) {
  const auto body = open_blob(blob, take_id, make_manifest_key(manifest_id));
  pb::SealedTake message;
  if (!body || !message.ParseFromArray(body->data(), static_cast<int>(body->size()))) {
    return std::nullopt;
  }
  Result<BlobKeys> chunk_keys = decode_blob_runs(message.chunks());
  Result<BlobKeys> lost_keys = decode_blob_runs(message.lost_chunks());
  if (!chunk_keys || !lost_keys) return std::nullopt;
  SealedTake sealed{.manifest = std::move(*message.mutable_manifest()),
                    .lost_keys = std::move(*lost_keys),
                    .revision_floor = message.revision_floor(),
                    .is_loss_proven = message.is_loss_proven(),
                    .is_final = message.is_final()};
  for (const pb::SealedTake::BlobList& list : message.later_chunks()) {
    const Result<BlobKeys> keys =
        decode_blob_runs(list.blobs(), kMaxBlobsPerTake - sealed.late_chunks.size());
    if (!keys) return std::nullopt;
    sealed.manifest_index += 1 + list.skipped_index_count();
    if (list.skipped_index_count() != 0 && sealed.manifest_index < kMinRevisionFloor)
      return std::nullopt;
    for (const BlobKey& key : *keys) sealed.late_chunks.emplace(key, sealed.manifest_index);
  }
  BlobKeys late_keys;
  for (const auto& [key, manifest_index] : sealed.late_chunks) late_keys.push_back(key);
  sealed.chunk_keys = unite_keys(*chunk_keys, late_keys);
  const int earlier_count = message.earlier_manifest_ids_size();
  if (!message.revisions().empty() && message.revisions_size() != earlier_count + 1)
    return std::nullopt;
  const auto get_revision_number = [&](int index) -> uint32_t {
    return message.revisions().empty() ? index + 1 : message.revisions(index);
  };
  for (int index = 0; index < earlier_count; ++index)
    sealed.earlier_manifest_ids[get_revision_number(index)] = message.earlier_manifest_ids(index);
  sealed.confirmed_member_ids.assign(message.confirmed_member_ids().begin(),
                                     message.confirmed_member_ids().end());
  // In a manifest without earlier_manifest_ids, the stored number can also count erasures.
  sealed.manifest.set_revision(get_revision_number(earlier_count));
  return sealed;
}

std::optional<std::string> erase_members(std::string_view blob, TakeId take_id, BlobKey key,
                                         std::span<const MemberId> member_ids) {
  if (member_ids.empty() || key.is_timeline()) return std::nullopt;
  if (key.is_manifest()) {
    std::optional<SealedTake> sealed = parse_manifest_blob(blob, take_id, key.id);
    if (!sealed || !erase_members(sealed->manifest, member_ids)) return std::nullopt;
    return encode_manifest_blob(*sealed, take_id, key.id);
  }
  if (key.is_participant()) {
    const auto participant = parse_participant_blob(blob, take_id, key);
    if (!participant || participant->ByteSizeLong() == 0 ||
        std::ranges::count(member_ids, participant->member_id()) == 0)
      return std::nullopt;
    return finish_chunk(start_blob(), take_id, key).blob();
  }
  std::vector<ChunkFrame> frames;
  parse_chunk(blob, take_id, key, frames);
  const size_t erased_count = std::erase_if(frames, [&](const ChunkFrame& frame) {
    return std::ranges::count(member_ids, frame.member_id) != 0;
  });
  if (erased_count == 0) return std::nullopt;
  std::string rewritten = start_blob();
  for (const ChunkFrame& frame : frames) append_chunk_frame(rewritten, frame);
  finish_blob(rewritten, take_id, key);
  return rewritten;
}

bool erase_members(pb::Manifest& manifest, std::span<const MemberId> member_ids) {
  auto& erased_ids = *manifest.mutable_erased_member_ids();
  const int initial_count = erased_ids.size();
  for (const MemberId member_id : member_ids) {
    if (std::ranges::count(erased_ids, member_id) != 0) continue;
    erased_ids.Add(member_id);
    remove_member(*manifest.mutable_stems(), member_id);
    remove_member(*manifest.mutable_description()->mutable_participants(), member_id);
  }
  std::ranges::sort(erased_ids);
  return erased_ids.size() != initial_count;
}

}  // namespace cuckoo::store
