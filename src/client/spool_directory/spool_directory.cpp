#include "client/spool_directory/spool_directory.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <map>
#include <set>

#include "base/text.h"
#include "client/spool/spool_format.h"
#include "client/spool_directory/disk_queue.h"
#include "client/spool_directory/exit_record.h"
#include "client/spool_directory/spool_subdirectory.h"

namespace cuckoo::spool {
namespace {

namespace fs = std::filesystem;
using platform::FileDescriptor;

/// Has the format's version, so that no version touches another's files.
constexpr std::string_view kSubdirectoryPrefix = "spool-v1-";
constexpr Duration kUsageScanInterval = 1s;

bool is_subdirectory(const fs::path& path) {
  return path.filename().string().starts_with(kSubdirectoryPrefix);
}

std::string get_log_name(const std::string& file_name) {
  return file_name.substr(0, file_name.find('-'));
}

struct OpenFile {
  fs::path path;
  FileDescriptor descriptor;
};

OpenFile open_file(const fs::path& path) {
  return {path,
          FileDescriptor(open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600))};
}

/// Removes `paths`, and the files that start with `path_prefix` and whose earlier removal failed,
/// oldest first. Returns false at the first that stays.
bool remove_disk_files(const fs::path& path_prefix, std::set<fs::path> paths) {
  if (const auto listed_paths = list_directory(path_prefix.parent_path())) {
    for (const fs::path& path : *listed_paths) {
      if (path.native().starts_with(path_prefix.native())) paths.insert(path);
    }
  }
  // A read-only disk also refuses to remove a file that does not exist.
  return std::ranges::all_of(paths, [](const fs::path& path) {
    return unlink(path.c_str()) == 0 || (access(path.c_str(), F_OK) != 0 && errno == ENOENT);
  });
}

/// Returns the size of the files in the subdirectories of `directory` other than `own_paths`.
size_t measure_foreign_files(const fs::path& directory, const std::set<fs::path>& own_paths) {
  size_t byte_count = 0;
  const auto subdirectories = list_directory(directory);
  if (!subdirectories) return 0;
  for (const fs::path& subdirectory : *subdirectories) {
    if (!is_subdirectory(subdirectory) || own_paths.contains(subdirectory)) continue;
    const auto paths = list_directory(subdirectory);
    if (!paths) continue;
    for (const fs::path& path : *paths) {
      std::error_code error;
      const size_t size = fs::file_size(path, error);
      if (!error) byte_count += size;
    }
  }
  return byte_count;
}

void wait_for_draining_directories(const std::vector<fs::path>& paths, Time deadline) {
  const Time now = platform::read_monotonic_clock();
  const Time end =
      now + (deadline == Time::max() ? DiskQueue::kDrainTimeout : (deadline - now) / 2);
  while (std::ranges::any_of(paths, is_directory_draining) &&
         platform::read_monotonic_clock() < end)
    std::this_thread::sleep_for(10ms);
}

class DirectoryStorage final : public SpoolStorage {
 public:
  DirectoryStorage(platform::EventLoop& loop, Time deadline) : deadline_(deadline), queue_(loop) {
    queue_.set_drain_deadline(deadline);
  }

  ~DirectoryStorage() override {
    for (const auto& subdirectory : subdirectories_) subdirectory->mark_draining();
    queue_.queue_task([records = std::move(exit_records_)] {});
    // The locks must outlast the queued operations.
    queue_.queue_task([subdirectories = std::move(subdirectories_)] {});
  }

  /// Queues the syncs, so that the caller does not wait for them.
  Status create_directories(const fs::path& directory) {
    return platform::create_directories(directory, [this](const fs::path& parent) {
      queue_.queue_write([] { return Status(); }, parent);
      return Status();
    });
  }

  /// The files stay where they are, because a move needs space.
  Status open_subdirectories(const fs::path& directory) {
    const auto paths = list_directory(directory);
    if (!paths) return paths.error();
    wait_for_draining_directories(*paths, deadline_);
    for (const fs::path& path : *paths) {
      if (!is_subdirectory(path)) continue;
      if (Status status = recover_subdirectory(path); !status)
        recovered_files_.push_back({.read_status = std::move(status)});
    }
    if (!subdirectories_.empty()) return {};
    const Status status = create_subdirectory(directory);
    // kNoCapacity tells the caller that the spool is empty.
    return status.has_error(ErrorCode::kNoCapacity) && !recovered_files_.empty()
               ? Error{ErrorCode::kUnavailable,
                       recovered_files_.front().read_status.error().message}
               : status;
  }

  std::vector<SpoolFile> take_recovered_files() override { return std::move(recovered_files_); }

  Future<Status> append_to_file(const std::string& name, std::string bytes,
                                bool requires_sync) override {
    if (name.ends_with(kVolatileSuffix))
      return make_ready_future(append_to_volatile_file(name, bytes));
    if (!unsynced_directory_.empty())
      queue_.queue_write([] { return Status(); }, std::exchange(unsynced_directory_, {}));
    const fs::path path = get_file_path(name);
    return queue_.queue_write(
        [path, bytes = std::move(bytes)] { return write_bytes(open_file(path), bytes); },
        requires_sync ? path : fs::path());
  }

  Future<Status> prepare_file(const std::string& name) override {
    const auto file = volatile_files_[name] = std::make_shared<OpenFile>();
    const auto create_file = [file, path = get_file_path(name)] {
      *file = open_file(path);
      return write_bytes(*file, "");
    };
    return queue_.queue_write(create_file, {});
  }

  void set_exit_slot(const std::string& name, std::optional<uint32_t> slot_index) override {
    std::shared_ptr<ExitRecord>& record = exit_records_[name];
    if (!record) {
      record = std::make_shared<ExitRecord>();
      // Without the file, only the volatile copy shows where the capture ended.
      queue_.queue_write(std::bind_front(&ExitRecord::create_file, record, get_file_path(name)),
                         {});
    }
    record->set_slot(slot_index);
  }

  size_t get_foreign_byte_count() override {
    if (const Time now = platform::read_monotonic_clock(); now >= next_scan_time_) {
      next_scan_time_ = now + kUsageScanInterval;
      std::set<fs::path> own_paths;
      for (const auto& subdirectory : subdirectories_) own_paths.insert(subdirectory->get_path());
      queue_.queue_task([own_paths = std::move(own_paths), byte_count = foreign_byte_count_] {
        *byte_count = measure_foreign_files(own_paths.begin()->parent_path(), own_paths);
      });
    }
    return *foreign_byte_count_;
  }

  void remove_file(const std::string& name) override {
    if (auto entry = exit_records_.extract(name)) {
      entry.mapped()->set_slot(std::nullopt);
      queue_.queue_task([record = std::move(entry.mapped())] {});
    }
    volatile_files_.erase(name);
    if (name.ends_with(kVolatileSuffix) && is_marker_name(name)) {
      // It must be gone before the next frame is captured, even if the disk hangs.
      unlink(get_file_path(name).c_str());
      return;
    }
    queue_.queue_task([path = get_file_path(name)] { unlink(path.c_str()); });
  }

  void remove_log(const std::vector<std::string>& names) override {
    std::set<fs::path> disk_paths;
    std::vector<fs::path> volatile_paths;
    for (const std::string& name : names) {
      volatile_files_.erase(name);
      if (name.ends_with(kVolatileSuffix)) {
        volatile_paths.push_back(get_file_path(name));
      } else {
        disk_paths.insert(get_file_path(name));
      }
    }
    queue_.queue_task(
        [path_prefix = get_file_path(get_log_name(names.front())), disk_paths, volatile_paths] {
          if (!remove_disk_files(path_prefix, disk_paths)) return;
          for (const fs::path& path : volatile_paths) unlink(path.c_str());
        });
  }

 private:
  Status recover_subdirectory(const fs::path& path) {
    if (is_directory_draining(path)) {
      return Error{ErrorCode::kUnavailable,
                   "an ended client or upload is still writing to " + quote_text(path.string())};
    }
    FileDescriptor lock = lock_directory(path);
    if (!lock) {
      // It belongs to a running app, or to one that has just ended.
      if (errno == EWOULDBLOCK || errno == ENOENT || errno == ENOTDIR) return {};
      return platform::make_errno_error("lock " + quote_text(path.string()));
    }
    auto subdirectory = std::make_unique<SpoolSubdirectory>(path, std::move(lock));
    Result<std::vector<SpoolFile>> files = subdirectory->read_files(deadline_);
    if (!files) return files.error();
    for (SpoolFile& file : *files) {
      subdirectories_by_name_[file.name] = subdirectory.get();
      subdirectories_by_name_[get_log_name(file.name)] = subdirectory.get();
      recovered_files_.push_back(std::move(file));
    }
    subdirectories_.push_back(std::move(subdirectory));
    queue_.queue_write([path] { return remove_linked_markers(path); }, {});
    return {};
  }

  Status create_subdirectory(const fs::path& directory) {
    while (true) {
      std::string path = (directory / kSubdirectoryPrefix).string() + "XXXXXX";
      if (mkdtemp(path.data()) == nullptr) break;
      if (FileDescriptor lock = lock_directory(path)) {
        subdirectories_.push_back(std::make_unique<SpoolSubdirectory>(path, std::move(lock)));
        unsynced_directory_ = directory;
        return {};
      }
      // These mean that another app has taken it over first.
      if (errno != EWOULDBLOCK && errno != ENOENT) break;
    }
    const bool is_full = errno == ENOSPC || errno == EDQUOT;
    return platform::make_errno_error(
        "create a directory in " + quote_text(directory.string()),
        is_full ? ErrorCode::kNoCapacity : ErrorCode::kInvalidArgument);
  }

  /// A new file of a recovered log goes beside the log's other files.
  [[nodiscard]] fs::path get_file_path(const std::string& name) const {
    auto entry = subdirectories_by_name_.find(name);
    if (entry == subdirectories_by_name_.end())
      entry = subdirectories_by_name_.find(get_log_name(name));
    return entry == subdirectories_by_name_.end() ? subdirectories_.front()->get_file_path(name)
                                                  : entry->second->get_file_path(name);
  }

  Status append_to_volatile_file(const std::string& name, std::string_view bytes) {
    if (bytes.empty()) return write_bytes(open_file(get_file_path(name)), bytes);
    const auto [entry, is_new] = volatile_files_.try_emplace(name);
    if (is_new || !entry->second->descriptor)
      entry->second = std::make_shared<OpenFile>(open_file(get_file_path(name)));
    volatile_files_.erase(volatile_files_.lower_bound(get_log_name(name)), entry);
    return write_bytes(*entry->second, bytes);
  }

  static Status write_bytes(const OpenFile& opened, std::string_view bytes) {
    const auto& [path, file] = opened;
    if (file) errno = ENOSPC;  // A short write sets no errno.
    if (file && write(file.get(), bytes.data(), bytes.size()) == std::ssize(bytes)) return {};
    return platform::make_errno_error("write " + quote_text(path.string()));
  }

  const Time deadline_;
  /// The parent of a new subdirectory, until the first write to the disk.
  fs::path unsynced_directory_;
  Time next_scan_time_ = Time::min();
  const std::shared_ptr<std::atomic<size_t>> foreign_byte_count_ =
      std::make_shared<std::atomic<size_t>>();
  /// New logs go into the first.
  std::vector<std::shared_ptr<SpoolSubdirectory>> subdirectories_;
  /// By the name of a recovered file or log.
  std::map<std::string, const SpoolSubdirectory*> subdirectories_by_name_;
  std::vector<SpoolFile> recovered_files_;
  /// By name, the current and the prepared file of each log.
  std::map<std::string, std::shared_ptr<OpenFile>> volatile_files_;
  /// By name. Destroyed by tasks of `queue_`, because that waits for the disk.
  std::map<std::string, std::shared_ptr<ExitRecord>> exit_records_;
  DiskQueue queue_;
};

}  // namespace

Result<std::unique_ptr<SpoolStorage>> open_spool_directory(platform::EventLoop& loop,
                                                           const fs::path& directory,
                                                           Time deadline) {
  auto storage = std::make_unique<DirectoryStorage>(loop, deadline);
  if (const Status status = storage->create_directories(directory); !status)
    return Error{ErrorCode::kInvalidArgument, status.error().message};
  if (const Status status = storage->open_subdirectories(absolute(directory)); !status)
    return status.error();
  return std::unique_ptr<SpoolStorage>(std::move(storage));
}

}  // namespace cuckoo::spool
