#include "mixer/room/room_controller.h"

#include "base/log.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kMaxActiveStandbySkipTime = 4s - kMaintenanceInterval;
/// For a room without a connected member.
constexpr Duration kMaxIdleSkipTime = 10s - kMaintenanceInterval;
constexpr Duration kFirstStandbyTimeout = 3s;

}  // namespace

void RoomController::start_as_standby(const pb::SyncRoomRequest& request) {
  timeout_proposer_.import_timers(request);
  get_handle().publish_record(get_record());
  set_epoch(get_state().placement().epoch());
  run_maintenance();
}

Future<Result<pb::RoomState>> RoomController::start_as_primary(protocol::Epoch epoch,
                                                               cluster::Revision revision,
                                                               cluster::Transaction attachment) {
  const auto self = shared_from_this();
  // The mix thread learns of the room only after the commit, which another mixer may win.
  set_initial_epoch(epoch);
  replicator_.record_start_as_primary();
  seats_.update_reservation(get_state().placement());
  run_maintenance();
  auto commit = get_log().establish_record(revision, std::move(attachment));
  const Status status = co_await commit;
  if (!status) co_return status.error();
  co_return get_state();
}

void RoomController::on_record_changed(const pb::Placement& previous_placement) {
  const pb::Placement& placement = get_state().placement();
  get_handle().publish_record(get_record());
  on_replaced(placement);
  if (is_removed()) return;
  shrink_table_seats();
  seats_.update_reservation(placement);
  // The writer of a record passes it on, even if a successor is mixing already.
  if (protocol::get_primary_id(placement.epoch()) != get_own_id()) return;
  if (!is_same_placement(placement, previous_placement)) placement_keeper_.reset_age();
  for (const pb::TakeDescription& take : get_record().open_takes())
    get_context().take_writer.save_description(take);
  replicator_.sync_standbys(previous_placement);
}

void RoomController::on_record_deleted() {
  sealer_.seal_lost_takes();
  remove_room();
}

void RoomController::on_epoch_changed() {
  standby_sync_->clear_standbys();
  handover_.cancel_handover();
  placement_keeper_.reset_age();
  seats_.set_seats_deferred(false);
  seats_.update_reservation(get_state().placement());
  if (is_primary()) {
    log_info("{} takes over room {} at epoch {}", get_context().directory.get_self().id(),
             format_room_id(get_state().room_id()), protocol::get_epoch_counter(get_epoch()));
    get_log().reclaim_record();
  }
  primary_monitor_.record_epoch_change();
}

Future<> RoomController::refresh_snapshot() {
  const auto self = shared_from_this();
  const RoomSnapshot snapshot = co_await health_reporter_.report_health();
  record_snapshot(snapshot);
  seats_.update_counts();
  co_return Unit();
}

Detached RoomController::run_maintenance() {
  const auto self = shared_from_this();
  Scheduler& scheduler = get_context().environment.scheduler;
  Semaphore& permits = get_context().quiet_rooms.get_round_permits(get_thread());
  for (Time due_time = align_wakeup(scheduler.now() + kMaintenanceInterval, kMaintenanceStep);;) {
    const QuietRooms::Round round = co_await wait_for_round(due_time);
    if (is_removed()) co_return;
    co_await permits.acquire_permit();
    if (is_removed()) co_return permits.release_permit();
    timeouts_.skip_observations(round.skipped_time);
    if (round.skipped_time > Duration()) health_reporter_.get_stall_record() = round.stalls;
    const RoomHealth::Observation observation =
        health_reporter_.observe_dependencies(round.lateness);
    due_time = get_next_round_time(scheduler.now());
    const bool had_connected_member = has_connected_member();
    co_await refresh_snapshot();
    permits.release_permit();
    if (is_removed()) co_return;
    timeouts_.record_observation(
        get_record(), get_snapshot(),
        {kMaintenanceInterval, is_primary(), observation.is_store_writable, get_room_time()});
    take_links_.record_snapshot(get_record(), get_snapshot(), get_tick_at(get_room_time()),
                                is_primary());
    if (take_links_.has_unexported_change())
      get_context().unshared_link_room_ids.insert(get_state().room_id());
    placement_keeper_.advance_age();
    isolation_fence_.update_fence();
    if (!is_primary()) {
      primary_monitor_.check_primary(health_reporter_.get_standby_health());
    } else if (had_connected_member && !has_connected_member()) {
      // The members may be following a mixer of which this one has not heard.
      get_log().reclaim_record();
    } else {
      maintain_as_primary();
    }
  }
}

Future<QuietRooms::Round> RoomController::wait_for_round(Time due_time) {
  const QuietState state{get_epoch(), get_state().sequence(), is_primary(),
                         get_snapshot().sum_longest_gap_frames(),
                         get_connected_seats(get_snapshot())};
  if (state.matches_snapshot(get_snapshot()) && may_skip_rounds()) {
    const auto is_quiet = [this](Duration skipped_time) {
      return timeouts_.is_quiet(
          get_record(), {skipped_time + kMaintenanceInterval, is_primary(), true, get_room_time()},
          timeout_proposer_.is_seal_queued());
    };
    const Duration active_time =
        is_primary() ? kMaxActivePrimarySkipTime : kMaxActiveStandbySkipTime;
    const bool is_idle = state.connected_seats.none() && !(is_primary() && has_background_work()) &&
                         is_quiet(kMaxIdleSkipTime);
    if (is_idle || is_quiet(active_time)) {
      return get_context().quiet_rooms.skip_rounds(get_thread(), get_handle().get_room(), state,
                                                   health_reporter_.get_stall_record(), due_time,
                                                   is_idle ? kMaxIdleSkipTime : active_time);
    }
  }
  Scheduler& scheduler = get_context().environment.scheduler;
  const Promise<QuietRooms::Round> round;
  scheduler.schedule_at(
      due_time, [round, due_time, &scheduler] { round.resolve({scheduler.now() - due_time}); });
  return round.get_future();
}

bool RoomController::has_background_work() const {
  const auto& takes = get_record().open_takes();
  return get_state().is_closed() || (!takes.empty() && takes[0].stop_sequence() != 0);
}

bool RoomController::may_skip_rounds() const {
  if (is_removed() || handover_.is_draining() || !get_log().is_idle() ||
      !health_reporter_.is_stable() || isolation_fence_.is_fenced())
    return false;
  if (!is_primary()) return true;
  if (!sealer_.are_seals_running() ||
      (get_state().is_closed() && get_record().open_takes().empty() &&
       !deleter_.is_deletion_queued()))
    return false;
  // FormerClockGuard reads the snapshot.
  const auto may_be_singing = [this](const pb::RoomRecord::FormerClockRun& run) {
    return get_tick_at(get_room_time()) < run.end_tick();
  };
  return placement_keeper_.is_stable() && !seats_.are_seats_deferred() &&
         !replicator_.awaits_first_standby() &&
         std::ranges::none_of(get_record().former_clock_runs(), may_be_singing) &&
         window_saver_->has_saved_windows(get_record()) && !timeout_proposer_.is_recovering() &&
         replicator_.are_standbys_current();
}

void RoomController::maintain_as_primary() {
  // A coordinator places the room again when a member asks for it.
  if (replicator_.awaits_first_standby() && placement_keeper_.get_age() >= kFirstStandbyTimeout)
    return remove_room();
  placement_keeper_.advance_timers();
  const pb::RoomRecord& record = get_record();
  if (!is_established() || record.state().placement().epoch() != get_epoch()) return;
  deleter_.monitor_record();
  if (get_log().is_idle()) replicator_.sync_standbys();
  sealer_.start_seals();
  const bool are_windows_saved = window_saver_->save_windows(record);
  if (record.state().is_closed() && record.open_takes().empty() && are_windows_saved)
    return deleter_.delete_record_when_due();
  timeout_proposer_.propose_due_events();
  placement_keeper_.review_placement();
}

}  // namespace cuckoo::mixer
