#include "coordinator/songs/song_library.h"

#include <fmt/core.h>

#include "base/frame.h"

namespace cuckoo::coordinator {
namespace {

constexpr size_t kSongIdDigits = 16;

/// For a failure before the commit point.
Error make_uncommitted_song_error(Error error) {
  if (error.code == ErrorCode::kUnknownOutcome) error.code = ErrorCode::kUnavailable;
  return error;
}

Error make_missing_song_error(const std::string& song_id) {
  return {ErrorCode::kNotFound, "no stored song has the id " + song_id};
}

/// Returns nothing if the addition does not have that part.
template <typename Message>
Future<Result<std::optional<Message>>> read_song_part(objects::ObjectStore& store,
                                                      std::string_view prefix,
                                                      pb::SongEntry entry) {
  const std::string key = make_song_key(prefix, entry);
  const Result<std::string> bytes = co_await store.get_object(key);
  if (bytes.has_error(ErrorCode::kNotFound)) co_return std::optional<Message>();
  if (!bytes) co_return bytes.error();
  Message message;
  const SongObjectState state = parse_song_object(*bytes, message);
  if (state == SongObjectState::kChecked ||
      (state == SongObjectState::kUnchecked && entry.addition_id().empty()))
    co_return std::optional(std::move(message));
  co_return make_damaged_song_error(key);
}

api::StoredSong make_song_view(const pb::SongEntry& entry) {
  api::StoredSong song;
  song.set_id(entry.id());
  song.set_track_hash(entry.track_hash());
  song.set_frame_count(entry.frame_count());
  song.set_title(entry.title());
  song.set_track_bytes(entry.track_bytes());
  if (!entry.timing_warning().empty()) song.set_timing_warning(entry.timing_warning());
  return song;
}

}  // namespace

Result<std::string> parse_song_id(std::string_view text) {
  if (text.size() == kSongIdDigits &&
      text.find_first_not_of("0123456789abcdef") == std::string_view::npos)
    return std::string(text);
  return Error{ErrorCode::kInvalidArgument, "a song id is 16 lowercase hexadecimal digits"};
}

Future<Result<api::StoredSong>> SongLibrary::add_song(std::string title,
                                                      exporting::BackingTrack track,
                                                      pb::TrackIndex index, uint64_t nonce) {
  pb::SongEntry entry;
  entry.set_id(track.sha256.substr(0, kSongIdDigits));
  entry.set_title(title);
  entry.set_track_hash(track.sha256);
  entry.set_frame_count((track.sample_count + kFrameSamples - 1) / kFrameSamples);
  entry.set_track_bytes(track.flac_bytes.size());
  entry.set_timing_warning(track.timing_warning);
  entry.set_addition_id(fmt::format("{:016x}", nonce));
  entry.set_source_hash(track.source_sha256);
  const api::StoredSong song = make_song_view(entry);

  Result<pb::SongEntry> existing = co_await get_entry(entry.id());
  if (!existing && !existing.has_error(ErrorCode::kNotFound)) co_return existing.error();
  const pb::SongEntry owner = existing ? *existing : entry;
  Status status = co_await write_parts(owner, std::move(track), encode_song_object(index));
  if (!status) {
    co_await delete_parts_if_unused(owner);
    co_return make_uncommitted_song_error(status.error());
  }
  if (!existing) {
    status = co_await store_.put_object_if_absent(make_song_key(kSongEntryPrefix, entry.id()),
                                                  encode_song_object(entry));
    if (status) co_return song;
    // The entry can still appear, so its parts stay.
    if (status.has_error(ErrorCode::kUnknownOutcome)) co_return status.error();
    co_await delete_parts_if_unused(entry);
    if (!status.has_error(ErrorCode::kConflict)) co_return status.error();
    existing = co_await get_entry(entry.id());
    if (existing.has_error(ErrorCode::kNotFound))
      co_return Error{ErrorCode::kUnavailable, "the song is being added and deleted concurrently"};
    if (!existing) co_return existing.error();
  }
  pb::SongTitle new_title;
  new_title.set_title(title);
  status = co_await replace_part(kSongTitlePrefix, *existing, encode_song_object(new_title));
  if (!status) co_return status.error();
  co_return song;
}

Future<Status> SongLibrary::write_parts(pb::SongEntry entry, exporting::BackingTrack track,
                                        std::string index_bytes) {
  std::vector<Future<Status>> writes;
  writes.push_back(store_.put_object(make_song_key(kSongTrackPrefix, entry),
                                     std::move(track.flac_bytes), track.sha256));
  writes.push_back(
      store_.put_object(make_song_key(kSongIndexPrefix, entry), std::move(index_bytes)));
  // Another file can have the same audio.
  if (entry.source_hash().empty() || entry.source_hash() == track.source_sha256) {
    writes.push_back(store_.put_object(make_song_key(kSongSourcePrefix, entry),
                                       std::move(track.source_bytes), track.source_sha256));
  }
  Status result;
  for (Future<Status>& write : writes) {
    const Status status = co_await write;
    if (!status) result = status;
  }
  co_return result;
}

Future<Status> SongLibrary::replace_part(std::string_view prefix, pb::SongEntry entry,
                                         std::string bytes) {
  const Status status = co_await store_.put_object(make_song_key(prefix, entry), std::move(bytes));
  co_await delete_parts_if_unused(entry);
  co_return status;
}

Future<> SongLibrary::delete_parts_if_unused(pb::SongEntry entry) {
  const Result<pb::SongEntry> current = co_await get_entry(entry.id());
  // No reader finds the parts that a failure leaves here.
  if (current ? current->addition_id() != entry.addition_id()
              : current.has_error(ErrorCode::kNotFound))
    std::ignore = co_await delete_parts(make_addition_name(entry));
  co_return Unit();
}

Future<Status> SongLibrary::delete_parts(std::string addition_name) {
  const std::vector<std::string_view> prefixes = {
      kSongLyricsPrefix, kSongTitlePrefix, kSongSourcePrefix, kSongIndexPrefix, kSongTrackPrefix};
  for (const std::string_view prefix : prefixes) {
    const Status status = co_await store_.delete_object(make_song_key(prefix, addition_name));
    if (!status) co_return status;
  }
  co_return Status();
}

Future<Result<pb::SongEntry>> SongLibrary::get_entry(std::string song_id) {
  const std::string key = make_song_key(kSongEntryPrefix, song_id);
  const Result<std::string> bytes = co_await store_.get_object(key);
  if (bytes.has_error(ErrorCode::kNotFound)) co_return make_missing_song_error(song_id);
  if (!bytes) co_return bytes.error();
  pb::SongEntry entry;
  const SongObjectState state = parse_song_object(*bytes, entry);
  const bool is_of_earlier_release =
      state == SongObjectState::kUnchecked && entry.addition_id().empty();
  if ((state == SongObjectState::kChecked || is_of_earlier_release) && entry.id() == song_id)
    co_return entry;
  Error error = make_damaged_song_error(key);
  error.message += "; restore it, or delete the song and add it again";
  co_return error;
}

Future<Result<api::StoredSong>> SongLibrary::read_title(pb::SongEntry entry) {
  const auto title = co_await read_song_part<pb::SongTitle>(store_, kSongTitlePrefix, entry);
  if (!title) co_return title.error();
  if (*title) entry.set_title((*title)->title());
  co_return make_song_view(entry);
}

Future<Result<api::StoredSong>> SongLibrary::get_song(std::string song_id, bool includes_lyrics) {
  Result<pb::SongEntry> entry = co_await get_entry(song_id);
  while (entry) {
    auto pending_song = read_title(*entry);
    Result<std::optional<api::Lyrics>> lyrics = std::optional<api::Lyrics>();
    if (includes_lyrics)
      lyrics = co_await read_song_part<api::Lyrics>(store_, kSongLyricsPrefix, *entry);
    Result<api::StoredSong> song = co_await pending_song;
    if (!song) co_return song;
    if (!lyrics) co_return lyrics.error();
    if (includes_lyrics) *song->mutable_lyrics() = lyrics->value_or(api::Lyrics());
    // A part that was absent can have been deleted with the song.
    const std::string addition_id = entry->addition_id();
    entry = co_await get_entry(song_id);
    if (entry && entry->addition_id() == addition_id) co_return song;
  }
  co_return entry.error();
}

Future<Result<api::SongPage>> SongLibrary::list_songs(std::string after_id, size_t limit) {
  const auto list_keys = [&](std::string_view prefix, size_t key_limit) {
    return store_.list_objects(std::string(prefix),
                               after_id.empty() ? "" : make_song_key(prefix, after_id), key_limit);
  };
  // Few songs have a title object, so this saves a read for each of the others.
  auto pending_titles = list_keys(kSongTitlePrefix, objects::kMaxPageKeys);
  const Result<objects::ObjectPage> keys = co_await list_keys(kSongEntryPrefix, limit);
  const Result<objects::ObjectPage> titles = co_await pending_titles;
  if (!keys) co_return keys.error();
  if (!titles) co_return titles.error();
  const auto read_song = [&](std::string song_id) -> Future<Result<api::StoredSong>> {
    const Result<pb::SongEntry> entry = co_await get_entry(song_id);
    if (!entry) co_return entry.error();
    const std::string key = make_song_key(kSongTitlePrefix, *entry);
    if (std::ranges::binary_search(titles->keys, key) ||
        (titles->has_more && key > titles->keys.back()))
      co_return co_await read_title(*entry);
    co_return make_song_view(*entry);
  };
  std::vector<std::pair<std::string, Future<Result<api::StoredSong>>>> reads;
  for (const std::string& key : keys->keys) {
    const std::string song_id = key.substr(kSongEntryPrefix.size());
    reads.emplace_back(song_id, read_song(song_id));
  }
  api::SongPage page;
  Status status;
  for (auto& read : reads) {
    const Result<api::StoredSong> song = co_await read.second;
    if (song) {
      *page.add_songs() = *song;
    } else if (song.has_error(ErrorCode::kDataLoss)) {
      page.add_songs()->set_id(read.first);
    } else if (!song.has_error(ErrorCode::kNotFound)) {
      status = song.error();
    }
  }
  if (!status) co_return status.error();
  if (keys->has_more) page.set_next_page_token(reads.back().first);
  co_return page;
}

Future<Result<std::vector<std::string>>> SongLibrary::list_additions(std::string_view prefix,
                                                                     std::string song_id) {
  Result<objects::ObjectPage> page = co_await store_.list_objects(make_song_key(prefix, song_id));
  if (!page) co_return page.error();
  for (std::string& key : page->keys) key.erase(0, prefix.size());
  co_return std::move(page->keys);
}

Future<Status> SongLibrary::delete_song(std::string song_id) {
  const Result<pb::SongEntry> entry = co_await get_entry(song_id);
  const bool is_absent = entry.has_error(ErrorCode::kNotFound);
  // A full object store refuses the note, and the deletion is what frees its space.
  std::vector<std::string> names_without_note;
  if (!is_absent) {
    Result<std::vector<std::string>> names = std::vector<std::string>();
    if (entry) {
      names->push_back(make_addition_name(*entry));
    } else if (entry.has_error(ErrorCode::kDataLoss)) {
      names = co_await list_additions(kSongTrackPrefix, song_id);
    } else {
      co_return entry.error();
    }
    if (!names) co_return names.error();
    for (const std::string& name : *names) {
      const Status status =
          co_await store_.put_object(make_song_key(kSongDeletionPrefix, name), "");
      if (!status) names_without_note.push_back(name);
    }
    const Status status = co_await store_.delete_object(make_song_key(kSongEntryPrefix, song_id));
    if (!status) co_return status;
  }
  Result<size_t> finished_count = size_t{0};
  for (const std::string& name : names_without_note) {
    const Status status = co_await delete_parts(name);
    if (status) continue;
    finished_count = status.error();
    std::ignore = co_await store_.put_object(make_song_key(kSongDeletionPrefix, name), "");
  }
  if (finished_count) finished_count = co_await finish_deletions(song_id);
  if (!finished_count) {
    co_return Error{ErrorCode::kUnknownOutcome, "the song is deleted, but its files can remain: " +
                                                    finished_count.error().message};
  }
  co_return is_absent && *finished_count == 0 ? entry.error() : Status();
}

Future<Result<size_t>> SongLibrary::finish_deletions(std::string song_id) {
  Result<std::vector<std::string>> names = co_await list_additions(kSongDeletionPrefix, song_id);
  if (!names) co_return names.error();
  // Another deletion can have written its note without reaching its commit point.
  const Result<pb::SongEntry> entry = co_await get_entry(song_id);
  if (!entry && !entry.has_error(ErrorCode::kNotFound)) co_return entry.error();
  if (entry) std::erase(*names, make_addition_name(*entry));
  for (const std::string& name : *names) {
    Status status = co_await delete_parts(name);
    if (status) status = co_await store_.delete_object(make_song_key(kSongDeletionPrefix, name));
    if (!status) co_return status.error();
  }
  co_return names->size();
}

Future<Result<api::StoredSong>> SongLibrary::set_lyrics(std::string song_id, api::Lyrics lyrics) {
  const Result<pb::SongEntry> entry = co_await get_entry(song_id);
  if (!entry) co_return entry.error();
  Result<api::StoredSong> song = co_await read_title(*entry);
  if (!song) co_return song;
  const Status status =
      co_await replace_part(kSongLyricsPrefix, *entry, encode_song_object(lyrics));
  if (!status) co_return status.error();
  *song->mutable_lyrics() = std::move(lyrics);
  co_return song;
}

Future<Result<pb::TrackIndex>> SongLibrary::get_index(pb::SongEntry entry) {
  const std::string key = make_song_key(kSongIndexPrefix, entry);
  const Result<std::string> bytes = co_await store_.get_object(key);
  if (!bytes) co_return bytes.error();
  pb::TrackIndex index;
  if (parse_song_object(*bytes, index) == SongObjectState::kChecked &&
      index.track_hash() == entry.track_hash())
    co_return std::move(index);
  co_return objects::make_missing_object_error(key);
}

Future<Status> SongLibrary::set_index(const pb::SongEntry& entry, const pb::TrackIndex& index) {
  return replace_part(kSongIndexPrefix, entry, encode_song_object(index));
}

Future<Result<std::string>> SongLibrary::read_unchecked_track(const pb::SongEntry& entry) {
  return read_track_object(entry, std::nullopt);
}

Future<Result<std::string>> SongLibrary::read_track_object(
    pb::SongEntry entry, std::optional<objects::ObjectRange> range) {
  while (true) {
    const std::string key = make_song_key(kSongTrackPrefix, entry);
    Result<std::string> bytes = co_await store_.get_object(key, range);
    if (bytes.has_error(ErrorCode::kInvalidArgument)) co_return make_damaged_song_error(key);
    if (!bytes.has_error(ErrorCode::kNotFound)) co_return std::move(bytes);
    // A later addition of the song has the same track.
    const Result<pb::SongEntry> current = co_await get_entry(entry.id());
    if (!current) co_return current.error();
    if (current->addition_id() == entry.addition_id()) co_return make_damaged_song_error(key);
    entry = *current;
  }
}

Future<Result<std::string>> SongLibrary::read_track(pb::SongEntry entry,
                                                    std::shared_ptr<const pb::TrackIndex> index,
                                                    objects::ObjectRange range) {
  const uint64_t first_segment = range.offset / kTrackSegmentBytes;
  const uint64_t end_segment = (range.offset + range.length - 1) / kTrackSegmentBytes + 1;
  const uint64_t start = first_segment * kTrackSegmentBytes;
  const objects::ObjectRange segments{
      start, std::min<uint64_t>(end_segment * kTrackSegmentBytes, index->track_bytes()) - start};
  const Result<std::string> bytes = co_await read_track_object(entry, segments);
  if (!bytes) co_return bytes;
  if (bytes->size() != segments.length || !has_segment_hashes(*bytes, *index, first_segment))
    co_return make_damaged_song_error(make_song_key(kSongTrackPrefix, entry));
  co_return bytes->substr(range.offset - start, range.length);
}

}  // namespace cuckoo::coordinator
