#include "coordinator/http/preconditions.h"

#include "protocol/api/responses.h"

namespace cuckoo::coordinator {
namespace {

/// `etag` is strong and includes its quotes, so it can only occur as a whole element of `list`.
bool is_tag_listed(std::string_view list, std::string_view etag, bool accepts_weak_tag) {
  if (list == "*") return true;
  if (etag.empty()) return false;
  for (size_t offset = list.find(etag); offset != std::string_view::npos;
       offset = list.find(etag, offset + etag.size())) {
    if (accepts_weak_tag || !list.substr(0, offset).ends_with("W/")) return true;
  }
  return false;
}

}  // namespace

http::Response make_precondition_failure() {
  http::Response response = api::make_error_response(
      {ErrorCode::kConflict, "If-Match does not name the current ETag of this resource"});
  response.status = 412;
  return response;
}

Preconditions::Preconditions(const http::Request& request)
    : is_read_(request.method == "GET" || request.method == "HEAD"),
      if_match_(http::get_header(request.headers, "if-match")),
      if_none_match_(http::get_header(request.headers, "if-none-match")) {}

std::optional<http::Response> Preconditions::check_request() const {
  if (is_read_ || if_match_.empty() || if_match_ == "*") return std::nullopt;
  return make_precondition_failure();
}

bool Preconditions::is_match(std::string_view etag) const {
  return if_match_.empty() || is_tag_listed(if_match_, etag, false);
}

http::Response Preconditions::check_response(http::Response response) const {
  if (!is_read_ || (response.status / 100 != 2 && response.status != 416)) return response;
  const std::string etag = http::get_header(response.headers, "etag");
  if (!is_match(etag)) return make_precondition_failure();
  if (etag.empty() || !is_tag_listed(if_none_match_, etag, true)) return response;
  std::erase_if(response.headers, [](const auto& header) {
    return header.first != "etag" && header.first != "cache-control";
  });
  return {.status = 304, .headers = std::move(response.headers)};
}

}  // namespace cuckoo::coordinator
