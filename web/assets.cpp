#include "web/assets.h"

namespace cuckoo::web {

std::string_view get_content_type(std::string_view path) {
  static const std::map<std::string_view, std::string_view> kContentTypes = {
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".png", "image/png"},
      {".svg", "image/svg+xml"},
      {".wasm", "application/wasm"}};
  for (const auto& [extension, type] : kContentTypes) {
    if (path.ends_with(extension)) return type;
  }
  return "text/plain; charset=utf-8";
}

std::optional<Asset> find_asset(std::string_view path) {
  using std::string_view_literals::operator""sv;
  static const std::map<std::string_view, std::string_view> kBodies = {
#include "web/console_rows.inc"
#include "web/share_rows.inc"
  };
  if (path == "/") path = "/console/index.html";
  if (path == "/share") path = "/share/index.html";
  const auto entry = kBodies.find(path);
  if (entry == kBodies.end()) return std::nullopt;
  return Asset{get_content_type(path), entry->second};
}

std::map<std::string_view, std::string_view> get_room_assets() {
  return {
#include "web/room_rows.inc"
  };
}

}  // namespace cuckoo::web
