#include "mixer/room/take_sealer.h"

#include "base/log.h"
#include "mixer/commands/command_rules.h"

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

Future<bool> finish_take(std::weak_ptr<HostedRoom> room, uint32_t number) {
  if (room.expired()) co_return false;
  Proposal proposal = [number](const pb::RoomRecord& record) -> Result<pb::RoomEvent> {
    if (find_open_take(record, number) == nullptr)
      return Error{ErrorCode::kConflict, "the take is already finished"};
    pb::RoomEvent event = make_mixer_event(pb::COMMAND_FINISH_TAKE);
    event.mutable_command()->set_take_number(number);
    return event;
  };
  // The log owns the promise that this coroutine waits on, so owning the room would form a cycle.
  auto outcome = room.lock()->get_log().propose_event(std::move(proposal));
  const Result<pb::RoomEvent> event = co_await outcome;
  co_return static_cast<bool>(event);
}

}  // namespace

void TakeSealer::start_seals() {
  for (const pb::TakeDescription& take : room_.get_record().open_takes()) {
    if (take.is_sealing() && sealing_take_numbers_.insert(take.number()).second)
      seal_take(take_links_.describe_take(timeouts_.describe_take(take)));
  }
}

Detached TakeSealer::seal_take(pb::TakeDescription take) {
  const std::weak_ptr<HostedRoom> room = room_.weak_from_this();
  const Status status = co_await context_.take_writer.seal_take(take);
  if (room.expired()) co_return;
  if (status) {
    // If this fails, the take stays open and is sealed again, which changes nothing.
    Future<> finish = context_.background_writes.run_write(
        BackgroundWrites::Kind::kTakeFinish, std::bind_front(finish_take, room, take.number()));
    co_await finish;
  } else {
    log_warning("sealing take {} failed and will be retried: {}",
                format_take_id({take.room_id(), take.number()}), status.error().message);
    ++failed_seal_count_;
    co_await context_.environment.scheduler.sleep_for(1s);
    if (!room.expired()) --failed_seal_count_;
  }
  if (!room.expired()) sealing_take_numbers_.erase(take.number());
}

bool TakeSealer::are_seals_running() const {
  return failed_seal_count_ == 0 &&
         std::ranges::all_of(room_.get_record().open_takes(), [this](const auto& take) {
           return !take.is_sealing() || sealing_take_numbers_.contains(take.number());
         });
}

// Only the mixers still have the takes' timelines, participants and capture windows, without which
// no late upload is accepted. If the room instead closed under a newer primary, the stores keep
// that one's descriptions.
void TakeSealer::seal_lost_takes() {
  pb::RoomRecord record = room_.get_record();
  if (record.state().take_number() != 0) {
    pb::RoomEvent stop = make_mixer_event(pb::COMMAND_STOP);
    schedule_event(record.state(), get_tick_at(room_.get_room_time()), stop);
    append_event(record, stop);
    pb::TakeDescription& take = *record.mutable_open_takes()->rbegin();
    take.set_is_interrupted(true);
    // This mixer may have been suspended while the room went on with another.
    if (take.song().frame_count() == 0 && !room_.has_connected_member()) {
      for (const RoomSnapshot::Seat& seat : room_.get_snapshot().seats) {
        if (!seat.silence) continue;
        take.set_abandoned_tick(std::max(take.abandoned_tick(),
                                         get_tick_at(room_.get_snapshot_time() - *seat.silence)));
      }
    }
  }
  for (const pb::TakeDescription& take : record.open_takes())
    seal_lost_take(context_, take_links_.describe_take(timeouts_.describe_take(take)));
}

}  // namespace cuckoo::mixer
