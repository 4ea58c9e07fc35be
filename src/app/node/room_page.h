#pragma once

#include <filesystem>

#include "base/http/http.h"

namespace cuckoo::node {

/// Serves the room page under /room/, and the npm package's files in `client_directory` under
/// /room/client/. Passes other requests to `next_handler`.
http::Handler add_room_page(std::filesystem::path client_directory, http::Handler next_handler);

}  // namespace cuckoo::node
