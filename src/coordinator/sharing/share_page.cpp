#include "coordinator/sharing/share_page.h"

#include <fmt/format.h>

#include "coordinator/http/api_views.h"
#include "coordinator/timeout.h"
#include "web/assets.h"

namespace cuckoo::coordinator {
namespace {

/// After this, the page is sent without the take's tags.
constexpr Duration kPreviewTimeout = 1s;
constexpr std::string_view kDefaultTitleTag = "<title>Shared take</title>";

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (static_cast<uint8_t>(character) < ' ') {
      escaped += ' ';
    } else if (std::string_view("&<>\"'").find(character) != std::string_view::npos) {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    } else {
      escaped += character;
    }
  }
  return escaped;
}

std::string describe_singers(pb::TakeDescription description) {
  redact_for_link(description);
  std::vector<std::string_view> names;
  for (const pb::Participant& participant : description.participants())
    names.push_back(participant.name());
  return names.empty() ? "A recording" : fmt::format("Sung by {}", fmt::join(names, ", "));
}

}  // namespace

SharePage::SharePage(Scheduler& scheduler, const Authenticator& authenticator,
                     LinkAccess& link_access, TakeReader& reader, const CoordinatorOptions& options)
    : scheduler_(scheduler),
      authenticator_(authenticator),
      link_access_(link_access),
      reader_(reader),
      public_url_(options.public_url) {
  if (options.object_store != nullptr) library_.emplace(*options.object_store);
  if (public_url_.ends_with('/')) public_url_.pop_back();
}

void SharePage::add_routes(ApiRouter& router) {
  router.add_route({"GET",
                    "/v1/takes/{take_id}/song",
                    std::bind_front(&SharePage::get_song, this),
                    {},
                    Access::kApiKeyOrAnyLink});
}

Future<Result<api::StoredSong>> SharePage::read_song(pb::Song take_song, bool includes_lyrics) {
  api::StoredSong unknown_song;
  unknown_song.set_id(take_song.id());
  if (!library_ || !parse_song_id(take_song.id())) co_return unknown_song;
  const Result<api::StoredSong> song = co_await library_->get_song(take_song.id(), includes_lyrics);
  const bool is_other_song =
      song && !take_song.track_hash().empty() && take_song.track_hash() != song->track_hash();
  if (song.has_error(ErrorCode::kNotFound) || is_other_song) co_return unknown_song;
  co_return song;
}

ApiReply SharePage::get_song(ApiRequest request) {
  const Result<SnapshotPointer> snapshot = co_await reader_.get_snapshot(request);
  if (!snapshot) co_return snapshot.error();
  const auto song = co_await read_song((*snapshot)->take.description().song(), true);
  if (!song) co_return song.error();
  co_return api::make_json_response(*song);
}

Future<Result<std::string>> SharePage::render_tags(std::string target) {
  Result<api::Target> parsed = api::parse_target(target);
  if (!parsed) co_return parsed.error();
  const Result<TakeId> take_id = parse_take_id(parsed->query["take"]);
  if (!take_id) co_return take_id.error();
  const Result<pb::LinkClaims> link = authenticator_.verify_link(parsed->query["token"], *take_id);
  if (!link) co_return link.error();
  const auto snapshot = co_await link_access_.check_link(*link, store::kNewestRevision);
  if (!snapshot) co_return snapshot.error();
  if (!*snapshot) co_return std::string(kDefaultTitleTag);
  const api::Take& take = (*snapshot)->take;
  const auto song = co_await read_song(take.description().song(), false);
  if (!song) co_return song.error();
  std::string title = song->title().empty() ? song->id() : song->title();
  if (title.empty()) title = "Untitled take";

  std::vector<std::pair<std::string_view, std::string>> properties = {
      {"type", "music.song"},
      {"title", title},
      {"description", describe_singers(take.description())}};
  // Crawlers resolve no relative URL.
  if (!public_url_.empty()) {
    const std::string token = api::percent_encode(parsed->query["token"]);
    properties.emplace_back(
        "url", fmt::format("{}/share?take={}&token={}", public_url_, take.take_id(), token));
    properties.emplace_back("image", public_url_ + "/share/preview.png");
    properties.emplace_back("audio", fmt::format("{}/v1/takes/{}/rendition?format=mp3&token={}",
                                                 public_url_, take.take_id(), token));
    properties.emplace_back("audio:type", "audio/mpeg");
  }
  std::string tags = fmt::format("<title>{}</title>", escape_html(title));
  for (const auto& [name, content] : properties)
    tags +=
        fmt::format("\n    <meta property=\"og:{}\" content=\"{}\" />", name, escape_html(content));
  co_return tags;
}

Future<std::string> SharePage::render_page(std::string target) {
  const Error timeout_error{ErrorCode::kUnavailable, "the take's preview timed out"};
  const Result<std::string> tags =
      co_await limit_duration(scheduler_, render_tags(target), kPreviewTimeout, timeout_error);
  std::string page(web::find_asset("/share")->body);
  if (tags) page.replace(page.find(kDefaultTitleTag), kDefaultTitleTag.size(), *tags);
  co_return page;
}

}  // namespace cuckoo::coordinator
