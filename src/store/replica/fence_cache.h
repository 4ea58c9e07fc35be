#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <set>

#include "store/replica/take_table.h"

namespace cuckoo::store {

/// A ChunkStore that also keeps the capture fences of recently read takes in memory, because a
/// mixer reads them before each chunk. A take has no entry from the job that writes its state until
/// that job has ended, so an entry always equals the synced state.
class FenceCache final : public ChunkStore {
 public:
  explicit FenceCache(ChunkStore& disk) : disk_(disk) {}

  /// Returns false, and leaves `fences` unchanged, if the take has no entry.
  bool find_fences(TakeId take_id, CaptureFences& fences);
  /// For a read job of this ChunkStore. Adds an entry for the take.
  CaptureFences load_fences(DiskReader& reader, TakeId take_id);

  Future<Status> run_write(WriteJob job) override;
  Future<Status> run_read(ReadJob job) override { return disk_.run_read(std::move(job)); }
  Future<Status> await_zeroing(RetiredBlobs retired_blobs) override {
    return disk_.await_zeroing(retired_blobs);
  }
  [[nodiscard]] DiskState get_state() const override { return disk_.get_state(); }
  void delete_quarantined_files(uint64_t quarantine_id) override {
    disk_.delete_quarantined_files(quarantine_id);
  }

 private:
  class ObservedTransaction;
  using TakeKey = std::pair<RoomId, uint32_t>;

  struct Entry {
    /// Of the load_fences() that has not finished yet, or 0.
    uint64_t load_id = 0;
    CaptureFences fences;
  };

  /// Requires mutex_.
  void clear_after_reset();

  ChunkStore& disk_;
  std::mutex mutex_;
  boost::unordered_flat_map<TakeKey, Entry> entries_;
  /// The takes whose state an unfinished job has written.
  std::multiset<TakeKey> changing_takes_;
  uint64_t last_load_id_ = 0;
  uint64_t reset_count_ = 0;
};

}  // namespace cuckoo::store
