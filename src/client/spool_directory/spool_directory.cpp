#include "client/spool_directory/spool_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>

#include "base/log.h"
#include "base/text.h"
#include "client/spool/spool_format.h"
#include "platform/files.h"

namespace cuckoo::spool {
namespace {

namespace fs = std::filesystem;
using platform::FileDescriptor;

/// Has the format's version, so that no version touches another's files.
constexpr std::string_view kSubdirectoryPrefix = "spool-v1-";

/// The lock ends with the descriptor, and so with a killed process.
Result<FileDescriptor> lock_directory(const fs::path& path, int flags) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory && flock(directory.get(), LOCK_EX | flags) == 0) return directory;
  return platform::make_errno_error("lock " + quote_text(path.string()),
                                    ErrorCode::kInvalidArgument);
}

std::vector<fs::path> list_entries(const fs::path& directory) {
  std::error_code error;
  std::vector<fs::path> entries;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  return entries;
}

class DirectoryStorage final : public SpoolStorage {
 public:
  DirectoryStorage(platform::EventLoop& loop, fs::path path, FileDescriptor lock)
      : loop_(loop), path_(std::move(path)), lock_(std::move(lock)) {}

  ~DirectoryStorage() override {
    write_thread_.join();
    sync_thread_.join();
    rmdir(path_.c_str());  // Fails unless everything has been uploaded.
  }

  /// Requires the lock of the parent directory.
  void recover_files() {
    for (const fs::path& subdirectory : list_entries(path_.parent_path())) {
      if (!subdirectory.filename().string().starts_with(kSubdirectoryPrefix)) continue;
      const Result<FileDescriptor> lock = lock_directory(subdirectory, LOCK_NB);
      if (!lock) continue;
      for (const fs::path& file : list_entries(subdirectory)) {
        if (const Status status = recover_file(file); !status)
          log_warning("{}", status.error().message);
      }
      rmdir(subdirectory.c_str());
    }
  }

  std::vector<SpoolFile> take_recovered_files() override { return std::move(recovered_files_); }

  Future<Status> append_to_file(const std::string& name, std::string bytes,
                                bool requires_sync) override {
    boost::asio::post(write_thread_,
                      [this, path = path_ / name, bytes = std::move(bytes), requires_sync] {
                        const Status written = write_bytes(path, bytes);
                        // On its own thread, because a write survives a kill and must not wait for
                        // a slow sync.
                        boost::asio::post(sync_thread_, [this, path, written, requires_sync] {
                          report_append(written && requires_sync ? sync_file(path) : written);
                        });
                      });
    return pending_appends_->emplace_back().get_future();
  }

  void remove_file(const std::string& name) override {
    // Through both threads, so that it follows the write and the sync of every earlier append.
    boost::asio::post(write_thread_, [this, path = path_ / name] {
      boost::asio::post(sync_thread_, [path] { unlink(path.c_str()); });
    });
  }

 private:
  Status recover_file(const fs::path& file) {
    Result<std::string> content = platform::read_file(file, kMaxFileBytes);
    if (!content) return content.error();
    if (rename(file.c_str(), (path_ / file.filename()).c_str()) != 0)
      return platform::make_errno_error("move " + quote_text(file.string()));
    recovered_files_.push_back({file.filename(), std::move(*content)});
    return {};
  }

  static Status write_bytes(const fs::path& path, std::string_view bytes) {
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600));
    if (file) errno = ENOSPC;  // A short write sets no errno.
    if (file && write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) return {};
    return platform::make_errno_error("write " + quote_text(path.string()));
  }

  Status sync_file(const fs::path& path) {
    Status status = platform::sync_path(path);
    if (status && path != last_synced_path_) status = platform::sync_path(path_);
    if (status) last_synced_path_ = path;
    return status;
  }

  void report_append(const Status& status) {
    loop_.post_callback([weak_appends = std::weak_ptr(pending_appends_), status] {
      const auto appends = weak_appends.lock();
      if (!appends) return;
      const Promise<Status> promise = appends->front();
      appends->pop_front();
      promise.resolve(status);
    });
  }

  platform::EventLoop& loop_;
  const fs::path path_;
  const FileDescriptor lock_;
  std::vector<SpoolFile> recovered_files_;
  /// Oldest first. Only the loop's thread uses the promises.
  const std::shared_ptr<std::deque<Promise<Status>>> pending_appends_ =
      std::make_shared<std::deque<Promise<Status>>>();
  /// A file whose directory entry is synced.
  fs::path last_synced_path_;
  boost::asio::thread_pool write_thread_{1};
  boost::asio::thread_pool sync_thread_{1};
};

}  // namespace

Result<std::unique_ptr<SpoolStorage>> open_spool_directory(platform::EventLoop& loop,
                                                           const fs::path& directory) {
  if (const Status status = platform::create_directories(directory); !status)
    return Error{ErrorCode::kInvalidArgument, status.error().message};
  // Keeps another app from recovering the new subdirectory before it is locked.
  const Result<FileDescriptor> parent_lock = lock_directory(directory, 0);
  if (!parent_lock) return parent_lock.error();
  std::string path = (absolute(directory) / kSubdirectoryPrefix).string() + "XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return platform::make_errno_error("create a directory in " + quote_text(directory.string()),
                                      ErrorCode::kInvalidArgument);
  }
  Result<FileDescriptor> lock = lock_directory(path, LOCK_NB);
  if (!lock) return lock.error();
  auto storage = std::make_unique<DirectoryStorage>(loop, path, std::move(*lock));
  if (const Status status = platform::sync_path(directory); !status) return status.error();
  storage->recover_files();
  return std::unique_ptr<SpoolStorage>(std::move(storage));
}

}  // namespace cuckoo::spool
