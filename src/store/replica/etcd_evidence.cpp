#include "store/replica/etcd_evidence.h"

#include "base/log.h"
#include "store/client/concurrency.h"
#include "store/client/map_lineage.h"
#include "store/client/mark_recorder.h"
#include "store/client/write_receipt.h"
#include "store/replica/repairer.h"

namespace cuckoo::store {
namespace {

constexpr Duration kEvidencePollInterval = 200ms;
constexpr Duration kMarkCleanupInterval = 10s;
/// This long after a write was sent, etcd has every mark on which its acknowledgement relies.
constexpr Duration kMarkSettleTime =
    kAppendSettleTime + kThirdReplicaTimeout + MarkRecorder::kTimeout;
/// A transaction deletes one page, and etcd allows it 128 operations.
constexpr size_t kMarksPerPage = 100;
constexpr size_t kAbortConcurrency = 64;
/// Leaves numbers for later revisions if a store's wall clock is far ahead.
constexpr uint32_t kMaxRevisionFloor = 4'000'000'000;

}  // namespace

bool has_verified_report(const std::string& report_bytes) {
  pb::StoreReport report;
  return report.ParseFromString(report_bytes) &&
         (report.trust() == pb::TRUST_VERIFIED || report.was_verified());
}

EtcdEvidence::EtcdEvidence(Replica& replica) : replica_(replica) { follow_etcd(); }

void EtcdEvidence::reserve_unknown_revisions() {
  if (!std::exchange(needs_revision_floor_, false)) return;
  // A take is revised less than once a second, so the time exceeds every earlier number.
  const int64_t unix_s = to_unix_ms(replica_.environment.scheduler.get_wall_time()) / 1000;
  replica_.raise_revision_floor(std::clamp<int64_t>(unix_s, kMinRevisionFloor, kMaxRevisionFloor));
  log_warning(
      "store {} skips a silent replica after a loss of etcd: new revisions of earlier takes are "
      "numbered from {}",
      replica_.node_id, replica_.get_revision_floor());
}

pb::PlacementGroup EtcdEvidence::get_inherited_sets(uint32_t group_index) const {
  const pb::PlacementMap& map = *replica_.get_placement().get_map();
  if (start_map_incarnation_ != replica_.get_incarnation() ||
      map.groups(group_index).epoch() <= start_map_->version() || !is_ancestor(*start_map_, map))
    return map.groups(group_index);
  // Store indexes differ between maps.
  const auto is_start_holder = [&](const std::string& node_id) {
    return std::ranges::any_of(
        start_map_->groups(group_index).store_indexes(),
        [&](StoreIndex index) { return start_map_->stores(index).node_id() == node_id; });
  };
  pb::PlacementGroup inherited;
  if (!is_start_holder(replica_.node_id)) return inherited;
  const auto& indexes = map.groups(group_index).store_indexes();
  for (auto set = indexes.begin(); set != indexes.end(); set += kReplicaCount) {
    if (std::all_of(set, set + kReplicaCount,
                    [&](StoreIndex index) { return is_start_holder(map.stores(index).node_id()); }))
      inherited.mutable_store_indexes()->Add(set, set + kReplicaCount);
  }
  return inherited;
}

Detached EtcdEvidence::follow_etcd() {
  Scheduler& scheduler = replica_.environment.scheduler;
  for (Time cleanup_time = scheduler.now() + kMarkCleanupInterval;;) {
    co_await scheduler.sleep_for(kEvidencePollInterval);
    if (!replica_.is_loaded()) continue;
    if (replica_.get_trust() == pb::TRUST_VERIFIED) {
      if (scheduler.now() < cleanup_time && !has_obsolete_marks()) continue;
      std::ignore = co_await check_recorded_marks();
      cleanup_time = scheduler.now() + kMarkCleanupInterval;
      continue;
    }
    // A mark that a rebuilt disk lacks must not outlive the rebuild.
    cleanup_time = Time::min();
    const uint64_t incarnation = replica_.get_incarnation();
    if (start_map_incarnation_ != incarnation) co_await read_start_map();
    if (start_revision_incarnation_ != incarnation) co_await read_start_revision();
    if (is_checked() || start_revision_incarnation_ != incarnation ||
        scheduler.now() < replica_.get_incarnation_start() + kMarkSettleTime)
      continue;
    // In this order, because the deletion of a seal's key records its marks.
    Status status = co_await merge_decided_seals();
    if (status) status = co_await check_recorded_marks();
    if (status) status = co_await check_reported_mark();
    if (status) checked_incarnation_ = incarnation;
  }
}

Future<> EtcdEvidence::read_start_map() {
  const uint64_t incarnation = replica_.get_incarnation();
  const auto entry = co_await replica_.environment.key_value_store.get(kPlacementKey);
  const MapPointer map = entry ? parse_placement_map(entry->value) : nullptr;
  if (map && !map->is_unconfirmed() && find_store(*map, replica_.node_id)) {
    start_map_ = map;
    start_map_incarnation_ = incarnation;
  }
  co_return {};
}

Future<> EtcdEvidence::read_start_revision() {
  const uint64_t incarnation = replica_.get_incarnation();
  const cluster::RangeRequest request{.prefix = kSealPrefix, .limit = 1};
  const auto page = co_await replica_.environment.key_value_store.get_range(request);
  if (page) {
    start_revision_ = page->revision;
    start_revision_incarnation_ = incarnation;
  }
  co_return {};
}

Future<Status> EtcdEvidence::abort_inherited_seal(cluster::KeyValue entry) {
  if (entry.revision > start_revision_) co_return Status();
  const cluster::Transaction takeover{.conditions = {{entry.key, entry.revision}},
                                      .puts = {{entry.key, entry.value}}};
  const auto revision = co_await replica_.environment.key_value_store.commit(takeover);
  co_return revision ? Status() : revision.error();
}

Future<Status> EtcdEvidence::merge_decided_seals() {
  cluster::RangeRequest request{.prefix = kSealPrefix};
  while (true) {
    const auto page = co_await replica_.environment.key_value_store.get_range(request);
    if (!page) co_return page.error();
    std::vector<pb::TakeState> states;
    std::vector<cluster::KeyValue> undecided_entries;
    for (const cluster::KeyValue& entry : page->entries) {
      pb::TakeState state;
      request.start_after = entry.key;
      const Result<TakeId> take_id = parse_take_id(entry.key.substr(kSealPrefix.size()));
      if (!take_id || !replica_.get_held_groups()[get_group_index(take_id->room_id)] ||
          !state.ParseFromString(entry.value))
        continue;
      is_open(state) ? undecided_entries.push_back(entry) : states.push_back(std::move(state));
    }
    const auto abort_seal = [&](size_t index) {
      return abort_inherited_seal(undecided_entries[index]);
    };
    const auto merge_page = [&](DiskTransaction& transaction) {
      for (const pb::TakeState& state : states) apply_state(transaction, state);
    };
    Status status =
        co_await run_concurrently(undecided_entries.size(), kAbortConcurrency, abort_seal);
    if (status && !states.empty()) status = co_await replica_.run_write(merge_page);
    if (!status || !page->has_more) co_return status;
  }
}

Future<Status> EtcdEvidence::check_reported_mark() {
  const std::string key = kStoreReportPrefix + replica_.node_id;
  const auto entry = co_await replica_.environment.key_value_store.get(key);
  if (!entry) co_return entry.error();
  pb::StoreReport report;
  if (report.ParseFromString(entry->value)) replica_.check_write_mark(report.write_mark(), false);
  needs_revision_floor_ = !has_verified_report(entry->value);
  co_return Status();
}

Future<Status> EtcdEvidence::check_recorded_marks() {
  cluster::KeyValueStore& key_value_store = replica_.environment.key_value_store;
  cluster::RangeRequest request{.prefix = get_write_mark_prefix(replica_.node_id),
                                .limit = kMarksPerPage};
  const uint64_t incarnation = replica_.get_incarnation();
  const bool are_marks_obsolete = has_obsolete_marks();
  for (bool has_more = true; has_more;) {
    const auto page = co_await key_value_store.get_range(request);
    if (!page) co_return page.error();
    has_more = page->has_more;
    cluster::Transaction cleanup;
    cleanup.puts.push_back(make_write_mark_put(replica_.node_id, replica_.get_write_mark()));
    bool needs_cleanup = page->entries.size() > 1;
    for (const cluster::KeyValue& entry : page->entries) {
      request.start_after = entry.key;
      pb::WriteMark mark;
      if (!mark.ParseFromString(entry.value) ||
          entry.key != make_write_mark_put(replica_.node_id, mark).key)
        continue;
      if (!are_marks_obsolete) replica_.check_write_mark(mark, false);
      needs_cleanup |= mark.incarnation() != replica_.get_incarnation();
      if (entry.key != cleanup.puts[0].key) cleanup.deletes.push_back(entry.key);
    }
    if (!needs_cleanup || replica_.get_trust() != pb::TRUST_VERIFIED) continue;
    const auto revision = co_await key_value_store.commit(cleanup);
    if (!revision) co_return revision.error();
  }
  if (are_marks_obsolete) joined_incarnation_ = incarnation;
  co_return Status();
}

}  // namespace cuckoo::store
