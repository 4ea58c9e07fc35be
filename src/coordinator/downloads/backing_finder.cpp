#include "coordinator/downloads/backing_finder.h"

namespace cuckoo::coordinator {

BackingFinder::BackingFinder(RenderQueue& queue, objects::ObjectStore* object_store)
    : queue_(queue) {
  if (object_store != nullptr) library_.emplace(*object_store);
}

Future<Result<pb::SongEntry>> BackingFinder::find_song(pb::Song song) {
  if (!library_ || !parse_song_id(song.id())) co_return pb::SongEntry();
  const Result<pb::SongEntry> entry = co_await find_entry(song.id());
  if (!entry || song.track_hash().empty() || song.track_hash() == entry->track_hash())
    co_return entry;
  co_return pb::SongEntry();
}

Future<Result<pb::SongEntry>> BackingFinder::find_entry(const std::string& song_id) {
  if (const auto known = entries_.find(song_id); known != entries_.end())
    return make_ready_future<Result<pb::SongEntry>>(known->second);
  return lookups_.join_or_render(
      song_id, [] { return false; }, [&](const AbandonmentCheck&) { return read_entry(song_id); });
}

Future<Result<pb::SongEntry>> BackingFinder::read_entry(std::string song_id) {
  Result<pb::SongEntry> entry = co_await library_->get_entry(song_id);
  if (entry.has_error(ErrorCode::kNotFound)) co_return pb::SongEntry();
  if (!entry) co_return convert_error(song_id, entry.error());
  const Result<api::StoredSong> song = co_await library_->read_title(*entry);
  if (!song) co_return convert_error(song_id, song.error());
  entry->set_title(song->title());
  co_return entry;
}

void BackingFinder::remember_entry(const std::string& song_id, const pb::SongEntry& entry) {
  entries_[song_id] = entry;
  queue_.get_scheduler().schedule_after(kLookupLifetime,
                                        [this, song_id] { entries_.erase(song_id); });
}

Error BackingFinder::convert_error(const std::string& song_id, const Error& error) {
  if (error.code == ErrorCode::kNotFound) entries_.erase(song_id);
  // For the caller, neither a failed read nor a song that was just deleted concerns the take.
  return {error.code == ErrorCode::kDataLoss ? error.code : ErrorCode::kUnavailable,
          "cannot read the take's song: " + error.message};
}

Future<Result<std::string>> BackingFinder::read_track(pb::SongEntry entry, IndexPointer index,
                                                      objects::ObjectRange range) {
  Result<std::string> bytes = co_await library_->read_track(entry, std::move(index), range);
  if (!bytes) co_return convert_error(entry.id(), bytes.error());
  co_return std::move(bytes);
}

Future<Result<BackingFinder::IndexPointer>> BackingFinder::get_index(const pb::SongEntry& entry) {
  return index_reads_.join_or_render(
      make_addition_name(entry), [] { return false; },
      [&](const AbandonmentCheck&) { return read_index(entry); });
}

Future<Result<BackingFinder::IndexPointer>> BackingFinder::read_index(pb::SongEntry entry) {
  Result<pb::TrackIndex> index = co_await library_->get_index(entry);
  if (index.has_error(ErrorCode::kNotFound)) {
    Result<std::string> bytes = co_await library_->read_unchecked_track(entry);
    if (!bytes) co_return bytes.error();
    auto pending_index = queue_.run_render_task<Result<pb::TrackIndex>>(
        RenderQueue::kUrgentRank + 1,
        std::bind_front(index_song_track, std::move(*bytes), entry.track_hash()));
    index = co_await pending_index;
    if (index.has_error(ErrorCode::kDataLoss))
      co_return make_damaged_song_error(make_song_key(kSongTrackPrefix, entry));
    // If this write fails, the next reader indexes the track again.
    if (index) library_->set_index(entry, *index);
  }
  if (!index) co_return index.error();
  co_return std::make_shared<const pb::TrackIndex>(std::move(*index));
}

Future<Result<renditions::Track>> BackingFinder::open_track(std::string song_id) {
  const Result<pb::SongEntry> entry = co_await find_entry(song_id);
  if (!entry) co_return entry.error();
  if (entry->id().empty())
    co_return Error{ErrorCode::kUnavailable, "the take's song has just been deleted"};
  const Result<IndexPointer> index = co_await get_index(*entry);
  if (!index) co_return convert_error(song_id, index.error());
  renditions::Track track{**index};
  track.read_bytes = [this, entry = *entry, index = *index,
                      wait_for_read = queue_.make_blocking_reader()](uint64_t offset,
                                                                     uint64_t size) {
    return wait_for_read([=, this] { return read_track(entry, index, {offset, size}); });
  };
  co_return std::move(track);
}

}  // namespace cuckoo::coordinator
