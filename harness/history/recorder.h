#pragma once

#include <memory>

#include "client/session/session.h"
#include "harness/history/hash.h"
#include "harness/history/records.h"

// Appends to a RoomHistory. One thread at a time uses a room and the recorders of its clients.
// Every Duration named `*time` or `now` is true time since the start of the run.

namespace cuckoo::history {

class SpeakerProbe;

/// Where a played frame's samples lie, as client::PlayoutReport claims it.
struct PlayoutLayout {
  int delay_samples = 0;
  int stretch_samples = 0;
};

/// Returns the first eight encrypted bytes of a media packet, or 0 for any other datagram.
PacketId read_packet_id(ByteSpan datagram);

/// Records the outcome of the request that created the room.
void record_admission(RoomHistory& room, Duration send_time, Duration now,
                      const Result<RoomId>& outcome);

/// `command.id()` must be set. Returns the index to pass to record_command_outcome().
size_t record_command(RoomHistory& room, Duration now, const pb::Command& command);
void record_command_outcome(RoomHistory& room, size_t command_index, Duration now,
                            const Result<pb::RoomEvent>& outcome);

/// Only the earliest time counts. A member's COMMAND_FINISH_TAKE event is recorded as this too.
void record_take_finished(RoomHistory& room, uint32_t take_number, Duration now);
/// Call once per read. Repeated reads of the highest revision are kept as hashes.
void record_take_read(RoomHistory& room, uint32_t take_number, Result<TakeContent> content);
/// Call for each answer to a read that named no revision.
void record_newest_revision(RoomHistory& room, uint32_t take_number, Duration send_time,
                            Duration now, uint32_t revision);

/// Records one run of one member's app. `room` must outlive it and must not move.
class ClientRecorder {
 public:
  ClientRecorder(RoomHistory& room, ClientDescription description, Duration now);
  ~ClientRecorder();

  void record_join(Duration now, const pb::RoomState& state, const pb::Member& self);
  void record_reconnect(Duration now) { client_.reconnects.push_back({to_timestamp(now)}); }
  void record_event(Duration now, const pb::RoomEvent& event);

  /// Call if Session::submit_frame() returned true.
  void record_capture(const session::CapturedFrame& frame, Duration microphone_time,
                      bool is_voiced);
  /// Call for each frame in each datagram, when the link drops or delivers it.
  void record_uplink(const UplinkRecord& uplink) { client_.uplinks.push_back(uplink); }
  /// Names the packet of the mix frames and clock samples that are recorded next.
  void set_downlink_packet(PacketId packet_id) { downlink_packet_id_ = packet_id; }
  /// Call for each mix frame that a mixer sent, including those that the link drops.
  void record_mix(const session::MixFrame& frame, Duration departure_time, DeliveryStatus delivery);
  /// Call for each clock sample. The room keeps the least delayed one per mixer per 200 ms.
  void record_clock_sample(uint32_t mixer_id, RoomTime room_time, Duration departure_time);
  /// Call for each clock sample too. `request_time` is when its request entered the emulated
  /// uplink.
  void record_round_trip(uint32_t mixer_id, Duration request_time, Duration hold_time,
                         Duration departure_time);
  void record_playout(const PlayoutRecord& playout, PlayoutLayout layout = {});
  /// For clients with the audio path: consecutive blocks of what leaves the speaker, passed within
  /// 500 ms of the record_playout() calls that describe them.
  void record_speaker_output(Duration first_sample_time, std::span<const float> samples);
  void record_save(Duration now, Stamp stamp, bool is_abandoned);

  /// Call when the servers have acknowledged this run's declaration for a take.
  void record_declaration(Duration now, uint32_t take_number) {
    client_.declarations.push_back({to_timestamp(now), take_number});
  }
  /// Call on a killed run when its spool is opened again.
  void record_relaunch(Duration now) { client_.relaunch_time = to_timestamp(now); }

  /// UDP payload bytes of every datagram.
  void add_uplink_bytes(size_t byte_count) { client_.uplink_bytes += byte_count; }
  void add_downlink_bytes(size_t byte_count) { client_.downlink_bytes += byte_count; }

  void record_client_event(ClientEventKind kind, Duration start_time, Duration end_time);
  /// Call when the client stops capturing and playing: for kLeft, when it asks to leave. Only the
  /// first call counts. Acknowledgements and events may still be recorded afterwards.
  void record_end(Duration now, EndReason reason, std::string error_message = {});

  /// Add what record_uplink() and add_downlink_bytes() touch, and what the other calls of each
  /// frame touch.
  void list_socket_working_set(WorkingSet& working_set) const;
  void list_working_set(WorkingSet& working_set) const;

 private:
  RoomHistory& room_;
  ClientHistory& client_;
  uint8_t seat_index_ = 0;
  PacketId downlink_packet_id_ = 0;
  std::unique_ptr<SpeakerProbe> speaker_probe_;
};

}  // namespace cuckoo::history
