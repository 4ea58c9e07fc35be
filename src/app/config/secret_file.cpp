#include "app/config/secret_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "app/config/node_config.h"
#include "base/text.h"
#include "platform/files.h"

namespace cuckoo::config {
namespace {

constexpr size_t kMinSecretLength = 32;

bool has_secret_syntax(std::string_view line) {
  return line.size() >= kMinSecretLength &&
         std::ranges::all_of(line, [](uint8_t character) { return std::isgraph(character) != 0; });
}

bool is_separator(std::string_view line) {
  return std::ranges::none_of(line, [](uint8_t character) { return std::isalnum(character) != 0; });
}

}  // namespace

Status check_file_is_private(std::string_view key, const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(path, error).permissions();
  if (error || (permissions & perms::others_all) == perms::none) return {};
  return make_setting_error(
      key, fmt::format("every local user has access to the file; run chmod 600 {}", path.string()));
}

Result<std::vector<std::string>> load_secrets(std::string_view key,
                                              const std::filesystem::path& path,
                                              AmbiguousComment ambiguous_comment) {
  constexpr std::string_view kWhiteSpace = " \t\r";
  if (path.empty()) {
    return make_setting_error(key, "is required; `cuckoo secrets generate` creates such a file");
  }
  Result<std::string> text = platform::read_file(path);
  if (!text) return make_setting_error(key, text.error().message);
  if (const Status status = check_file_is_private(key, path); !status) return status.error();

  if (text->find('\0') != std::string::npos)
    return make_setting_error(key, path.string() + " is UTF-16 or binary; save it as UTF-8");

  std::istringstream lines{std::string(remove_byte_order_mark(*text))};
  std::vector<std::string> secrets;
  size_t line_number = 1;
  const auto make_line_error = [&](std::string_view cause) {
    return make_setting_error(key, fmt::format("{}:{}: {}", path.string(), line_number, cause));
  };
  for (std::string line; std::getline(lines, line); ++line_number) {
    line.erase(line.find_last_not_of(kWhiteSpace) + 1)
        .erase(0, line.find_first_not_of(kWhiteSpace));
    const bool is_comment = line.starts_with('#');
    if (is_comment && ambiguous_comment == AmbiguousComment::kRefuse && has_secret_syntax(line)) {
      return make_line_error(
          "this line could be a comment or a secret; put a space after the # of a "
          "comment, or rotate to a secret that does not start with #");
    }
    if (line.empty() || is_comment) continue;
    if (!has_secret_syntax(line) || is_separator(line)) {
      return make_line_error(
          fmt::format("a secret must be at least {} ASCII characters, with a letter "
                      "or digit and without spaces; a comment must start its line with #",
                      kMinSecretLength));
    }
    secrets.push_back(line);
  }
  if (secrets.empty())
    return make_setting_error(key, path.string() + " is empty or has only comments");
  return secrets;
}

}  // namespace cuckoo::config
