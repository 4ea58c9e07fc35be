#pragma once

#include "app/config/node_config.h"
#include "platform/browser/browser_relay.h"
#include "platform/browser/reloading_tls_context.h"

namespace cuckoo::node {

/// Fails if the settings for browsers contradict each other.
Status check_browser_settings(const config::NodeConfig& config, std::string_view node_id);

/// Makes `relay` listen on browser_port of each media_listen address. The result is null without
/// tls_cert_file, and must otherwise live as long as `relay` runs.
Result<std::unique_ptr<platform::ReloadingTlsContext>> open_browser_listeners(
    const config::NodeConfig& config, platform::BrowserRelay& relay);

}  // namespace cuckoo::node
