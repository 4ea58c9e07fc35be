#pragma once

#include "coordinator/downloads/render_queue.h"
#include "coordinator/renditions/track.h"
#include "coordinator/songs/song_library.h"

namespace cuckoo::coordinator {

/// Finds the stored track of a take's song.
class BackingFinder {
 public:
  /// How long an added or deleted song can go unnoticed.
  static constexpr Duration kLookupLifetime = 10s;

  BackingFinder(RenderQueue& queue, objects::ObjectStore* object_store);

  /// Returns the id of the stored song, or an empty string if there is none.
  Future<Result<std::string>> find_song(pb::Song song);
  /// Only tasks of the queue may read the track.
  Future<Result<renditions::Track>> open_track(std::string song_id);

 private:
  /// Returns an empty string if the song is not stored.
  Future<Result<std::string>> read_track_hash(std::string song_id);
  void remember_track_hash(const std::string& song_id, const std::string& track_hash);
  Future<Result<std::string>> read_track(std::string song_id,
                                         std::optional<objects::ObjectRange> range);
  Future<Result<pb::TrackIndex>> read_index(std::string song_id);

  RenderQueue& queue_;
  std::optional<SongLibrary> library_;
  std::map<std::string, std::string> track_hashes_;
  SharedRenderings<std::string> lookups_{
      std::bind_front(&BackingFinder::remember_track_hash, this)};
  SharedRenderings<pb::TrackIndex> index_reads_{[](const auto&...) {}};
};

}  // namespace cuckoo::coordinator
