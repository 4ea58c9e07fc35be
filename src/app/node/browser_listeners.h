#pragma once

#include "app/node/service.h"
#include "platform/browser/relay_supervisor.h"

namespace cuckoo::node {

/// Fails if the settings for browsers contradict each other.
Status check_browser_settings(const config::NodeConfig& config, std::string_view node_id);

/// Serves browser_port of each media_listen address. Each transport has a relay process, so input
/// that ends one leaves the mixer and the other transport running.
class BrowserListeners {
 public:
  /// `threads` is as for platform::MediaRouter.
  Status start(const ServiceContext& context, const std::map<uint16_t, SocketAddress>& threads);

  [[nodiscard]] uint64_t get_downlink_datagram_count() const;
  void collect_metrics(Metrics& metrics) const;

 private:
  std::unique_ptr<platform::RelaySupervisor> webtransport_;
  std::unique_ptr<platform::RelaySupervisor> websocket_;
};

/// The hidden command `cuckoo relay`, which BrowserListeners runs.
Status run_relay_command(const std::filesystem::path& settings_file);

}  // namespace cuckoo::node
