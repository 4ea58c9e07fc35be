#pragma once

#include "coordinator/renditions/renditions.pb.h"
#include "coordinator/songs/songs.pb.h"
#include "objects/object_store.h"

// The keys and the checksums of a song's objects. See docs/song-storage.md.

namespace cuckoo::coordinator {

/// pb::SongEntry, under the song's id.
inline constexpr std::string_view kSongEntryPrefix = "songs/v1/entries/";
/// Empty. Names an addition whose parts must be deleted once it has no entry.
inline constexpr std::string_view kSongDeletionPrefix = "songs/v1/deletions/";

/// The parts of an addition: FLAC, the uploaded file, pb::TrackIndex, api::Lyrics and
/// pb::SongTitle.
inline constexpr std::string_view kSongTrackPrefix = "songs/v1/tracks/";
inline constexpr std::string_view kSongSourcePrefix = "songs/v1/sources/";
inline constexpr std::string_view kSongIndexPrefix = "songs/v1/indexes/";
inline constexpr std::string_view kSongLyricsPrefix = "songs/v1/lyrics/";
inline constexpr std::string_view kSongTitlePrefix = "songs/v1/titles/";

/// A track is read and checked in whole segments of this size.
inline constexpr uint64_t kTrackSegmentBytes = 64 << 10;

/// Returns what follows the prefix in the keys of the parts of `entry`.
std::string make_addition_name(const pb::SongEntry& entry);
std::string make_song_key(std::string_view prefix, std::string_view name);
std::string make_song_key(std::string_view prefix, const pb::SongEntry& entry);
Error make_damaged_song_error(std::string_view key);

/// Starts with a checksum, so that a cut object has one too. Earlier releases ignore that field.
std::string encode_song_object(const google::protobuf::Message& message);
/// Earlier releases wrote no checksum.
enum class SongObjectState { kChecked, kUnchecked, kDamaged };
SongObjectState parse_song_object(std::string_view bytes, google::protobuf::Message& message);

/// Checks the whole track against `track_hash`, and decodes it. Blocks.
Result<pb::TrackIndex> index_song_track(std::string_view flac_bytes, const std::string& track_hash);
/// `bytes` are whole segments of the track of `index`, from the one with `first_segment`.
bool has_segment_hashes(std::string_view bytes, const pb::TrackIndex& index,
                        uint64_t first_segment);

}  // namespace cuckoo::coordinator
