#include "mixer/failover/room_health.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kEtcdLossReportDelay = 250ms;
/// Standbys learn only from their next probe that the stores refuse everyone's writes.
constexpr Duration kStoreLossReportDelay = 1s;
/// Commands wait for the handover from a primary without etcd, so that delay is short.
constexpr Duration kEtcdRecoveryReportDelay = 500ms;
constexpr Duration kStoreRecoveryReportDelay = 3s;
/// Less than that by more than the interval of a standby's probes.
constexpr Duration kStoreRecoveryReportDelayWithoutEtcd = 2250ms;
constexpr Duration kLossReportDelayAfterStall = 5s;

protocol::Health make_health(bool has_etcd, bool has_stores) {
  return {.has_lost_etcd = !has_etcd, .has_lost_stores = !has_stores};
}

}  // namespace

void RoomHealth::Dependency::record_observation(bool is_reachable, Duration interval) {
  if (reachable_time > kStoreRecoveryReportDelay) outage_duration = {};
  if (is_reachable) outage_duration = std::max(outage_duration, unreachable_time);
  reachable_time = is_reachable ? reachable_time + interval : Duration();
  time_since_recovery = is_reachable ? reachable_time : time_since_recovery + interval;
  unreachable_time = is_reachable ? Duration() : unreachable_time + interval;
}

void RoomHealth::record_observation(const Observation& observation) {
  etcd_.record_observation(observation.is_etcd_reachable, observation.interval);
  stores_.record_observation(observation.is_store_writable, observation.interval);
  is_renewal_overdue_ = observation.is_renewal_overdue;
  stalls_.record_round(observation.interval, observation.lateness);
}

bool RoomHealth::is_stable() const {
  const auto is_stable = [](const Dependency& dependency) {
    return dependency.reachable_time > kStoreRecoveryReportDelay &&
           dependency.outage_duration == Duration();
  };
  return is_stable(etcd_) && is_stable(stores_) && !is_renewal_overdue_;
}

protocol::Health RoomHealth::get_primary_health(bool has_pending_write) const {
  const Duration min_delay = stalls_.has_recent_stall() ? kLossReportDelayAfterStall : Duration();
  const bool has_etcd = etcd_.unreachable_time <=
                        std::max(min_delay, has_pending_write ? Duration() : kEtcdLossReportDelay);
  const bool has_stores = stores_.unreachable_time <= std::max(min_delay, kStoreLossReportDelay);
  // Stores that the standbys do not report yet must not outweigh the loss of etcd.
  const bool are_stores_proven =
      stores_.outage_duration <= kStoreLossReportDelay ||
      stores_.time_since_recovery - stores_.unreachable_time > kStoreRecoveryReportDelayWithoutEtcd;
  return make_health(has_etcd, has_stores && (has_etcd || are_stores_proven));
}

protocol::Health RoomHealth::get_standby_health(bool has_waiting_command) const {
  if (stalls_.has_recent_stall()) return {.refuses_rooms = true};
  // The primary may have missed a short outage, and would then look healthier even without etcd.
  const Duration store_delay =
      !has_waiting_command && stores_.outage_duration > kStoreLossReportDelay / 2
          ? kStoreRecoveryReportDelay
          : kStoreLossReportDelay;
  return make_health(etcd_.reachable_time > kEtcdRecoveryReportDelay && !is_renewal_overdue_,
                     stores_.reachable_time > store_delay);
}

}  // namespace cuckoo::mixer
