#include "store/disk/zeroing_waiters.h"

#include "store/disk/retired_segments.h"

namespace cuckoo::store {

void ZeroingWaiters::add_entries(const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) {
    Waiter& waiter = waiters_.emplace_back(Waiter{entry});
    if (entry.job == RetiredBlobs::kIgnore) waiter.segment_ids.emplace();
  }
}

Result<bool> ZeroingWaiters::erase_dead_extents(Database& database, uint64_t free_bytes,
                                                std::vector<Entry>& finished) {
  if (waiters_.empty()) return database.erase_dead_extents(free_bytes);
  // Listed first: a mark is deleted together with the addition of its blobs to the erasure queue.
  std::set<uint64_t> marked_ids;
  const rocksdb::Status status =
      database.run_read([&](DiskReader& reader) { marked_ids = list_marked_segments(reader); });
  if (!status.ok()) return to_error(status);
  bool is_retirement_due = false;
  for (Waiter& waiter : waiters_) {
    if (!waiter.segment_ids) waiter.segment_ids = marked_ids;
    std::erase_if(*waiter.segment_ids, [&](uint64_t id) { return !marked_ids.contains(id); });
    is_retirement_due |= waiter.entry.job == RetiredBlobs::kZeroNow && !waiter.segment_ids->empty();
  }
  const Result<bool> has_erased = database.erase_dead_extents(free_bytes, is_retirement_due);
  if (!database.is_erasure_queue_empty() || database.is_index_purge_blocked(free_bytes))
    return has_erased;
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    if (waiter.segment_ids->empty()) finished.push_back(waiter.entry);
    return waiter.segment_ids->empty();
  });
  return has_erased;
}

std::vector<ZeroingWaiters::Entry> ZeroingWaiters::extract_entries() {
  std::vector<Entry> entries;
  for (const Waiter& waiter : std::exchange(waiters_, {})) entries.push_back(waiter.entry);
  return entries;
}

}  // namespace cuckoo::store
