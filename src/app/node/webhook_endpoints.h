#pragma once

#include <filesystem>

#include "coordinator/webhooks/webhook_endpoint.h"
#include "platform/event_loop.h"

namespace cuckoo::node {

/// Returns the endpoints that `directory` configures.
Result<std::vector<coordinator::WebhookEndpoint>> load_webhook_endpoints(
    platform::EventLoop& loop, const std::filesystem::path& directory);

}  // namespace cuckoo::node
