#include "harness/history/recorder.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/datagram.h"
#include "harness/history/codec.h"
#include "harness/history/speaker_probe.h"
#include "protocol/packet_type.h"

namespace cuckoo::history {
namespace {

constexpr Duration kClockSamplePeriod = 200ms;

template <typename T>
uint32_t get_error_code(const Result<T>& outcome) {
  return outcome ? 0 : static_cast<uint32_t>(outcome.error().code);
}

TakeHistory& find_or_add_take(RoomHistory& room, uint32_t take_number) {
  const auto take = std::ranges::find(room.takes, take_number, &TakeHistory::number);
  return take != room.takes.end() ? *take : room.takes.emplace_back(TakeHistory{take_number});
}

SegmentRecord make_segment_record(Duration now, const pb::Segment& segment, bool is_from_snapshot) {
  return {to_timestamp(now),
          is_from_snapshot,
          segment.start_tick(),
          {segment.sequence(), segment.start_frame_index(), segment.take_number()},
          segment.left_frame_index()};
}

void record_placement(RoomHistory& room, Duration now, uint32_t sequence,
                      const pb::Placement& placement) {
  PlacementRecord record{to_timestamp(now), sequence};
  for (const pb::MixerEndpoint& mixer : placement.mixers()) {
    room.mixer_nodes[mixer.id()] = mixer.node_id();
    for (const std::string& text : mixer.media_addresses()) {
      if (const auto address = parse_socket_address(text))
        room.mixer_ports[mixer.id()] = address->port;
    }
    record.mixer_ids.push_back(mixer.id());
  }
  if (room.placements.empty() || sequence > room.placements.back().sequence) {
    room.placements.push_back(std::move(record));
  }
}

/// Adds the last row of `table` and the memory after it, where the next row usually goes.
template <typename Record>
void add_table_end(WorkingSet& working_set, const Table<Record>& table) {
  if (!table.empty()) working_set.add_bytes(&table.back(), 2 * sizeof(Record));
}

}  // namespace

PacketId read_packet_id(ByteSpan datagram) {
  constexpr size_t kMediaHeaderBytes = 9;
  const protocol::PacketType type = protocol::get_packet_type(datagram);
  PacketId packet_id = 0;
  if ((type == protocol::PacketType::kUplink || type == protocol::PacketType::kDownlink) &&
      datagram.size() >= kMediaHeaderBytes + sizeof packet_id) {
    std::memcpy(&packet_id, &datagram[kMediaHeaderBytes], sizeof packet_id);
  }
  return packet_id;
}

void record_admission(RoomHistory& room, Duration send_time, Duration now,
                      const Result<RoomId>& outcome) {
  room.admission = {{to_timestamp(send_time), to_timestamp(now)}, get_error_code(outcome)};
  if (outcome) room.room_id = *outcome;
}

size_t record_command(RoomHistory& room, Duration now, const pb::Command& command) {
  room.commands.push_back(
      {command.id(),
       static_cast<uint32_t>(command.kind()),
       command.frame_index(),
       {{to_timestamp(now)}, static_cast<uint32_t>(ErrorCode::kUnknownOutcome)}});
  return room.commands.size() - 1;
}

void record_command_outcome(RoomHistory& room, size_t command_index, Duration now,
                            const Result<pb::RoomEvent>& outcome) {
  CommandRecord& command = room.commands.at(command_index);
  command.request.interval.end = to_timestamp(now);
  command.request.error_code = get_error_code(outcome);
  if (outcome) command.sequence = outcome->sequence();
}

void record_take_finished(RoomHistory& room, uint32_t take_number, Duration now) {
  TakeHistory& take = find_or_add_take(room, take_number);
  take.finish_time = std::min(take.finish_time, to_timestamp(now));
}

void record_take_read(RoomHistory& room, uint32_t take_number, Result<TakeContent> content) {
  TakeHistory& take = find_or_add_take(room, take_number);
  if (!content) return take.read_errors.push_back(content.error().message);
  if (content->revision > take.content.revision && !take.read_hashes.empty()) {
    take.older_revisions.push_back(std::exchange(take.content, {}));
    take.read_hashes.clear();
  }
  const uint32_t hash = hash_payload(as_byte_span(encode_value(*content)));
  if (content->revision >= take.content.revision) take.read_hashes.push_back(hash);
  if (content->revision >= take.content.revision && take.read_hashes.size() == 1) {
    take.content = std::move(*content);
  } else if (hash != take.read_hashes.front()) {
    take.older_revisions.push_back(std::move(*content));
  }
}

void record_newest_revision(RoomHistory& room, uint32_t take_number, Duration send_time,
                            Duration now, uint32_t revision) {
  find_or_add_take(room, take_number)
      .newest_revisions.push_back({{to_timestamp(send_time), to_timestamp(now)}, revision});
}

ClientRecorder::ClientRecorder(RoomHistory& room, ClientDescription description, Duration now)
    : room_(room), client_(room.clients.emplace_back()) {
  client_.description = std::move(description);
  client_.start_time = to_timestamp(now);
  if (client_.description.has_audio_path)
    speaker_probe_ = std::make_unique<SpeakerProbe>(room_, client_);
}

ClientRecorder::~ClientRecorder() = default;

void ClientRecorder::record_join(Duration now, const pb::RoomState& state, const pb::Member& self) {
  seat_index_ = static_cast<uint8_t>(self.seat_index());
  client_.joins.push_back({to_timestamp(now), self.id(), self.join_sequence(), seat_index_});
  client_.events.push_back({to_timestamp(now), state.sequence(), true});
  for (const pb::Segment& segment : state.segments()) {
    client_.segments.push_back(make_segment_record(now, segment, true));
  }
  record_placement(room_, now, state.sequence(), state.placement());
}

void ClientRecorder::record_event(Duration now, const pb::RoomEvent& event) {
  const pb::Command& command = event.command();
  client_.events.push_back({to_timestamp(now), event.sequence(), false, command.id(),
                            static_cast<uint32_t>(command.kind()),
                            hash_payload(as_byte_span(event.SerializeAsString()))});
  if (event.has_segment()) {
    client_.segments.push_back(make_segment_record(now, event.segment(), false));
  }
  if (event.has_placement()) record_placement(room_, now, event.sequence(), event.placement());
  if (command.kind() == pb::COMMAND_FINISH_TAKE) {
    record_take_finished(room_, command.take_number(), now);
  }
}

void ClientRecorder::record_capture(const session::CapturedFrame& frame, Duration microphone_time,
                                    bool is_voiced) {
  client_.captures.push_back({frame.tick, frame.stamp, to_timestamp(microphone_time),
                              hash_payload(frame.payload), seat_index_, is_voiced,
                              !frame.reduced_payload.empty()});
}

void ClientRecorder::record_mix(const session::MixFrame& frame, Duration departure_time,
                                DeliveryStatus delivery) {
  client_.mixes.push_back({.tick = frame.tick,
                           .stamp = frame.stamp,
                           .departure_time = to_timestamp(departure_time),
                           .epoch_counter = static_cast<uint32_t>(frame.epoch >> 32),
                           .mixer_id = static_cast<uint32_t>(frame.epoch),
                           .deadline = to_timestamp(frame.deadline),
                           .next_deadline = to_timestamp(frame.next_deadline),
                           .payload_size = static_cast<uint16_t>(frame.payload.size()),
                           .delay_samples = static_cast<int16_t>(frame.delay_samples),
                           .opus_toc = frame.payload.empty() ? uint8_t{0} : frame.payload[0],
                           .mixed_seats = frame.mixed_seats,
                           .concealed_seats = frame.concealed_seats,
                           .is_repair = frame.is_repair || frame.is_relayed,
                           .is_backup = frame.is_backup,
                           .delivery = delivery,
                           .packet_id = downlink_packet_id_});
  if (client_.description.has_audio_path) {
    client_.mix_payloads.emplace_back(frame.payload.begin(), frame.payload.end());
  }
}

void ClientRecorder::record_clock_sample(uint32_t mixer_id, RoomTime room_time,
                                         Duration departure_time) {
  const Duration since_origin = room_time.time_since_epoch();
  const ClockRecord sample{mixer_id, since_origin.count(), to_timestamp(departure_time),
                           downlink_packet_id_};
  if (!room_.clock_samples.empty()) {
    ClockRecord& last = room_.clock_samples.back();
    const Duration last_since_origin(last.room_time_ns);
    if (last.mixer_id == mixer_id &&
        last_since_origin / kClockSamplePeriod == since_origin / kClockSamplePeriod) {
      if (departure_time - since_origin < last.departure_time - last_since_origin) last = sample;
      return;
    }
  }
  room_.clock_samples.push_back(sample);
}

void ClientRecorder::record_round_trip(uint32_t mixer_id, Duration request_time, Duration hold_time,
                                       Duration departure_time) {
  // The reply has crossed the emulated downlink, so a few frames have followed its request.
  const auto end = client_.uplinks.rbegin() + std::min<ptrdiff_t>(std::ssize(client_.uplinks), 8);
  const auto request = std::find_if(client_.uplinks.rbegin(), end, [&](const UplinkRecord& uplink) {
    return uplink.mixer_id == mixer_id && std::chrono::abs(uplink.send_time - request_time) < 100us;
  });
  if (request == end || request->delivery != DeliveryStatus::kDelivered) return;
  const auto round_trip_us = static_cast<uint32_t>(
      std::max<Duration>(0s, departure_time - hold_time - request->arrival_time) / 1us);
  uint32_t& least = room_.network_round_trips_us.try_emplace(mixer_id, UINT32_MAX).first->second;
  least = std::min(least, round_trip_us);
}

void ClientRecorder::record_playout(const PlayoutRecord& playout, PlayoutLayout layout) {
  client_.playouts.push_back(playout);
  if (speaker_probe_) speaker_probe_->add_layout(layout);
}

void ClientRecorder::record_speaker_output(Duration first_sample_time,
                                           std::span<const float> samples) {
  speaker_probe_->add_output(first_sample_time, samples);
}

void ClientRecorder::record_save(Duration now, Stamp stamp, bool is_abandoned) {
  client_.saves.push_back({stamp, to_timestamp(now), is_abandoned});
}

void ClientRecorder::list_socket_working_set(WorkingSet& working_set) const {
  working_set.add_object(client_.downlink_bytes);
  working_set.add_object(client_.uplinks);
  add_table_end(working_set, client_.uplinks);
}

void ClientRecorder::list_working_set(WorkingSet& working_set) const {
  working_set.add_object(client_.description.has_audio_path);
  working_set.add_range(client_.captures, client_.saves);
  // record_round_trip() searches these.
  constexpr ptrdiff_t kRecentUplinkCount = 5;
  if (std::ssize(client_.uplinks) >= kRecentUplinkCount) {
    working_set.add_bytes(&*(client_.uplinks.end() - kRecentUplinkCount),
                          kRecentUplinkCount * sizeof(UplinkRecord));
  }
  add_table_end(working_set, client_.captures);
  add_table_end(working_set, client_.mixes);
  add_table_end(working_set, client_.playouts);
  working_set.add_range(room_.network_round_trips_us, room_.clients);
  add_table_end(working_set, room_.clock_samples);
  if (!room_.network_round_trips_us.empty())
    working_set.add_object(*room_.network_round_trips_us.begin());
}

void ClientRecorder::record_client_event(ClientEventKind kind, Duration start_time,
                                         Duration end_time) {
  client_.client_events.push_back({kind, {to_timestamp(start_time), to_timestamp(end_time)}});
}

void ClientRecorder::record_end(Duration now, EndReason reason, std::string error_message) {
  if (client_.end_reason != EndReason::kRunning) return;
  client_.end_time = to_timestamp(now);
  client_.end_reason = reason;
  client_.error_message = std::move(error_message);
}

}  // namespace cuckoo::history
