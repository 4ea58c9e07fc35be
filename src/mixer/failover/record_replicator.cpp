#include "mixer/failover/record_replicator.h"

namespace cuckoo::mixer {

void RecordReplicator::record_start_as_primary() {
  is_first_holder_ = room_.get_state().members().empty() && room_.get_record().open_takes().empty();
}

void RecordReplicator::sync_standbys(const pb::Placement& previous_placement) {
  const pb::RoomState& state = room_.get_state();
  std::optional<pb::SyncRoomRequest> request;
  const auto send_sync = [&](const pb::MixerEndpoint& endpoint) {
    if (!request) request = make_sync_request();
    standby_sync_.send_sync(state, endpoint, *request);
  };
  for (const pb::MixerEndpoint& endpoint : state.placement().mixers()) {
    if (standby_sync_.is_behind(endpoint.id(), state.sequence())) send_sync(endpoint);
  }
  for (const pb::MixerEndpoint& endpoint : previous_placement.mixers()) {
    if (!has_endpoint(state.placement(), endpoint.id())) send_sync(endpoint);
  }
}

void RecordReplicator::sync_deletion() {
  pb::SyncRoomRequest request = make_sync_request();
  request.set_is_deleted(true);
  for (const pb::MixerEndpoint& endpoint : room_.get_state().placement().mixers())
    standby_sync_.send_sync(room_.get_state(), endpoint, request);
}

bool RecordReplicator::awaits_first_standby() const {
  return is_first_holder_ && room_.is_established() && !standby_sync_.has_reached_standby() &&
         room_.get_state().members().empty() && room_.get_state().placement().mixers_size() > 1;
}

bool RecordReplicator::are_standbys_current() const {
  const pb::RoomState& state = room_.get_state();
  return std::ranges::none_of(state.placement().mixers(), [&](const pb::MixerEndpoint& endpoint) {
    return standby_sync_.is_behind(endpoint.id(), state.sequence()) ||
           standby_sync_.has_refused(endpoint.id());
  });
}

pb::SyncRoomRequest RecordReplicator::make_sync_request() const {
  pb::SyncRoomRequest request;
  request.set_record(room_.get_record().SerializeAsString());
  request.set_room_time_ns(room_.get_room_time().time_since_epoch().count());
  *request.mutable_clock() = room_.get_context().peers.read_own_clock();
  timeout_proposer_.export_timers(request);
  return request;
}

}  // namespace cuckoo::mixer
