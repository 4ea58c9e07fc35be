#include "store/replica/store_failure_detector.h"

#include <algorithm>

#include "store/replica/placement_planner.h"

namespace cuckoo::store {
namespace {

/// After a longer gap between two reads of etcd, the stores may have been unable to report.
constexpr Duration kMaxObservationGap = 4s;
/// The directory lists a node for this long after its last lease renewal.
constexpr Duration kMinUnregisteredSilence = 4500ms;

}  // namespace

StoreFailureDetector::StoreFailureDetector(Scheduler& scheduler,
                                           cluster::KeyValueStore& key_value_store,
                                           const cluster::NodeDirectory& directory,
                                           const SyncPeers& peers, StoreOptions options)
    : scheduler_(scheduler),
      key_value_store_(key_value_store),
      directory_(directory),
      peers_(peers),
      options_(options) {}

std::optional<bool> StoreFailureDetector::check_reachability(
    const pb::PlacedStore& store, const PlacementSnapshot& snapshot) const {
  if (!snapshot.map) return std::nullopt;
  const Time earliest_time = scheduler_.now() - kMaxObservationGap;
  size_t voter_count = 0;
  size_t reached_count = 0;
  for (const pb::PlacedStore& voter : snapshot.map->stores()) {
    const auto report = snapshot.reports.find(voter.node_id());
    const auto known = observations_.find(voter.node_id());
    if (report == snapshot.reports.end() || known == observations_.end() ||
        known->second.report_time < earliest_time || voter.joining_version() != 0) {
      continue;
    }
    ++voter_count;
    reached_count +=
        report->second.map_version() >= store.joining_version() &&
        std::ranges::count(report->second.unresponsive_addresses(), store.address()) == 0;
  }
  if (voter_count == 0) return std::nullopt;
  return 2 * reached_count >= voter_count;
}

Duration StoreFailureDetector::estimate_silence(const pb::PlacedStore& store,
                                                const PlacementSnapshot& snapshot) const {
  std::optional<uint64_t> silence_ms;
  for (const auto& [node_id, report] : snapshot.reports) {
    const auto entry = report.silence_durations_ms().find(store.address());
    if (entry != report.silence_durations_ms().end() && directory_.find_node(node_id) != nullptr)
      silence_ms = std::min(silence_ms.value_or(UINT64_MAX), entry->second);
  }
  return std::max<Duration>(std::chrono::milliseconds(silence_ms.value_or(0)),
                            kMinUnregisteredSilence);
}

bool StoreFailureDetector::observe_reports(const PlacementSnapshot& snapshot) {
  const Time now = scheduler_.now();
  if (now > std::exchange(last_observation_time_, now) + kMaxObservationGap) observations_.clear();
  const size_t initial_count = observations_.size();
  for (const auto& [node_id, report] : snapshot.reports) {
    Observation current{report.disk_id(), report.generation(), now, now};
    // A dead leader has been silent since before its successor first looked.
    if (directory_.is_connected() && directory_.find_node(node_id) == nullptr) {
      current.healthy_time = peers_.find_last_answer_time(report.store())
                                 .value_or(now - estimate_silence(report.store(), snapshot));
    }
    Observation& known = observations_.try_emplace(node_id, current).first->second;
    if (known.disk_id == current.disk_id && known.generation == current.generation) continue;
    known.disk_id = current.disk_id;
    known.generation = current.generation;
    known.report_time = now;
    if (!check_reachability(report.store(), snapshot).value_or(true)) continue;
    known.healthy_time = now;
    known.was_healthy = true;
  }
  discount_common_stall();
  return observations_.size() != initial_count;
}

Detached StoreFailureDetector::synchronize_silence(std::string node_id, pb::StoreReport report) {
  const std::string key = kStoreSilencePrefix + node_id;
  const Time observation_time = last_observation_time_;
  const auto entry = co_await key_value_store_.get(key);
  const auto known = observations_.find(node_id);
  if (!entry || known == observations_.end() || observation_time != last_observation_time_)
    co_return;
  Time& report_time = known->second.report_time;
  pb::StoreSilence silence;
  if (silence.ParseFromString(entry->value) && silence.incarnation() == report.incarnation() &&
      silence.generation() == report.generation()) {
    const Duration duration = std::chrono::milliseconds(silence.duration_ms());
    report_time = std::min(report_time, observation_time - duration);
    if (duration >= options_.lost_timeout) co_return;
  }
  silence.set_incarnation(report.incarnation());
  silence.set_generation(report.generation());
  silence.set_duration_ms((observation_time - report_time) / 1ms);
  const cluster::Transaction update{.conditions = {{key, entry->revision}},
                                    .puts = {{key, silence.SerializeAsString()}}};
  std::ignore = co_await key_value_store_.commit(update);
}

void StoreFailureDetector::discount_common_stall() {
  const Time now = scheduler_.now();
  std::vector<Observation*> stalled;
  size_t registered_count = 0;
  for (auto& [node_id, observation] : observations_) {
    if (directory_.find_node(node_id) == nullptr) continue;
    ++registered_count;
    if (now - observation.report_time > kMaxObservationGap) stalled.push_back(&observation);
  }
  if (stalled.size() * 2 <= registered_count) return;
  for (Observation* observation : stalled) {
    if (now - observation->healthy_time < options_.absent_timeout) observation->healthy_time = now;
  }
}

void StoreFailureDetector::update_presence(pb::PlacementMap& map,
                                           const PlacementSnapshot& snapshot) {
  const Time now = scheduler_.now();
  const size_t present_count = std::count_if(map.stores().begin(), map.stores().end(), is_present);
  for (int index = 0; index < map.stores_size(); ++index) {
    pb::PlacedStore& store = *map.mutable_stores(index);
    Observation& observation =
        observations_.try_emplace(store.node_id(), Observation{0, 0, now, now}).first->second;
    const Duration silence = now - observation.report_time;
    pb::Presence presence = store.presence();
    const bool is_lost = presence == pb::PRESENCE_LOST;
    if (!std::exchange(observation.is_lost, is_lost) && is_lost) observation.was_healthy = false;
    if (now - observation.healthy_time < options_.absent_timeout) {
      if (observation.was_healthy) presence = pb::PRESENCE_PRESENT;
    } else if (silence >= options_.lost_timeout && present_count >= kWriteQuorum &&
               find_lost_partner(map, index) == nullptr &&
               !has_group_with_one_copy(map, snapshot, index)) {
      presence = pb::PRESENCE_LOST;
    } else {
      presence = std::max(presence, pb::PRESENCE_ABSENT);
    }
    store.set_presence(presence);
  }
}

void StoreFailureDetector::synchronize_absent_stores(const pb::PlacementMap& map,
                                                     const PlacementSnapshot& snapshot) {
  for (const pb::PlacedStore& store : map.stores()) {
    const auto report = snapshot.reports.find(store.node_id());
    if (store.presence() != pb::PRESENCE_ABSENT) continue;
    synchronize_silence(store.node_id(),
                        report == snapshot.reports.end() ? pb::StoreReport() : report->second);
  }
}

}  // namespace cuckoo::store
