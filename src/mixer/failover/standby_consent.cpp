#include "mixer/failover/standby_consent.h"

namespace cuckoo::mixer {

Future<> StandbyConsent::probe_standbys(const pb::RoomState& state) {
  const auto self = room_.shared_from_this();
  std::vector<Future<bool>> replies;
  for (const pb::MixerEndpoint& endpoint : state.placement().mixers()) {
    if (!is_unreachable(endpoint)) replies.push_back(standby_sync_.probe_standby(state, endpoint));
  }
  for (Future<bool>& reply : replies) co_await reply;
  // The snapshot can be older than a partition that the probes have revealed.
  if (!room_.is_removed() && has_lost_all_standbys()) co_await room_.refresh_snapshot();
  co_return Unit();
}

bool StandbyConsent::is_unreachable(const pb::MixerEndpoint& endpoint) const {
  // If no standby is asked, no successor can move a position. Coordinators may still reach them.
  return (room_.is_lost(endpoint) && !has_lost_all_standbys()) ||
         standby_sync_.find_consent_error(endpoint.id());
}

bool StandbyConsent::has_lost_all_standbys() const {
  const auto& mixers = room_.get_state().placement().mixers();
  return mixers.size() > 1 &&
         std::ranges::all_of(mixers, [this](const pb::MixerEndpoint& endpoint) {
           return endpoint.id() == room_.get_own_id() || room_.is_lost(endpoint) ||
                  standby_sync_.find_consent_error(endpoint.id());
         });
}

bool StandbyConsent::may_be_replaced() const {
  const auto knows_successor = [this](const pb::MixerEndpoint& endpoint) {
    return standby_sync_.find_consent_error(endpoint.id()) == ErrorCode::kConflict;
  };
  return std::ranges::any_of(room_.get_state().placement().mixers(), knows_successor) ||
         (has_lost_all_standbys() && room_.has_connected_member() &&
          !room_.has_recent_member_packet());
}

Future<bool> StandbyConsent::request_veto(const pb::RoomRecord& record,
                                          cluster::Revision revision) {
  return standby_sync_.request_veto(record, revision, room_.get_epoch());
}

Future<bool> StandbyConsent::request_consent(const pb::RoomRecord& record,
                                             cluster::Revision revision) {
  const bool is_rewrite_quicker_than_timeout = context_.commit_estimate.latency < 50ms;
  for (const pb::MixerEndpoint& endpoint : record.state().placement().mixers()) {
    if (is_rewrite_quicker_than_timeout && is_unreachable(endpoint) &&
        std::ranges::count(record.unasked_mixer_ids(), endpoint.id()) == 0)
      return make_ready_future(false);
  }
  return standby_sync_.request_consent(record, revision);
}

void StandbyConsent::send_resignation(protocol::Epoch epoch) {
  standby_sync_.send_resignation(room_.get_state(), epoch);
}

}  // namespace cuckoo::mixer
