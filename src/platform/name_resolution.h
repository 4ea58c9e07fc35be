#pragma once

#include <string>
#include <vector>

#include "base/datagram.h"
#include "platform/event_loop.h"

namespace cuckoo::platform {

/// Returns at least one address of `host`, with port 0, or kUnavailable.
///
/// getaddrinfo() cannot be interrupted, so each lookup has a detached thread, which delays neither
/// other names nor the destruction of `loop`. The process keeps each name's last addresses, also
/// those that arrive after `deadline`, and returns them while lookups are slow or fail temporarily.
Future<Result<std::vector<SocketAddress>>> resolve_host(EventLoop& loop, std::string host,
                                                        Time deadline);

}  // namespace cuckoo::platform
