#pragma once

#include "store/replica/blob_service.h"
#include "store/replica/repairer.h"

namespace cuckoo::store {

/// Finds damage before a read does, and has it repaired. Each pass verifies the checksum of every
/// blob, and that every finished take has the blobs of its manifest.
class Scrubber {
 public:
  Scrubber(Replica& replica, Repairer& repairer, const BlobService& blob_service);

  [[nodiscard]] uint64_t get_pass_count() const { return pass_count_; }

 private:
  Detached scrub_periodically();
  Future<Status> verify_blobs();
  Future<Status> verify_inventories();
  Future<Status> verify_inventory(TakeId take_id);
  Future<Status> repair_damage(const std::vector<std::string>& disk_keys);
  /// Always succeeds: a failed repair is repeated by the repairer or by the next pass.
  Future<Status> repair_take(TakeId take_id);
  /// Waits until `byte_count` fits in the configured rate plus twice the rate of appends.
  Future<> charge_bytes(size_t byte_count);

  Replica& replica_;
  Repairer& repairer_;
  const BlobService& blob_service_;
  double budget_bytes_ = 0;
  uint64_t pass_count_ = 0;
};

}  // namespace cuckoo::store
