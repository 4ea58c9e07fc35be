#pragma once

#include "coordinator/export/backing_track.h"
#include "coordinator/songs/song_objects.h"
#include "protocol/api/api.pb.h"

namespace cuckoo::coordinator {

/// The songs in the object store. A song exists exactly while its entry does, and each addition
/// has parts of its own, so no deletion removes a part of a later one. Ids must have passed
/// parse_song_id(). An object that fails its check gives kDataLoss.
class SongLibrary {
 public:
  explicit SongLibrary(objects::ObjectStore& store) : store_(store) {}

  /// For a song that has the same track, replaces the title, and writes the track again. `index` is
  /// from index_song_track(), and `nonce` is random.
  Future<Result<api::StoredSong>> add_song(std::string title, exporting::BackingTrack track,
                                           pb::TrackIndex index, uint64_t nonce);
  Future<Result<pb::SongEntry>> get_entry(std::string song_id);
  Future<Result<api::StoredSong>> get_song(std::string song_id, bool includes_lyrics = false);
  /// Returns the song of `entry`, with its current title.
  Future<Result<api::StoredSong>> read_title(pb::SongEntry entry);
  /// A song whose entry or title is damaged has only its id.
  Future<Result<api::SongPage>> list_songs(std::string after_id, size_t limit);
  /// After kUnknownOutcome, repeating the call deletes the remaining parts.
  Future<Status> delete_song(std::string song_id);
  /// Returns the song with them.
  Future<Result<api::StoredSong>> set_lyrics(std::string song_id, api::Lyrics lyrics);

  /// Fails with kNotFound if the index must be computed again: it is damaged, or an earlier release
  /// stored the song.
  Future<Result<pb::TrackIndex>> get_index(pb::SongEntry entry);
  Future<Status> set_index(const pb::SongEntry& entry, const pb::TrackIndex& index);
  /// Returns the whole track for index_song_track(), which checks it.
  Future<Result<std::string>> read_unchecked_track(const pb::SongEntry& entry);
  /// `range` starts within the track. Fails with kNotFound if the song has been deleted.
  Future<Result<std::string>> read_track(pb::SongEntry entry,
                                         std::shared_ptr<const pb::TrackIndex> index,
                                         objects::ObjectRange range);

 private:
  Future<Status> write_parts(pb::SongEntry entry, exporting::BackingTrack track,
                             std::string index_bytes);
  /// Writes a part of a committed addition, and removes it if a deletion has overtaken it.
  Future<Status> replace_part(std::string_view prefix, pb::SongEntry entry, std::string bytes);
  Future<> delete_parts_if_unused(pb::SongEntry entry);
  Future<Status> delete_parts(std::string addition_name);
  /// Returns the addition names of the song's keys under `prefix`.
  Future<Result<std::vector<std::string>>> list_additions(std::string_view prefix,
                                                          std::string song_id);
  /// Returns how many deletions of the song had parts left.
  Future<Result<size_t>> finish_deletions(std::string song_id);
  Future<Result<std::string>> read_track_object(pb::SongEntry entry,
                                                std::optional<objects::ObjectRange> range);

  objects::ObjectStore& store_;
};

Result<std::string> parse_song_id(std::string_view text);

}  // namespace cuckoo::coordinator
