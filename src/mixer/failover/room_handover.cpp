#include "mixer/failover/room_handover.h"

#include "mixer/failover/round_timing.h"

namespace cuckoo::mixer {
namespace {

/// Time for clients to open sessions with the target of a drain.
constexpr Duration kDrainPreparationTime = 750ms;
/// It is extended to this for a member who needs longer, as through a tunnel.
constexpr Duration kDrainSessionTimeout = 5s;
/// If the target has not taken over by then, another is chosen.
constexpr Duration kDrainHandoverTimeout = 4s;

}  // namespace

void RoomHandover::set_target(uint32_t target_id, bool lacks_target) {
  target_id_ = target_id;
  lacks_target_ = lacks_target;
}

void RoomHandover::start_preparation() {
  if (target_id_ == 0) return;
  is_target_new_ = !has_endpoint(room_.get_state().placement(), target_id_);
  drain_time_ = session_wait_time_ = {};
}

bool RoomHandover::advance_handover(bool is_placement_pending) {
  if (target_id_ != 0 && drain_time_ < kDrainPreparationTime && room_.has_connected_member()) {
    check_target_sessions(is_placement_pending);
    session_wait_time_ += kMaintenanceInterval;
    if (target_lacks_session_ && session_wait_time_ < kDrainSessionTimeout &&
        drain_time_ + kMaintenanceInterval >= kDrainPreparationTime)
      return false;
  }
  const bool awaits_member = target_id_ != 0 && is_target_new_ &&
                             drain_time_ < kDrainPreparationTime && room_.has_member_in_outage();
  if (is_draining() && !awaits_member) drain_time_ += kMaintenanceInterval;
  if (!is_moving_ || drain_time_ < kDrainHandoverTimeout) return false;
  cancel_handover();
  return true;
}

void RoomHandover::cancel_handover() {
  is_moving_ = false;
  target_id_ = 0;
  drain_time_ = {};
}

bool RoomHandover::is_prepared() const {
  return drain_time_ >= kDrainPreparationTime && !lacks_target_;
}

bool RoomHandover::awaits_target() const {
  const auto& mixers = room_.get_state().placement().mixers();
  return is_draining() && mixers.size() > 1 && mixers[1].id() == target_id_ &&
         drain_time_ < kDrainHandoverTimeout;
}

Detached RoomHandover::check_target_sessions(bool is_placement_pending) {
  const auto self = room_.shared_from_this();
  const auto& mixers = room_.get_state().placement().mixers();
  const auto target = std::ranges::find(mixers, target_id_, &pb::MixerEndpoint::id);
  if (target == mixers.end()) {
    // The placement that adds the target is still being committed.
    target_lacks_session_ = is_placement_pending;
    co_return;
  }
  pb::ConnectedMembersRequest request;
  request.set_room_id(room_.get_state().room_id());
  const auto reply = co_await context_.relay.call<pb::ConnectedMembers>(target->node_id(), request,
                                                                        kPrimaryStatusTimeout);
  const auto is_missing = [&](uint32_t join_sequence) {
    return std::ranges::count(reply->join_sequences(), join_sequence) == 0;
  };
  target_lacks_session_ =
      reply && std::ranges::any_of(room_.list_connected_members().join_sequences(), is_missing);
}

}  // namespace cuckoo::mixer
