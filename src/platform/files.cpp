#include "platform/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <pwd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <vector>

#include "base/text.h"

namespace cuckoo::platform {

Error make_errno_error(std::string_view action, ErrorCode code) {
  return {code, fmt::format("cannot {}: {}", action, std::generic_category().message(errno))};
}

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes) {
  const std::string action = "read " + quote_text(path.string());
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

Status sync_path(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file && fsync(file.get()) == 0) return {};
  return make_errno_error("sync " + quote_text(path.string()));
}

Status write_private_file(const std::filesystem::path& path, std::string_view content) {
  const std::string action = "write " + quote_text(path.string());
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));  // Mode 0600.
  if (!file) return make_errno_error(action);
  errno = ENOSPC;  // A short write sets no errno.
  if (write(file.get(), content.data(), content.size()) == std::ssize(content) &&
      fsync(file.get()) == 0 && rename(temporary_path.c_str(), path.c_str()) == 0) {
    return sync_path(absolute(path).parent_path());
  }
  const Error error = make_errno_error(action);
  unlink(temporary_path.c_str());
  return error;
}

Status create_directories(const std::filesystem::path& directory,
                          const std::function<Status(const std::filesystem::path&)>& sync_parent) {
  std::error_code error;
  std::vector<std::filesystem::path> parents;
  for (std::filesystem::path path = absolute(directory, error);
       path.has_relative_path() && !exists(path, error); path = path.parent_path()) {
    parents.push_back(path.parent_path());
  }
  std::filesystem::create_directories(directory, error);
  if (error) {
    return Error{
        ErrorCode::kUnavailable,
        fmt::format("cannot create {}: {}", quote_text(directory.string()), error.message())};
  }
  for (const std::filesystem::path& parent : parents) {
    if (access(parent.c_str(), R_OK) != 0) continue;
    if (Status status = sync_parent(parent); !status) return status;
  }
  return {};
}

Result<TemporaryDirectory> create_temporary_directory(const std::filesystem::path& parent) {
  std::string name = parent / "cuckoo-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    return make_errno_error("create a directory in " + quote_text(parent.string()));
  }
  return TemporaryDirectory(new std::filesystem::path(name), [](const std::filesystem::path* path) {
    std::error_code error;
    std::filesystem::remove_all(*path, error);
    delete path;
  });
}

std::filesystem::path get_state_directory() {
  const auto read_variable = [](const char* name) {
    const char* value = std::getenv(name);
    return std::filesystem::path(value != nullptr ? value : "");
  };
  std::filesystem::path state_home = read_variable("XDG_STATE_HOME");
  if (state_home.is_absolute()) return state_home;
  std::filesystem::path home = read_variable("HOME");
  const passwd* account = home.empty() ? getpwuid(getuid()) : nullptr;
  if (account != nullptr && access(account->pw_dir, W_OK) == 0) home = account->pw_dir;
  return home / ".local/state";
}

void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace cuckoo::platform
