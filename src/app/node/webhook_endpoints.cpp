#include "app/node/webhook_endpoints.h"

#include "app/config/webhooks.h"
#include "base/text.h"
#include "coordinator/webhooks/webhook_message.h"
#include "platform/http_client.h"
#include "protocol/api/json.h"

namespace cuckoo::node {
namespace {

Result<coordinator::WebhookEndpoint> create_webhook_endpoint(platform::EventLoop& loop,
                                                             const config::WebhookConfig& config) {
  coordinator::WebhookEndpoint endpoint{config.name, config.origin, config.target};
  for (const std::string& text : config.secrets) {
    const Result<std::string> secret = coordinator::parse_webhook_secret(text);
    if (!secret) return config::make_webhook_error(config, "secret_file", secret.error().message);
    endpoint.secrets.push_back(*secret);
  }
  // Both of these are always sent, so naming either selects no other type.
  std::map<std::string, api::EventType> types{{"events_lost", api::EVENT_HISTORY_UNVERIFIED}};
  for (int index = 1; index < api::EventType_descriptor()->value_count(); ++index) {
    const auto& value = *api::EventType_descriptor()->value(index);
    types[api::format_enum(value)] = static_cast<api::EventType>(value.number());
  }
  for (const std::string& name : config.types) {
    if (!types.contains(name)) {
      return config::make_webhook_error(
          config, "types", quote_text(name) + " is not an event type, such as take_finished");
    }
    endpoint.types.insert(types[name]);
  }
  // Each endpoint has its own connections.
  auto client = platform::create_http_client(loop, config.ca_file);
  if (!client) return config::make_webhook_error(config, "ca_file", client.error().message);
  endpoint.client = std::move(*client);
  return endpoint;
}

}  // namespace

Result<std::vector<coordinator::WebhookEndpoint>> load_webhook_endpoints(
    platform::EventLoop& loop, const std::filesystem::path& directory) {
  const auto configs = config::load_webhooks(directory);
  if (!configs) return configs.error();
  std::vector<coordinator::WebhookEndpoint> endpoints;
  for (const config::WebhookConfig& config : *configs) {
    auto endpoint = create_webhook_endpoint(loop, config);
    if (!endpoint) return endpoint.error();
    endpoints.push_back(std::move(*endpoint));
  }
  return endpoints;
}

}  // namespace cuckoo::node
