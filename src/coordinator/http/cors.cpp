#include "coordinator/http/cors.h"

#include <algorithm>

#include "base/text.h"
#include "coordinator/http/link_target.h"

namespace cuckoo::coordinator {
namespace {

http::Response make_preflight_response(const http::Request& request) {
  return {.status = 204,
          .headers = {{"access-control-allow-methods", "*"},
                      // The wildcard does not include Authorization.
                      {"access-control-allow-headers",
                       http::get_header(request.headers, "access-control-request-headers")},
                      {"access-control-max-age", "7200"}}};
}

/// An empty `allowed_origin` allows nothing.
Future<http::Response> add_cors_headers(Future<http::Response> pending_response,
                                        std::string allowed_origin) {
  http::Response response = co_await pending_response;
  if (allowed_origin != "*") {
    std::string& vary = response.headers["vary"];
    vary += vary.empty() ? "origin" : ", origin";
  }
  if (allowed_origin.empty()) co_return response;
  response.headers["access-control-allow-origin"] = std::move(allowed_origin);
  response.headers["access-control-expose-headers"] = "*";
  co_return response;
}

}  // namespace

Status check_allowed_origin(std::string_view origin) {
  const auto is_host_character = [](char character) {
    return std::string_view("abcdefghijklmnopqrstuvwxyz0123456789.-_:[]").find(character) !=
           std::string_view::npos;
  };
  const auto is_origin_of = [&](std::string_view scheme, std::string_view default_port) {
    return origin.starts_with(scheme) && origin != scheme && !origin.ends_with(default_port) &&
           std::ranges::all_of(origin.substr(scheme.size()), is_host_character);
  };
  if (origin == "*" || is_origin_of("http://", ":80") || is_origin_of("https://", ":443"))
    return {};
  return Error{ErrorCode::kInvalidArgument,
               quote_text(origin) +
                   " is neither \"*\" nor an origin such as \"https://app.example.com\": lower "
                   "case, without a path or the scheme's default port"};
}

http::Handler add_cors(std::vector<std::string> allowed_origins, http::Handler handler) {
  return [allowed_origins = std::move(allowed_origins),
          handler = std::move(handler)](http::Request request) {
    std::string origin = http::get_header(request.headers, "origin");
    if (has_link_token(request.target)) {
      origin = "*";
    } else if (allowed_origins.empty()) {
      return handler(std::move(request));
    } else if (std::ranges::count(allowed_origins, origin) +
                   std::ranges::count(allowed_origins, "*") ==
               0) {
      origin.clear();
    }
    const bool is_preflight = !origin.empty() && request.method == "OPTIONS" &&
                              request.headers.contains("access-control-request-method");
    return add_cors_headers(is_preflight ? make_ready_future(make_preflight_response(request))
                                         : handler(std::move(request)),
                            std::move(origin));
  };
}

}  // namespace cuckoo::coordinator
