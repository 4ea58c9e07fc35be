#include "app/node/room_page.h"

#include <fmt/format.h>

#include "platform/files.h"
#include "protocol/api/responses.h"
#include "protocol/crypto.h"
#include "web/assets.h"

namespace cuckoo::node {
namespace {

constexpr std::string_view kClientPathPrefix = "/room/client/";
constexpr size_t kMaxClientFileBytes = 16 << 20;

http::Response make_page_response(const std::string& path, std::string body) {
  // A Worker has the policy of its own script. Only the package's Workers connect to mixers.
  const char* connect_sources =
      path.starts_with(kClientPathPrefix) ? "'self' https: wss: ws:" : "'self'";
  const protocol::Key hash = protocol::compute_sha256(as_byte_span(body));
  return {
      .headers = {{"cache-control", "no-cache"},
                  {"content-security-policy",
                   fmt::format("default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; "
                               "style-src 'self'; img-src 'self'; connect-src {}; "
                               "base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
                               connect_sources)},
                  {"content-type", std::string(web::get_content_type(path))},
                  {"cross-origin-embedder-policy", "require-corp"},
                  {"cross-origin-opener-policy", "same-origin"},
                  {"etag", fmt::format("\"{:02x}\"", fmt::join(std::span(hash).first<12>(), ""))},
                  {"referrer-policy", "no-referrer"},
                  {"vary", "accept-encoding"},
                  {"x-content-type-options", "nosniff"}},
      .body = std::move(body)};
}

class RoomPageHandler {
 public:
  RoomPageHandler(std::filesystem::path client_directory, http::Handler next_handler)
      : client_directory_(std::move(client_directory)), next_handler_(std::move(next_handler)) {
    for (const auto& [path, body] : web::get_room_assets())
      responses_[std::string(path)] = make_page_response(std::string(path), std::string(body));
    responses_["/room/"] = responses_.at("/room/index.html");
    responses_["/room"] = {.status = 308, .headers = {{"location", "room/"}}};
    load_client();
  }

  Future<http::Response> operator()(http::Request request) {
    const std::string path = request.target.substr(0, request.target.find('?'));
    if ((request.method != "GET" && request.method != "HEAD") ||
        !(path + "/").starts_with("/room/"))
      return next_handler_(std::move(request));
    return make_ready_future(find_response(path, request.headers));
  }

 private:
  http::Response find_response(const std::string& path, const http::Headers& headers) {
    if (path.starts_with(kClientPathPrefix) && !has_client_) load_client();
    const bool accepts_brotli =
        http::get_header(headers, "accept-encoding").find("br") != std::string::npos;
    const auto& responses =
        accepts_brotli && brotli_responses_.contains(path) ? brotli_responses_ : responses_;
    const auto entry = responses.find(path);
    if (entry == responses.end())
      return api::make_error_response({ErrorCode::kNotFound, "the room page has no such file"});
    const std::string etag = http::get_header(entry->second.headers, "etag");
    if (!etag.empty() && etag == http::get_header(headers, "if-none-match"))
      return {.status = 304, .headers = entry->second.headers};
    return entry->second;
  }

  /// Loads all files or none, once, so that pages never get the files of two builds.
  void load_client() {
    std::error_code error;
    std::map<std::filesystem::path, std::string> contents;
    for (const auto& entry : std::filesystem::directory_iterator(client_directory_, error)) {
      Result<std::string> content = platform::read_file(entry.path(), kMaxClientFileBytes);
      if (!content) return;
      contents[entry.path().filename()] = std::move(*content);
    }
    has_client_ = contents.contains("cuckoo.wasm");
    if (!has_client_) return;
    for (auto& [name, content] : contents) {
      const bool is_brotli = name.extension() == ".br";
      const std::string path =
          std::string(kClientPathPrefix) + (is_brotli ? name.stem() : name).string();
      http::Response& response = (is_brotli ? brotli_responses_ : responses_)[path];
      response = make_page_response(path, std::move(content));
      if (is_brotli) response.headers["content-encoding"] = "br";
    }
  }

  std::filesystem::path client_directory_;
  http::Handler next_handler_;
  std::map<std::string, http::Response> responses_;
  std::map<std::string, http::Response> brotli_responses_;
  bool has_client_ = false;
};

}  // namespace

http::Handler add_room_page(std::filesystem::path client_directory, http::Handler next_handler) {
  return RoomPageHandler(std::move(client_directory), std::move(next_handler));
}

}  // namespace cuckoo::node
