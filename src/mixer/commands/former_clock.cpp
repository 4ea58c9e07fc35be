#include "mixer/commands/former_clock.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/text.h"
#include "mixer/commands/capture_windows.h"
#include "mixer/commands/former_instances.h"
#include "protocol/instance_hash.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {

void record_clock_skip(pb::RoomRecord& record, Tick passed_tick, Tick skip_tick) {
  record.set_last_skip_tick(skip_tick);
  record.set_take_skipped_tick_count(record.take_skipped_tick_count() + skip_tick - passed_tick);
  // By instance id and instance hash.
  std::map<std::pair<uint64_t, uint64_t>, Tick> end_ticks;
  const auto add_run = [&](uint64_t instance_id, uint64_t instance_hash, Tick end_tick) {
    if (instance_id == 0 || end_tick <= passed_tick) return;
    Tick& latest_tick = end_ticks[{instance_id, instance_hash}];
    latest_tick = std::max(latest_tick, end_tick);
  };
  for (const auto& run : record.former_clock_runs())
    add_run(run.instance_id(), run.instance_hash(), run.end_tick());
  for (const auto& capture : record.unsettled_captures()) {
    add_run(capture.instance_id(), capture.instance_hash(),
            capture.has_song_end_tick() ? capture.song_end_tick()
                                        : passed_tick + protocol::kMaxFrameIndex);
  }
  for (const pb::TakeDescription& take : record.open_takes()) {
    for (const pb::Participant& participant : take.participants()) {
      const uint64_t instance_id = get_current_instance_id(record, participant.user_id());
      if (take.is_sealing() || !has_declaration(participant, instance_id)) continue;
      add_run(instance_id, protocol::hash_instance(participant.user_id(), instance_id),
              get_latest_song_end_tick(take));
    }
  }
  const pb::Segment& segment = *record.state().segments().rbegin();
  record.clear_former_clock_runs();
  for (const auto& [instance, end_tick] : end_ticks) {
    pb::RoomRecord::FormerClockRun& run = *record.add_former_clock_runs();
    run.set_instance_id(instance.first);
    run.set_instance_hash(instance.second);
    run.set_end_tick(skip_tick + (end_tick - passed_tick));
    run.set_settled_sequence(segment.sequence() + (segment.take_number() != 0 ? 1 : 0));
  }
}

void FormerClockGuard::record_request(const pb::RoomRecord& record, const std::string& user_id) {
  for (const auto& run : record.former_clock_runs()) {
    if (protocol::is_instance_of_user(run, user_id)) returned_hashes_.insert(run.instance_hash());
  }
}

Result<pb::RoomEvent> FormerClockGuard::check_decision(const pb::RoomRecord& record,
                                                       const RoomSnapshot& snapshot,
                                                       Tick current_tick,
                                                       Result<pb::RoomEvent> decision) const {
  if (!decision || decision->sequence() != 0) return decision;
  const std::string& user_id = decision->command().user_id();
  const pb::Member* member = protocol::find_member(record.state(), user_id);
  RoomSnapshot::Seat seat;
  if (member != nullptr &&
      snapshot.seats.at(member->seat_index()).join_sequence == member->join_sequence())
    seat = snapshot.seats.at(member->seat_index());
  for (const auto& run : record.former_clock_runs()) {
    if (current_tick >= run.end_tick() || !protocol::is_instance_of_user(run, user_id)) continue;
    const bool is_current = run.instance_id() == get_current_instance_id(record, user_id);
    if (is_current && seat.silence && seat.settled_sequence >= run.settled_sequence()) continue;
    if (is_current && !seat.silence && !returned_hashes_.contains(run.instance_hash())) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("the room lost its clock, and user {} may be singing offline; retry "
                               "once that user has returned, or in at most {} s",
                               quote_text(user_id),
                               (run.end_tick() - current_tick) * kFrameDuration / 1s + 1)};
    }
    decision->set_is_capture_position_unknown(true);
  }
  return decision;
}

}  // namespace cuckoo::mixer
