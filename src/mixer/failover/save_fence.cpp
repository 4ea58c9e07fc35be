// How RoomController keeps a mixer that may have been replaced from saving frames. Its capture
// windows would lack the successor's mutes, removals and joins.
#include "cluster/keys.h"
#include "mixer/room_controller.h"

namespace cuckoo::mixer {
namespace {

/// After a partition, the connections to etcd and to other mixers can return this much later than
/// those to the stores.
constexpr Duration kReconnectionTime = 3s;
constexpr Duration kPeerReplyTimeout = 200ms;
constexpr Duration kReplacementCheckInterval = 500ms;

}  // namespace

void RoomController::update_save_fence(bool is_store_writable) {
  const Time now = context_.environment.scheduler.now();
  const bool has_etcd = context_.directory.is_connected();
  const bool has_lost_mixer = snapshot_.lost_mixer_ids != decltype(snapshot_.lost_mixer_ids){};
  // With etcd down, a room must still save after the crash of one mixer.
  if (!has_etcd && (has_lost_all_standbys() || context_.peers.is_isolated() ||
                    (has_lost_mixer && !is_store_writable))) {
    if (!std::exchange(last_cut_off_time_, now)) room_.set_saving_fenced(true);
  } else if (last_cut_off_time_ && !is_primary()) {
    end_save_fence();
  } else if (last_cut_off_time_) {
    if (has_etcd || now - *last_cut_off_time_ > kReconnectionTime) try_end_save_fence();
  } else if (has_etcd && has_lost_mixer && has_member_in_outage() &&
             now >= next_replacement_check_time_) {
    // That member may be following the lost mixer.
    next_replacement_check_time_ = now + kReplacementCheckInterval;
    check_replacement();
  }
}

void RoomController::end_save_fence() {
  last_cut_off_time_.reset();
  room_.set_saving_fenced(false);
}

Detached RoomController::try_end_save_fence() {
  if (std::exchange(is_checking_save_fence_, true)) co_return;
  const auto self = shared_from_this();
  const std::optional<Time> cut_off_time = last_cut_off_time_;
  Future<bool> check =
      context_.directory.is_connected() ? check_record_in_etcd() : check_record_with_peers();
  const bool is_current = co_await check;
  is_checking_save_fence_ = false;
  if (is_current && !is_removed_ && last_cut_off_time_ == cut_off_time) end_save_fence();
}

Future<bool> RoomController::check_record_in_etcd() {
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(get_state().room_id()));
  pb::RoomRecord stored;
  if (!entry || !stored.ParseFromString(entry->value)) co_return false;
  // Later events of this mixer's own epoch are those that it is about to announce.
  const bool is_own =
      stored.state().placement().epoch() == epoch_ && get_state().placement().epoch() == epoch_;
  co_return is_own || stored.state().sequence() <= get_state().sequence();
}

Future<bool> RoomController::check_record_with_peers() {
  pb::RoomClockRequest request;
  request.set_room_id(get_state().room_id());
  std::vector<Future<Result<pb::RoomClock>>> replies;
  for (const pb::MixerEndpoint& endpoint : get_state().placement().mixers()) {
    if (endpoint.id() == get_own_id()) continue;
    replies.push_back(
        context_.relay.call<pb::RoomClock>(endpoint.node_id(), request, kPeerReplyTimeout));
  }
  bool has_reply = false;
  for (auto& reply : replies) {
    const Result<pb::RoomClock> clock = co_await reply;
    if (clock && clock->sequence() > get_state().sequence()) co_return false;
    has_reply |= static_cast<bool>(clock);
  }
  co_return has_reply;
}

}  // namespace cuckoo::mixer
