#pragma once

#include "base/datagram.h"
#include "platform/files.h"

namespace cuckoo::platform {

enum class IpProtocol : uint8_t { kTcp, kUdp };

/// A TCP socket also listens. Port 0 selects a free port. Unless `is_ipv6_only`, [::] accepts IPv4
/// too where the system does that.
Result<FileDescriptor> bind_socket(IpProtocol protocol, const SocketAddress& address,
                                   bool is_ipv6_only);

SocketAddress get_bound_address(int descriptor);

}  // namespace cuckoo::platform
