#include "store/disk/database.h"

#include "store/disk/erasure_plan.h"
#include "store/disk/retired_segments.h"
#include "store/disk/reverse_index.h"

namespace cuckoo::store {
namespace {

constexpr Duration kFlushInterval = 30s;

rocksdb::Status sync_directory(rocksdb::Env& environment, const std::filesystem::path& path) {
  std::unique_ptr<rocksdb::Directory> directory;
  const rocksdb::Status status = environment.NewDirectory(path, &directory);
  return status.ok() ? directory->Fsync() : status;
}

}  // namespace

Database::Database(const std::filesystem::path& directory, rocksdb::Env& environment)
    : directory_(directory),
      environment_(environment),
      index_(directory / "index", environment),
      log_(directory / "segments", environment) {}

rocksdb::Status Database::open_files() {
  next_flush_time_ = std::chrono::steady_clock::now() + kFlushInterval;
  rocksdb::Status status = environment_.CreateDirIfMissing(directory_);
  if (status.ok()) status = environment_.CreateDirIfMissing(directory_ / "index");
  // RocksDB would create an empty index.
  if (status.ok() && environment_.FileExists(directory_ / "index/CURRENT").IsNotFound() &&
      log_.has_files())
    return rocksdb::Status::Corruption("the segments have no index");
  if (status.ok()) status = index_.open_files();
  std::optional<Extent> tail;
  const auto read_tail = [&](DiskReader& reader) { tail = read_log_tail(reader); };
  if (status.ok()) status = run_read(read_tail);
  if (status.ok()) status = log_.recover_log(tail);
  if (status.ok()) status = sync_directory(environment_, directory_);
  if (status.ok()) status = sync_directory(environment_, directory_.parent_path());
  return status;
}

rocksdb::Status Database::repair_files() {
  rocksdb::Status status = index_.repair_files();
  if (status.ok()) status = index_.open_files();
  // The salvaged record of the log's tail can be an earlier one, after which a start removes all.
  const std::optional<Extent> tail = log_.find_last_extent();
  return status.ok() && tail ? write_log_tail(index_.get_instance(), *tail) : status;
}

rocksdb::Status Database::flush_if_due() {
  const Time now = std::chrono::steady_clock::now();
  if (now < next_flush_time_ && write_cache_.key_gaps.size() < WriteCache::kMaxEntryCount)
    return {};
  next_flush_time_ = now + kFlushInterval;
  write_cache_.records.clear();
  write_cache_.key_gaps.clear();
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;
  return index_.run_change([&] {
    const rocksdb::Status status = index_.get_instance().Flush(options);
    // TryAgain means that earlier flushes are still waiting for a slow disk.
    return status.IsTryAgain() ? rocksdb::Status() : status;
  });
}

rocksdb::Status Database::run_write(const ChunkStore::WriteJob& job) {
  if (rocksdb::Status status = flush_if_due(); !status.ok()) return status;
  return run_write_job(files_, write_cache_, job);
}

rocksdb::Status Database::run_read(const ChunkStore::ReadJob& job) {
  return run_read_job(files_, job);
}

Result<bool> Database::erase_dead_extents(uint64_t free_bytes, bool is_retirement_due) {
  is_erasure_queue_empty_ = false;
  if (compactor_.is_running()) return false;
  const Extent first = std::exchange(erasure_cursor_, {});
  std::optional<ErasurePlan> plan;
  rocksdb::Status status = run_read([&](DiskReader& reader) {
    plan = plan_erasure(reader, first, log_.get_active_segment_id());
  });
  if (!status.ok()) return to_error(status);
  // A scan that continued from the cursor has not seen the extents before it.
  is_erasure_queue_empty_ = !plan && first == Extent();
  if (is_erasure_queue_empty_) return queue_retired_blobs(is_retirement_due ? 0 : free_bytes);
  if (!plan) return true;
  const uint64_t segment_id = plan->dead_extents[0].segment_id;
  if (plan->prefers_compaction && compactor_.try_start(segment_id, free_bytes)) {
    erasure_cursor_ = {segment_id};
    return false;
  }
  erasure_cursor_ = plan->dead_extents.back();
  ++erasure_count_;
  const Result<Erasure> erasure = log_.erase_extents(plan->holes);
  if (!erasure) return erasure.error();
  rocksdb::WriteBatch batch;
  for (const Extent& extent : plan->dead_extents) batch.Delete(make_dead_extent_key(extent));
  // Otherwise find_truncated_blobs() would look up every blob of each deleted file.
  for (const std::string& key : plan->obsolete_keys) batch.Delete(key);
  status = run_read([&](DiskReader& reader) { record_fragmentation(reader, *erasure, batch); });
  if (status.ok())
    status = index_.run_change([&] { return index_.get_instance().Write({}, &batch); });
  if (!status.ok()) return to_error(status);
  return true;
}

Result<bool> Database::queue_retired_blobs(uint64_t free_bytes) {
  std::optional<RetirementMark> mark;
  rocksdb::WriteBatch batch;
  rocksdb::Status status = run_read([&](DiskReader& reader) {
    mark = find_due_mark(reader, environment_.NowMicros(), free_bytes);
    if (mark) queue_dead_blobs(reader, mark->segment_id, batch);
  });
  if (status.ok() && mark) {
    status = index_.run_change([&] {
      const rocksdb::Status read_status =
          run_read([&](DiskReader& reader) { delete_retirement_mark(reader, *mark, batch); });
      return read_status.ok() ? index_.get_instance().Write({}, &batch) : read_status;
    });
  }
  if (!status.ok()) return to_error(status);
  return mark.has_value();
}

ChunkStore::WriteJob Database::plan_compaction_step(uint64_t free_bytes) {
  ChunkStore::WriteJob job;
  const rocksdb::Status status =
      run_read([&](DiskReader& reader) { job = compactor_.plan_step(reader, free_bytes); });
  return status.ok() ? std::move(job) : nullptr;
}

Error to_error(const rocksdb::Status& status) {
  return {ErrorCode::kUnavailable, "the store's disk failed: " + status.ToString()};
}

}  // namespace cuckoo::store
