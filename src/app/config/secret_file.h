#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace cuckoo::config {

/// Fails, naming the setting `key`, if users outside the file's owner and group have access to it.
Status check_file_is_private(std::string_view key, const std::filesystem::path& path);

/// How to read a line that starts with '#' and is otherwise a valid secret.
enum class AmbiguousComment { kIgnore, kRefuse };

/// Returns the secrets, at least one, in the private file of the setting `key`. Each is a line of
/// at least 32 printable ASCII characters, with a letter or digit. Blank lines, lines that start
/// with '#' and surrounding white space are ignored.
Result<std::vector<std::string>> load_secrets(
    std::string_view key, const std::filesystem::path& path,
    AmbiguousComment ambiguous_comment = AmbiguousComment::kIgnore);

}  // namespace cuckoo::config
