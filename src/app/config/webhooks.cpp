#include "app/config/webhooks.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "app/config/addresses.h"
#include "app/config/node_config.h"
#include "app/config/secret_file.h"
#include "base/http/http.h"

namespace cuckoo::config {
namespace {

constexpr size_t kMaxWebhookCount = 16;
constexpr size_t kMaxWebhookNameBytes = 64;

/// No error quotes the path or the query, which can hold a credential.
Status split_webhook_url(const std::string& url, bool allows_plain_http, WebhookConfig& config) {
  const size_t scheme_end = url.find("://");
  const size_t target_index = std::min(url.find_first_of("/?", scheme_end + 3), url.size());
  config.origin = url.substr(0, target_index);
  config.target = url.substr(target_index);
  if (!config.target.starts_with('/')) config.target.insert(0, "/");
  const Result<http::Origin> origin = http::parse_origin(config.origin);
  const auto is_valid = [](uint8_t byte) { return std::isgraph(byte) != 0 && byte != '#'; };
  if (!origin || !std::ranges::all_of(url, is_valid)) {
    return make_webhook_error(config, "url",
                              "expected https://HOST[:PORT][/PATH][?QUERY], percent-encoded, and "
                              "without a user name or fragment");
  }
  if (origin->uses_tls || allows_plain_http || is_loopback_host(origin->address)) return {};
  return make_webhook_error(config, "url",
                            "is not on loopback, so it needs https, because events have user ids; "
                            "on a private network, set allow_plain_http");
}

Result<WebhookConfig> load_webhook(const std::filesystem::path& path) {
  WebhookConfig config{.path = path, .name = path.stem()};
  const auto is_name_character = [](uint8_t byte) {
    return std::isalnum(byte) != 0 || byte == '-' || byte == '_';
  };
  if (config.name.size() > kMaxWebhookNameBytes ||
      !std::ranges::all_of(config.name, is_name_character)) {
    return make_webhook_error(
        config, "the file's name",
        fmt::format("must be up to {} ASCII letters, digits, - and _", kMaxWebhookNameBytes));
  }
  std::string url;
  std::filesystem::path secret_file;
  bool allows_plain_http = false;
  const std::vector<Setting> settings{{"url", &url},
                                      {"secret_file", &secret_file},
                                      {"types", &config.types},
                                      {"ca_file", &config.ca_file},
                                      {"allow_plain_http", &allows_plain_http}};
  Status status = load_settings(path, settings);
  if (status) status = split_webhook_url(url, allows_plain_http, config);
  if (!status) return status.error();
  if (secret_file.empty()) return make_webhook_error(config, "secret_file", "is required");
  Result<std::vector<std::string>> secrets = load_secrets("webhook_dir", secret_file);
  if (!secrets) return secrets.error();
  config.secrets = std::move(*secrets);
  return config;
}

}  // namespace

Error make_webhook_error(const WebhookConfig& config, std::string_view key,
                         std::string_view message) {
  return {ErrorCode::kInvalidArgument,
          fmt::format("{}: {}: {}", config.path.string(), key, message)};
}

Result<std::vector<WebhookConfig>> load_webhooks(const std::filesystem::path& directory) {
  std::vector<WebhookConfig> configs;
  if (directory.empty()) return configs;
  std::error_code error;
  std::set<std::filesystem::path> paths;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    // Editors keep their locks and backups under names that start with a dot.
    const std::string name = entry->path().filename();
    if (name.ends_with(".toml") && !name.starts_with('.')) paths.insert(entry->path());
  }
  if (error) return make_setting_error("webhook_dir", directory.string() + ": " + error.message());
  if (paths.size() > kMaxWebhookCount) {
    return make_setting_error("webhook_dir", fmt::format("has {} endpoints, and the limit is {}",
                                                         paths.size(), kMaxWebhookCount));
  }
  for (const std::filesystem::path& path : paths) {
    Result<WebhookConfig> config = load_webhook(path);
    if (!config) return config.error();
    configs.push_back(std::move(*config));
  }
  return configs;
}

}  // namespace cuckoo::config
