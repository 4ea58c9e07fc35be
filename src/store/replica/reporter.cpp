#include "store/replica/reporter.h"

#include "base/log.h"
#include "store/client/store_transport.h"

namespace cuckoo::store {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kFirstReportInterval = 50ms;
/// Bounds the cost of a report while a large store is rebuilt.
constexpr size_t kMaxCountedTakesPerGroup = 100;

void count_takes(DiskReader& reader, pb::StoreReport& report) {
  GroupSet incomplete_groups;
  size_t incomplete_count = 0;
  TakeQuery query{.limit = kMaxCountedTakesPerGroup};
  for (bool has_more = true; has_more; query.groups = ~incomplete_groups) {
    const std::vector<TakeId> take_ids = list_takes(reader, TakeIndex::kIncomplete, query);
    for (const TakeId& take_id : take_ids) {
      incomplete_groups.set(get_group_index(take_id.room_id));
      query.start_after = take_id;
    }
    incomplete_count += take_ids.size();
    has_more = take_ids.size() == query.limit;
  }
  *report.mutable_incomplete_groups() = to_group_indexes(incomplete_groups);
  report.set_incomplete_take_count(incomplete_count);
  report.set_has_takes(!list_takes(reader, TakeIndex::kStates, {.limit = 1}).empty());
}

}  // namespace

Reporter::Reporter(Replica& replica, const Repairer& repairer, const Synchronizer& synchronizer,
                   const pb::NodeRecord& self)
    : replica_(replica), repairer_(repairer), synchronizer_(synchronizer) {
  report_.mutable_store()->set_node_id(self.id());
  report_.mutable_store()->set_address(make_store_address(self.id(), self.rpc_address()));
  report_.mutable_store()->set_rack(self.rack());
  report_.set_node_incarnation(self.incarnation());
  report_.set_is_cluster_initialized(replica.options.is_cluster_initialized &&
                                     !replica.options.accepts_data_loss);
  report_.set_accepts_data_loss(replica.options.accepts_data_loss);
  replica.request_gate.set_check([this] { return check_for_replacement(); });
  report_periodically();
}

Detached Reporter::report_periodically() {
  Scheduler& scheduler = replica_.environment.scheduler;
  cluster::KeyValueStore& key_value_store = replica_.environment.key_value_store;
  const std::string key = kStoreReportPrefix + replica_.node_id;
  // Of the report in etcd, if that is known.
  std::optional<cluster::Revision> revision;
  for (Duration interval = kFirstReportInterval;;
       interval = std::min(2 * interval, kReportInterval)) {
    co_await scheduler.sleep_for(interval);
    if (!revision) {
      const auto entry = co_await key_value_store.get(key);
      if (entry) {
        revision = entry->revision;
        check_last_report(*entry);
        report_.set_was_verified(has_verified_report(entry->value));
      }
    }
    // The generation advances only while the disk syncs, so a failing disk makes the store absent.
    if (replica_.get_synced_identity().generation() == 0) continue;
    // The metrics and the quarantine need this while etcd is unreachable too.
    const Status status = co_await update_report();
    const PlacementCache& placement = replica_.get_placement();
    if (!status || !revision || !placement.has_read_etcd() || placement.is_foreign()) continue;
    // The report makes the map point to this process, so it must not replace an unread one.
    const cluster::Transaction update{.conditions = {{key, *revision}},
                                      .puts = {{key, report_.SerializeAsString()}}};
    const auto result = co_await key_value_store.commit(update);
    revision = result ? std::optional(*result) : std::nullopt;
    if (!result) continue;
    previous_node_incarnation_ = report_.node_incarnation();
    if (report_.trust() == pb::TRUST_VERIFIED) report_.set_was_verified(true);
  }
}

void Reporter::check_last_report(const cluster::KeyValue& entry) {
  pb::StoreReport report;
  report.ParseFromString(entry.value);
  const bool is_first = !previous_node_incarnation_;
  if (is_first) previous_node_incarnation_ = report.node_incarnation();
  if (entry.revision == 0 || report.node_incarnation() == report_.node_incarnation()) return;
  *report_.mutable_write_mark() = report.write_mark();
  // Another process has used this id since this one started.
  if (report.node_incarnation() != previous_node_incarnation_)
    return replica_.restart_comparison(report.write_mark());
  replica_.check_write_mark(report.write_mark(), false);
  if (is_first && replica_.get_trust() == pb::TRUST_EMPTY) {
    log_warning(
        "store {} has run before, but its data_dir is empty: it waits for its peers' copies. "
        "Check the mount (docs/runbooks/store-down.md)",
        replica_.node_id);
  }
}

Future<Status> Reporter::check_for_replacement() {
  const std::optional<uint64_t> known_incarnation = previous_node_incarnation_;
  const std::string key = kStoreReportPrefix + replica_.node_id;
  const auto entry = co_await replica_.environment.key_value_store.get(key);
  if (!entry) co_return entry.error();
  // Otherwise this process has reported meanwhile, and the entry can be its predecessor's.
  if (known_incarnation == previous_node_incarnation_) check_last_report(*entry);
  co_return Status();
}

void Reporter::delete_quarantine_if_redundant(uint64_t quarantine_id, bool is_rebuilt) {
  const pb::DiskIdentity& identity = replica_.get_synced_identity();
  if (quarantine_id != 0 && synchronizer_.have_peers_stayed_intact()) {
    replica_.record_quarantine(synchronizer_.describe_quarantine(quarantine_id));
    if (is_rebuilt) replica_.delete_quarantined_files(quarantine_id);
  } else if (is_rebuilt && identity.has_quarantine() &&
             synchronizer_.are_peers_unchanged(identity.quarantine())) {
    replica_.delete_quarantined_files(identity.quarantine().id());
  } else if (quarantine_id != 0 && !identity.has_quarantine() && !is_rebuilt) {
    record_quarantine_from_reports(quarantine_id);
  }
}

Detached Reporter::record_quarantine_from_reports(uint64_t quarantine_id) {
  const uint64_t incarnation = replica_.get_incarnation();
  const auto snapshot = co_await read_placement_snapshot(replica_.environment.key_value_store);
  if (!snapshot || !replica_.is_loaded() || !replica_.check_incarnation(incarnation) ||
      synchronizer_.was_peer_removed())
    co_return;
  const Duration age = replica_.environment.scheduler.now() - replica_.get_incarnation_start();
  pb::Quarantine quarantine;
  quarantine.set_id(quarantine_id);
  for (const pb::PlacedStore& store : replica_.get_placement().get_map()->stores()) {
    if (store.node_id() == replica_.node_id) continue;
    const auto report = snapshot->reports.find(store.node_id());
    if (report == snapshot->reports.end() ||
        std::chrono::milliseconds(report->second.intact_duration_ms()) <= age)
      co_return;
    (*quarantine.mutable_damaged_incarnations())[store.node_id()] =
        report->second.damaged_incarnation();
  }
  replica_.record_quarantine(std::move(quarantine));
}

Future<Status> Reporter::update_report() {
  pb::StoreReport report = report_;
  const DiskState disk = replica_.get_disk_state();
  report.mutable_store()->set_weight(static_cast<uint32_t>(disk.capacity_bytes >> 30));
  report.set_free_bytes(disk.free_bytes);
  report.set_capacity_bytes(disk.capacity_bytes);
  report.set_has_quarantined_files(disk.has_quarantined_files);
  report.set_trust(replica_.get_trust());
  report.set_incarnation(replica_.get_incarnation());
  if (const pb::WriteMark mark = replica_.get_write_mark(); mark.incarnation() != 0)
    *report.mutable_write_mark() = mark;
  report.set_disk_id(replica_.get_synced_identity().disk_id());
  report.set_damaged_incarnation(replica_.get_damaged_incarnation());
  report.set_intact_duration_ms(replica_.get_intact_duration() / 1ms);
  report.set_generation(replica_.get_synced_identity().generation());
  report.set_map_version(replica_.get_placement().get_version());
  report.set_repaired_bytes(repairer_.get_copied_bytes());
  const std::set<std::string>& addresses = replica_.get_unresponsive_addresses();
  report.mutable_unresponsive_addresses()->Assign(addresses.begin(), addresses.end());
  report.clear_silence_durations_ms();
  if (const MapPointer& map = replica_.get_placement().get_map()) {
    for (const pb::PlacedStore& store : map->stores()) {
      const std::optional<Time> answer_time = synchronizer_.find_last_answer_time(store);
      if (answer_time && addresses.contains(store.address())) {
        (*report.mutable_silence_durations_ms())[store.address()] =
            (replica_.environment.scheduler.now() - *answer_time) / 1ms;
      }
      if (store.joining_version() != 0 && !answer_time) {
        report.add_unresponsive_addresses(store.address());
      }
    }
  }
  // Taken before the count, which then covers every take that the synchronization marked.
  *report.mutable_unsynchronized_groups() = to_group_indexes(replica_.get_unsynchronized_groups());
  const auto count = [&](DiskReader& reader) { count_takes(reader, report); };
  const Status status = co_await replica_.run_read(count);
  if (!status) co_return status;
  const bool is_rebuilt = report.trust() == pb::TRUST_VERIFIED &&
                          report.unsynchronized_groups().empty() &&
                          report.incomplete_take_count() == 0;
  if (disk.has_quarantined_files && replica_.check_incarnation(report.incarnation()))
    delete_quarantine_if_redundant(disk.quarantine_id, is_rebuilt);
  report_ = std::move(report);
  co_return status;
}

}  // namespace cuckoo::store
