#include "store/client/cluster_recovery.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/cluster_record.h"
#include "protocol/records.pb.h"

namespace cuckoo::store {
namespace {

constexpr Duration kRecoveryPollInterval = 100ms;
/// Each offer holds a placement map.
constexpr size_t kOffersPerPage = 20;
/// etcd allows a transaction 128 operations.
constexpr size_t kDeletionsPerCommit = 100;

/// The keys that describe only the incarnation that ends. Every other key outlasts a recovery.
std::vector<std::string> list_disposable_prefixes() {
  return {cluster::kIncarnationPrefix,
          cluster::kAttestationKey,
          cluster::kNodePrefix,
          cluster::kRosterPrefix,
          cluster::kTakeoverTotalsKey,
          cluster::kRoomCreationPrefix,
          cluster::kRoomIdPrefix,
          cluster::kRoomPrefix,
          cluster::kClosedRoomPrefix,
          cluster::kEventPrefix,
          cluster::kWebhookPrefix,
          kSealPrefix,
          kStoreSilencePrefix,
          cluster::kFormerKeyPrefix,
          cluster::kUpgradeMarkerKey,
          cluster::kCdnErasurePrefix,
          cluster::kKeyPrefix + "archive_comparison",
          cluster::kKeyPrefix + "archive_sweep"};
}

struct Offer {
  MapPointer map;  ///< Null if the store has no data.
  uint64_t min_incarnation = 0;
};
/// By node id.
using Offers = std::map<std::string, Offer>;

/// Returns the newest map of the cluster that the named stores belong to.
Result<MapPointer> choose_map(const Offers& offers, const std::set<std::string>& store_ids) {
  std::vector<std::string> silent_ids;
  MapPointer newest;
  for (const std::string& node_id : store_ids) {
    const auto offer = offers.find(node_id);
    if (offer == offers.end()) {
      silent_ids.push_back(node_id);
    } else if (const MapPointer& map = offer->second.map) {
      if (newest && !is_same_cluster(*newest, *map)) {
        return Error{ErrorCode::kInvalidArgument,
                     fmt::format("--stores has disks of the clusters {:016x} and {:016x} ({})",
                                 newest->cluster_id(), map->cluster_id(), node_id)};
      }
      newest = map;
    }
  }
  if (!silent_ids.empty()) {
    return Error{ErrorCode::kUnavailable,
                 fmt::format("these stores of --stores do not run or cannot reach etcd: {}",
                             fmt::join(silent_ids, ", "))};
  }
  if (!newest) {
    return Error{ErrorCode::kDataLoss,
                 "no store of --stores has a placement map: check their data_dir and its mount. "
                 "If the cluster is new, empty etcd again and run `cuckoo cluster init`"};
  }
  for (const auto& [node_id, offer] : offers) {
    if (offer.map && is_same_cluster(*offer.map, *newest) && is_newer(*offer.map, *newest))
      newest = offer.map;
  }
  return newest;
}

/// A later map can have moved a group only with the help of two stores of each replica set.
Status check_quorums(const pb::PlacementMap& map, const Offers& offers) {
  std::set<std::string> missing_ids;
  for (const pb::PlacementGroup& group : map.groups()) {
    const auto& indexes = group.store_indexes();
    for (auto set = indexes.begin(); set != indexes.end(); set += kReplicaCount) {
      std::vector<std::string> ids;
      for (const StoreIndex index : std::span(&*set, kReplicaCount)) {
        const auto offer = offers.find(map.stores(index).node_id());
        if (offer == offers.end() || !offer->second.map ||
            !is_same_cluster(*offer->second.map, map))
          ids.push_back(map.stores(index).node_id());
      }
      if (kReplicaCount - ids.size() < kWriteQuorum) missing_ids.insert(ids.begin(), ids.end());
    }
  }
  if (missing_ids.empty()) return {};
  return Error{ErrorCode::kUnavailable,
               fmt::format("some placement groups have fewer than two replicas with data. Start "
                           "{} on their disks, or pass --accept-missing-quorum if those are gone",
                           fmt::join(missing_ids, ", "))};
}

class ClusterRecovery {
 public:
  ClusterRecovery(Scheduler& scheduler, Random& random, cluster::KeyValueStore& etcd,
                  RecoveryOptions options)
      : scheduler_(scheduler), random_(random), etcd_(etcd), options_(std::move(options)) {}

  /// Fails with kUnavailable or kUnknownOutcome if it is to be called again.
  Future<Result<MapPointer>> advance_recovery() {
    const Result<cluster::KeyValue> entry = co_await etcd_.get(cluster::kClusterKey);
    if (!entry) co_return entry.error();
    if (recovered_map_ && entry->value == recovered_record_.SerializeAsString())
      co_return recovered_map_;
    pb::ClusterRecord record;
    if (!record.ParseFromString(entry->value)) record.Clear();
    if (record.recovery_id() == 0) {
      const Status status = co_await check_need(record, entry->revision);
      if (!status) co_return status.error();
      record.set_incarnation(record.incarnation() + 1);
      record.set_recovery_id(random_() | 1);
      co_return co_await request_offers(record, entry->revision);
    }
    const Result<Offers> offers = co_await read_offers(entry->revision);
    if (!offers) co_return offers.error();
    Result<MapPointer> map = choose_map(*offers, options_.store_ids);
    if (!map) co_return map;
    const Result<cluster::KeyValue> map_entry = co_await etcd_.get(kPlacementKey);
    if (!map_entry) co_return map_entry.error();
    const MapPointer etcd_map = parse_placement_map(map_entry->value);
    if (etcd_map && is_same_cluster(*etcd_map, **map) && is_newer(*etcd_map, **map)) map = etcd_map;
    const Status quorum =
        options_.accepts_missing_quorum ? Status() : check_quorums(**map, *offers);
    if (!quorum) co_return quorum.error();
    uint64_t incarnation = record.incarnation();
    for (const auto& [node_id, offer] : *offers)
      incarnation = std::max(incarnation, offer.min_incarnation);
    if (incarnation == record.incarnation())
      co_return co_await start_incarnation(**map, incarnation, entry->revision);
    // The stores must record the number first. Otherwise a later recovery could choose a lower one,
    // and a backup of this incarnation would then pass for the newest.
    record.set_incarnation(incarnation);
    co_return co_await request_offers(record, entry->revision);
  }

 private:
  Future<Status> check_need(pb::ClusterRecord record, cluster::Revision revision) {
    if (options_.is_forced || !record.recovery_reason().empty()) co_return Status();
    // Read first, because an upgrade moves the keys from there.
    const cluster::RangeRequest request{.prefix = cluster::kFormerKeyPrefix, .limit = 1};
    const Result<cluster::RangePage> former_keys = co_await etcd_.get_range(request);
    if (!former_keys) co_return former_keys.error();
    // The data of an earlier release has no record until a node starts.
    const Result<cluster::KeyValue> map_entry = co_await etcd_.get(kPlacementKey);
    if (!map_entry) co_return map_entry.error();
    if (revision == 0 && map_entry->revision == 0 && former_keys->entries.empty())
      co_return Status();
    co_return Error{ErrorCode::kConflict,
                    "etcd has a cluster, and no node has found that it lacks data. If it is a "
                    "backup, pass --force, which ends all open rooms"};
  }

  Future<Error> request_offers(pb::ClusterRecord record, cluster::Revision expected_revision) {
    record.set_recovery_reason("a recovery has begun and is not complete");
    const Result<cluster::Revision> revision =
        co_await commit(cluster::make_record_update(record, expected_revision));
    co_return revision ? Error{ErrorCode::kUnavailable, "the stores have yet to answer"}
                       : revision.error();
  }

  Future<Result<Offers>> read_offers(cluster::Revision request_revision) {
    Offers offers;
    cluster::RangeRequest request{.prefix = kRecoveryOfferPrefix, .limit = kOffersPerPage};
    for (bool has_more = true; has_more;) {
      const Result<cluster::RangePage> page = co_await etcd_.get_range(request);
      if (!page) co_return page.error();
      for (const cluster::KeyValue& entry : page->entries) {
        request.start_after = entry.key;
        pb::RecoveryOffer offer;
        if (entry.revision < request_revision || !offer.ParseFromString(entry.value)) continue;
        offers[entry.key.substr(request.prefix.size())] = {parse_placement_map(offer.map()),
                                                           offer.min_incarnation()};
      }
      has_more = page->has_more;
    }
    co_return offers;
  }

  Future<Status> delete_keys(std::string prefix, cluster::Revision record_revision) {
    cluster::RangeRequest request{.prefix = std::move(prefix), .limit = kDeletionsPerCommit};
    for (bool has_more = true; has_more;) {
      const Result<cluster::RangePage> page = co_await etcd_.get_range(request);
      if (!page) co_return page.error();
      cluster::Transaction deletion{.conditions = {{cluster::kClusterKey, record_revision}}};
      for (const cluster::KeyValue& entry : page->entries) {
        request.start_after = entry.key;
        deletion.deletes.push_back(entry.key);
      }
      if (deletion.deletes.empty()) break;
      const Result<cluster::Revision> revision = co_await commit(deletion);
      if (!revision) co_return revision.error();
      has_more = page->has_more;
    }
    co_return Status();
  }

  /// A backup of etcd lacks the later reports. So one that is kept can still show that a disk is an
  /// older one, but confirms none. Those of stores that `map` lacks are deleted.
  Future<Status> mark_reports_outdated(const pb::PlacementMap& map,
                                       cluster::Revision record_revision) {
    Result<PlacementSnapshot> snapshot = co_await read_placement_snapshot(etcd_);
    if (!snapshot) co_return snapshot.error();
    const bool is_own_cluster = snapshot->map && is_same_cluster(*snapshot->map, map);
    for (auto& [node_id, report] : snapshot->reports) {
      if (!is_own_cluster) report.Clear();
    }
    // Such a store keeps erasures incomplete, even if it never reports again.
    for (const pb::PlacedStore& store : map.stores()) {
      if (store.has_quarantined_files())
        snapshot->reports[store.node_id()].set_has_quarantined_files(true);
    }
    for (auto& [node_id, report] : snapshot->reports) {
      cluster::Transaction update{.conditions = {{cluster::kClusterKey, record_revision}}};
      const std::optional<StoreIndex> index = find_store(map, node_id);
      if (index) {
        report.set_is_disk_version_unknown(true);
        // The rest must neither change the map nor end a move.
        *report.mutable_store() = map.stores(*index);
        report.set_disk_id(map.stores(*index).drained_disk_id());
        report.clear_map_version();
        report.clear_trust();
        report.clear_waiting_group_counts();
        update.puts.push_back({kStoreReportPrefix + node_id, report.SerializeAsString()});
      } else {
        update.deletes.push_back(kStoreReportPrefix + node_id);
      }
      const Result<cluster::Revision> revision = co_await commit(update);
      if (!revision) co_return revision.error();
    }
    co_return Status();
  }

  /// Gives each damaged store of `map` or of etcd its key, and lists it as a node that is down, so
  /// that it can be retired.
  Future<Status> restore_damaged_stores(pb::PlacementMap& map, cluster::Revision record_revision) {
    const cluster::RangeRequest request{.prefix = cluster::kDamagedStorePrefix};
    const Result<cluster::RangePage> page = co_await etcd_.get_range(request);
    if (!page) co_return page.error();
    for (const cluster::KeyValue& entry : page->entries)
      add_damaged_store(map, entry.key.substr(request.prefix.size()));
    for (const std::string& node_id : map.damaged_store_ids()) {
      pb::NodeRecord node;
      node.set_id(node_id);
      node.set_role(pb::NODE_ROLE_STORE);
      cluster::Transaction update{.conditions = {{cluster::kClusterKey, record_revision}}};
      update.puts.push_back({request.prefix + node_id});
      update.puts.push_back({cluster::kRosterPrefix + node_id, node.SerializeAsString()});
      const Result<cluster::Revision> revision = co_await commit(update);
      if (!revision) co_return revision.error();
    }
    co_return Status();
  }

  Future<Result<MapPointer>> start_incarnation(pb::PlacementMap map, uint64_t incarnation,
                                               cluster::Revision record_revision) {
    Status status;
    for (const std::string& prefix : list_disposable_prefixes()) {
      if (status) status = co_await delete_keys(prefix, record_revision);
    }
    if (status) status = co_await mark_reports_outdated(map, record_revision);
    if (status) status = co_await restore_damaged_stores(map, record_revision);
    if (!status) co_return status.error();
    recovered_record_ = cluster::make_cluster_record(map.cluster_id(), incarnation, random_);
    map.set_cluster_id(recovered_record_.cluster_id());
    map.set_incarnation(incarnation);
    advance_version(map, scheduler_.get_wall_time());
    recovered_map_ = std::make_shared<pb::PlacementMap>(map);
    cluster::Transaction start = cluster::make_record_update(recovered_record_, record_revision);
    start.puts.push_back({kPlacementKey, map.SerializeAsString()});
    const Result<cluster::Revision> revision = co_await commit(start);
    if (!revision) co_return revision.error();
    // Offers that remain are ignored, and the next recovery deletes them.
    std::ignore = co_await delete_keys(kRecoveryOfferPrefix, *revision);
    co_return recovered_map_;
  }

  Future<Result<cluster::Revision>> commit(cluster::Transaction transaction) {
    auto write = etcd_.commit(std::move(transaction));
    const Result<cluster::Revision> revision = co_await write;
    if (!revision.has_error(ErrorCode::kConflict)) co_return revision;
    co_return Error{ErrorCode::kUnavailable, "the cluster's record has changed meanwhile"};
  }

  Scheduler& scheduler_;
  Random& random_;
  cluster::KeyValueStore& etcd_;
  const RecoveryOptions options_;
  /// Of the last commit that may have started the incarnation.
  pb::ClusterRecord recovered_record_;
  MapPointer recovered_map_;
};

}  // namespace

Future<Result<MapPointer>> recover_cluster(Scheduler& scheduler, Random& random,
                                           cluster::KeyValueStore& etcd, RecoveryOptions options) {
  const Time deadline = scheduler.now() + options.timeout;
  ClusterRecovery recovery(scheduler, random, etcd, std::move(options));
  for (;;) {
    const Result<MapPointer> map = co_await recovery.advance_recovery();
    const bool can_retry =
        map.has_error(ErrorCode::kUnavailable) || map.has_error(ErrorCode::kUnknownOutcome);
    if (!can_retry || scheduler.now() >= deadline) co_return map;
    co_await scheduler.sleep_for(kRecoveryPollInterval);
  }
}

}  // namespace cuckoo::store
