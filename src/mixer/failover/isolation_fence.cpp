#include "mixer/failover/isolation_fence.h"

#include "cluster/keys.h"
#include "mixer/failover/round_timing.h"

namespace cuckoo::mixer {
namespace {

/// Time for a mixer that was isolated to read the room's record.
constexpr Duration kFenceDuration = 2 * kBeaconTimeout;

}  // namespace

void IsolationFence::update_fence() {
  const bool was_fenced = remaining_fence_time_ > Duration();
  if ((was_fenced || !room_.has_connected_member()) && context_.peers.is_isolated()) {
    remaining_fence_time_ = kFenceDuration;
  } else if (was_fenced) {
    remaining_fence_time_ -= kMaintenanceInterval;
  }
  if (was_fenced != (remaining_fence_time_ > Duration()))
    room_.get_handle().set_fenced(!was_fenced);
}

Future<Status> IsolationFence::check_replacement() {
  if (room_.is_removed() || !room_.is_primary() || !room_.is_established()) co_return Status();
  const auto self = room_.shared_from_this();
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(room_.get_state().room_id()));
  if (!entry) co_return entry.error();
  pb::RoomRecord stored;
  if (room_.is_removed() || !stored.ParseFromString(entry->value)) co_return Status();
  // A record that is gone may have been closed by a later primary.
  if (entry->revision == 0 || stored.state().placement().epoch() > room_.get_epoch()) {
    room_.get_log().reclaim_record();
  } else if (stored.state().placement().epoch() == room_.get_epoch() &&
             std::exchange(remaining_fence_time_, {}) > Duration()) {
    room_.get_handle().set_fenced(false);
  }
  co_return Status();
}

}  // namespace cuckoo::mixer
