#include "web/assets.h"

#include <map>

namespace cuckoo::web {

std::optional<Asset> find_asset(std::string_view path) {
  static const std::map<std::string_view, std::string_view> kBodies = {
#include "web/asset_rows.inc"
  };
  static const std::map<std::string_view, std::string_view> kContentTypes = {
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};

  if (path == "/") path = "/console/index.html";
  if (path == "/share") path = "/console/share.html";
  const auto entry = kBodies.find(path);
  if (entry == kBodies.end()) return std::nullopt;
  return Asset{kContentTypes.at(path.substr(path.rfind('.'))), entry->second};
}

}  // namespace cuckoo::web
