#pragma once

#include "cluster/environment.h"
#include "store/client/placement_map.h"

namespace cuckoo::archive {

/// What etcd says about the cluster's object store. The placement map holds the record, so that the
/// stores' disks keep it. A key of its own holds it until the first map exists.
struct BucketRegistration {
  /// Returns nothing if etcd already has `new_record` everywhere, and no request.
  [[nodiscard]] std::optional<cluster::Transaction> plan_update(
      const pb::ObjectStoreRecord& new_record, WallTime now) const;

  /// Its id is empty if the cluster has not used an object store.
  pb::ObjectStoreRecord record;
  /// An operator has given up the object store of `record`.
  bool is_replacement_requested = false;
  /// Null before the first one.
  store::MapPointer map;
  std::vector<cluster::Transaction::Condition> conditions;
};

Future<Result<BucketRegistration>> read_bucket_registration(cluster::KeyValueStore& etcd);

}  // namespace cuckoo::archive
