#include "store/replica/reporter.h"

#include "store/client/store_transport.h"
#include "store/replica/archive_queue.h"

namespace cuckoo::store {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kFirstReportInterval = 50ms;
/// Bounds the cost of a report while a large store is rebuilt.
constexpr size_t kMaxCountedTakesPerGroup = 100;
constexpr int kMaxReportedDamagedTakes = 10;

void count_takes(DiskReader& reader, const std::set<TakeId>& damaged_takes,
                 pb::StoreReport& report) {
  report.clear_damaged_take_ids();
  for (const TakeId take_id : damaged_takes) {
    if (report.damaged_take_ids_size() == kMaxReportedDamagedTakes) break;
    if (is_readable(read_state(reader, take_id)))
      report.add_damaged_take_ids(format_take_id(take_id));
  }
  GroupSet incomplete_groups;
  size_t incomplete_count = 0;
  TakeQuery query{.limit = kMaxCountedTakesPerGroup};
  for (bool has_more = true; has_more; query.groups = ~incomplete_groups) {
    const std::vector<TakeId> take_ids = list_takes(reader, TakeIndex::kIncomplete, query);
    for (const TakeId& take_id : take_ids) {
      query.start_after = take_id;
      if (damaged_takes.contains(take_id)) continue;
      incomplete_groups.set(get_group_index(take_id.room_id));
      ++incomplete_count;
    }
    has_more = take_ids.size() == query.limit;
  }
  *report.mutable_incomplete_groups() = to_group_indexes(incomplete_groups);
  report.set_incomplete_take_count(incomplete_count);
  report.set_has_takes(!list_takes(reader, TakeIndex::kStates, {.limit = 1}).empty());
  report.set_has_late_chunks(has_late_chunk_marks(reader));
}

}  // namespace

Reporter::Reporter(Replica& replica, const BlobCopier& copier, const Synchronizer& synchronizer,
                   const pb::NodeRecord& self)
    : replica_(replica), copier_(copier), synchronizer_(synchronizer) {
  report_.mutable_store()->set_node_id(self.id());
  report_.mutable_store()->set_address(make_store_address(self.id(), self.rpc_address()));
  report_.mutable_store()->set_rack(self.rack());
  report_.set_node_incarnation(self.incarnation());
  report_periodically();
}

Detached Reporter::report_periodically() {
  Scheduler& scheduler = replica_.environment.scheduler;
  cluster::KeyValueStore& key_value_store = replica_.environment.key_value_store;
  const std::string key = kStoreReportPrefix + replica_.node_id;
  // Of the report in etcd, if that is known.
  std::optional<cluster::Revision> revision;
  // The disk's incarnation that has been checked against the report.
  std::optional<uint64_t> checked_incarnation;
  const PlacementCache& placement = replica_.placement;
  for (Duration interval = kFirstReportInterval;;
       interval = std::min(2 * interval, kReportInterval)) {
    co_await scheduler.sleep_for(interval);
    const uint64_t incarnation = replica_.disk.get_incarnation();
    if (checked_incarnation != incarnation) revision.reset();
    if (!revision) {
      const auto entry = co_await key_value_store.get(key);
      if (entry && replica_.disk.check_incarnation(incarnation) && replica_.metadata.is_current() &&
          placement.has_read_etcd() && !placement.is_foreign()) {
        revision = entry->revision;
        check_last_report(*entry, !std::exchange(checked_incarnation, incarnation));
      }
    }
    // The generation advances only while the disk syncs, so a failing disk makes the store absent.
    if (replica_.metadata.get_synced_identity().generation() == 0) continue;
    // The metrics and the quarantine need this while etcd is unreachable too.
    const Status status = co_await update_report();
    if (!status || !revision || placement.is_foreign() || replica_.losses.is_disk_abandoned() ||
        replica_.directory.is_replaced())
      continue;
    // The report makes the map point to this process, so it must not replace an unread one.
    const cluster::Transaction update{.conditions = {{key, *revision}},
                                      .puts = {{key, report_.SerializeAsString()}}};
    const auto result = co_await key_value_store.commit(update);
    revision = result ? std::optional(*result) : std::nullopt;
    if (!result) continue;
    replica_.environment.etcd_guard.record_own_write(key, *result);
    replica_.trust.record_reported_version(report_.disk_version());
  }
}

void Reporter::check_last_report(const cluster::KeyValue& entry, bool is_first_read) {
  pb::StoreReport report;
  if (entry.revision == 0 || !report.ParseFromString(entry.value)) {
    // A store enters the map only with a report, and acknowledges nothing before.
    const MapPointer& map = replica_.placement.get_map();
    report.Clear();
    report.set_is_disk_version_unknown(map && find_store(*map, replica_.node_id));
  } else if (report.process_number() == 0) {
    // The report and the disk of release 0.1.0 have only a generation.
    report.mutable_disk_version()->set_generation(report.generation());
  }
  replica_.trust.observe_report(report, replica_.environment.etcd_guard.get_witness());
  if (is_first_read) replica_.losses.merge_reported_losses(report.accepted_losses());
  report_.set_is_disk_version_unknown(report.is_disk_version_unknown());
}

Future<Status> Reporter::update_report() {
  pb::StoreReport report = report_;
  const DiskState disk = replica_.disk.get_state();
  report.mutable_store()->set_weight(static_cast<uint32_t>(disk.capacity_bytes >> 30));
  report.set_free_bytes(disk.free_bytes);
  report.set_is_full(replica_.disk.is_full());
  report.set_capacity_bytes(disk.capacity_bytes);
  report.set_has_quarantined_files(disk.has_quarantined_files);
  report.set_trust(replica_.trust.get_trust());
  report.set_incarnation(replica_.disk.get_incarnation());
  report.set_process_number(replica_.processes.get_number(replica_.node_id));
  *report.mutable_accepted_losses() = replica_.losses.get_losses();
  // Until the disk counts, the report keeps the evidence against older disks.
  const std::optional<pb::DiskVersion> version = replica_.trust.get_disk_version();
  *report.mutable_disk_version() = version.value_or(
      std::max(report_.disk_version(), replica_.trust.get_observed_disk_version(), is_older));
  if (version) report.clear_is_disk_version_unknown();
  const auto& waiting_counts = synchronizer_.get_waiting_group_counts();
  *report.mutable_waiting_group_counts() = {waiting_counts.begin(), waiting_counts.end()};
  report.set_disk_id(replica_.metadata.get_synced_identity().disk_id());
  report.set_generation(replica_.metadata.get_synced_identity().generation());
  report.set_map_version(replica_.placement.get_version());
  report.set_repaired_bytes(copier_.get_copied_bytes());
  const std::set<std::string>& addresses = replica_.peers.unresponsive_addresses;
  report.mutable_unresponsive_addresses()->Assign(addresses.begin(), addresses.end());
  report.clear_silence_durations_ms();
  if (const MapPointer& map = replica_.placement.get_map()) {
    for (const pb::PlacedStore& store : map->stores()) {
      const std::optional<Time> answer_time =
          synchronizer_.get_peers().find_last_answer_time(store);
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
  *report.mutable_unsynchronized_groups() =
      to_group_indexes(replica_.trust.get_unsynchronized_groups());
  // The job runs on another thread.
  const std::set<TakeId> damaged_takes = replica_.damaged_takes;
  const auto count = [&](DiskReader& reader) { count_takes(reader, damaged_takes, report); };
  const Status status = co_await replica_.run_read(count);
  if (!status) co_return status;
  const bool is_rebuilt = report.trust() == pb::TRUST_VERIFIED &&
                          report.unsynchronized_groups().empty() &&
                          report.incomplete_take_count() == 0 && report.damaged_take_ids().empty();
  const uint64_t compared_id = replica_.metadata.get_synced_identity().compared_quarantine_id();
  if (disk.has_quarantined_files && is_rebuilt && compared_id != 0 &&
      replica_.disk.check_incarnation(report.incarnation()))
    replica_.metadata.delete_quarantined_files(compared_id);
  report_ = std::move(report);
  co_return status;
}

}  // namespace cuckoo::store
