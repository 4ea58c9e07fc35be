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
  if (!room_.get_log().is_idle() || (closed_time_ < kCloseLinger && room_.has_connected_member()) ||
      std::exchange(is_deletion_queued_, true))
    return;
  context_.background_writes.run_write(
      BackgroundWrites::Kind::kRoomDeletion,
      [this, weak_room = room_.weak_from_this(), sequence = room_.get_state().sequence()] {
        const auto room = weak_room.lock();
        if (!room) return make_ready_future(false);
        is_deletion_queued_ = false;
        // After another event, such as a removal, the room can have capture windows to save.
        const bool is_unchanged = room_.get_state().sequence() == sequence;
        return is_unchanged && !room_.is_removed() ? delete_room() : make_ready_future(false);
      });
}

Detached RecordDeleter::check_record_deletion() {
  const auto self = room_.shared_from_this();
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(room_.get_state().room_id()));
  if (!room_.is_removed() && entry && entry->revision == 0) room_.get_log().reclaim_record();
}

Future<bool> RecordDeleter::delete_room() {
  const auto self = room_.shared_from_this();
  const Status status = co_await room_.get_log().delete_record(context_.closed_room_lease);
  if (!status) co_return false;
  replicator_.sync_deletion();
  room_.remove_room();
  co_return true;
}

}  // namespace cuckoo::mixer
