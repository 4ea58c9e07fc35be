#include "app/config/client_config.h"

#include "app/config/settings.h"
#include "base/http/http.h"

namespace cuckoo::config {
namespace {

std::vector<Setting> bind_settings(ClientConfig& config) {
  return {{"coordinators", &config.coordinators},
          {"api_key", &config.api_key},
          {"ca_file", &config.ca_file}};
}

}  // namespace

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  ClientConfig config;
  const Status status = load_settings(path, bind_settings(config));
  if (!status) return status.error();
  const auto make_error = [&](const std::string& message) {
    return Error{ErrorCode::kInvalidArgument, path.string() + ": " + message};
  };
  if (config.coordinators.empty()) return make_error("coordinators must list at least one URL");
  for (std::string& coordinator : config.coordinators) {
    const Result<http::Origin> origin = http::parse_base_url(coordinator);
    if (!origin) return make_error("coordinators: " + origin.error().message);
    coordinator = http::remove_trailing_slashes(coordinator);
  }
  return config;
}

std::string format_client_config(ClientConfig config) {
  return format_settings(bind_settings(config));
}

Status save_client_config(const std::filesystem::path& path, ClientConfig config) {
  return save_settings(path, bind_settings(config));
}

}  // namespace cuckoo::config
