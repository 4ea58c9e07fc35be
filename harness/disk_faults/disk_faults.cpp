#include "harness/disk_faults/disk_faults.h"

#include <rocksdb/file_system.h>
#include <sys/stat.h>

#include <fstream>
#include <map>
#include <mutex>
#include <thread>

namespace cuckoo::harness {
namespace {

namespace fs = std::filesystem;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

/// Lines of "<inode> <synced length>". Inodes follow a file through renames.
constexpr std::string_view kSyncJournalName = "synced-lengths";

ino_t get_inode(const fs::path& path) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

class SyncJournal {
 public:
  explicit SyncJournal(const fs::path& path) : stream_(path) {}

  void record_length(ino_t inode, uint64_t length) {
    const std::lock_guard lock(mutex_);
    stream_ << inode << ' ' << length << '\n' << std::flush;
  }

 private:
  std::mutex mutex_;
  std::ofstream stream_;
};

class FaultyFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  FaultyFile(std::unique_ptr<rocksdb::FSWritableFile> file, const fs::path& path,
             SyncJournal& journal, const DiskFaultSwitches& switches)
      : FSWritableFileOwnerWrapper(std::move(file)),
        inode_(get_inode(path)),
        journal_(journal),
        switches_(switches) {
    journal.record_length(inode_, 0);
  }

  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  IODebugContext* context) override {
    if (switches_.is_full || switches_.is_over_quota) return IOStatus::NoSpace("injected fault");
    return target()->Append(data, options, context);
  }
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& options,
                  const rocksdb::DataVerificationInfo&, IODebugContext* context) override {
    return Append(data, options, context);
  }

  IOStatus Sync(const IOOptions& options, IODebugContext* context) override {
    if (switches_.skips_sync) return IOStatus::OK();
    const uint64_t length = target()->GetFileSize(options, context);
    std::this_thread::sleep_for(std::chrono::milliseconds(switches_.sync_delay_ms));
    IOStatus status = target()->Sync(options, context);
    if (status.ok()) journal_.record_length(inode_, length);
    return status;
  }
  IOStatus Fsync(const IOOptions& options, IODebugContext* context) override {
    return Sync(options, context);
  }

 private:
  ino_t inode_;
  SyncJournal& journal_;
  const DiskFaultSwitches& switches_;
};

class FaultyFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  FaultyFileSystem(const fs::path& data_directory, const DiskFaultSwitches& switches)
      : FileSystemWrapper(Default()),
        journal_(data_directory / kSyncJournalName),
        switches_(switches) {}

  [[nodiscard]] const char* Name() const override { return "FaultyFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file,
                           IODebugContext* context) override {
    if (switches_.is_full || switches_.is_over_quota) return IOStatus::NoSpace("injected fault");
    IOStatus status = target()->NewWritableFile(path, options, file, context);
    if (status.ok())
      *file = std::make_unique<FaultyFile>(std::move(*file), path, journal_, switches_);
    return status;
  }

  /// The base class writes the log through NewWritableFile(), which the wrapper would bypass.
  IOStatus NewLogger(const std::string& path, const IOOptions& options,
                     std::shared_ptr<rocksdb::Logger>* logger, IODebugContext* context) override {
    // NOLINTNEXTLINE(bugprone-parent-virtual-call)
    return FileSystem::NewLogger(path, options, logger, context);
  }

  IOStatus GetFreeSpace(const std::string& path, const IOOptions& options, uint64_t* free_bytes,
                        IODebugContext* context) override {
    IOStatus status = target()->GetFreeSpace(path, options, free_bytes, context);
    if (switches_.is_full) *free_bytes = 0;
    return status;
  }

 private:
  SyncJournal journal_;
  const DiskFaultSwitches& switches_;
};

/// The sizes of the files that hold the store's state.
std::map<fs::path, uint64_t> list_store_files(const fs::path& data_directory) {
  std::map<fs::path, uint64_t> sizes;
  for (const auto& entry : fs::recursive_directory_iterator(data_directory)) {
    const std::string name = entry.path().filename();
    std::error_code error;
    const uint64_t size = entry.file_size(error);
    if (!error && name != kSyncJournalName && !name.starts_with("LOG") &&
        !name.starts_with("OPTIONS")) {
      sizes[entry.path()] = size;
    }
  }
  return sizes;
}

/// Returns a file and an offset in it, uniformly over all bytes.
std::optional<std::pair<fs::path, uint64_t>> draw_byte(const fs::path& data_directory,
                                                       Random& random) {
  std::optional<std::pair<fs::path, uint64_t>> drawn;
  uint64_t total_size = 0;
  for (const auto& [path, size] : list_store_files(data_directory)) {
    if (size == 0) continue;
    const uint64_t offset = random.draw_index(total_size += size);
    if (offset < size) drawn = {path, offset};
  }
  return drawn;
}

}  // namespace

Result<std::unique_ptr<store::ChunkStore>> open_faulty_chunk_store(
    const fs::path& data_directory, store::PostFunction post, const DiskFaultSwitches& switches) {
  fs::create_directories(data_directory);
  return store::open_disk_chunk_store(data_directory, std::move(post),
                                      std::make_shared<FaultyFileSystem>(data_directory, switches));
}

uint64_t drop_unsynced_writes(const fs::path& data_directory) {
  std::map<ino_t, uint64_t> synced_lengths;
  std::ifstream journal(data_directory / kSyncJournalName);
  for (uint64_t inode = 0, length = 0; journal >> inode >> length;) synced_lengths[inode] = length;
  if (synced_lengths.empty()) return 0;
  uint64_t dropped_bytes = 0;
  for (const auto& [path, size] : list_store_files(data_directory)) {
    const auto synced = synced_lengths.find(get_inode(path));
    if (synced == synced_lengths.end() || size <= synced->second) continue;
    fs::resize_file(path, synced->second);
    dropped_bytes += size - synced->second;
  }
  fs::remove(data_directory / kSyncJournalName);
  return dropped_bytes;
}

bool flip_file_bits(const fs::path& data_directory, Random& random, size_t bit_count) {
  for (size_t index = 0; index < bit_count; ++index) {
    const auto drawn = draw_byte(data_directory, random);
    if (!drawn) return false;
    std::fstream file(drawn->first, std::ios::in | std::ios::out | std::ios::binary);
    const int byte = file.seekg(drawn->second).get();
    file.seekp(drawn->second).put(static_cast<char>(byte ^ 1 << random.draw_index(8)));
  }
  return true;
}

bool truncate_random_file(const fs::path& data_directory, Random& random) {
  const auto drawn = draw_byte(data_directory, random);
  if (drawn) fs::resize_file(drawn->first, drawn->second);
  return drawn.has_value();
}

void copy_data_directory(const fs::path& source, const fs::path& target) {
  fs::remove_all(target);
  fs::copy(source, target, fs::copy_options::recursive);
  fs::remove(target / kSyncJournalName);
}

}  // namespace cuckoo::harness
