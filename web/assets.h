#pragma once

#include <map>
#include <optional>
#include <string_view>

namespace cuckoo::web {

struct Asset {
  std::string_view content_type;
  std::string_view body;
};

/// Returns the console page ("/"), the share page ("/share") or a file under "/console/" or
/// "/share/". Assets hold no cluster data, so they are served without authentication.
std::optional<Asset> find_asset(std::string_view path);

/// The bodies of the room page's files, by their paths under "/room/".
std::map<std::string_view, std::string_view> get_room_assets();

std::string_view get_content_type(std::string_view path);

}  // namespace cuckoo::web
