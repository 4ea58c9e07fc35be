#include "client/spool_directory/spool_subdirectory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "base/log.h"
#include "base/text.h"
#include "client/spool/spool_format.h"
#include "platform/event_loop.h"
#include "platform/parallel.h"

namespace cuckoo::spool {

namespace fs = std::filesystem;
using platform::FileDescriptor;

namespace {

/// Of the volatile file to which a linked marker points.
constexpr std::string_view kLinkTargetSuffix = ".target.volatile";

bool is_linked_marker(const fs::path& path) {
  std::error_code error;
  return is_marker_name(path.filename().native()) && fs::is_symlink(path, error);
}

Result<std::vector<SpoolFile>> read_directories(const std::vector<fs::path>& directories,
                                                Time deadline) {
  std::vector<SpoolFile> files;
  for (const fs::path& directory : directories) {
    if (directory.empty()) continue;
    const auto paths = list_directory(directory);
    if (!paths) return paths.error();
    for (const fs::path& path : *paths) {
      if (platform::read_monotonic_clock() > deadline) return make_recovery_timeout_error();
      if (is_linked_marker(path)) continue;
      if (path.native().ends_with(kLinkTargetSuffix)) {
        unlink(path.c_str());
        continue;
      }
      Result<std::string> content = platform::read_file(path, kMaxFileBytes);
      files.push_back(content ? SpoolFile{path.filename(), std::move(*content)}
                              : SpoolFile{path.filename(), "", content.error()});
    }
  }
  return files;
}

}  // namespace

FileDescriptor lock_directory(const fs::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // The previous holder can have removed it since it was opened.
  if (directory && flock(directory.get(), LOCK_EX | LOCK_NB) == 0 &&
      access(path.c_str(), F_OK) == 0)
    return directory;
  return FileDescriptor();
}

bool is_directory_draining(const fs::path& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  struct flock record_lock{.l_type = F_WRLCK};
  return directory && fcntl(directory.get(), F_OFD_GETLK, &record_lock) == 0 &&
         record_lock.l_type == F_RDLCK;
}

Result<std::vector<fs::path>> list_directory(const fs::path& path) {
  std::error_code error;
  std::vector<fs::path> entries;
  for (fs::directory_iterator entry(path, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  if (!error) return entries;
  return Error{ErrorCode::kUnavailable,
               fmt::format("cannot list {}: {}", quote_text(path.string()), error.message())};
}

Status remove_linked_markers(const fs::path& directory) {
  const auto paths = list_directory(directory);
  if (!paths) return paths.error();
  for (const fs::path& path : *paths) {
    if (is_linked_marker(path)) unlink(path.c_str());
  }
  return {};
}

SpoolSubdirectory::SpoolSubdirectory(fs::path path, FileDescriptor lock)
    : path_(std::move(path)), lock_(std::move(lock)) {
  const fs::path volatile_path = "/dev/shm/cuckoo-" + path_.filename().string();
  mkdir(volatile_path.c_str(), 0700);
  // Every user can create entries in /dev/shm.
  struct stat status{};
  struct stat disk_status{};
  if (lstat(volatile_path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
      fstat(lock_.get(), &disk_status) == 0 &&
      (status.st_uid == geteuid() || status.st_uid == disk_status.st_uid)) {
    volatile_path_ = volatile_path;
  } else {
    log_warning("cannot create {}; a take during which the app is killed will stay incomplete",
                volatile_path.string());
  }
}

SpoolSubdirectory::~SpoolSubdirectory() {
  // The name of `path_` is the only reference to the volatile files.
  if (rmdir(volatile_path_.c_str()) == 0 || errno == ENOENT) rmdir(path_.c_str());
  // The lock must not outlast the draining mark, which ends with the descriptor.
  flock(lock_.get(), LOCK_UN);
}

void SpoolSubdirectory::mark_draining() const {
  // A record lock needs no disk access, and is independent of flock().
  const struct flock record_lock{.l_type = F_RDLCK};
  fcntl(lock_.get(), F_OFD_SETLK, &record_lock);
}

Result<std::vector<SpoolFile>> SpoolSubdirectory::read_files(Time deadline) const {
  const auto task = std::make_shared<std::packaged_task<Result<std::vector<SpoolFile>>()>>(
      std::bind_front(read_directories, std::vector{path_, volatile_path_}, deadline));
  auto files = task->get_future();
  // A read cannot be interrupted, so one that hangs is left to its thread.
  std::jthread thread;
  if (deadline != Time::max()) thread = platform::try_start_thread([task] { (*task)(); });
  if (!thread.joinable()) {
    (*task)();
  } else if (files.wait_until(deadline) != std::future_status::ready) {
    thread.detach();
    return make_recovery_timeout_error();
  }
  return files.get();
}

fs::path SpoolSubdirectory::get_file_path(const std::string& name) const {
  if (!name.ends_with(kVolatileSuffix)) return path_ / name;
  return volatile_path_.empty() ? fs::path() : volatile_path_ / name;
}

}  // namespace cuckoo::spool
