#include "app/node/browser_listeners.h"

#include <fmt/core.h>

#include <algorithm>

#include "app/config/addresses.h"
#include "app/config/secret_file.h"
#include "base/http/http.h"
#include "base/log.h"

namespace cuckoo::node {
namespace {

/// The announcement of a room's three mixers must fit in a datagram beside a mix.
constexpr size_t kMaxIdAndUrlBytes = 110;
constexpr Duration kCertificateReloadInterval = 1min;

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

Result<std::unique_ptr<platform::ReloadingTlsContext>> open_browser_listeners(
    const config::NodeConfig& config, platform::BrowserRelay& relay) {
  std::unique_ptr<platform::ReloadingTlsContext> tls;
  if (!config.tls_cert_file.empty() || !config.tls_key_file.empty()) {
    const Status status = config::check_file_is_private("tls_key_file", config.tls_key_file);
    if (!status) return status.error();
    auto context = platform::ReloadingTlsContext::create(
        {.certificate_file = config.tls_cert_file, .key_file = config.tls_key_file},
        kCertificateReloadInterval);
    if (!context) return config::make_setting_error("tls_cert_file", context.error().message);
    tls = std::move(*context);
  }
  for (const std::string& text : config.media_listen) {
    Result<SocketAddress> address = config::parse_address_setting("media_listen", text);
    if (!address) return address.error();
    address->port = config.browser_port;
    if (const auto bound = relay.listen(*address, tls ? tls->get_context() : nullptr); !bound)
      return config::make_setting_error("browser_port", bound.error().message);
    if (!config::is_loopback(*address) && !config.websocket_url.starts_with("wss://"))
      log_warning(
          "websocket_url is not a wss URL, so HTTPS pages cannot sing where UDP is blocked");
  }
  return tls;
}

}  // namespace cuckoo::node
