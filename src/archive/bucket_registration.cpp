#include "archive/bucket_registration.h"

namespace cuckoo::archive {
namespace {

/// pb::ObjectStoreRecord.
const std::string kObjectStoreKey = cluster::kKeyPrefix + "object_store";
/// kNewArchiveValue, or the id that an earlier release has registered.
const std::string kArchiveIdKey = cluster::kKeyPrefix + "archive";
constexpr std::string_view kNewArchiveValue = "new";

}  // namespace

std::optional<cluster::Transaction> BucketRegistration::plan_update(
    const pb::ObjectStoreRecord& new_record, WallTime now) const {
  const std::string bytes = new_record.SerializeAsString();
  if (!is_replacement_requested &&
      (map ? map->object_store() : record).SerializeAsString() == bytes)
    return std::nullopt;
  cluster::Transaction update{.conditions = conditions, .deletes = {kArchiveIdKey}};
  update.puts.push_back({kObjectStoreKey, bytes});
  if (map) {
    pb::PlacementMap new_map = *map;
    *new_map.mutable_object_store() = new_record;
    store::advance_version(new_map, now);
    update.puts.push_back({store::kPlacementKey, new_map.SerializeAsString()});
  }
  return update;
}

Future<Result<BucketRegistration>> read_bucket_registration(cluster::KeyValueStore& etcd) {
  BucketRegistration registration;
  std::vector<std::string> values;
  // In this order, a concurrent update that has deleted the first key shows in the others.
  for (const std::string* key : {&kArchiveIdKey, &kObjectStoreKey, &store::kPlacementKey}) {
    const Result<cluster::KeyValue> entry = co_await etcd.get(*key);
    if (!entry) co_return entry.error();
    registration.conditions.push_back({*key, entry->revision});
    values.push_back(entry->value);
  }
  registration.is_replacement_requested = values[0] == kNewArchiveValue;
  registration.map = store::parse_placement_map(values[2]);
  if (registration.map && registration.map->has_object_store()) {
    registration.record = registration.map->object_store();
  } else if (!registration.record.ParseFromString(values[1])) {
    co_return Error{ErrorCode::kUnavailable, "the etcd key " + kObjectStoreKey + " is malformed"};
  }
  if (registration.record.id().empty() && !registration.is_replacement_requested)
    registration.record.set_id(values[0]);
  co_return registration;
}

}  // namespace cuckoo::archive
