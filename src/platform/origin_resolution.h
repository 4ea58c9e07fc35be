#pragma once

#include <string>
#include <vector>

#include "platform/event_loop.h"

namespace cuckoo::platform {

/// Waits up to 30 s for the host names of interchangeable HTTP `origins`. A new process has no
/// earlier addresses, so a slow DNS server would use up the timeout of its first request. Once one
/// origin accepts a connection, the other names are not awaited. Failures are left to that request.
Future<> wait_for_origin_addresses(EventLoop& loop, const std::vector<std::string>& origins);

}  // namespace cuckoo::platform
