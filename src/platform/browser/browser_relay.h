#pragma once

#include "platform/browser/relay.pb.h"

#include "base/result.h"

namespace cuckoo::platform {

/// The body of a relay process, which carries one transport's browsers to its mixer's mix threads.
/// Returns only if it cannot start.
Status run_browser_relay(const pb::RelaySettings& settings);

}  // namespace cuckoo::platform
