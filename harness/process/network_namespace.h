#pragma once

#include <string>

#include "platform/files.h"

namespace cuckoo::process {

/// A network namespace without a name. The kernel removes it, with its interfaces, once this object
/// and the namespace's threads and sockets are gone.
class NetworkNamespace {
 public:
  /// Needs CAP_SYS_ADMIN. The calling thread stays in its namespace.
  static Result<NetworkNamespace> create();
  static Result<NetworkNamespace> open_current();

  /// Moves the calling thread, and so the threads, processes and sockets that it creates later.
  void enter_namespace() const;
  /// Runs `script` with `sh -e` in the namespace, where /sys shows the namespace's interfaces. An
  /// error includes the script's output.
  Status run_script(const std::string& script) const;
  /// Returns a path that `ip` and `nsenter` accept.
  [[nodiscard]] std::string get_path() const;

 private:
  explicit NetworkNamespace(platform::FileDescriptor descriptor)
      : descriptor_(std::move(descriptor)) {}

  platform::FileDescriptor descriptor_;
};

}  // namespace cuckoo::process
