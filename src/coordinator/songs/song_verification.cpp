#include "coordinator/songs/song_verification.h"

#include "coordinator/songs/song_library.h"

namespace cuckoo::coordinator {
namespace {

Future<Status> verify_song_part(objects::ObjectStore& store, std::string key,
                                std::string expected_hash) {
  const Result<std::string> bytes = co_await store.get_object(key);
  if (!bytes && !bytes.has_error(ErrorCode::kNotFound)) co_return bytes.error();
  if (bytes && objects::hash_content(*bytes) == expected_hash) co_return Status();
  co_return make_damaged_song_error(key);
}

/// Leaves out the index, which is computed again if it is damaged. Fails with kNotFound if the song
/// is deleted meanwhile.
Future<Status> verify_song(objects::ObjectStore& store, std::string song_id) {
  SongLibrary library(store);
  const Result<pb::SongEntry> entry = co_await library.get_entry(song_id);
  if (!entry) co_return entry.error();
  const Result<api::StoredSong> song = co_await library.get_song(song_id, /*includes_lyrics=*/true);
  if (!song) co_return song.error();
  Status status = co_await verify_song_part(store, make_song_key(kSongTrackPrefix, *entry),
                                            entry->track_hash());
  if (status && !entry->source_hash().empty()) {
    status = co_await verify_song_part(store, make_song_key(kSongSourcePrefix, *entry),
                                       entry->source_hash());
  }
  if (!status.has_error(ErrorCode::kDataLoss)) co_return status;
  const Result<pb::SongEntry> current = co_await library.get_entry(song_id);
  if (!current) co_return current.error();
  co_return current->addition_id() == entry->addition_id() ? status : Status();
}

}  // namespace

Future<Result<uint64_t>> verify_songs(objects::ObjectStore& store,
                                      SongDamageReporter report_damage) {
  uint64_t song_count = 0;
  for (std::string after_key;;) {
    const Result<objects::ObjectPage> page =
        co_await store.list_objects(std::string(kSongEntryPrefix), after_key);
    if (!page) co_return page.error();
    for (const std::string& key : page->keys) {
      const std::string song_id = key.substr(kSongEntryPrefix.size());
      const Status status = co_await verify_song(store, song_id);
      if (status.has_error(ErrorCode::kNotFound)) continue;
      ++song_count;
      if (status.has_error(ErrorCode::kDataLoss)) {
        report_damage(song_id, status.error());
      } else if (!status) {
        co_return status.error();
      }
    }
    if (!page->has_more) co_return song_count;
    after_key = page->keys.back();
  }
}

}  // namespace cuckoo::coordinator
