#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// This long after a chunk was sent, every replica whose acknowledgement can count has synced it.
inline constexpr Duration kAppendSettleTime = kAppendTimeout + kAppendTimeout / 100;

/// Decides how much of StoreOptions::reserved_bytes a copy may use. A repair uses none, and is
/// throttled.
enum class CopyPurpose { kRepair, kRead, kSeal };

/// What a copy has found on none of its sources.
struct MissingBlobs {
  BlobKeys keys;
  /// One of them may still be intact on a disk that could not be read, or that of a silent store.
  bool has_read_errors = false;
  /// A source has files that it could not search.
  bool has_quarantined_source = false;
};

/// Copies blobs from other stores on behalf of seals, reads and repairs, and decides when one that
/// no store returns is lost.
class BlobCopier {
 public:
  explicit BlobCopier(Replica& replica) : replica_(replica) {}

  /// Stores each blob from the first peer that has it intact. Returns the keys that no replica has
  /// kAppendSettleTime after `listing_time`, when they were known to exist. Fails if a store that
  /// did not answer, or could not read them, might have them.
  Future<Result<MissingBlobs>> copy_blobs(TakeId take_id, BlobKeys keys, Time listing_time);
  /// Like copy_blobs(), but fails with kDataLoss at once if no store at all has one of the blobs.
  Future<Status> restore_blobs(TakeId take_id, BlobKeys keys, CopyPurpose purpose);
  /// Stores each blob from the first of `addresses` that has it intact.
  Future<Result<MissingBlobs>> copy_pages(TakeId take_id, BlobKeys keys,
                                          std::vector<std::string> addresses, CopyPurpose purpose);

  /// The room's other holders, and then the other stores that are responsive.
  std::vector<std::string> list_source_addresses(RoomId room_id);
  /// True if list_source_addresses() omits a store.
  bool has_silent_source(RoomId room_id) { return !list_other_addresses(room_id, false).empty(); }
  /// Fails if read errors may hide a copy, unless they have lasted for StoreOptions::lost_timeout.
  Result<BlobKeys> confirm_loss(TakeId take_id, const Result<MissingBlobs>& missing);
  Status require_all_blobs(TakeId take_id, const Result<MissingBlobs>& missing);

  /// Spaces work evenly at StoreOptions::repair_bytes_per_second.
  Future<> charge_bytes(size_t byte_count);
  void count_copied_bytes(size_t byte_count) { copied_bytes_ += byte_count; }
  void count_corrupt_blobs(size_t blob_count) { corrupt_blob_count_ += blob_count; }
  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }
  [[nodiscard]] uint64_t get_corrupt_blob_count() const { return corrupt_blob_count_; }

 private:
  struct ReadErrorPeriod {
    Time first_time;
    Time last_time;
  };

  /// The stores that do not hold the room's group. A move ends before the finished takes are
  /// copied, so these can have the only copies.
  std::vector<std::string> list_other_addresses(RoomId room_id, bool is_responsive);
  Future<Result<size_t>> copy_page(TakeId take_id, MissingBlobs& missing, std::string address,
                                   CopyPurpose purpose);
  Future<Result<MissingBlobs>> copy_from_peers(TakeId take_id, BlobKeys keys);

  Replica& replica_;
  Time idle_time_ = Time::min();
  std::map<TakeId, ReadErrorPeriod> read_error_periods_;
  uint64_t copied_bytes_ = 0;
  uint64_t corrupt_blob_count_ = 0;
};

/// Replaces kDataLoss with kUnavailable if a store was not asked because it was unresponsive.
Status qualify_loss(TakeId take_id, bool has_skipped_store, const Status& status);

}  // namespace cuckoo::store
