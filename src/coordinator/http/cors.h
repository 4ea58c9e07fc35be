#pragma once

#include <vector>

#include "base/http/http.h"

namespace cuckoo::coordinator {

/// Fails unless `origin` is "*", or "http(s)://HOST[:PORT]" exactly as a browser sends it.
Status check_allowed_origin(std::string_view origin);

/// Returns `handler` with CORS: pages of `allowed_origins` may send any request and read its
/// response, and every page may do so with a link's token. That grants nothing by itself, because
/// the API uses no cookie.
http::Handler add_cors(std::vector<std::string> allowed_origins, http::Handler handler);

}  // namespace cuckoo::coordinator
