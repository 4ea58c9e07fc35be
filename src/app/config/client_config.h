#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"

namespace cuckoo::config {

/// The content of client.toml: how to reach a cluster's HTTP API.
struct ClientConfig {
  /// Origins such as "http://127.0.0.1:7400", without a trailing slash. Never empty.
  std::vector<std::string> coordinators;
  std::string api_key;
  /// PEM certificates that https coordinators are verified against. Empty: the system's.
  std::filesystem::path ca_file;
};

Result<ClientConfig> load_client_config(const std::filesystem::path& path);
Status save_client_config(const std::filesystem::path& path, ClientConfig config);
/// The text that save_client_config() writes.
std::string format_client_config(ClientConfig config);

}  // namespace cuckoo::config
