#pragma once

#include "base/result.h"

namespace cuckoo::platform {

/// What a process may do besides reading and writing its open descriptors.
enum class SandboxProfile {
  /// Seek in its input, and read the attributes of files.
  kDecoder,
  /// Create UDP sockets.
  kUdpRelay,
  /// Create UDP sockets, and accept connections on the sockets that already listen.
  kTcpRelay,
};

/// Irreversibly limits all threads of this process to `profile`. It can then open no file, start no
/// process, and neither signal nor read another one.
Status enter_sandbox(SandboxProfile profile);

}  // namespace cuckoo::platform
