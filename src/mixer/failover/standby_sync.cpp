#include "mixer/failover/standby_sync.h"

#include "mixer/commands/room_record.h"

namespace cuckoo::mixer {
namespace {
/// A new standby that has not polled this mixer yet is behind by the delay of its first request.
constexpr Duration kMaxFirstSyncDelay = 30ms;
/// A repeated sync cannot overtake the first, and only adds to the load of a standby that is slow.
constexpr Duration kSyncTimeout = 3s;
constexpr Duration kConsentTimeout = 60ms;
constexpr Duration kConsentRetryDelay = 500ms;
constexpr Duration kConsentFailureMemory = 1s;

pb::ConsentRequest make_consent_request(const pb::RoomState& state, cluster::Revision revision) {
  pb::ConsentRequest request;
  request.set_room_id(state.room_id());
  request.set_epoch(state.placement().epoch());
  request.set_revision(revision);
  return request;
}

/// A standby that has consented cannot move the positions, so the likely successor comes last.
std::vector<pb::MixerEndpoint> list_asked_standbys(const pb::RoomRecord& record) {
  const pb::Placement& placement = record.state().placement();
  std::vector endpoints(placement.mixers().rbegin(), placement.mixers().rend());
  std::erase_if(endpoints, [&](const pb::MixerEndpoint& endpoint) {
    return endpoint.id() == protocol::get_primary_id(placement.epoch()) ||
           std::ranges::count(record.unasked_mixer_ids(), endpoint.id()) > 0;
  });
  return endpoints;
}
}  // namespace

Future<bool> StandbySync::request_consent(const pb::RoomRecord& record,
                                          cluster::Revision revision) {
  const auto self = shared_from_this();
  const pb::ConsentRequest request = make_consent_request(record.state(), revision);
  const std::vector<pb::MixerEndpoint> endpoints = list_asked_standbys(record);
  for (const pb::MixerEndpoint& endpoint : endpoints) {
    const bool has_consented = co_await send_consent_request(endpoint, request);
    if (has_consented) continue;
    withdraw_consent(record, revision);
    co_return false;
  }
  for (const pb::MixerEndpoint& endpoint : endpoints) standbys_[endpoint.id()].has_consented = true;
  co_return true;
}

void StandbySync::withdraw_consent(const pb::RoomRecord& record, cluster::Revision revision) {
  pb::ConsentRequest request = make_consent_request(record.state(), revision);
  request.set_is_withdrawal(true);
  for (const pb::MixerEndpoint& standby : list_asked_standbys(record))
    send_consent_request(standby, request);
}

Future<bool> StandbySync::request_veto(const pb::RoomRecord& record, cluster::Revision revision,
                                       protocol::Epoch epoch) {
  const auto self = shared_from_this();
  const std::vector<pb::MixerEndpoint> endpoints = list_asked_standbys(record);
  pb::ConsentRequest request = make_consent_request(record.state(), revision);
  request.set_epoch(epoch);
  request.set_is_veto(true);
  request.set_sequence(record.state().sequence());
  std::vector<Future<Result<pb::Empty>>> replies;
  for (const pb::MixerEndpoint& endpoint : endpoints) {
    if (endpoint.id() != own_id_) replies.push_back(call_standby(endpoint, request));
  }
  for (auto& reply : replies) {
    const Result<pb::Empty> veto = co_await reply;
    if (veto) co_return true;
  }
  co_return false;
}

template <typename Request>
void StandbySync::notify_standbys(const pb::RoomState& state, protocol::Epoch epoch,
                                  Request request) {
  request.set_room_id(state.room_id());
  request.set_epoch(epoch);
  request.set_sequence(state.sequence());
  for (const pb::MixerEndpoint& endpoint : state.placement().mixers()) {
    if (endpoint.id() != own_id_)
      context_.relay.call<pb::Empty>(endpoint.node_id(), request, kSyncTimeout);
  }
}

void StandbySync::send_resignation(const pb::RoomState& state, protocol::Epoch epoch) {
  notify_standbys(state, epoch, pb::ResignationRequest());
}

void StandbySync::send_position_expiry(const pb::RoomState& state, protocol::Epoch epoch,
                                       Tick tick) {
  pb::PositionExpiryRequest request;
  request.set_tick(tick);
  notify_standbys(state, epoch, std::move(request));
}

Future<Result<pb::Empty>> StandbySync::call_standby(const pb::MixerEndpoint& endpoint,
                                                    const pb::ConsentRequest& request) {
  return context_.relay.call<pb::Empty>(endpoint.node_id(), request, kConsentTimeout);
}

Future<bool> StandbySync::probe_standby(const pb::RoomState& state,
                                        const pb::MixerEndpoint& endpoint) {
  return send_consent_request(endpoint, make_consent_request(state, 0));
}

Future<bool> StandbySync::send_consent_request(const pb::MixerEndpoint& endpoint,
                                               pb::ConsentRequest request) {
  const uint32_t endpoint_id = endpoint.id();
  if (endpoint_id == own_id_) co_return true;
  const auto self = shared_from_this();
  const Result<pb::Empty> consent = co_await call_standby(endpoint, request);
  if (consent) co_return true;
  const Time now = context_.environment.scheduler.now();
  std::erase_if(consent_failures_, [now](const auto& entry) {
    return entry.second.expiry_time + kConsentFailureMemory <= now;
  });
  // Two slow standbys would otherwise fail in turns, each time at the cost of a write.
  for (auto& [failed_id, failure] : consent_failures_)
    failure.expiry_time = now + kConsentRetryDelay;
  consent_failures_[endpoint_id] = {consent.error().code, now + kConsentRetryDelay};
  co_return false;
}

std::optional<ErrorCode> StandbySync::find_consent_error(uint32_t endpoint_id) const {
  const auto failure = consent_failures_.find(endpoint_id);
  if (failure == consent_failures_.end() ||
      failure->second.expiry_time <= context_.environment.scheduler.now())
    return std::nullopt;
  return failure->second.code;
}

void StandbySync::send_sync(const pb::RoomState& state, const pb::MixerEndpoint& endpoint,
                            const pb::SyncRoomRequest& request) {
  run_sync({endpoint.id(), endpoint.node_id(), has_endpoint(state.placement(), endpoint.id()),
            state.sequence(), request});
}

Detached StandbySync::run_sync(Sync sync) {
  const auto self = shared_from_this();
  if (!sync.is_listed) standbys_.erase(sync.endpoint_id);
  // A mixer without etcd has no other way to learn that its room was placed again.
  const std::string* address = context_.directory.find_last_rpc_address(sync.node_id);
  if (address == nullptr || sync.endpoint_id == own_id_) co_return;
  const bool is_first =
      sync.is_listed && std::exchange(standbys_[sync.endpoint_id].sequence, sync.sequence) == 0;
  if (is_first || (sync.is_listed && sync.request.is_deleted()))
    standbys_[sync.endpoint_id].may_have_late_clock = !sync.request.is_deleted();
  const Time start_time = context_.environment.scheduler.now();
  // A standby that has consented cannot move the positions, so it must learn of them by any path.
  const bool is_urgent =
      sync.is_listed && std::exchange(standbys_[sync.endpoint_id].has_consented, false);
  auto call = is_urgent ? context_.relay.call<pb::Empty>(sync.node_id, sync.request, kSyncTimeout)
                        : context_.environment.transport.call<pb::Empty>(*address, sync.request,
                                                                         kSyncTimeout);
  const auto reply = co_await call;
  has_reached_standby_ |= reply && sync.is_listed;
  const auto standby = standbys_.find(sync.endpoint_id);
  if (standby == standbys_.end()) co_return;
  standby->second.has_refused = reply.has_error(ErrorCode::kNoCapacity);
  if (!reply) standby->second.sequence = 0;
  const Duration delay = context_.environment.scheduler.now() - start_time;
  const bool is_slow = delay > kMaxFirstSyncDelay;
  // Only the newest record is sent again.
  if (is_slow && standby->second.sequence != sync.sequence) co_return;
  if (std::exchange(standby->second.may_have_late_clock, false) && is_slow) {
    sync.request.set_room_time_ns(sync.request.room_time_ns() + delay.count());
    *sync.request.mutable_clock() = context_.peers.read_own_clock();
    run_sync(std::move(sync));
  }
}

bool StandbySync::is_behind(uint32_t endpoint_id, uint32_t sequence) const {
  const auto standby = standbys_.find(endpoint_id);
  return endpoint_id != own_id_ &&
         (standby == standbys_.end() || standby->second.sequence != sequence);
}

bool StandbySync::has_refused(uint32_t endpoint_id) const {
  const auto standby = standbys_.find(endpoint_id);
  return standby != standbys_.end() && standby->second.has_refused;
}

}  // namespace cuckoo::mixer
