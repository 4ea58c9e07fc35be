#pragma once

#include "base/http/http.h"
#include "coordinator/export/backing_track.h"
#include "coordinator/renditions/renditions.pb.h"
#include "objects/object_store.h"
#include "protocol/api/api.pb.h"

namespace cuckoo::coordinator {

/// The songs in the object store. A song's id is a prefix of its track's hash, so a track never
/// changes, and every write can be repeated. Ids must have passed parse_song_id().
class SongLibrary {
 public:
  explicit SongLibrary(objects::ObjectStore& store) : store_(store) {}

  /// Replaces the title of a song that has the same track.
  Future<Result<api::StoredSong>> add_song(std::string title, exporting::BackingTrack track,
                                           pb::TrackIndex index);
  Future<Result<api::StoredSong>> get_song(std::string song_id);
  Future<Result<api::SongPage>> list_songs(std::string after_id, size_t limit);
  Future<Status> delete_song(std::string song_id);

  Future<Status> set_lyrics(const std::string& song_id, const api::Lyrics& lyrics);
  /// Has no lines if none were set.
  Future<Result<api::Lyrics>> get_lyrics(std::string song_id);
  /// Fails with kNotFound for a song that an earlier release stored.
  Future<Result<pb::TrackIndex>> get_index(const std::string& song_id);
  Future<Status> set_index(const std::string& song_id, const pb::TrackIndex& index);
  Future<Result<std::string>> read_track(const std::string& song_id,
                                         std::optional<objects::ObjectRange> range = {});
  /// The reader holds `permit`.
  http::BodyReader open_track(const api::StoredSong& song, std::shared_ptr<const void> permit);

 private:
  objects::ObjectStore& store_;
};

Result<std::string> parse_song_id(std::string_view text);

}  // namespace cuckoo::coordinator
