#include "store/disk/disk_chunk_store.h"

#include <fcntl.h>
#include <rocksdb/file_system.h>

#include <algorithm>
#include <condition_variable>
#include <shared_mutex>
#include <thread>

#include "base/log.h"
#include "base/time.h"
#include "platform/files.h"
#include "store/disk/database.h"
#include "store/disk/job_queue.h"
#include "store/disk/zeroing_waiters.h"

namespace cuckoo::store {
namespace {

/// The directory's name carries the version of the format of everything in it.
constexpr std::string_view kDirectoryPrefix = "takes-v";
constexpr std::string_view kDirectoryName = "takes-v1";
/// An empty file. Stores of cluster protocol version 1 refuse a directory that has it.
constexpr std::string_view kVersionMarkerName = "takes-v1.protocol-2";
/// An empty file that those stores created.
constexpr std::string_view kFormerVersionMarkerName = "takes-v1.revisions";
constexpr std::string_view kQuarantinePrefix = "damaged-";
/// An operator's file that has the index salvaged at the next start.
constexpr std::string_view kRepairFlagName = "repair-index";
/// A file that is deleted once the disk is full, so that the index can still record deletions.
constexpr std::string_view kReserveName = "reserved-space";
/// Holds a flush of the index's write buffer.
constexpr uint64_t kReserveBytes = 32 << 20;
constexpr uint64_t kMinFreeBytesToReserve = 8 * kReserveBytes;
constexpr size_t kReadThreadCount = 4;
/// A sync costs as much CPU as hundreds of frames, so a busy store lets jobs accumulate this long.
constexpr Duration kCommitInterval = 50ms;
constexpr Duration kErasureInterval = 500ms;
constexpr Duration kCompactionPollInterval = 10ms;
constexpr Duration kErasureRetryDelay = 10s;
/// Purges of the index are this far apart, plus kPurgePauseFactor times the last one's duration.
constexpr Duration kPurgeInterval = 3s;
constexpr int kPurgePauseFactor = 20;
constexpr Duration kReopenInterval = 1s;
constexpr Duration kSpaceCheckInterval = 200ms;

bool is_damage(const rocksdb::Status& status) {
  return status.IsCorruption() || status.IsPathNotFound();
}

/// Returns false if `stop_token` is stopped.
bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

/// Runs write jobs on one thread, all that are queued under one sync, and read jobs on a pool.
class DiskChunkStore final : public ChunkStore {
 public:
  DiskChunkStore(std::filesystem::path data_directory, PostFunction post,
                 const std::shared_ptr<rocksdb::FileSystem>& file_system)
      : data_directory_(std::move(data_directory)),
        post_(std::make_shared<PostFunction>(std::move(post))),
        environment_(rocksdb::NewCompositeEnv(file_system)) {}

  Status start_threads() {
    if (const rocksdb::Status status = repair_index_if_flagged(); !status.ok())
      return to_error(status);
    open_database();
    // A full disk can get space back without a restart.
    if (!failure_.ok() && !failure_.IsNoSpace()) return to_error(failure_);
    measure_space();
    threads_.emplace_back([this](const std::stop_token& token) { serve_writes(token); });
    threads_.emplace_back([this](const std::stop_token& token) { reclaim_space(token); });
    threads_.emplace_back([this](const std::stop_token& token) { purge_index(token); });
    for (size_t index = 0; index < kReadThreadCount; ++index) {
      threads_.emplace_back([this](const std::stop_token& token) { serve_reads(token); });
    }
    return {};
  }

  Future<Status> run_write(WriteJob job) override { return enqueue_job(writes_, std::move(job)); }
  Future<Status> run_read(ReadJob job) override { return enqueue_job(reads_, std::move(job)); }

  Future<Status> await_zeroing(RetiredBlobs retired_blobs) override {
    return enqueue_job(zeroing_calls_, retired_blobs);
  }

  [[nodiscard]] DiskState get_state() const override {
    return {free_bytes_,      capacity_bytes_, reset_count_, has_quarantined_files_,
            has_lost_writes_, quarantine_id_};
  }

  void delete_quarantined_files(uint64_t quarantine_id) override {
    rebuilt_quarantine_id_ = quarantine_id;
  }

 private:
  template <typename Job>
  Future<Status> enqueue_job(JobQueue<Job>& queue, Job job) {
    const auto promise = promises_.emplace(promises_.end());
    queue.push_entry({std::move(job), promise});
    return promise->get_future();
  }

  /// `callback` does not run if this object is destroyed first.
  void post_callback(std::function<void()> callback) {
    (*post_)([owner = std::weak_ptr(post_), callback = std::move(callback)] {
      if (!owner.expired()) callback();
    });
  }

  template <typename Entry>
  void resolve_entries(std::vector<Entry> entries, const rocksdb::Status& status) {
    post_callback([this, entries = std::move(entries), status] {
      for (const Entry& entry : entries) {
        entry.promise->resolve(status.ok() ? Status() : to_error(status));
        promises_.erase(entry.promise);
      }
    });
  }

  void serve_reads(const std::stop_token& stop_token) {
    while (true) {
      auto entries = reads_.pop_entries(stop_token, 1);
      if (entries.empty()) return;
      const std::shared_lock lock = lock_database_for_reading();
      const rocksdb::Status status = database_ ? database_->run_read(entries[0].job) : failure_;
      // Only a write job makes the write thread quarantine the files, or open them again.
      if (database_ && is_damage(status)) has_read_damage_ = true;
      if (!database_ || has_read_damage_)
        post_callback([this] { run_write([](DiskTransaction&) {}); });
      resolve_entries(std::move(entries), status);
    }
  }

  void serve_writes(const std::stop_token& stop_token) {
    while (true) {
      auto entries = writes_.pop_entries(stop_token, SIZE_MAX);
      if (entries.empty()) return;
      const Time now = std::chrono::steady_clock::now();
      if (now >= next_space_check_time_) measure_space();
      if (!failure_.ok() && now >= next_open_time_ && has_writable_space_) open_database();
      rocksdb::Status status = failure_;
      if (has_read_damage_) status = rocksdb::Status::Corruption("a read found a corrupt index");
      if (status.ok()) {
        status = database_->run_write([&](DiskTransaction& transaction) {
          for (const auto& entry : entries) entry.job(transaction);
        });
      }
      if (!status.ok() && failure_.ok()) handle_failure(status);
      resolve_entries(std::move(entries), status);
      std::this_thread::sleep_until(now + kCommitInterval);
    }
  }

  void reclaim_space(const std::stop_token& stop_token) {
    ZeroingWaiters waiters;
    for (Duration pause = kErasureInterval;;) {
      waiters.add_entries(zeroing_calls_.pop_entries_within(stop_token, pause));
      if (stop_token.stop_requested()) return;
      delete_quarantine_directory_if_rebuilt();
      if (is_compaction_step_pending_) continue;
      const std::shared_lock lock = lock_database_for_reading();
      const Time start_time = std::chrono::steady_clock::now();
      std::vector<ZeroingWaiters::Entry> finished;
      if (!failure_.ok()) finished = waiters.extract_entries();
      const Result<bool> has_erased =
          failure_.ok() ? waiters.erase_dead_extents(*database_, free_bytes_, finished) : false;
      if (!finished.empty()) resolve_entries(std::move(finished), failure_);
      if (!has_erased) {
        log_error("deleted blobs are not erased yet: {}", has_erased.error().message);
        pause = kErasureRetryDelay;
      } else if (*has_erased) {
        // Leaves the disk to the other jobs half of the time.
        pause = std::chrono::steady_clock::now() - start_time;
      } else {
        pause =
            failure_.ok() && start_compaction_step() ? kCompactionPollInterval : kErasureInterval;
      }
    }
  }

  void purge_index(const std::stop_token& stop_token) {
    const std::stop_callback cancel_purge(stop_token, [this] { is_purge_canceled_ = true; });
    for (Duration pause = kPurgeInterval; sleep_unless_stopped(stop_token, pause);) {
      const std::shared_lock lock = lock_database_for_reading();
      if (!failure_.ok()) continue;
      const Time start_time = std::chrono::steady_clock::now();
      const rocksdb::Status status = database_->purge_records(free_bytes_, is_purge_canceled_);
      if (!status.ok() && !is_purge_canceled_)
        log_error("erased users are not purged from the index yet: {}", status.ToString());
      pause = kPurgeInterval + kPurgePauseFactor * (std::chrono::steady_clock::now() - start_time);
    }
  }

  bool start_compaction_step() {
    WriteJob job = database_->plan_compaction_step(free_bytes_);
    if (!job) return false;
    is_compaction_step_pending_ = true;
    post_callback([this, job = std::move(job)]() mutable {
      run_write(std::move(job)).then([this](const Status&) {
        is_compaction_step_pending_ = false;
      });
    });
    return true;
  }

  void delete_quarantine_directory_if_rebuilt() {
    const uint64_t quarantine_id = rebuilt_quarantine_id_.exchange(0);
    if (quarantine_id == 0) return;
    const std::filesystem::path directory = get_quarantine_directory(quarantine_id);
    std::error_code error;
    if (std::filesystem::remove_all(directory, error) != 0)
      log_warning("the store is rebuilt and deletes {}: {}", directory.string(), error.message());
  }

  [[nodiscard]] std::filesystem::path get_quarantine_directory(uint64_t quarantine_id) const {
    return data_directory_ / fmt::format("{}{}", kQuarantinePrefix, quarantine_id);
  }

  /// A failed sync is never repeated: the database serves only reads until it is opened again.
  void handle_failure(const rocksdb::Status& status) {
    log_error("{}", to_error(status).message);
    const std::unique_lock lock = lock_database_for_writing();
    failure_ = status;
    if (is_damage(status)) quarantine_files();
    if (status.IsNoSpace()) release_reserve();
  }

  rocksdb::Status repair_index_if_flagged() {
    const std::filesystem::path path = data_directory_ / kRepairFlagName;
    if (!environment_->FileExists(path).ok()) return {};
    log_warning("the store salvages its index, because {} exists", path.string());
    const rocksdb::Status status =
        Database(data_directory_ / kDirectoryName, *environment_).repair_files();
    return status.ok() ? environment_->DeleteFile(path) : status;
  }

  void open_database() {
    const std::unique_lock lock = lock_database_for_writing();
    next_open_time_ = std::chrono::steady_clock::now() + kReopenInterval;
    if (database_) {
      // As after a restart, nothing shows any more that the peers have all of it.
      quarantine_id_ = 0;
      ++reset_count_;
    }
    has_lost_writes_ = false;
    const auto create_database = [&]() -> Database& {
      has_read_damage_ = false;
      return database_.emplace(data_directory_ / kDirectoryName, *environment_);
    };
    const auto open_files = [&] {
      failure_ = create_version_marker();
      Database& database = create_database();
      if (failure_.ok()) failure_ = database.open_files();
      if (database_->has_lost_writes()) has_lost_writes_ = true;
    };
    open_files();
    if (failure_.IsNoSpace() && release_reserve()) open_files();
    if (is_damage(failure_)) {
      quarantine_files();
      open_files();
    }
    if (!failure_.ok() && !create_database().open_files_read_only().ok()) database_.reset();
  }

  /// Database::open_files() syncs the directory.
  rocksdb::Status create_version_marker() {
    const std::filesystem::path path = data_directory_ / kVersionMarkerName;
    if (environment_->FileExists(path).ok()) return {};
    return rocksdb::WriteStringToFile(environment_.get(), "", path);
  }

  bool release_reserve() {
    has_reserve_ = false;
    return environment_->DeleteFile(data_directory_ / kReserveName).ok();
  }

  /// The file's size stays 0, so a backup does not copy the blocks.
  void create_reserve() {
    const platform::FileDescriptor file(
        open((data_directory_ / kReserveName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    has_reserve_ = file && fallocate(file.get(), FALLOC_FL_KEEP_SIZE, 0, kReserveBytes) == 0;
  }

  /// The files are kept in case they hold the last copy of something.
  void quarantine_files() {
    database_.reset();
    ++reset_count_;
    has_quarantined_files_ = true;
    quarantine_id_ = environment_->NowMicros();
    const std::filesystem::path directory = get_quarantine_directory(quarantine_id_);
    const rocksdb::Status status =
        environment_->RenameFile(data_directory_ / kDirectoryName, directory);
    log_error("{}; the store starts empty and its files are moved to {}: {}", failure_.ToString(),
              directory.string(), status.ToString());
  }

  std::shared_lock<std::shared_mutex> lock_database_for_reading() {
    const std::lock_guard turnstile_lock(turnstile_);
    return std::shared_lock(database_mutex_);
  }

  std::unique_lock<std::shared_mutex> lock_database_for_writing() {
    const std::lock_guard turnstile_lock(turnstile_);
    is_purge_canceled_ = true;
    std::unique_lock lock(database_mutex_);
    is_purge_canceled_ = false;
    return lock;
  }

  void measure_space() {
    next_space_check_time_ = std::chrono::steady_clock::now() + kSpaceCheckInterval;
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(data_directory_, error);
    if (!error) capacity_bytes_ = space.capacity;
    // For root, RocksDB counts the blocks that the file system reserves (f_bfree). `available`
    // (f_bavail) does not, and is the largest integer after an error.
    uint64_t free_bytes = 0;
    if (environment_->GetFreeSpace(data_directory_, &free_bytes).ok()) {
      has_writable_space_ = free_bytes > 0;
      free_bytes_ = std::min<uint64_t>(free_bytes, space.available);
    }
    if (!has_reserve_ && failure_.ok() && free_bytes_ >= kMinFreeBytesToReserve) create_reserve();
    std::vector<std::string> names;
    if (!environment_->GetChildren(data_directory_, &names).ok()) return;
    has_quarantined_files_ = std::ranges::any_of(
        names, [](const std::string& name) { return name.starts_with(kQuarantinePrefix); });
  }

  const std::filesystem::path data_directory_;
  const std::shared_ptr<PostFunction> post_;
  const std::unique_ptr<rocksdb::Env> environment_;
  PromiseList promises_;
  JobQueue<WriteJob> writes_;
  JobQueue<ReadJob> reads_;
  JobQueue<RetiredBlobs> zeroing_calls_;

  /// Held while waiting for database_mutex_, so that readers cannot starve the write thread.
  std::mutex turnstile_;
  /// Guards changes of database_ and failure_, which only the write thread makes.
  std::shared_mutex database_mutex_;
  std::optional<Database> database_;
  rocksdb::Status failure_;
  Time next_open_time_;
  Time next_space_check_time_;
  bool has_writable_space_ = false;
  bool has_reserve_ = false;

  std::atomic<bool> is_compaction_step_pending_ = false;
  std::atomic<bool> is_purge_canceled_ = false;
  std::atomic<bool> has_read_damage_ = false;
  std::atomic<uint64_t> free_bytes_ = 0;
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::atomic<uint64_t> reset_count_ = 0;
  std::atomic<uint64_t> quarantine_id_ = 0;
  std::atomic<uint64_t> rebuilt_quarantine_id_ = 0;
  std::atomic<bool> has_quarantined_files_ = false;
  std::atomic<bool> has_lost_writes_ = false;
  std::vector<std::jthread> threads_;
};

Status prepare_data_directory(const std::filesystem::path& data_directory) try {
  if (const Status status = platform::create_directories(data_directory); !status)
    return Error{ErrorCode::kInvalidArgument, status.error().message};
  std::filesystem::permissions(data_directory, std::filesystem::perms::owner_all);
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kDirectoryPrefix) || name == kDirectoryName ||
        name == kVersionMarkerName || name == kFormerVersionMarkerName)
      continue;
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("{} has a format that this version cannot read; expected {}",
                             entry.path().string(), kDirectoryName)};
  }
  return {};
} catch (const std::filesystem::filesystem_error& error) {
  return Error{ErrorCode::kInvalidArgument, error.what()};
}

}  // namespace

Result<std::unique_ptr<ChunkStore>> open_disk_chunk_store(
    const std::filesystem::path& data_directory, PostFunction post,
    std::shared_ptr<rocksdb::FileSystem> file_system) {
  if (!file_system) file_system = rocksdb::FileSystem::Default();
  auto store = std::make_unique<DiskChunkStore>(data_directory, std::move(post), file_system);
  Status status = prepare_data_directory(data_directory);
  if (status) status = store->start_threads();
  if (!status) return status.error();
  return std::unique_ptr<ChunkStore>(std::move(store));
}

}  // namespace cuckoo::store
