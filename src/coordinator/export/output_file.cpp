#include "coordinator/export/output_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <random>

#include "base/check.h"

namespace cuckoo::exporting {
namespace {

Error make_errno_error(std::string_view action, const std::filesystem::path& path) {
  return {ErrorCode::kInternal, fmt::format("cannot {} {}: {}", action, path.native(),
                                            std::generic_category().message(errno))};
}

Result<std::shared_ptr<OutputFile>> create_file(const std::filesystem::path& directory,
                                                mode_t mode) {
  const auto path = directory / fmt::format(".cuckoo-export-{:08x}", std::random_device()());
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (descriptor < 0) return make_errno_error("create a file in", directory);
  return std::make_shared<OutputFile>(descriptor, path);
}

}  // namespace

Result<std::shared_ptr<OutputFile>> OutputFile::create_in(const std::filesystem::path& directory) {
  return create_file(directory, 0666);
}

Result<std::shared_ptr<OutputFile>> OutputFile::create_unnamed() {
  std::error_code error;
  const auto directory = std::filesystem::temp_directory_path(error);
  if (error) return Error{ErrorCode::kInternal, "TMPDIR is not usable: " + error.message()};
  auto file = create_file(directory, 0600);
  if (file) (*file)->is_unnamed_ = ::unlink((*file)->path_.c_str()) == 0;
  return file;
}

OutputFile::OutputFile(int descriptor, std::filesystem::path path)
    : descriptor_(descriptor), path_(std::move(path)) {
  struct statfs file_system = {};
  is_in_memory_ = ::fstatfs(descriptor_, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

OutputFile::~OutputFile() {
  ::unlink(path_.c_str());
  ::close(descriptor_);
}

Status OutputFile::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor_, bytes.data(), bytes.size());
    if (count < 0) return make_errno_error("write", path_);
    bytes.remove_prefix(count);
  }
  // Starts write-back, so that it overlaps rendering instead of delaying the caller's sync.
  if (!is_unnamed_) ::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE);
  return {};
}

Status OutputFile::write_range(uint64_t offset, std::string_view bytes) {
  errno = ENOSPC;  // A short write sets no errno.
  if (::pwrite(descriptor_, bytes.data(), bytes.size(), offset) != std::ssize(bytes))
    return make_errno_error("write", path_);
  return {};
}

Status OutputFile::clear_content() {
  if (::ftruncate(descriptor_, 0) != 0 || ::lseek(descriptor_, 0, SEEK_SET) != 0)
    return make_errno_error("write", path_);
  return {};
}

Status OutputFile::sync_content() {
  if (::fsync(descriptor_) != 0) return make_errno_error("write", path_);
  return {};
}

Status OutputFile::publish_as(const std::filesystem::path& path) {
  if (::rename(path_.c_str(), path.c_str()) != 0) return make_errno_error("write", path);
  return {};
}

uint64_t OutputFile::get_size() const {
  struct stat attributes = {};
  CUCKOO_CHECK(::fstat(descriptor_, &attributes) == 0);
  return attributes.st_size;
}

Result<std::string> OutputFile::read_range(uint64_t offset, size_t size) const {
  const uint64_t file_size = get_size();
  offset = std::min(offset, file_size);
  std::string bytes(std::min<uint64_t>(size, file_size - offset), '\0');
  if (::pread(descriptor_, bytes.data(), bytes.size(), offset) != std::ssize(bytes)) {
    return make_errno_error("read", path_);
  }
  return bytes;
}

std::optional<std::string> OutputFile::read_cached_range(uint64_t offset, size_t size) const {
  std::string bytes(size, '\0');
  const iovec buffer{bytes.data(), size};
  if (::preadv2(descriptor_, &buffer, 1, offset, is_in_memory_ ? 0 : RWF_NOWAIT) !=
      std::ssize(bytes))
    return std::nullopt;
  return bytes;
}

}  // namespace cuckoo::exporting
