#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace cuckoo::config {

/// One file NAME.toml of a coordinator's webhook_dir.
struct WebhookConfig {
  std::filesystem::path path;
  std::string name;
  /// The two parts of `url`.
  std::string origin;
  std::string target;
  std::vector<std::string> secrets;
  std::vector<std::string> types;
  std::filesystem::path ca_file;
};

/// Returns the endpoints in `directory` by name, or none if it is empty.
Result<std::vector<WebhookConfig>> load_webhooks(const std::filesystem::path& directory);

/// Returns a kInvalidArgument error that names the file and its setting `key`.
Error make_webhook_error(const WebhookConfig& config, std::string_view key,
                         std::string_view message);

}  // namespace cuckoo::config
