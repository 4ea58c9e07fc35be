#include "client/api_client/api_client.h"

#include <fmt/core.h>

#include "protocol/api/target.h"

namespace cuckoo::api_client {
namespace {

/// For calls that wait for the stores. Each coordinator is asked once, so the timeout also bounds
/// how long a call stays pending after all of them have restarted.
constexpr RetryPolicy kStorePolicy{.hedge_delay = 2s, .timeout = 12s};
/// An upload and its conversion.
constexpr RetryPolicy kTrackPolicy{.hedge_delay = 2min, .timeout = 10min};
/// A coordinator answers every attempt within 930 ms of the first.
constexpr RetryPolicy kAdmissionPolicy{.rejection_delay = 980ms};

std::string get_room_path(RoomId room_id) { return "/v1/rooms/" + format_room_id(room_id); }
std::string get_take_path(TakeId take_id) { return "/v1/takes/" + format_take_id(take_id); }
std::string get_song_path(const std::string& song_id) {
  return "/v1/songs/" + api::percent_encode(song_id);
}
std::string get_user_path(const std::string& user_id) {
  return "/v1/users/" + api::percent_encode(user_id);
}

template <typename Page, typename Item>
Future<Result<std::vector<Item>>> list_all_pages(
    CoordinatorPool pool, std::string path,
    google::protobuf::RepeatedPtrField<Item>* (Page::*get_items)()) {
  std::vector<Item> items;
  http::Request request{.target = path + "?limit=1000"};
  request.headers["accept"] = api::kProtobufContentType;
  for (;;) {
    Result<Page> page = co_await pool.call_api<Page>(request, kStorePolicy);
    if (!page) co_return page.error();
    std::ranges::move(*((*page).*get_items)(), std::back_inserter(items));
    if (!page->has_next_page_token()) co_return items;
    request.target =
        path + "?limit=1000&page_token=" + api::percent_encode(page->next_page_token());
  }
}

std::string format_revision(char separator, uint32_t revision) {
  return revision == 0 ? "" : fmt::format("{}revision={}", separator, revision);
}

}  // namespace

ApiClient::ApiClient(Scheduler& scheduler, Random& random, http::Client& http_client,
                     std::vector<std::string> origins, const std::string& api_key)
    : random_(random), pool_(scheduler, http_client, std::move(origins), api_key, random()) {}

Future<Result<api::ClusterStatus>> ApiClient::get_status() {
  return pool_.call_api<api::ClusterStatus>({.target = "/v1/status"});
}

Future<Result<api::Node>> ApiClient::drain_node(const std::string& node_id) {
  return pool_.call_api<api::Node>(
      {.method = "POST", .target = "/v1/nodes/" + api::percent_encode(node_id) + "/drain"});
}

Future<Result<api::Node>> ApiClient::retire_node(const std::string& node_id) {
  return pool_.call_api<api::Node>(
      {.method = "DELETE", .target = "/v1/nodes/" + api::percent_encode(node_id)});
}

Future<Result<api::Room>> ApiClient::create_room(const api::NewRoom& room,
                                                 uint64_t idempotency_key) {
  http::Request request = make_post_request("/v1/rooms", room);
  if (idempotency_key == 0) idempotency_key = random_();
  request.headers["idempotency-key"] = fmt::format("{:016x}", idempotency_key);
  return pool_.call_api<api::Room>(std::move(request), kAdmissionPolicy);
}

Future<Result<api::Room>> ApiClient::get_room(RoomId room_id) {
  return pool_.call_api<api::Room>({.target = get_room_path(room_id)});
}

Future<Result<std::vector<api::Room>>> ApiClient::list_rooms() {
  return list_all_pages(pool_, "/v1/rooms", &api::RoomPage::mutable_rooms);
}

Future<Result<api::Ticket>> ApiClient::create_ticket(RoomId room_id, const api::NewTicket& ticket) {
  return pool_.call_api<api::Ticket>(
      make_post_request(get_room_path(room_id) + "/tickets", ticket));
}

Future<Result<api::Invitation>> ApiClient::create_invitation(RoomId room_id,
                                                             const pb::NewInvitation& invitation) {
  http::Request request = make_post_request(get_room_path(room_id) + "/invitations", invitation);
  request.headers["idempotency-key"] = fmt::format("{:016x}", random_());
  return pool_.call_api<api::Invitation>(std::move(request));
}

Future<Result<api::InvitationList>> ApiClient::list_invitations(RoomId room_id) {
  return pool_.call_api<api::InvitationList>({.target = get_room_path(room_id) + "/invitations"});
}

Future<Result<http::Response>> ApiClient::check_room_page() {
  return pool_.send_request({.target = "/room/client/index.js"}, {});
}

Future<Result<pb::RoomEvent>> ApiClient::send_command(RoomId room_id, pb::Command command) {
  if (command.id() == 0) command.set_id(random_() | 1);
  return pool_.call_api<pb::RoomEvent>(
      make_post_request(get_room_path(room_id) + "/commands", command),
      {.requires_certain_rejection = true});
}

Future<Result<api::EventPage>> ApiClient::list_events(const std::string& cursor, int wait_s) {
  const Duration wait = wait_s * 1s;
  return pool_.call_api<api::EventPage>(
      {.target = fmt::format("/v1/events?limit=1000&wait_s={}&cursor={}", wait_s,
                             api::percent_encode(cursor))},
      {.hedge_delay = wait + 1s, .timeout = 2 * wait + 5s});
}

Future<Result<api::StoredSong>> ApiClient::add_song(const std::string& title, std::string track) {
  return pool_.call_api<api::StoredSong>({"POST",
                                          "/v1/songs?title=" + api::percent_encode(title),
                                          {{"content-type", "audio/x-unknown"}},
                                          std::move(track)},
                                         kTrackPolicy);
}

Future<Result<api::StoredSong>> ApiClient::set_lyrics(const std::string& song_id,
                                                      std::string lyrics) {
  return pool_.call_api<api::StoredSong>({"POST",
                                          get_song_path(song_id) + "/lyrics",
                                          {{"content-type", http::kLyricsContentType}},
                                          std::move(lyrics)},
                                         kStorePolicy);
}

Future<Result<api::StoredSong>> ApiClient::get_song(const std::string& song_id) {
  return pool_.call_api<api::StoredSong>({.target = get_song_path(song_id)}, kStorePolicy);
}

Future<Result<std::vector<api::StoredSong>>> ApiClient::list_songs() {
  return list_all_pages(pool_, "/v1/songs", &api::SongPage::mutable_songs);
}

Future<Result<pb::Empty>> ApiClient::delete_song(const std::string& song_id) {
  return pool_.call_api<pb::Empty>({.method = "DELETE", .target = get_song_path(song_id)},
                                   kStorePolicy);
}

Future<Result<std::vector<api::TakeSummary>>> ApiClient::list_room_takes(RoomId room_id) {
  return list_all_pages(pool_, get_room_path(room_id) + "/takes", &api::TakePage::mutable_takes);
}

Future<Result<std::vector<api::TakeSummary>>> ApiClient::list_user_takes(
    const std::string& user_id) {
  return list_all_pages(pool_, get_user_path(user_id) + "/takes", &api::TakePage::mutable_takes);
}

Future<Result<api::Take>> ApiClient::get_take(TakeId take_id, uint32_t revision) {
  return pool_.call_api<api::Take>(
      {.target = get_take_path(take_id) + format_revision('?', revision)}, kStorePolicy);
}

Future<Result<api::FramePage>> ApiClient::list_frames(TakeId take_id, const std::string& page_token,
                                                      uint32_t revision) {
  return pool_.call_api<api::FramePage>(
      {.target = get_take_path(take_id) + "/frames?page_token=" + api::percent_encode(page_token) +
                 format_revision('&', revision),
       .headers = {{"accept", api::kProtobufContentType}}},
      kStorePolicy);
}

Future<Result<api::FramePage>> ApiClient::read_frames(TakeId take_id, MemberId member_id,
                                                      const api::FrameRun& run, uint32_t revision) {
  return pool_.call_api<api::FramePage>(
      {.target =
           fmt::format("{}/stems/{}/frames?segment={}&first_frame_index={}&frame_count={}{}",
                       get_take_path(take_id), member_id, run.segment(), run.first_frame_index(),
                       run.frame_count(), format_revision('&', revision)),
       .headers = {{"accept", api::kProtobufContentType}}},
      kStorePolicy);
}

Future<Result<http::Response>> ApiClient::read_rendition(TakeId take_id, const std::string& format,
                                                         uint64_t offset, uint64_t size,
                                                         const std::string& etag) {
  http::Request request{
      .target = get_take_path(take_id) + "/rendition?format=" + api::percent_encode(format),
      .headers = {{"range", fmt::format("bytes={}-{}", offset, offset + size - 1)}}};
  if (!etag.empty()) request.headers["if-match"] = etag;
  // A second coordinator would render the file again.
  return pool_.send_request(std::move(request), {.hedge_delay = 30s, .timeout = 10min});
}

Future<Result<api::Link>> ApiClient::create_link(TakeId take_id, const api::NewLink& link) {
  return pool_.call_api<api::Link>(make_post_request(get_take_path(take_id) + "/links", link),
                                   kStorePolicy);
}

Future<Result<pb::Empty>> ApiClient::revoke_links(TakeId take_id,
                                                  const api::Revocation& revocation) {
  // An attempt that outlasts a successful one could revoke a link that is created after the call.
  return pool_.call_api<pb::Empty>(
      make_post_request(get_take_path(take_id) + "/revocations", revocation),
      {.hedge_delay = 15s, .timeout = 60s});
}

Future<Result<pb::Empty>> ApiClient::delete_take(TakeId take_id) {
  return pool_.call_api<pb::Empty>({.method = "DELETE", .target = get_take_path(take_id)},
                                   kStorePolicy);
}

Future<Result<api::Erasure>> ApiClient::erase_user(const std::string& user_id) {
  return pool_.call_api<api::Erasure>({.method = "DELETE", .target = get_user_path(user_id)},
                                      {.hedge_delay = 15s, .timeout = 60s});
}

}  // namespace cuckoo::api_client
