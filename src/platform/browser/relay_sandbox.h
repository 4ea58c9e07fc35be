#pragma once

#include "base/result.h"

namespace cuckoo::platform {

/// Irreversibly limits this process to its open descriptors and new UDP sockets. It can then open
/// no file, start no process, and neither signal nor read another one.
Status enter_relay_sandbox();

}  // namespace cuckoo::platform
