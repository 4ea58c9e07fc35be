#include "app/config/secret_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "app/config/node_config.h"
#include "base/text.h"
#include "platform/files.h"

namespace cuckoo::config {

Status check_file_is_private(std::string_view key, const std::filesystem::path& path) {
  using std::filesystem::perms;
  std::error_code error;
  const perms permissions = std::filesystem::status(path, error).permissions();
  if (error || (permissions & perms::others_all) == perms::none) return {};
  return make_setting_error(
      key, fmt::format("every local user has access to the file; run chmod 600 {}", path.string()));
}

Result<std::vector<std::string>> load_secrets(std::string_view key,
                                              const std::filesystem::path& path) {
  constexpr size_t kMinSecretLength = 32;
  constexpr std::string_view kWhiteSpace = " \t\r";
  if (path.empty()) {
    return make_setting_error(key, "is required; `cuckoo secrets generate` creates such a file");
  }
  Result<std::string> text = platform::read_file(path);
  if (!text) return make_setting_error(key, text.error().message);
  if (const Status status = check_file_is_private(key, path); !status) return status.error();

  std::istringstream lines{std::string(remove_byte_order_mark(*text))};
  std::vector<std::string> secrets;
  for (std::string line; std::getline(lines, line);) {
    line.erase(line.find_last_not_of(kWhiteSpace) + 1)
        .erase(0, line.find_first_not_of(kWhiteSpace));
    if (line.empty()) continue;
    const auto is_printable = [](uint8_t character) { return std::isgraph(character) != 0; };
    if (line.size() < kMinSecretLength || !std::ranges::all_of(line, is_printable)) {
      return make_setting_error(
          key, fmt::format("each line of {} must be at least {} ASCII characters without spaces",
                           path.string(), kMinSecretLength));
    }
    secrets.push_back(line);
  }
  if (secrets.empty()) return make_setting_error(key, path.string() + " is empty");
  return secrets;
}

}  // namespace cuckoo::config
