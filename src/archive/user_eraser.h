#pragma once

#include "archive/archive_guard.h"
#include "archive/take_mover.h"
#include "store/client/store_client.h"

namespace cuckoo::archive {

/// Erases a user from the stores and the bucket. models/archive.pml checks the order of the steps.
class UserEraser {
 public:
  UserEraser(store::StoreClient& stores, objects::ObjectStore& bucket, ArchiveGuard& guard,
             bool is_durable)
      : stores_(stores),
        catalog_(stores.get_catalog()),
        guard_(guard),
        reader_(bucket),
        writer_(catalog_.get_environment().scheduler, bucket),
        mover_(catalog_, bucket, guard, is_durable) {}

  Future<Result<store::UserErasure>> erase_user(std::string user_id);

 private:
  Future<Status> erase_indexed_takes(std::string user_hash, size_t& erased_take_count);
  Future<Status> record_all_removals();
  Future<Status> erase_from_take(std::set<IndexEntry> entries, size_t& erased_take_count);

  store::StoreClient& stores_;
  store::TakeCatalog& catalog_;
  ArchiveGuard& guard_;
  ArchiveReader reader_;
  ArchiveWriter writer_;
  TakeMover mover_;
};

}  // namespace cuckoo::archive
