#pragma once

#include "app/node/service.h"
#include "base/http/http.h"

namespace cuckoo::node {

/// Returns `handler` with what browsers need of a coordinator: the hashes of the mixers'
/// WebTransport certificates, and CORS for the setting allowed_origins.
Result<http::Handler> add_browser_api(const ServiceContext& context, http::Handler handler);

}  // namespace cuckoo::node
