#include "mixer/standby_sync.h"

#include "mixer/room_record.h"
#include "protocol/mixer_rpc.pb.h"

namespace cuckoo::mixer {
namespace {
constexpr Duration kSyncTimeout = 500ms;
constexpr Duration kConsentTimeout = 60ms;
constexpr Duration kConsentRetryDelay = 500ms;
}  // namespace

Future<bool> StandbySync::request_consent(const pb::RoomState& state, uint32_t sequence) {
  pb::ConsentRequest request;
  request.set_room_id(state.room_id());
  request.set_epoch(state.placement().epoch());
  request.set_sequence(sequence);
  const auto self = shared_from_this();
  Scheduler& scheduler = context_.environment.scheduler;
  if (has_endpoint(state.placement(), unresponsive_id_) && scheduler.now() < next_consent_time_)
    co_return false;
  // A standby that has consented cannot move the positions, so the likely successor is asked last.
  const std::vector endpoints(state.placement().mixers().rbegin(),
                              state.placement().mixers().rend());
  for (const pb::MixerEndpoint& endpoint : endpoints) {
    if (endpoint.id() == own_id_) continue;
    const pb::NodeRecord* node = context_.directory.find_node(endpoint.node_id());
    if (node == nullptr) co_return false;
    auto reply = context_.environment.transport.call<pb::Empty>(node->rpc_address(), request,
                                                                kConsentTimeout);
    const Result<pb::Empty> consent = co_await reply;
    if (consent.has_error(ErrorCode::kUnknownOutcome)) {
      unresponsive_id_ = endpoint.id();
      next_consent_time_ = scheduler.now() + kConsentRetryDelay;
    }
    if (!consent) co_return false;
  }
  co_return true;
}

Detached StandbySync::send_sync(pb::MixerEndpoint endpoint, pb::SyncRoomRequest request) {
  const auto self = shared_from_this();
  const pb::RoomState& state = request.record().state();
  const bool is_listed = has_endpoint(state.placement(), endpoint.id());
  if (!is_listed) standbys_.erase(endpoint.id());
  const pb::NodeRecord* node = context_.directory.find_node(endpoint.node_id());
  if (node == nullptr || endpoint.id() == own_id_) co_return;
  if (is_listed) standbys_[endpoint.id()].sequence = state.sequence();
  const auto reply = co_await context_.environment.transport.call<pb::Empty>(node->rpc_address(),
                                                                             request, kSyncTimeout);
  has_reached_standby_ |= reply && is_listed;
  const auto standby = standbys_.find(endpoint.id());
  if (standby == standbys_.end()) co_return;
  standby->second.has_refused = reply.has_error(ErrorCode::kNoCapacity);
  if (!reply) standby->second.sequence = 0;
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
