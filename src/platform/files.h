#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/result.h"

namespace cuckoo::platform {

/// Returns "cannot <action>: <the text of errno>".
Error make_errno_error(std::string_view action, ErrorCode code = ErrorCode::kUnavailable);

/// Closes a file descriptor when destroyed.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }
  /// The caller must close the result.
  [[nodiscard]] int release() { return std::exchange(descriptor_, -1); }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

/// Fails with kInvalidArgument if the file cannot be read or is longer than `max_bytes`.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes = 1 << 20);

/// Makes a file's content, or a directory's entries, survive a power loss.
Status sync_path(const std::filesystem::path& path);

/// Replaces `path` atomically with a synced file that only its owner can read.
Status write_private_file(const std::filesystem::path& path, std::string_view content);

/// Calls `sync_parent` with the parent of each directory that it has created, unless that parent is
/// not readable, which a sync requires.
Status create_directories(
    const std::filesystem::path& directory,
    const std::function<Status(const std::filesystem::path&)>& sync_parent = sync_path);

/// The directory and its content are removed with the last copy.
using TemporaryDirectory = std::shared_ptr<const std::filesystem::path>;

/// Creates a directory in `parent` that only its owner can enter.
Result<TemporaryDirectory> create_temporary_directory(
    const std::filesystem::path& parent = std::filesystem::temp_directory_path());

/// $XDG_STATE_HOME, or its default under $HOME or else the account's home directory. Relative if
/// there is no $HOME and that directory is not writable.
std::filesystem::path get_state_directory();

/// Raises this process's limit on open files to the hard limit.
void raise_open_file_limit();

}  // namespace cuckoo::platform
