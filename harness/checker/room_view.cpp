#include "harness/checker/room_view.h"

#include <ranges>

namespace cuckoo::checker {
namespace {

template <typename Record>
void keep_earliest(std::map<uint32_t, Record>& records, uint32_t sequence, const Record& record) {
  Record& kept = records.try_emplace(sequence, record).first->second;
  if (record.time < kept.time) kept = record;
}

}  // namespace

std::string format_stamp(Stamp stamp) {
  return fmt::format("(take {}, segment {}, frame {})", stamp.take_number, stamp.segment,
                     stamp.frame_index);
}

RoomView::RoomView(const history::RoomHistory& room, const history::RunHistory& run_history,
                   Summary& destination)
    : records(room),
      run(run_history),
      summary(destination),
      group(destination.groups[room.group_name]),
      clock(room.clock_samples),
      failovers(find_failovers(room, run_history)) {
  for (const history::ClientHistory& client : room.clients) {
    clients.emplace_back(client, run, clock);
    for (const history::SegmentRecord& segment : client.segments) {
      keep_earliest(segments, segment.first_stamp.segment, segment);
    }
    for (const history::EventRecord& event : client.events) {
      if (!event.is_snapshot) keep_earliest(events, event.sequence, event);
    }
  }
  for (const history::CommandRecord& command : room.commands) commands[command.id] = &command;
}

const history::SegmentRecord* RoomView::find_segment_at(Tick tick) const {
  const auto entry = std::find_if(segments.rbegin(), segments.rend(), [&](const auto& candidate) {
    return candidate.second.start_tick <= tick;
  });
  return entry == segments.rend() ? nullptr : &entry->second;
}

Duration RoomView::get_due_time(const ClientView& client, const history::MixRecord& mix) const {
  const TickRecords& earlier = client.get_records(mix.tick - 1);
  const bool is_other =
      earlier.other_mix != nullptr && get_epoch(*earlier.other_mix) == get_epoch(mix);
  const history::MixRecord* previous = is_other ? earlier.other_mix : earlier.mix;
  const bool is_announced = previous != nullptr && get_epoch(*previous) == get_epoch(mix);
  return clock.get_true_time(
      get_tick_end(mix.tick) + (is_announced ? previous->next_deadline : mix.deadline),
      mix.mixer_id);
}

bool RoomView::has_disconnected_client(Period period) const {
  return std::ranges::any_of(
      clients, [&](const ClientView& client) { return client.is_disconnected(period); });
}

void RoomView::add_formatted_violation(Check check, Duration time, const ClientView* client,
                                       fmt::string_view format, fmt::format_args arguments) {
  summary.get_check(check).add_violation(history::to_timestamp(time), [&] {
    return fmt::format("room {} ({}){}: {}", records.room_index, format_room_id(records.room_id),
                       client == nullptr ? "" : ", client " + client->records.description.name,
                       fmt::vformat(format, arguments));
  });
}

}  // namespace cuckoo::checker
