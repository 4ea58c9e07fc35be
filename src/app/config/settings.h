#pragma once

#include <filesystem>
#include <span>
#include <variant>
#include <vector>

#include "base/result.h"

namespace cuckoo::config {

/// One key of a flat TOML file, bound to the variable that holds its value.
struct Setting {
  std::string key;
  std::variant<std::string*, std::filesystem::path*, std::vector<std::string>*, uint32_t*, bool*>
      variable;
  std::string help;
};

/// Whether `text` starts with the component "~", which only a shell expands, and names nothing in
/// `directory`. A path that exists is taken literally, because it can hold a node's data.
bool has_unexpanded_tilde(const std::string& text, const std::filesystem::path& directory = {});

/// Assigns the values in `text` to their settings. An unknown key or a value of the wrong type is
/// an error that names it and `path`. Relative paths in values start at the directory of `path`.
Status parse_settings(std::string_view text, const std::filesystem::path& path,
                      std::span<const Setting> settings);

/// Applies parse_settings() to the content of `path`.
Status load_settings(const std::filesystem::path& path, std::span<const Setting> settings);

/// Returns the settings whose values are not empty, as TOML.
std::string format_settings(std::span<const Setting> settings);

/// Writes format_settings() to a file that only its owner can read.
Status save_settings(const std::filesystem::path& path, std::span<const Setting> settings);

}  // namespace cuckoo::config
