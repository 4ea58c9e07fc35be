#pragma once

#include "coordinator/downloads/render_queue.h"
#include "coordinator/renditions/track.h"
#include "coordinator/songs/song_library.h"

namespace cuckoo::coordinator {

/// Finds the stored track of a take's song.
class BackingFinder {
 public:
  using IndexPointer = std::shared_ptr<const pb::TrackIndex>;

  /// How long an added or deleted song can go unnoticed.
  static constexpr Duration kLookupLifetime = 10s;

  BackingFinder(RenderQueue& queue, objects::ObjectStore* object_store);

  /// Returns the stored song with its current title, or an empty entry if there is none.
  Future<Result<pb::SongEntry>> find_song(pb::Song song);
  /// Only tasks of the queue may read the track.
  Future<Result<renditions::Track>> open_track(std::string song_id);
  /// Computes the index from the whole track if the stored one is unusable.
  Future<Result<IndexPointer>> get_index(const pb::SongEntry& entry);

 private:
  /// Returns an empty entry if the song is not stored.
  Future<Result<pb::SongEntry>> find_entry(const std::string& song_id);
  Future<Result<pb::SongEntry>> read_entry(std::string song_id);
  void remember_entry(const std::string& song_id, const pb::SongEntry& entry);
  /// Forgets a song that has turned out to be deleted.
  Error convert_error(const std::string& song_id, const Error& error);
  Future<Result<std::string>> read_track(pb::SongEntry entry, IndexPointer index,
                                         objects::ObjectRange range);
  Future<Result<IndexPointer>> read_index(pb::SongEntry entry);

  RenderQueue& queue_;
  std::optional<SongLibrary> library_;
  std::map<std::string, pb::SongEntry> entries_;
  SharedRenderings<pb::SongEntry> lookups_{std::bind_front(&BackingFinder::remember_entry, this)};
  SharedRenderings<IndexPointer> index_reads_{[](const auto&...) {}};
};

}  // namespace cuckoo::coordinator
