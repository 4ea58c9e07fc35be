#pragma once

#include "base/path_sender.h"
#include "protocol/room.pb.h"

namespace cuckoo::session {

/// Returns the URL that stands for `path` in a browser: https for WebTransport in place of UDP, and
/// ws or wss in place of a tunnel. Returns nothing unless one of `placement`'s mixers has the path
/// and accepts browsers.
std::optional<std::string> find_browser_url(const pb::Placement& placement, const Path& path);

}  // namespace cuckoo::session
