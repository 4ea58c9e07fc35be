#include "coordinator/recovery/room_recovery.h"

#include <algorithm>

#include "base/log.h"

namespace cuckoo::coordinator {
namespace {
constexpr Duration kProbeTimeout = 500ms;
constexpr Duration kSweepInterval = 1s;
/// Leaves time for a member to return first, because only members know the room clock.
constexpr Duration kSweepDelay = 5s;
/// At most this many rooms are started per kSweepPacingInterval, and are in progress at a time.
constexpr size_t kMaxConcurrentSweeps = 32;
constexpr Duration kSweepPacingInterval = 20ms;
/// Rooms whose primary still runs are probed too, at most 100 a second: a write that timed out can
/// leave a record that no mixer knows.
constexpr Duration kMinRoutineProbeInterval = 10s;
constexpr Duration kRoutineProbeIntervalPerRoom = 10ms;
}  // namespace

RoomRecovery::RoomRecovery(Environment environment, const cluster::NodeDirectory& directory,
                           MixerMonitor& monitor, RoomIndex& index, RoomPlacer& placer,
                           store::StoreClient& store, cluster::EtcdConfirmation& confirmation)
    : environment_(environment),
      directory_(directory),
      monitor_(monitor),
      index_(index),
      placer_(placer),
      store_(store),
      confirmation_(confirmation) {
  sweep_rooms();
}

std::set<std::string> RoomRecovery::list_silent_mixers(const pb::Placement& placement) {
  std::set<std::string> node_ids;
  for (const pb::MixerEndpoint& endpoint : placement.mixers()) {
    const auto mixer = monitor_.find_mixer(endpoint.node_id());
    if (mixer && mixer->is_silent) node_ids.insert(endpoint.node_id());
  }
  return node_ids;
}

Future<RoomRecovery::ProbeResult> RoomRecovery::probe_room(RoomId room_id, pb::Placement placement,
                                                           std::set<std::string> silent_node_ids) {
  if (!directory_.is_connected()) co_return ProbeResult::kUnknown;
  pb::RoomStatusRequest request;
  request.set_room_id(room_id);
  for (const pb::MixerEndpoint& endpoint : placement.mixers()) {
    const auto mixer = monitor_.find_mixer(endpoint.node_id());
    if (!mixer || silent_node_ids.contains(endpoint.node_id())) continue;
    const Result<pb::RoomStatus> status = co_await environment_.transport.call<pb::RoomStatus>(
        mixer->node.rpc_address(), request, kProbeTimeout);
    if (status) co_return ProbeResult::kServed;
    if (!status.has_error(ErrorCode::kNotFound)) co_return ProbeResult::kUnknown;
  }
  co_return ProbeResult::kLost;
}

Future<bool> RoomRecovery::recover_if_lost(VersionedRecord room, RoomTimeEstimate estimate,
                                           std::optional<pb::ClockFallback> sweep_fallback) {
  const pb::RoomState& state = room.record.state();
  if (!recovering_rooms_.insert(state.room_id()).second) co_return false;
  bool is_recovered = false;
  std::set<std::string> silent_node_ids;
  if (estimate.has_lost_mixers) silent_node_ids = list_silent_mixers(state.placement());
  auto probe = probe_room(state.room_id(), state.placement(), silent_node_ids);
  const ProbeResult result = co_await probe;
  Status status = Error{ErrorCode::kConflict, "the room is not lost"};
  if (result == ProbeResult::kLost) status = co_await check_record_is_current(room);
  if (result == ProbeResult::kServed) clock_waits_.erase_wait(state.room_id());
  if (status) {
    estimate = delay_corrector_.correct_estimate(room.record, estimate);
    pb::RecoverRoomRequest request;
    request.mutable_silent_node_ids()->Assign(silent_node_ids.begin(), silent_node_ids.end());
    request.set_clock_fallback(sweep_fallback.value_or(
        clock_waits_.choose_fallback(state, estimate, environment_.scheduler.now())));
    Result<pb::RoomState> recovered = co_await placer_.recover_room(state, estimate, request);
    if (sweep_fallback && !room.record.open_takes().empty() &&
        recovered.has_error(ErrorCode::kNoCapacity)) {
      request.set_may_defer_seats(true);
      recovered = co_await placer_.recover_room(state, estimate, request);
    }
    if (recovered) clock_waits_.erase_wait(state.room_id());
    if (recovered.has_error(ErrorCode::kInvalidArgument))
      clock_waits_.record_refusal(state, environment_.scheduler.now());
    is_recovered = recovered && recovered->placement().epoch() != state.placement().epoch();
    if (is_recovered) {
      ++recovered_count_;
      log_info("room {} lost all its mixers and is now on {}", format_room_id(state.room_id()),
               recovered->placement().mixers(0).node_id());
    }
  }
  recovering_rooms_.erase(state.room_id());
  co_return is_recovered;
}

Future<Status> RoomRecovery::check_record_is_current(VersionedRecord room) {
  const RoomId room_id = room.record.state().room_id();
  auto later_take_query = store_.has_take_after(room_id, room.record.state().sequence());
  const Status confirmation = co_await confirmation_.confirm_etcd();
  if (!confirmation) co_return confirmation;
  const Result<bool> has_later_take = co_await later_take_query;
  if (!has_later_take) co_return has_later_take.error();
  if (!*has_later_take) co_return Status();
  // A take starts with a commit. So the record has changed since it was read, or is from a backup
  // that is newer than all that the stores have seen of etcd.
  const auto current = co_await read_room_record(environment_.key_value_store, room_id);
  if (current && current->revision == room.revision) {
    environment_.etcd_guard.require_recovery(fmt::format(
        "etcd is a backup: the stores have a take that room {} lacks", format_room_id(room_id)));
  }
  co_return Error{ErrorCode::kUnavailable, "the room's record is out of date"};
}

Detached RoomRecovery::sweep_rooms() {
  for (;;) {
    co_await environment_.scheduler.sleep_for(kSweepInterval);
    delay_corrector_.detect_step();
    clock_waits_.erase_expired_waits(environment_.scheduler.now());
    std::vector<RoomId> room_ids = select_rooms_to_probe();
    // Each coordinator has its own order, so they share the work.
    std::ranges::shuffle(room_ids, environment_.random);
    while (!room_ids.empty() && directory_.is_connected()) {
      const size_t count = std::min(room_ids.size(), kMaxConcurrentSweeps - running_sweep_count_);
      running_sweep_count_ += count;
      for (size_t index = 0; index < count; ++index, room_ids.pop_back()) {
        sweep_room(room_ids.back()).then([this](Unit) { --running_sweep_count_; });
      }
      co_await environment_.scheduler.sleep_for(kSweepPacingInterval);
    }
  }
}

std::vector<RoomId> RoomRecovery::select_rooms_to_probe() {
  const Time routine_cutoff =
      environment_.scheduler.now() -
      std::max(kMinRoutineProbeInterval,
               kRoutineProbeIntervalPerRoom * std::ssize(index_.get_rooms()));
  const auto& mixers = monitor_.get_mixers();
  std::vector<RoomId> room_ids;
  for (const auto& [room_id, room] : index_.get_rooms()) {
    const auto primary = mixers.find(room.primary_node_id);
    if (primary == mixers.end() ||
        room.confirmed_at < std::max(routine_cutoff, primary->second->first_seen)) {
      room_ids.push_back(room_id);
    }
  }
  return room_ids;
}

Future<> RoomRecovery::sweep_room(RoomId room_id) {
  RoomIndex::Entry* entry = index_.find_room(room_id);
  if (entry == nullptr) co_return Unit();
  const cluster::Revision revision = entry->revision;
  const Time probe_time = environment_.scheduler.now();
  auto probe = probe_room(room_id, entry->parse_record().state().placement());
  const ProbeResult result = co_await probe;
  entry = index_.find_room(room_id);
  if (entry == nullptr || entry->revision != revision) co_return Unit();
  if (result != ProbeResult::kLost) {
    if (result == ProbeResult::kServed) entry->confirmed_at = probe_time;
    entry->lost_since.reset();
  } else if (!entry->lost_since) {
    entry->lost_since = probe_time;
  } else if (probe_time - *entry->lost_since >= kSweepDelay) {
    const auto fallback =
        choose_sweep_fallback(entry->parse_record().state(), entry->last_event_tick,
                              probe_time - entry->changed_at, probe_time - *entry->lost_since);
    if (!fallback) co_return Unit();
    const auto room = co_await read_room_record(environment_.key_value_store, room_id);
    const RoomTimeEstimate unknown_time;
    if (room && room->revision == revision) {
      co_await recover_if_lost(*room, unknown_time, fallback);
    }
  }
  co_return Unit();
}

}  // namespace cuckoo::coordinator
