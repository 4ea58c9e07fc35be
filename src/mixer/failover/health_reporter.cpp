#include "mixer/failover/health_reporter.h"

namespace cuckoo::mixer {
namespace {

/// After the loss of etcd. Placing a room again interrupts its mix, so a cut of under a second must
/// not cause it, but a command must still apply within 2 s.
constexpr Duration kIsolationReportDelay = 550ms;

}  // namespace

RoomHealth::Observation HealthReporter::observe_dependencies(Duration lateness) {
  const RoomHealth::Observation observation{
      kMaintenanceInterval, lateness, is_etcd_reachable(),
      context_.take_writer.can_save_frames(room_.get_state().room_id()),
      context_.directory.is_renewal_overdue()};
  health_.record_observation(observation);
  if (observation.is_etcd_reachable && observation.is_renewal_overdue && !room_.get_log().is_idle())
    report_etcd_loss();
  return observation;
}

Time HealthReporter::get_etcd_deadline() const {
  const RoomLog& log = room_.get_log();
  return log.is_idle() ? context_.directory.get_connection_deadline()
                       : context_.directory.get_write_deadline(log.get_write_start_time());
}

bool HealthReporter::is_etcd_reachable() const {
  return context_.directory.is_connected() &&
         context_.environment.scheduler.now() < get_etcd_deadline();
}

Future<RoomSnapshot> HealthReporter::report_health() {
  const protocol::Health as_primary = get_primary_health();
  const protocol::Health as_standby = get_standby_health();
  has_reported_full_health_ =
      as_primary == protocol::Health() &&
      as_standby == protocol::Health{.refuses_rooms = as_standby.refuses_rooms};
  return room_.get_handle().take_snapshot(as_primary, as_standby);
}

Detached HealthReporter::report_etcd_loss() {
  const auto self = room_.shared_from_this();
  Scheduler& scheduler = context_.environment.scheduler;
  const Time due_time = get_etcd_deadline();
  if (due_time > scheduler.now() + kMaintenanceInterval) co_return;
  co_await scheduler.sleep_for(due_time - scheduler.now());
  if (room_.is_removed() || room_.get_log().is_idle() || is_etcd_reachable()) co_return;
  // The interval is minimal, because the next round accounts for this time.
  health_.record_observation({1ns, scheduler.now() - due_time, false,
                              context_.take_writer.can_save_frames(room_.get_state().room_id()),
                              true});
  co_await room_.refresh_snapshot();
}

protocol::Health HealthReporter::get_primary_health() const {
  protocol::Health health = health_.get_primary_health(!room_.get_log().is_idle());
  health.is_draining = handover_.is_prepared();
  health.is_isolated = health.has_lost_etcd && context_.peers.is_isolated() &&
                       context_.environment.scheduler.now() - kIsolationReportDelay >
                           context_.directory.get_connection_deadline();
  return health;
}

protocol::Health HealthReporter::get_standby_health() const {
  protocol::Health health = health_.get_standby_health(primary_monitor_.has_waiting_command());
  // A primary without etcd can neither apply a command nor name a standby that has seats.
  const pb::Placement& placement = room_.get_state().placement();
  const bool is_needed = placement.needs_full_standby() ||
                         (primary_monitor_.has_waiting_command() &&
                          (protocol::implies_etcd_loss(room_.get_snapshot().primary_health) ||
                           context_.directory.find_node(placement.mixers(0).node_id()) == nullptr));
  // No other rank declines the rooms of a draining primary.
  health.is_draining = context_.is_draining || (!has_reserve() && !is_needed);
  return health;
}

bool HealthReporter::has_reserve() const {
  return context_.planner.has_reserve(room_.get_thread().get_index(), 1);
}

}  // namespace cuckoo::mixer
