#include "coordinator/songs/song_api.h"

#include <fmt/core.h>

#include "coordinator/lyrics/lyrics.h"
#include "coordinator/older_coordinators.h"

namespace cuckoo::coordinator {
namespace {

constexpr size_t kMaxTitleBytes = 256;
/// Each song of a page is one read of the object store.
constexpr int64_t kMaxSongsPerPage = 100;
constexpr int64_t kMaxTrackTransfers = 512;
constexpr uint64_t kTrackPartBytes = 1 << 20;

/// An empty `song_id` stands for the list of songs.
Status check_song_access(const pb::RoomRecord& record, const pb::TicketClaims& ticket,
                         const std::string& song_id) {
  const bool may_choose_song =
      ticket.role() == pb::ROLE_HOST ||
      (ticket.role() == pb::ROLE_SINGER && !record.state().settings().only_hosts_command());
  if (may_choose_song || (!song_id.empty() && song_id == record.state().song().id())) return {};
  return Error{ErrorCode::kPermissionDenied,
               "a member who may not choose the song reads only the room's song"};
}

using IndexedTrack = std::pair<exporting::BackingTrack, pb::TrackIndex>;

Result<IndexedTrack> convert_and_index_track(const std::string& path) {
  Result<exporting::BackingTrack> track = exporting::convert_backing_track(path);
  if (!track) return track.error();
  Result<pb::TrackIndex> index = index_song_track(track->flac_bytes, track->sha256);
  if (!index) return index.error();
  return IndexedTrack(std::move(*track), std::move(*index));
}

Future<Result<api::Lyrics>> receive_lyrics(http::BodyReader read_part) {
  for (std::string bytes; bytes.size() <= kMaxLyricsBytes;) {
    const Result<std::string> part = co_await read_part();
    if (!part) co_return part.error();
    if (part->empty()) co_return parse_lyrics(bytes);
    bytes += *part;
  }
  co_return Error{ErrorCode::kInvalidArgument,
                  fmt::format("the lyrics have over {} bytes", kMaxLyricsBytes)};
}

struct TrackTransfer {
  SongLibrary& library;
  pb::SongEntry entry;
  std::shared_ptr<const pb::TrackIndex> index;
  std::shared_ptr<const void> permit;
  uint64_t offset = 0;
  /// Read before the headers are sent, so that a missing track gets an error status.
  std::optional<std::string> first_part;
};

Future<Result<std::string>> read_track_part(std::shared_ptr<TrackTransfer> transfer) {
  if (transfer->first_part) co_return *std::exchange(transfer->first_part, std::nullopt);
  const objects::ObjectRange range{transfer->offset, kTrackPartBytes};
  if (range.offset >= transfer->index->track_bytes()) co_return std::string();
  transfer->offset += kTrackPartBytes;
  co_return co_await transfer->library.read_track(transfer->entry, transfer->index, range);
}

}  // namespace

SongApi::SongApi(Random& random, const cluster::NodeDirectory& directory,
                 objects::ObjectStore* object_store, DownloadApi& download_api,
                 MemberReader& member_reader)
    : random_(random),
      directory_(directory),
      backing_finder_(download_api.get_queue(), object_store),
      download_api_(download_api),
      member_reader_(member_reader) {
  if (object_store != nullptr) library_.emplace(*object_store);
}

void SongApi::add_routes(ApiRouter& router) {
  const auto bind = [this](Handler handler) {
    return std::bind_front(&SongApi::handle_request, this, handler);
  };
  router.add_route({.method = "POST",
                    .path = "/v1/songs",
                    .handler = bind(&SongApi::add_song),
                    .query_names = {"title"},
                    .has_audio_body = true});
  router.add_route({"DELETE", "/v1/songs/{song_id}", bind(&SongApi::delete_song)});
  router.add_route({.method = "POST",
                    .path = "/v1/songs/{song_id}/lyrics",
                    .handler = bind(&SongApi::set_lyrics),
                    .has_lyrics_body = true});
  for (const auto& [path, access] : {std::pair{std::string("/v1/songs"), Access::kApiKey},
                                     {"/v1/member/songs", Access::kTicket}}) {
    router.add_route({"GET", path, bind(&SongApi::list_songs), {"limit", "page_token"}, access});
    router.add_route({"GET", path + "/{song_id}", bind(&SongApi::get_song), {}, access});
    router.add_route({"GET", path + "/{song_id}/track", bind(&SongApi::get_track), {}, access});
  }
}

ApiReply SongApi::handle_request(Handler handler, ApiRequest request) {
  if (!library_) {
    co_return Error{ErrorCode::kConflict,
                    "the cluster has no object store for songs; configure one on the coordinators"};
  }
  if (request.ticket) {
    const Result<pb::RoomRecord> record = co_await member_reader_.read_room(*request.ticket);
    if (!record) co_return record.error();
    const Status status = check_song_access(*record, *request.ticket, request.song_id);
    if (!status) co_return status.error();
  }
  ApiReply reply = (this->*handler)(std::move(request));
  co_return co_await reply;
}

ApiReply SongApi::add_song(ApiRequest request) {
  const std::string title = request.get_text("title");
  Status status = check_display_text("title", title, kMaxTitleBytes);
  if (status) status = check_no_older_coordinator(directory_);
  if (!status) co_return status.error();
  const auto file = co_await download_api_.receive_file(request.http.body_reader);
  if (!file) co_return file.error();
  auto conversion = download_api_.get_queue().run_long_task<Result<IndexedTrack>>(
      TakeId(), std::bind_front(convert_and_index_track, (*file)->get_descriptor_path()));
  Result<IndexedTrack> track = co_await conversion;
  if (!track) co_return track.error();
  auto addition =
      library_->add_song(title, std::move(track->first), std::move(track->second), random_());
  const Result<api::StoredSong> song = co_await addition;
  if (!song) co_return song.error();
  co_return api::make_json_response(*song, 201);
}

ApiReply SongApi::list_songs(ApiRequest request) {
  const Result<int64_t> limit = request.get_page_limit();
  if (!limit) co_return limit.error();
  const std::string page_token = request.get_text("page_token");
  if (!page_token.empty() && !parse_song_id(page_token)) co_return make_page_token_error();
  const auto page = co_await library_->list_songs(page_token, std::min(*limit, kMaxSongsPerPage));
  if (!page) co_return page.error();
  co_return api::make_json_response(*page);
}

ApiReply SongApi::get_song(ApiRequest request) {
  const auto song = co_await library_->get_song(request.song_id, /*includes_lyrics=*/true);
  if (!song) co_return song.error();
  co_return api::make_json_response(*song);
}

ApiReply SongApi::delete_song(ApiRequest request) {
  const Status status = co_await library_->delete_song(request.song_id);
  if (!status) co_return status.error();
  co_return api::make_json_response(pb::Empty());
}

ApiReply SongApi::set_lyrics(ApiRequest request) {
  const Result<api::Lyrics> lyrics = co_await receive_lyrics(request.http.body_reader);
  if (!lyrics) co_return lyrics.error();
  const Result<api::StoredSong> song = co_await library_->set_lyrics(request.song_id, *lyrics);
  if (!song) co_return song.error();
  co_return api::make_json_response(*song);
}

ApiReply SongApi::get_track(ApiRequest request) {
  const Result<pb::SongEntry> entry = co_await library_->get_entry(request.song_id);
  if (!entry) co_return entry.error();
  if (transfer_permit_.use_count() > kMaxTrackTransfers) {
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("the coordinator is sending {} tracks", kMaxTrackTransfers)};
  }
  const auto transfer =
      std::make_shared<TrackTransfer>(TrackTransfer{*library_, *entry, nullptr, transfer_permit_});
  const auto index = co_await backing_finder_.get_index(*entry);
  if (!index) co_return index.error();
  transfer->index = *index;
  Result<std::string> part = co_await read_track_part(transfer);
  if (!part) co_return part.error();
  transfer->first_part = std::move(*part);
  http::Response response;
  response.headers["content-type"] = "audio/flac";
  response.headers["content-length"] = std::to_string((*index)->track_bytes());
  response.body_reader = std::bind_front(read_track_part, transfer);
  co_return std::move(response);
}

}  // namespace cuckoo::coordinator
