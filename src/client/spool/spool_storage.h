#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/future.h"

namespace cuckoo::spool {

struct SpoolFile {
  std::string name;
  std::string content;
  /// An error if the file could not be read. With an empty name: a directory could not be.
  Status read_status;
};

/// A file with this suffix is kept apart from the disk, and does not survive a power loss. An
/// append to it survives a kill as soon as the call has returned.
inline constexpr std::string_view kVolatileSuffix = ".volatile";

inline Error make_recovery_timeout_error() {
  return {ErrorCode::kUnavailable, "the timeout is too short to read the spool"};
}

/// The files of one running app's spool. No call blocks, and calls take effect in order.
class SpoolStorage {
 public:
  virtual ~SpoolStorage() = default;

  /// Returns the files that ended apps left behind. Call once, before any other function.
  virtual std::vector<SpoolFile> take_recovered_files() = 0;
  /// Creates the file if needed. Resolves once `bytes` survive a kill, or with `requires_sync`,
  /// once the whole file survives a power loss. A failure can leave a prefix of `bytes`.
  virtual Future<Status> append_to_file(const std::string& name, std::string bytes,
                                        bool requires_sync) = 0;
  /// Creates a volatile file in the background. Append to it only once this has resolved.
  virtual Future<Status> prepare_file(const std::string& name) {
    return append_to_file(name, "", false);
  }
  /// Creates an exit record if needed, and chooses the slot, or none, that is marked in it if the
  /// app ends before the next call. Does nothing if the storage has no such mechanism.
  virtual void set_exit_slot(const std::string& /*name*/, std::optional<uint32_t> /*slot_index*/) {}
  /// The recent size of the files that other running apps have in the same spool.
  virtual size_t get_foreign_byte_count() { return 0; }
  virtual void remove_file(const std::string& name) = 0;
  /// Removes the last files of one log. If a file of that log stays on the disk, so do the volatile
  /// ones, which may have the only final checkpoint.
  virtual void remove_log(const std::vector<std::string>& names) {
    for (const std::string& name : names) remove_file(name);
  }
};

}  // namespace cuckoo::spool
