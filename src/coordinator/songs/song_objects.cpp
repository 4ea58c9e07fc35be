#include "coordinator/songs/song_objects.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "coordinator/renditions/track.h"

namespace cuckoo::coordinator {
namespace {

/// Field 2047, of type fixed64.
constexpr std::string_view kSongChecksumTag = "\xf9\x7f";
constexpr size_t kSongChecksumFieldBytes = kSongChecksumTag.size() + sizeof(uint64_t);

uint64_t hash_song_bytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

std::string make_song_checksum_field(std::string_view content) {
  std::string field(kSongChecksumTag);
  for (uint64_t hash = hash_song_bytes(content); field.size() < kSongChecksumFieldBytes; hash >>= 8)
    field += static_cast<char>(hash);
  return field;
}

}  // namespace

std::string make_addition_name(const pb::SongEntry& entry) {
  return entry.addition_id().empty() ? entry.id() : entry.id() + "." + entry.addition_id();
}

std::string make_song_key(std::string_view prefix, std::string_view name) {
  return fmt::format("{}{}", prefix, name);
}

std::string make_song_key(std::string_view prefix, const pb::SongEntry& entry) {
  return make_song_key(prefix, make_addition_name(entry));
}

Error make_damaged_song_error(std::string_view key) {
  return {ErrorCode::kDataLoss, fmt::format("the song's object {} is missing or damaged", key)};
}

std::string encode_song_object(const google::protobuf::Message& message) {
  const std::string content = message.SerializeAsString();
  return make_song_checksum_field(content) + content;
}

SongObjectState parse_song_object(std::string_view bytes, google::protobuf::Message& message) {
  const std::string content(bytes.substr(std::min(bytes.size(), kSongChecksumFieldBytes)));
  if (bytes.starts_with(make_song_checksum_field(content)))
    return message.ParseFromString(content) ? SongObjectState::kChecked : SongObjectState::kDamaged;
  // A checksum that does not match is an unknown field.
  const bool is_valid = message.ParseFromString(std::string(bytes)) &&
                        message.GetReflection()->GetUnknownFields(message).empty();
  return is_valid ? SongObjectState::kUnchecked : SongObjectState::kDamaged;
}

Result<pb::TrackIndex> index_song_track(std::string_view flac_bytes,
                                        const std::string& track_hash) {
  if (objects::hash_content(flac_bytes) != track_hash)
    return Error{ErrorCode::kDataLoss, "the song's track does not match its track_hash"};
  Result<pb::TrackIndex> index = renditions::index_track(flac_bytes);
  if (!index) return index;
  for (size_t offset = 0; offset < flac_bytes.size(); offset += kTrackSegmentBytes)
    index->add_segment_hashes(hash_song_bytes(flac_bytes.substr(offset, kTrackSegmentBytes)));
  index->set_track_hash(track_hash);
  index->set_track_bytes(flac_bytes.size());
  return index;
}

bool has_segment_hashes(std::string_view bytes, const pb::TrackIndex& index,
                        uint64_t first_segment) {
  for (size_t offset = 0; offset < bytes.size(); offset += kTrackSegmentBytes) {
    const auto segment = static_cast<int>(first_segment + offset / kTrackSegmentBytes);
    if (segment >= index.segment_hashes_size() ||
        hash_song_bytes(bytes.substr(offset, kTrackSegmentBytes)) != index.segment_hashes(segment))
      return false;
  }
  return true;
}

}  // namespace cuckoo::coordinator
