#include "mixer/room/record_deleter.h"

#include "cluster/keys.h"

namespace cuckoo::mixer {
namespace {

/// Time for the members of a closed room to receive its last events.
constexpr Duration kCloseLinger = 1500ms;
/// A successor that this mixer does not hear can close the room without telling it.
constexpr Duration kDeletionCheckInterval = 5s;

}  // namespace

void RecordDeleter::monitor_record() {
  const bool has_lost_mixer = room_.get_snapshot().count_lost_mixers() > 0;
  mixer_loss_time_ = has_lost_mixer ? mixer_loss_time_ + kMaintenanceInterval : Duration();
  if (mixer_loss_time_ < kDeletionCheckInterval || !context_.directory.is_connected()) return;
  mixer_loss_time_ = {};
  check_record_deletion();
}

void RecordDeleter::delete_record_when_due() {
  closed_time_ += kMaintenanceInterval;
  if (room_.get_log().is_idle() && (closed_time_ >= kCloseLinger || !room_.has_connected_member()))
    delete_room();
}

Detached RecordDeleter::check_record_deletion() {
  const auto self = room_.shared_from_this();
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(room_.get_state().room_id()));
  if (!room_.is_removed() && entry && entry->revision == 0) room_.get_log().reclaim_record();
}

Detached RecordDeleter::delete_room() {
  const auto self = room_.shared_from_this();
  const Status status = co_await room_.get_log().delete_record(context_.closed_room_lease);
  if (!status) co_return;
  replicator_.sync_deletion();
  room_.remove_room();
}

}  // namespace cuckoo::mixer
