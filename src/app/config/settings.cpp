#include "app/config/settings.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/text.h"
#include "platform/files.h"
#include "platform/toml_limit.h"

namespace cuckoo::config {
namespace {

/// Stores a TOML value in a setting's variable. Returns what was expected, or "" on success.
struct ValueReader {
  std::string_view operator()(std::string* variable) const {
    if (!node.is_string()) return "a quoted string";
    *variable = node.as_string()->get();
    return "";
  }
  std::string_view operator()(std::filesystem::path* variable) const {
    if (!node.is_string()) return "a quoted path";
    const std::string& text = node.as_string()->get();
    if (has_unexpanded_tilde(text, directory))
      return "an absolute path or one relative to this file; \"~\" is not expanded";
    *variable = text.empty() ? "" : directory / text;
    return "";
  }
  std::string_view operator()(std::vector<std::string>* variable) const {
    constexpr std::string_view kExpected = "an array of quoted strings";
    variable->clear();
    if (node.is_string()) return (*this)(&variable->emplace_back());
    if (!node.is_array()) return kExpected;
    for (const toml::node& element : *node.as_array()) {
      if (!element.is_string()) return kExpected;
      variable->push_back(element.as_string()->get());
    }
    return "";
  }
  std::string_view operator()(uint32_t* variable) const {
    if (!node.is_integer() || !node.value<uint32_t>()) return "an integer from 0 to 4294967295";
    *variable = *node.value<uint32_t>();
    return "";
  }
  std::string_view operator()(bool* variable) const {
    if (!node.is_boolean()) return "true or false";
    *variable = node.as_boolean()->get();
    return "";
  }

  const toml::node& node;
  std::filesystem::path directory;
};

struct ValueWriter {
  void operator()(const std::string* value) const {
    if (!value->empty()) table.insert(key, *value);
  }
  void operator()(const std::filesystem::path* value) const { (*this)(&value->native()); }
  void operator()(const std::vector<std::string>* values) const {
    toml::array array;
    for (const std::string& value : *values) array.push_back(value);
    if (!array.empty()) table.insert(key, array);
  }
  void operator()(const uint32_t* value) const { table.insert(key, int64_t{*value}); }
  void operator()(const bool* value) const { table.insert(key, *value); }

  toml::table& table;
  const std::string& key;
};

Error make_error(const std::filesystem::path& path, const toml::source_region& source,
                 std::string_view message) {
  return {ErrorCode::kInvalidArgument,
          fmt::format("{}:{}: {}", path.string(), source.begin.line, message)};
}

}  // namespace

bool has_unexpanded_tilde(const std::string& text, const std::filesystem::path& directory) {
  std::error_code ignored;
  return (text == "~" || text.starts_with("~/")) && !exists(directory / text, ignored);
}

Status parse_settings(std::string_view text, const std::filesystem::path& path,
                      std::span<const Setting> settings) {
  if (text.find('\0') != std::string_view::npos) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} is UTF-16 or binary; TOML must be UTF-8", path.string())};
  }
  if (const Status status = platform::check_toml_depth(text); !status)
    return make_error(path, {}, status.error().message);
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(path, error.source(), error.description());
  }
  for (const auto& [key, node] : table) {
    const auto setting = std::ranges::find(settings, key.str(), &Setting::key);
    if (setting == settings.end()) {
      std::vector<std::string_view> keys;
      for (const Setting& known : settings) keys.push_back(known.key);
      return make_error(path, node.source(),
                        fmt::format("unknown key {}; the keys are {}", quote_text(key.str()),
                                    fmt::join(keys, ", ")));
    }
    const std::string_view expected =
        std::visit(ValueReader{node, path.parent_path()}, setting->variable);
    if (!expected.empty()) {
      return make_error(path, node.source(), fmt::format("{} must be {}", key.str(), expected));
    }
  }
  return {};
}

Status load_settings(const std::filesystem::path& path, std::span<const Setting> settings) {
  const Result<std::string> text = platform::read_file(path);
  if (!text) return text.error();
  return parse_settings(*text, path, settings);
}

std::string format_settings(std::span<const Setting> settings) {
  toml::table table;
  for (const Setting& setting : settings) {
    std::visit(ValueWriter{table, setting.key}, setting.variable);
  }
  std::ostringstream text;
  text << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

Status save_settings(const std::filesystem::path& path, std::span<const Setting> settings) {
  return platform::write_private_file(path, format_settings(settings));
}

}  // namespace cuckoo::config
