#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// How many takes one kind of background work handles at once.
inline constexpr size_t kBackgroundConcurrency = 32;

/// This long after a chunk was sent, every replica whose acknowledgement can count has synced it.
inline constexpr Duration kAppendSettleTime = kAppendTimeout + kAppendTimeout / 100;

/// Decides how much of StoreOptions::reserved_bytes a copy may use. A repair uses none, and is
/// throttled.
enum class CopyPurpose { kRepair, kRead, kSeal };

/// Copies missing and corrupt blobs from other stores: for takes marked incomplete, for takes that
/// the scrubber finds damaged, and on behalf of seals, reads and catch-up.
class Repairer {
 public:
  /// What a copy has found on none of its sources.
  struct MissingBlobs {
    BlobKeys keys;
    /// One of them may still be intact on a disk that could not be read, or that of a silent store.
    bool has_read_errors = false;
    /// A source has files that it could not search.
    bool has_quarantined_source = false;
  };

  explicit Repairer(Replica& replica);

  /// Stores each blob from the first peer that has it intact. Returns the keys that no replica has
  /// kAppendSettleTime after `listing_time`, when they were known to exist. Fails if a store that
  /// did not answer, or could not read them, might have them.
  Future<Result<MissingBlobs>> copy_blobs(TakeId take_id, BlobKeys keys, Time listing_time);
  /// Like copy_blobs(), but fails with kDataLoss at once if no store at all has one of the blobs.
  Future<Status> restore_blobs(TakeId take_id, BlobKeys keys, CopyPurpose purpose);
  /// Merges the take's state from `address` and copies its blobs that no manifest refers to.
  Future<Status> pull_take(TakeId take_id, std::string address);
  /// Verifies every blob of the take, replaces bad ones, and applies erasures.
  Future<Status> repair_take(TakeId take_id, std::optional<std::string> extra_address = {});

  /// True once this incarnation has marked the takes whose files are missing or too short.
  [[nodiscard]] bool has_checked_files() const {
    return checked_incarnation_ == replica_.get_incarnation();
  }
  [[nodiscard]] uint64_t get_copied_bytes() const { return copied_bytes_; }
  [[nodiscard]] uint64_t get_corrupt_blob_count() const { return corrupt_blob_count_; }

 private:
  struct Inventory {
    pb::TakeState state;
    BlobKeys stored_keys;
    /// What the take must have. Nothing if it is readable and its manifest is not intact.
    std::optional<BlobKeys> needed_keys;
  };

  struct ReadErrorPeriod {
    Time first_time;
    Time last_time;
  };

  /// Spaces work evenly at StoreOptions::repair_bytes_per_second.
  Future<> charge_bytes(size_t byte_count);
  /// The stores that do not hold the room's group. A move ends before the finished takes are
  /// copied, so these can have the only copies.
  std::vector<std::string> list_other_addresses(RoomId room_id, bool is_responsive);
  /// The room's other holders, and then the other stores that are responsive.
  std::vector<std::string> list_source_addresses(RoomId room_id);
  Future<Result<size_t>> copy_page(TakeId take_id, MissingBlobs& missing, std::string address,
                                   CopyPurpose purpose);
  Future<Result<MissingBlobs>> copy_pages(TakeId take_id, BlobKeys keys,
                                          std::vector<std::string> addresses, CopyPurpose purpose);
  Future<Result<MissingBlobs>> copy_from_peers(TakeId take_id, BlobKeys keys);
  /// Fails if read errors may hide a copy, unless they have lasted for StoreOptions::lost_timeout.
  Result<BlobKeys> confirm_loss(TakeId take_id, const Result<MissingBlobs>& missing);
  Status require_all_blobs(TakeId take_id, const Result<MissingBlobs>& missing);
  Future<Status> run_exclusively(TakeId take_id, std::function<Future<Status>()> task);
  Future<Result<Inventory>> read_inventory(TakeId take_id);
  Future<Result<MissingBlobs>> repair_page(pb::TakeState state, BlobKeys keys,
                                           std::vector<std::string> addresses);
  Future<Status> repair_unreferenced_page(pb::TakeState state, BlobKeys keys,
                                          std::vector<std::string> addresses);
  Future<Status> repair_blobs(TakeId take_id, std::vector<std::string> addresses);
  Future<Result<pb::Empty>> accept_offer(pb::OfferTakeRequest request);
  Future<Status> mark_truncated_takes();
  Detached check_files();
  Detached repair_incomplete_takes();

  Replica& replica_;
  Time idle_time_ = Time::min();
  std::set<TakeId> busy_takes_;
  std::map<TakeId, ReadErrorPeriod> read_error_periods_;
  /// The recent offers whose takes were verified, and the same by the time of that.
  std::set<std::string> verified_offers_;
  std::deque<std::pair<Time, std::string>> verification_times_;
  uint64_t checked_incarnation_ = 0;
  uint64_t copied_bytes_ = 0;
  uint64_t corrupt_blob_count_ = 0;
};

/// Runs `visitor` on the takes in `index`, several at once, and stops at the first failure.
Future<Status> visit_takes(Replica& replica, TakeIndex index, TakeQuery query,
                           std::function<Future<Status>(TakeId)> visitor);

}  // namespace cuckoo::store
