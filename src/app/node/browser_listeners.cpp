#include "app/node/browser_listeners.h"

#include <fmt/core.h>

#include <algorithm>

#include "app/config/addresses.h"
#include "app/config/secret_file.h"
#include "app/node/logging.h"
#include "base/http/http.h"
#include "base/log.h"
#include "platform/bound_socket.h"
#include "platform/browser/browser_relay.h"
#include "platform/browser/reloading_tls_context.h"
#include "platform/browser/rotating_certificate.h"
#include "platform/tls.h"

namespace cuckoo::node {
namespace {

/// The announcement of a room's three mixers must fit in a datagram beside a mix.
constexpr size_t kMaxIdAndUrlBytes = 110;

bool is_websocket_url(const std::string& url) {
  const auto is_url_character = [](uint8_t character) {
    return std::isalnum(character) != 0 ||
           std::string_view("-._:/[]").find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (!(url.starts_with("ws://") || url.starts_with("wss://")) || url.ends_with('/')) return false;
  const std::string origin = url.substr(0, url.find('/', url.find("//") + 2));
  return std::ranges::all_of(url, is_url_character) &&
         http::parse_origin("http" + origin.substr(2));
}

Status check_certificate(const config::NodeConfig& config) {
  if (config.tls_cert_file.empty() && config.tls_key_file.empty()) return {};
  Status status = config::check_file_is_private("tls_key_file", config.tls_key_file);
  if (!status) return status;
  const auto context = platform::create_server_tls_context(
      {.certificate_file = config.tls_cert_file, .key_file = config.tls_key_file});
  if (!context) return config::make_setting_error("tls_cert_file", context.error().message);
  const auto identity = platform::read_tls_identity(
      {.certificate_file = config.tls_cert_file, .key_file = config.tls_key_file});
  return identity ? Status()
                  : config::make_setting_error("tls_cert_file", identity.error().message);
}

Result<std::unique_ptr<platform::RelaySupervisor>> start_relay(const config::NodeConfig& config,
                                                               const pb::RelaySettings& settings) {
  const bool is_quic = settings.has_webtransport();
  std::vector<platform::FileDescriptor> sockets;
  for (const std::string& text : config.media_listen) {
    Result<SocketAddress> address = config::parse_address_setting("media_listen", text);
    if (!address) return address.error();
    address->port = config.browser_port;
    auto socket =
        platform::bind_socket(is_quic ? platform::IpProtocol::kUdp : platform::IpProtocol::kTcp,
                              *address, !address->is_ipv4());
    if (!socket) return config::make_setting_error("browser_port", socket.error().message);
    sockets.push_back(std::move(*socket));
    if (!is_quic && !config::is_loopback(*address) && !config.websocket_url.starts_with("wss://"))
      log_warning(
          "websocket_url is not a wss URL, so HTTPS pages cannot sing where UDP is blocked");
  }
  // This path names the running program even after an upgrade has replaced its file.
  return platform::RelaySupervisor::start({"/proc/self/exe", "relay"}, settings,
                                          std::move(sockets));
}

}  // namespace

Status check_browser_settings(const config::NodeConfig& config, std::string_view node_id) {
  using config::make_setting_error;
  const std::string& url = config.websocket_url;
  const bool has_certificate = !config.tls_cert_file.empty() || !config.tls_key_file.empty();
  if (config.browser_port > UINT16_MAX) return make_setting_error("browser_port", "exceeds 65535");
  if (config.browser_port == 0 && (has_certificate || !url.empty()))
    return make_setting_error("browser_port", "is required with websocket_url or tls_cert_file");
  if (has_certificate && !url.starts_with("wss://")) {
    return make_setting_error("websocket_url",
                              "must be wss://HOST[:PORT] with a host name of tls_cert_file");
  }
  if (!url.empty() && !is_websocket_url(url))
    return make_setting_error("websocket_url", "must be ws[s]://HOST[:PORT][/PATH]");
  if (!url.empty() && url.size() + node_id.size() > kMaxIdAndUrlBytes) {
    return make_setting_error("websocket_url",
                              fmt::format("together with id, exceeds {} bytes", kMaxIdAndUrlBytes));
  }
  return {};
}

Status BrowserListeners::start(const ServiceContext& context,
                               const std::map<uint16_t, SocketAddress>& threads) {
  const config::NodeConfig& config = context.config;
  if (Status status = check_certificate(config); !status) return status;
  pb::RelaySettings settings;
  settings.set_log_format(config.log_format);
  settings.set_node_id(context.directory.get_self().id());
  for (const auto& [port, address] : threads)
    (*settings.mutable_thread_addresses())[port] = format_socket_address(address);

  settings.mutable_websocket()->set_certificate_file(config.tls_cert_file.string());
  settings.mutable_websocket()->set_key_file(config.tls_key_file.string());
  auto websocket = start_relay(config, settings);
  if (!websocket) return websocket.error();
  websocket_ = std::move(*websocket);

  const protocol::Key seed = platform::derive_certificate_seed(context.cluster_secrets.front());
  const protocol::Key reset_secret = platform::create_random_key();
  settings.mutable_webtransport()->set_certificate_seed(seed.data(), seed.size());
  settings.mutable_webtransport()->set_reset_secret(reset_secret.data(), reset_secret.size());
  auto webtransport = start_relay(config, settings);
  if (!webtransport) return webtransport.error();
  webtransport_ = std::move(*webtransport);
  return {};
}

uint64_t BrowserListeners::get_downlink_datagram_count() const {
  return webtransport_->get_counters().downlink_datagram_count +
         websocket_->get_counters().downlink_datagram_count;
}

void BrowserListeners::collect_metrics(Metrics& metrics) const {
  metrics.push_back({"cuckoo_webtransport_connections", "Open QUIC connections of browsers",
                     static_cast<double>(webtransport_->get_counters().connection_count)});
  metrics.push_back({"cuckoo_websockets", "Open connections of browsers that cannot use UDP",
                     static_cast<double>(websocket_->get_counters().connection_count)});
  metrics.push_back(
      {"cuckoo_relay_restarts_total", "Relay processes for browsers that exited or hung",
       static_cast<double>(webtransport_->get_restart_count() + websocket_->get_restart_count())});
}

Status run_relay_command(const std::filesystem::path& settings_file) {
  const Result<std::string> bytes = platform::read_file(settings_file);
  if (!bytes) return bytes.error();
  pb::RelaySettings settings;
  if (!settings.ParseFromString(*bytes) || settings.socket_descriptors().empty())
    return Error{ErrorCode::kInvalidArgument, "only a mixer can run this command"};
  if (Status status = configure_logging(settings.log_format(), settings.node_id()); !status)
    return status;
  return platform::run_browser_relay(settings);
}

}  // namespace cuckoo::node
