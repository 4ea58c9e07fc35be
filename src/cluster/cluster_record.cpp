#include "cluster/cluster_record.h"

#include <fmt/core.h>

#include "cluster/keys.h"

namespace cuckoo::cluster {

std::string get_incarnation_key(uint64_t incarnation_id) {
  return fmt::format("{}{:016x}", kIncarnationPrefix, incarnation_id);
}

Transaction make_record_update(const pb::ClusterRecord& record, Revision expected_revision) {
  Transaction update{.conditions = {{kClusterKey, expected_revision}},
                     .puts = {{kClusterKey, record.SerializeAsString()}}};
  if (record.recovery_reason().empty()) {
    update.puts.push_back({get_incarnation_key(record.incarnation_id())});
  } else {
    update.deletes.push_back(get_incarnation_key(record.incarnation_id()));
  }
  return update;
}

pb::ClusterRecord make_cluster_record(uint64_t cluster_id, uint64_t incarnation, Random& random) {
  pb::ClusterRecord record;
  record.set_cluster_id(cluster_id != 0 ? cluster_id : random() | 1);
  record.set_incarnation(incarnation);
  record.set_incarnation_id(random() | 1);
  return record;
}

Future<Status> initialize_cluster(KeyValueStore& etcd, pb::ClusterRecord record) {
  const RangeRequest request{.prefix = kFormerKeyPrefix, .limit = 1};
  const Result<RangePage> former_keys = co_await etcd.get_range(request);
  if (!former_keys) co_return former_keys.error();
  if (!former_keys->entries.empty())
    co_return Error{ErrorCode::kConflict, "etcd has a cluster already, of an earlier release"};
  Transaction creation = make_record_update(record, 0);
  creation.conditions.push_back({kPlacementKey, 0});
  const Result<Revision> revision = co_await etcd.commit(creation);
  if (!revision.has_error(ErrorCode::kConflict)) co_return revision ? Status() : revision.error();
  const Result<KeyValue> entry = co_await etcd.get(kClusterKey);
  if (!entry) co_return entry.error();
  if (entry->value == record.SerializeAsString()) co_return Status();
  pb::ClusterRecord stored;
  stored.ParseFromString(entry->value);
  if (stored.recovery_reason().empty())
    co_return Error{ErrorCode::kConflict, "etcd has a cluster already"};
  co_return Error{ErrorCode::kConflict,
                  fmt::format("the nodes have a cluster already ({}): run `cuckoo cluster recover` "
                              "(docs/runbooks/etcd-lost.md)",
                              stored.recovery_reason())};
}

}  // namespace cuckoo::cluster
