#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "base/result.h"

namespace cuckoo::exporting {

/// A file being written under a temporary name. It is deleted on destruction unless published.
class OutputFile {
 public:
  static Result<std::shared_ptr<OutputFile>> create_in(const std::filesystem::path& directory);
  /// Creates it in the system's temporary directory without a name, so a crash leaves nothing.
  static Result<std::shared_ptr<OutputFile>> create_unnamed();

  OutputFile(int descriptor, std::filesystem::path path);
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;
  ~OutputFile();

  Status append_bytes(std::string_view bytes);
  Status write_range(uint64_t offset, std::string_view bytes);
  Status clear_content();
  Status sync_content();
  Status publish_as(const std::filesystem::path& path);
  /// Opens the file within this process, even if it has no name.
  [[nodiscard]] std::string get_descriptor_path() const {
    return "/proc/self/fd/" + std::to_string(descriptor_);
  }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

  [[nodiscard]] uint64_t get_size() const;
  /// Returns `size` bytes, or fewer at the end of the file.
  [[nodiscard]] Result<std::string> read_range(uint64_t offset, size_t size) const;
  /// Returns nothing unless all the bytes are in the page cache. Never waits for the disk.
  [[nodiscard]] std::optional<std::string> read_cached_range(uint64_t offset, size_t size) const;

 private:
  int descriptor_;
  std::filesystem::path path_;
  bool is_unnamed_ = false;
  /// tmpfs has no disk, and refuses RWF_NOWAIT.
  bool is_in_memory_ = false;
};

}  // namespace cuckoo::exporting
