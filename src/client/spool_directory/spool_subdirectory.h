#pragma once

#include <filesystem>

#include "base/time.h"
#include "client/spool/spool_storage.h"
#include "platform/files.h"

namespace cuckoo::spool {

/// Never waits. Returns an invalid descriptor, with errno set, if it fails. The lock ends with the
/// descriptor, and so with a killed process.
platform::FileDescriptor lock_directory(const std::filesystem::path& path);

/// True if the holder of the lock, in any process, has called SpoolSubdirectory::mark_draining().
bool is_directory_draining(const std::filesystem::path& path);

Result<std::vector<std::filesystem::path>> list_directory(const std::filesystem::path& path);

/// Deletes the symbolic links that an earlier release has left. Waits for the disk.
Status remove_linked_markers(const std::filesystem::path& directory);

/// One app's locked directory within a spool directory, and the directory of its volatile files in
/// shared memory. The destructor removes both if they are empty.
class SpoolSubdirectory {
 public:
  SpoolSubdirectory(std::filesystem::path path, platform::FileDescriptor lock);
  ~SpoolSubdirectory();

  /// Shows until destruction that the owner uploads nothing more, and only finishes its writes.
  void mark_draining() const;
  /// Fails only if a directory cannot be listed or `deadline` passes.
  [[nodiscard]] Result<std::vector<SpoolFile>> read_files(Time deadline) const;
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// Empty for a volatile file if shared memory is unavailable.
  [[nodiscard]] std::filesystem::path get_file_path(const std::string& name) const;

 private:
  const std::filesystem::path path_;
  const platform::FileDescriptor lock_;
  std::filesystem::path volatile_path_;
};

}  // namespace cuckoo::spool
