#include "coordinator/songs/song_library.h"

#include "base/frame.h"

namespace cuckoo::coordinator {
namespace {

constexpr size_t kSongIdDigits = 16;
constexpr uint64_t kTrackPartBytes = 1 << 20;
/// api::StoredSong. It is written last and deleted last, so that a retry completes either.
const std::string kSongEntryPrefix = "songs/v1/entries/";
/// api::Lyrics.
const std::string kSongLyricsPrefix = "songs/v1/lyrics/";
/// The uploaded file, from which a later release can make other tracks.
const std::string kSongSourcePrefix = "songs/v1/sources/";
/// FLAC.
const std::string kSongTrackPrefix = "songs/v1/tracks/";
/// pb::TrackIndex.
const std::string kSongIndexPrefix = "songs/v1/indexes/";

template <typename Message>
Future<Result<Message>> read_song_object(objects::ObjectStore& store, std::string key) {
  const Result<std::string> bytes = co_await store.get_object(key);
  if (!bytes) co_return bytes.error();
  Message message;
  if (message.ParseFromString(*bytes)) co_return message;
  co_return Error{ErrorCode::kInternal, "the object " + key + " is damaged"};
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
                                                      pb::TrackIndex index) {
  api::StoredSong song;
  song.set_id(track.sha256.substr(0, kSongIdDigits));
  song.set_title(title);
  song.set_track_hash(track.sha256);
  song.set_frame_count((track.sample_count + kFrameSamples - 1) / kFrameSamples);
  song.set_track_bytes(track.flac_bytes.size());
  auto track_write = store_.put_object(kSongTrackPrefix + song.id(), std::move(track.flac_bytes));
  auto source_write =
      store_.put_object(kSongSourcePrefix + song.id(), std::move(track.source_bytes));
  Status status = co_await set_index(song.id(), index);
  if (!status) co_return status.error();
  status = co_await track_write;
  if (!status) co_return status.error();
  status = co_await source_write;
  if (!status) co_return status.error();
  status = co_await store_.put_object(kSongEntryPrefix + song.id(), song.SerializeAsString());
  if (!status) co_return status.error();
  co_return song;
}

Future<Result<api::StoredSong>> SongLibrary::get_song(std::string song_id) {
  auto song = co_await read_song_object<api::StoredSong>(store_, kSongEntryPrefix + song_id);
  if (!song.has_error(ErrorCode::kNotFound)) co_return song;
  co_return Error{ErrorCode::kNotFound, "no stored song has the id " + song_id};
}

Future<Result<api::SongPage>> SongLibrary::list_songs(std::string after_id, size_t limit) {
  const std::string after_key = after_id.empty() ? "" : kSongEntryPrefix + after_id;
  const auto keys = co_await store_.list_objects(kSongEntryPrefix, after_key, limit);
  if (!keys) co_return keys.error();
  std::vector<Future<Result<api::StoredSong>>> reads;
  for (const std::string& key : keys->keys)
    reads.push_back(read_song_object<api::StoredSong>(store_, key));
  api::SongPage page;
  for (auto& read : reads) {
    const Result<api::StoredSong> song = co_await read;
    if (song.has_error(ErrorCode::kNotFound)) continue;
    if (!song) co_return song.error();
    *page.add_songs() = *song;
  }
  if (keys->has_more) page.set_next_page_token(keys->keys.back().substr(kSongEntryPrefix.size()));
  co_return page;
}

Future<Status> SongLibrary::delete_song(std::string song_id) {
  const std::vector<std::string> prefixes = {kSongLyricsPrefix, kSongSourcePrefix, kSongTrackPrefix,
                                             kSongIndexPrefix, kSongEntryPrefix};
  for (const std::string& prefix : prefixes) {
    const Status status = co_await store_.delete_object(prefix + song_id);
    if (!status) co_return status;
  }
  co_return Status();
}

Future<Status> SongLibrary::set_lyrics(const std::string& song_id, const api::Lyrics& lyrics) {
  return store_.put_object(kSongLyricsPrefix + song_id, lyrics.SerializeAsString());
}

Future<Result<api::Lyrics>> SongLibrary::get_lyrics(std::string song_id) {
  auto lyrics = co_await read_song_object<api::Lyrics>(store_, kSongLyricsPrefix + song_id);
  if (lyrics.has_error(ErrorCode::kNotFound)) co_return api::Lyrics();
  co_return lyrics;
}

Future<Result<pb::TrackIndex>> SongLibrary::get_index(const std::string& song_id) {
  return read_song_object<pb::TrackIndex>(store_, kSongIndexPrefix + song_id);
}

Future<Status> SongLibrary::set_index(const std::string& song_id, const pb::TrackIndex& index) {
  return store_.put_object(kSongIndexPrefix + song_id, index.SerializeAsString());
}

Future<Result<std::string>> SongLibrary::read_track(const std::string& song_id,
                                                    std::optional<objects::ObjectRange> range) {
  return store_.get_object(kSongTrackPrefix + song_id, range);
}

http::BodyReader SongLibrary::open_track(const api::StoredSong& song,
                                         std::shared_ptr<const void> permit) {
  return [this, song, permit = std::move(permit), next_offset = std::make_shared<uint64_t>()] {
    const uint64_t offset = std::exchange(*next_offset, *next_offset + kTrackPartBytes);
    if (offset >= song.track_bytes()) return make_ready_future<Result<std::string>>(std::string());
    return read_track(song.id(), objects::ObjectRange{offset, kTrackPartBytes});
  };
}

}  // namespace cuckoo::coordinator
