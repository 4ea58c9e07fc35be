#include "harness/checker/room_checks.h"
#include "protocol/room.pb.h"

namespace cuckoo::checker {
namespace {

using history::SegmentRecord;

constexpr Duration kMaxAnnouncementLead = 1s;

Stamp get_stamp_in(const SegmentRecord& segment, Tick tick) {
  Stamp stamp = segment.first_stamp;
  stamp.frame_index += tick - segment.start_tick;
  return stamp;
}

/// Returns the harness's command that has sequence number `sequence`, or nullptr.
const history::CommandRecord* find_command(const RoomView& room, uint32_t sequence) {
  const auto event = room.events.find(sequence);
  if (event == room.events.end()) return nullptr;
  const auto command = room.commands.find(event->second.command_id);
  return command == room.commands.end() ? nullptr : command->second;
}

bool is_commanded(const RoomView& room, uint32_t sequence) {
  if (!room.segments.contains(sequence)) return false;
  const auto event = room.events.find(sequence);
  if (event == room.events.end() || find_command(room, sequence) != nullptr) return true;
  // The servers stop a room whose members are all out of reach.
  const Period before(event->second.time - 60s, event->second.time);
  return event->second.command_kind == pb::COMMAND_STOP &&
         std::ranges::all_of(room.clients, [&](const ClientView& client) {
           return client.is_disconnected(before) || client.presence.end < before.end;
         });
}

void check_monotonic(RoomView& room, const ClientView& client) {
  const history::PlayoutRecord* previous = nullptr;
  for (const history::PlayoutRecord& playout : client.records.playouts) {
    if (previous != nullptr) {
      room.add_cases(Check::kMonotonic);
      if (playout.stamp <= previous->stamp) {
        room.add_violation(Check::kMonotonic, playout.time, &client, "tick {} plays {} after {}",
                           playout.tick, format_stamp(playout.stamp),
                           format_stamp(previous->stamp));
      } else if (playout.stamp.segment != previous->stamp.segment &&
                 !is_commanded(room, playout.stamp.segment)) {
        room.add_violation(Check::kMonotonic, playout.time, &client,
                           "tick {} enters segment {}, which no command started", playout.tick,
                           playout.stamp.segment);
      }
    }
    previous = &playout;
  }
}

/// Whether the client's downlink was intact for long enough before `time` to carry an announcement.
bool could_be_notified(const ClientView& client, const SegmentRecord& segment, Duration time) {
  constexpr Tick kLeadTicks = kMaxAnnouncementLead / kFrameDuration;
  size_t scripted_count = 0;
  for (Tick age = 1; age <= kLeadTicks; ++age) {
    // An outage that prevents the handshake leaves no record of dropped mixes.
    const Duration tick_time = time - age * kFrameDuration;
    const bool is_scripted =
        client.get_records(segment.start_tick - age).is_downlink_scripted ||
        client.has_event(history::ClientEventKind::kOutage, {tick_time, tick_time});
    scripted_count += is_scripted ? 1 : 0;
  }
  return client.presence.contains(time - kMaxAnnouncementLead) && client.presence.contains(time) &&
         scripted_count < 5;
}

void check_announcement(RoomView& room, const SegmentRecord& segment) {
  const uint32_t sequence = segment.first_stamp.segment;
  const Duration start_time = room.clock.get_true_time(get_tick_start(segment.start_tick));
  const Duration lead = start_time - segment.time;
  const bool is_late =
      lead <= 0s && std::ranges::any_of(room.clients, [&](const ClientView& client) {
        return could_be_notified(client, segment, start_time);
      });
  if (is_late || lead > kMaxAnnouncementLead) {
    const history::CommandRecord* command = find_command(room, sequence);
    const bool is_inherited =
        command != nullptr && std::ranges::any_of(room.failovers, [&](const Failover& failover) {
          return failover.takeover_time > command->request.interval.start &&
                 failover.takeover_time < segment.time;
        });
    room.add_violation(Check::kSeekPosition, segment.time, nullptr,
                       "segment {} was first announced {:.0f} ms ahead of its tick {}{}", sequence,
                       to_milliseconds(lead), segment.start_tick,
                       is_inherited ? " (the primary changed after its command was sent)" : "");
  }
}

/// Replays the commands to find the position that each segment should leave and enter.
void check_positions(RoomView& room) {
  std::optional<uint32_t> resume_frame_index;
  const SegmentRecord* previous = nullptr;
  uint32_t previous_sequence = 0;
  for (const auto& [sequence, event] : room.events) {
    if (std::exchange(previous_sequence, sequence) + 1 != sequence) {
      resume_frame_index.reset();
      previous = nullptr;
    }
    const history::CommandRecord* command = find_command(room, sequence);
    if (event.command_kind == pb::COMMAND_SEEK) {
      resume_frame_index = command != nullptr ? std::optional(command->frame_index) : std::nullopt;
    } else if (event.command_kind == pb::COMMAND_STOP ||
               event.command_kind == pb::COMMAND_SET_SONG) {
      resume_frame_index = 0;
    }
    const auto entry = room.segments.find(sequence);
    if (entry == room.segments.end()) continue;
    const SegmentRecord& segment = entry->second;
    room.add_cases(Check::kSeekPosition);
    if (room.clock.has_samples()) check_announcement(room, segment);
    const uint32_t expected_index = resume_frame_index.value_or(segment.first_stamp.frame_index);
    if (segment.first_stamp.is_recorded() && segment.first_stamp.frame_index != expected_index) {
      room.add_violation(Check::kSeekPosition, segment.time, nullptr,
                         "segment {} enters frame {}, not {}", sequence,
                         segment.first_stamp.frame_index, expected_index);
    }
    if (previous != nullptr &&
        (segment.start_tick < previous->start_tick ||
         (previous->first_stamp.is_recorded() &&
          segment.left_frame_index != get_stamp_in(*previous, segment.start_tick).frame_index))) {
      room.add_violation(Check::kSeekPosition, segment.time, nullptr,
                         "segment {} leaves frame {} at tick {}, where the song is at {}", sequence,
                         segment.left_frame_index, segment.start_tick,
                         format_stamp(get_stamp_in(*previous, segment.start_tick)));
    }
    if (event.command_kind == pb::COMMAND_PAUSE) resume_frame_index = segment.left_frame_index;
    previous = &segment;
  }
}

/// A client may be on an older segment only until the announcement has passed through its device.
void check_client_stamp(RoomView& room, const ClientView& client, Tick tick, Stamp stamp,
                        Duration time, std::string_view action) {
  const SegmentRecord* segment = room.find_segment_at(tick);
  if (segment == nullptr || get_stamp_in(*segment, tick) == stamp) return;
  const auto notification =
      std::ranges::find_if(client.records.segments, [&](const SegmentRecord& known) {
        return known.first_stamp.segment >= segment->first_stamp.segment;
      });
  const bool was_notified_in_time =
      notification != client.records.segments.end() &&
      notification->time + 2 * kFrameDuration + client.records.description.output_latency < time;
  const auto older = room.segments.find(stamp.segment);
  if (was_notified_in_time || older == room.segments.end() || older->second.start_tick > tick ||
      get_stamp_in(older->second, tick) != stamp) {
    room.add_violation(Check::kSeekPosition, time, &client, "{} tick {} at {}, not at {}", action,
                       tick, format_stamp(stamp), format_stamp(get_stamp_in(*segment, tick)));
  }
}

void check_mix_stamps(RoomView& room, const ClientView& client) {
  uint64_t highest_epoch = 0;
  for (const history::MixRecord& mix : client.records.mixes) {
    if (!mix.is_backup) highest_epoch = std::max(highest_epoch, get_epoch(mix));
    // Clients discard the frames of a deposed primary and of its standbys.
    if (mix.is_backup ? mix.epoch_counter < highest_epoch >> 32 : get_epoch(mix) < highest_epoch)
      continue;
    const SegmentRecord* segment = room.find_segment_at(mix.tick);
    if (segment == nullptr || get_stamp_in(*segment, mix.tick) == mix.stamp) continue;
    if (!room.segments.contains(mix.stamp.segment) &&
        (mix.delivery != history::DeliveryStatus::kDelivered ||
         !client.presence.contains(mix.departure_time + 1s))) {
      continue;
    }
    room.add_violation(Check::kSeekPosition, mix.departure_time, &client,
                       "{} mixed tick {} at {}, not at {}", get_node_id(room.records, mix.mixer_id),
                       mix.tick, format_stamp(mix.stamp),
                       format_stamp(get_stamp_in(*segment, mix.tick)));
  }
}

void check_client_segments(RoomView& room, const ClientView& client) {
  for (const SegmentRecord& segment : client.records.segments) {
    const SegmentRecord& first = room.segments.at(segment.first_stamp.segment);
    if (std::tie(segment.start_tick, segment.first_stamp, segment.left_frame_index) !=
        std::tie(first.start_tick, first.first_stamp, first.left_frame_index)) {
      room.add_violation(Check::kSeekPosition, segment.time, &client,
                         "was told of {} at tick {}, but {} at tick {} was announced before",
                         format_stamp(segment.first_stamp), segment.start_tick,
                         format_stamp(first.first_stamp), first.start_tick);
    }
  }
  for (const history::CaptureRecord& capture : client.records.captures) {
    check_client_stamp(room, client, capture.tick, capture.stamp, capture.time, "captured");
  }
  for (const history::PlayoutRecord& playout : client.records.playouts) {
    check_client_stamp(room, client, playout.tick, playout.stamp, playout.time, "played");
  }
  check_mix_stamps(room, client);
}

}  // namespace

void check_timeline(RoomView& room) {
  check_positions(room);
  for (const ClientView& client : room.clients) {
    check_monotonic(room, client);
    check_client_segments(room, client);
  }
}

}  // namespace cuckoo::checker
