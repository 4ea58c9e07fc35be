// What RoomController does when etcd has lost the room's record.
#include "base/log.h"
#include "cluster/keys.h"
#include "mixer/commands/command_rules.h"
#include "mixer/room_controller.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kLostTakeSealInterval = 1s;

Detached seal_lost_take(MixerContext& context, pb::TakeDescription take) {
  while (true) {
    const Status status = co_await context.take_writer.seal_take(take);
    if (status) co_return;
    log_warning("sealing take {} of a lost room failed and will be retried: {}",
                format_take_id({take.room_id(), take.number()}), status.error().message);
    co_await context.environment.scheduler.sleep_for(kLostTakeSealInterval);
  }
}

}  // namespace

Detached RoomController::check_record_deletion() {
  const auto self = shared_from_this();
  const auto entry = co_await context_.environment.key_value_store.get(
      cluster::get_room_key(get_state().room_id()));
  if (!is_removed_ && entry && entry->revision == 0) reload_record();
}

// Only the mixers still have the takes' timelines, participants and capture windows, without which
// no late upload is accepted. If the room instead closed under a newer primary, the stores keep
// that one's descriptions.
void RoomController::on_record_deleted() {
  pb::RoomRecord record = log_->get_record();
  if (record.state().take_number() != 0) {
    pb::RoomEvent stop = make_mixer_event(pb::COMMAND_STOP);
    schedule_event(record.state(), get_tick_at(get_room_time()), stop);
    append_event(record, stop);
    pb::TakeDescription& take = *record.mutable_open_takes()->rbegin();
    take.set_is_interrupted(true);
    // This mixer may have been suspended while the room went on with another.
    if (take.song().frame_count() == 0 && !has_connected_member()) {
      for (const RoomSnapshot::Seat& seat : snapshot_.seats) {
        if (!seat.silence) continue;
        take.set_abandoned_tick(
            std::max(take.abandoned_tick(), get_tick_at(snapshot_time_ - *seat.silence)));
      }
    }
  }
  for (const pb::TakeDescription& take : record.open_takes())
    seal_lost_take(context_, take_links_.describe_take(timeouts_.describe_take(take)));
  remove_room();
}

}  // namespace cuckoo::mixer
