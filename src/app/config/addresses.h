#pragma once

#include "base/datagram.h"

namespace cuckoo::config {

/// Like parse_socket_address(), with an error that names the setting `key`.
Result<SocketAddress> parse_address_setting(std::string_view key, std::string_view text);

bool is_loopback(const SocketAddress& address);
/// `address` is "HOST:PORT".
bool is_loopback_host(std::string_view address);
/// True for 0.0.0.0 and [::].
bool is_wildcard(const SocketAddress& address);

}  // namespace cuckoo::config
