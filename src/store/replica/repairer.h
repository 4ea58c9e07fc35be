#pragma once

#include "store/replica/blob_copier.h"

namespace cuckoo::store {

/// Makes this store's copy of one take complete and intact. Works on a take once at a time.
class Repairer {
 public:
  Repairer(Replica& replica, BlobCopier& copier) : replica_(replica), copier_(copier) {}

  /// Merges the take's state from `address` and copies its blobs that no manifest refers to.
  Future<Status> pull_take(TakeId take_id, std::string address);
  /// Verifies every blob of the take, replaces bad ones, and applies erasures.
  Future<Status> repair_take(TakeId take_id, std::optional<std::string> extra_address = {});

  /// Until unlock_take(), the two functions above wait.
  bool try_lock_take(TakeId take_id) { return busy_takes_.insert(take_id).second; }
  void unlock_take(TakeId take_id) { busy_takes_.erase(take_id); }
  [[nodiscard]] bool is_take_locked(TakeId take_id) const { return busy_takes_.contains(take_id); }

 private:
  struct Inventory {
    pb::TakeState state;
    BlobKeys stored_keys;
    /// What the take must have. Nothing if it is readable and its manifest is not intact.
    std::optional<BlobKeys> needed_keys;
  };

  Future<Status> run_exclusively(TakeId take_id, std::function<Future<Status>()> task);
  Future<Result<Inventory>> read_inventory(TakeId take_id);
  Future<Result<MissingBlobs>> repair_page(pb::TakeState state, BlobKeys keys,
                                           std::vector<std::string> addresses);
  Future<Status> repair_unreferenced_page(pb::TakeState state, BlobKeys keys,
                                          std::vector<std::string> addresses);
  Future<Status> repair_blobs(TakeId take_id, std::vector<std::string> addresses);

  Replica& replica_;
  BlobCopier& copier_;
  std::set<TakeId> busy_takes_;
};

}  // namespace cuckoo::store
