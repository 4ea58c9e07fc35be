#include "coordinator/downloads/backing_finder.h"

namespace cuckoo::coordinator {
namespace {

/// For the caller, neither a failed read nor a song that was just deleted concerns the take.
Error make_song_error(const Error& error) {
  return {ErrorCode::kUnavailable, "cannot read the take's song: " + error.message};
}

}  // namespace

BackingFinder::BackingFinder(RenderQueue& queue, objects::ObjectStore* object_store)
    : queue_(queue) {
  if (object_store != nullptr) library_.emplace(*object_store);
}

Future<Result<std::string>> BackingFinder::find_song(pb::Song song) {
  if (!library_ || !parse_song_id(song.id())) co_return std::string();
  const auto known = track_hashes_.find(song.id());
  auto lookup = known != track_hashes_.end()
                    ? make_ready_future<Result<std::string>>(known->second)
                    : lookups_.join_or_render(
                          song.id(), [] { return false; },
                          [&](const AbandonmentCheck&) { return read_track_hash(song.id()); });
  const Result<std::string> track_hash = co_await lookup;
  if (!track_hash) co_return track_hash;
  const bool is_stored =
      !track_hash->empty() && (song.track_hash().empty() || song.track_hash() == *track_hash);
  co_return is_stored ? song.id() : std::string();
}

Future<Result<std::string>> BackingFinder::read_track_hash(std::string song_id) {
  const Result<api::StoredSong> song = co_await library_->get_song(song_id);
  if (song.has_error(ErrorCode::kNotFound)) co_return std::string();
  if (!song) co_return make_song_error(song.error());
  co_return song->track_hash();
}

void BackingFinder::remember_track_hash(const std::string& song_id, const std::string& track_hash) {
  track_hashes_[song_id] = track_hash;
  queue_.get_scheduler().schedule_after(kLookupLifetime,
                                        [this, song_id] { track_hashes_.erase(song_id); });
}

Future<Result<std::string>> BackingFinder::read_track(std::string song_id,
                                                      std::optional<objects::ObjectRange> range) {
  Result<std::string> bytes = co_await library_->read_track(song_id, range);
  if (bytes.has_error(ErrorCode::kNotFound)) track_hashes_.erase(song_id);
  if (!bytes) co_return make_song_error(bytes.error());
  co_return std::move(bytes);
}

Future<Result<pb::TrackIndex>> BackingFinder::read_index(std::string song_id) {
  Result<pb::TrackIndex> index = co_await library_->get_index(song_id);
  if (index) co_return std::move(index);
  if (!index.has_error(ErrorCode::kNotFound)) co_return make_song_error(index.error());
  Result<std::string> bytes = co_await read_track(song_id, std::nullopt);
  if (!bytes) co_return bytes.error();
  auto pending_index = queue_.run_render_task<Result<pb::TrackIndex>>(
      RenderQueue::kUrgentRank + 1, std::bind_front(renditions::index_track, std::move(*bytes)));
  index = co_await pending_index;
  // If this write fails, the next rendition indexes the track again.
  if (index) library_->set_index(song_id, *index);
  co_return std::move(index);
}

Future<Result<renditions::Track>> BackingFinder::open_track(std::string song_id) {
  auto pending_index = index_reads_.join_or_render(
      song_id, [] { return false; }, [&](const AbandonmentCheck&) { return read_index(song_id); });
  Result<pb::TrackIndex> index = co_await pending_index;
  if (!index) co_return index.error();
  renditions::Track track{std::move(*index)};
  track.read_bytes = [this, song_id, wait_for_read = queue_.make_blocking_reader()](uint64_t offset,
                                                                                    uint64_t size) {
    return wait_for_read(
        [=, this] { return read_track(song_id, objects::ObjectRange{offset, size}); });
  };
  co_return std::move(track);
}

}  // namespace cuckoo::coordinator
