#include "runtime/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>

namespace cuckoo::runtime {

Error make_errno_error(std::string_view action, ErrorCode code) {
  return {code, fmt::format("cannot {}: {}", action, std::generic_category().message(errno))};
}

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes) {
  const std::string action = fmt::format("read {:?}", path.string());
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_errno_error(action, ErrorCode::kInvalidArgument);
  std::string content;
  std::array<char, 1 << 14> block;
  while (content.size() <= max_bytes) {
    const ssize_t size = read(file.get(), block.data(), block.size());
    if (size < 0) return make_errno_error(action, ErrorCode::kInvalidArgument);
    if (size == 0) return content;
    content.append(block.data(), size);
  }
  return Error{ErrorCode::kInvalidArgument,
               fmt::format("cannot {}: it is longer than {} bytes", action, max_bytes)};
}

Status write_private_file(const std::filesystem::path& path, std::string_view content) {
  const std::string action = fmt::format("write {:?}", path.string());
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));  // Mode 0600.
  if (!file) return make_errno_error(action);
  errno = ENOSPC;  // A short write sets no errno.
  if (write(file.get(), content.data(), content.size()) == std::ssize(content) &&
      fsync(file.get()) == 0 && rename(temporary_path.c_str(), path.c_str()) == 0) {
    return {};
  }
  const Error error = make_errno_error(action);
  unlink(temporary_path.c_str());
  return error;
}

}  // namespace cuckoo::runtime
