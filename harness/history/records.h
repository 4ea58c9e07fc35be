#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/frame.h"
#include "base/ids.h"
#include "harness/history/fields.h"

// What the harness observed, in the order it observed it. See docs/history-format.md.

namespace cuckoo::history {

/// A reading of the harness's true clock since the start of the run, or a difference of two
/// readings. The unit is 10 us, so a run lasts at most 5.9 hours. All shards share the origin.
using Timestamp = std::chrono::duration<int32_t, std::ratio<1, 100'000>>;
inline constexpr Timestamp kNever = Timestamp::max();

constexpr Timestamp to_timestamp(Duration time) {
  return time >= kNever ? kNever : std::chrono::duration_cast<Timestamp>(time);
}

/// Per-frame records. Appending never moves earlier rows, so it takes constant time.
template <typename Record>
using Table = std::deque<Record>;

struct Interval {
  Timestamp start{};
  Timestamp end = kNever;
  CUCKOO_FIELDS(start, end)
};

/// What the emulated link did to a datagram.
enum class DeliveryStatus : uint8_t {
  kDelivered,  ///< After the link's delay and jitter.
  kHeld,       ///< Delivered late by a scripted stall or reordering.
  kDropped,    ///< By scripted loss or a client outage.
};

/// Names a media packet to a tap on its mixer's machine. 0 unless the run is on a running cluster.
using PacketId = uint64_t;

/// A frame that the session accepted.
struct CaptureRecord {
  Tick tick = 0;
  Stamp stamp;
  Timestamp time{};  ///< When its first sample reached the microphone.
  uint32_t payload_hash = 0;
  uint8_t seat_index = 0;
  bool is_voiced = false;
  bool is_reduced = false;  ///< It was sent live at a lower bitrate.
  CUCKOO_FIELDS(time, payload_hash, is_voiced, is_reduced, tick, stamp, seat_index)
};

/// One transmission of a frame.
struct UplinkRecord {
  Tick tick = 0;
  uint32_t mixer_id = 0;
  Timestamp send_time{};     ///< When it entered the emulated uplink.
  Timestamp arrival_time{};  ///< When it left it for the mixer. Unused if it was not delivered.
  DeliveryStatus delivery = DeliveryStatus::kDelivered;
  bool is_alarmed = false;  ///< The packet carried an alarm, so a standby may relay it.
  PacketId packet_id = 0;
  CUCKOO_FIELDS(send_time, arrival_time, delivery, is_alarmed, tick, mixer_id, packet_id)
};

/// One mix frame that a mixer sent to the client. Most fields are those of session::MixFrame.
struct MixRecord {
  Tick tick = 0;
  Stamp stamp;
  Timestamp departure_time{};  ///< When it left the mixer and entered the emulated downlink.
  uint32_t epoch_counter = 0;
  uint32_t mixer_id = 0;
  Timestamp deadline{};
  Timestamp next_deadline{};
  uint16_t payload_size = 0;
  int16_t delay_samples = 0;
  uint8_t opus_toc = 0;  ///< The payload's first byte, which gives mode, bandwidth and duration.
  uint8_t mixed_seats = 0;
  uint8_t concealed_seats = 0;
  bool is_repair = false;  ///< A further copy, which is repeated or relayed.
  bool is_backup = false;  ///< `mixer_id` is a standby under the epoch of `epoch_counter`.
  DeliveryStatus delivery = DeliveryStatus::kDelivered;
  PacketId packet_id = 0;
  CUCKOO_FIELDS(departure_time, payload_size, deadline, next_deadline, mixed_seats, concealed_seats,
                delivery, is_repair, is_backup, tick, stamp, epoch_counter, mixer_id, delay_samples,
                opus_toc, packet_id)
};

/// One tick that the client played.
struct PlayoutRecord {
  Tick tick = 0;
  Stamp stamp;
  Timestamp time{};           ///< When the sample at the stamp's position left the speaker.
  uint8_t mixed_seats = 0;    ///< Of the mix frame that was played.
  bool is_concealed = false;  ///< The client had no mix frame for the tick.
  CUCKOO_FIELDS(time, mixed_seats, is_concealed, tick, stamp)
};

/// A marker measured in the speaker's output, at the time given by the tick's PlayoutRecord.
struct SpeakerMarkerRecord {
  Tick tick = 0;
  uint8_t seat_index = 0;  ///< A listener's own seat stands for its backing track.
  bool is_found = false;
  Timestamp offset{};  ///< Positive if the marker came late.
  CUCKOO_FIELDS(tick, seat_index, is_found, offset)
};

struct SaveRecord {
  Stamp stamp;
  Timestamp time{};
  bool is_abandoned = false;  ///< Otherwise acknowledged.
  CUCKOO_FIELDS(time, stamp, is_abandoned)
};

/// An event that the client applied, or a snapshot of the room that it received on joining.
struct EventRecord {
  Timestamp time{};
  uint32_t sequence = 0;
  bool is_snapshot = false;
  uint64_t command_id = 0;
  uint32_t command_kind = 0;  ///< pb::CommandKind
  uint32_t event_hash = 0;
  CUCKOO_FIELDS(time, sequence, is_snapshot, command_id, command_kind, event_hash)
};

struct JoinRecord {
  Timestamp time{};
  MemberId member_id = 0;
  uint32_t join_sequence = 0;
  uint8_t seat_index = 0;
  CUCKOO_FIELDS(time, member_id, join_sequence, seat_index)
};

/// The client had lost its mixers, and asked a coordinator for its room again.
struct ReconnectRecord {
  Timestamp time{};
  CUCKOO_FIELDS(time)
};

/// A pb::Segment and when the client learned of it.
struct SegmentRecord {
  Timestamp time{};
  bool is_from_snapshot = false;
  Tick start_tick = 0;
  Stamp first_stamp;
  uint32_t left_frame_index = 0;
  CUCKOO_FIELDS(time, is_from_snapshot, start_tick, first_stamp, left_frame_index)
};

/// The servers acknowledged the client's declaration of what it captured in a take.
struct DeclarationRecord {
  Timestamp time{};
  uint32_t take_number = 0;
  CUCKOO_FIELDS(time, take_number)
};

enum class ClientEventKind : uint8_t {
  kOutage,  ///< Also a suspended app.
  kRebind,
  kLinkChange,
  kLatencyChange,  ///< From the change until the device reports it.
  /// The link's scripted rate cannot carry 64 kbit/s of audio.
  kUplinkBottleneck,
  kDownlinkBottleneck,
};

struct ClientEventRecord {
  ClientEventKind kind = ClientEventKind::kOutage;
  Interval interval;
  CUCKOO_FIELDS(kind, interval)
};

struct ClientDescription {
  std::string name;
  bool is_singer = true;
  /// The client runs the whole audio path. A singer sings markers::Voice(voice_seed, its seat).
  /// A listener's backing track is markers::Voice(voice_seed, its seat, activity 1).
  bool has_audio_path = false;
  uint64_t voice_seed = 0;
  double skew_ppm = 0;
  Timestamp round_trip{};      ///< The link's base delay, both ways.
  Timestamp output_latency{};  ///< The sound card's largest.
  CUCKOO_FIELDS(name, is_singer, has_audio_path, voice_seed, skew_ppm, round_trip, output_latency)
};

enum class EndReason : uint8_t {
  kRunning,  ///< Still in the room when the run ended.
  kLeft,     ///< It asked to leave, the harness stopped its audio, or the room closed.
  kCrashed,  ///< By a scripted event.
  kFailed,   ///< The session ended with an error.
};

/// One run of one member's app.
struct ClientHistory {
  ClientDescription description;
  Timestamp start_time{};
  Timestamp end_time = kNever;
  EndReason end_reason = EndReason::kRunning;
  Timestamp relaunch_time = kNever;  ///< When a later run of the app opened this run's spool.
  std::string error_message;
  uint64_t uplink_bytes = 0;
  uint64_t downlink_bytes = 0;
  std::vector<JoinRecord> joins;
  std::vector<ReconnectRecord> reconnects;
  std::vector<EventRecord> events;
  std::vector<SegmentRecord> segments;
  std::vector<ClientEventRecord> client_events;
  std::vector<DeclarationRecord> declarations;
  Table<CaptureRecord> captures;
  Table<UplinkRecord> uplinks;
  Table<MixRecord> mixes;
  Table<PlayoutRecord> playouts;
  Table<SaveRecord> saves;
  Table<SpeakerMarkerRecord> speaker_markers;
  /// One per row of `mixes` if the client has the audio path, otherwise empty.
  std::deque<std::vector<uint8_t>> mix_payloads;
  CUCKOO_FIELDS(description, start_time, end_time, end_reason, relaunch_time, error_message,
                uplink_bytes, downlink_bytes, joins, reconnects, events, segments, client_events,
                declarations, captures, uplinks, mixes, playouts, saves, speaker_markers,
                mix_payloads)
};

/// A datagram stamped `room_time_ns` left the mixer at `departure_time`.
struct ClockRecord {
  uint32_t mixer_id = 0;
  int64_t room_time_ns = 0;
  Timestamp departure_time{};
  PacketId packet_id = 0;
  CUCKOO_FIELDS(mixer_id, room_time_ns, departure_time, packet_id)
};

/// A pb::Placement, when a client of the room first learned of it.
struct PlacementRecord {
  Timestamp time{};
  uint32_t sequence = 0;
  std::vector<uint32_t> mixer_ids;
  CUCKOO_FIELDS(time, sequence, mixer_ids)
};

/// The result of a command or of a request for a room.
struct RequestRecord {
  Interval interval;        ///< From sending to the outcome. Ends at kNever if none came.
  uint32_t error_code = 0;  ///< ErrorCode, or 0 for success.
  CUCKOO_FIELDS(interval, error_code)
};

struct CommandRecord {
  uint64_t id = 0;
  uint32_t kind = 0;  ///< pb::CommandKind
  uint32_t frame_index = 0;
  RequestRecord request;
  uint32_t sequence = 0;  ///< From the acknowledgement.
  CUCKOO_FIELDS(id, kind, frame_index, request, sequence)
};

struct TakeFrameRecord {
  MemberId member_id = 0;
  Stamp stamp;
  uint32_t payload_hash = 0;  ///< hash_payload()
  CUCKOO_FIELDS(payload_hash, member_id, stamp)
};

/// Frames that a manifest lists as missing.
struct HoleRecord {
  MemberId member_id = 0;
  uint32_t segment = 0;
  uint32_t first_frame_index = 0;
  uint32_t frame_count = 0;
  CUCKOO_FIELDS(member_id, segment, first_frame_index, frame_count)
};

/// One complete read of one revision of a take.
struct TakeContent {
  Table<TakeFrameRecord> frames;  ///< In the order read.
  std::vector<HoleRecord> holes;
  std::vector<MemberId> complete_members;  ///< Participants with is_complete.
  uint32_t revision = 0;
  CUCKOO_FIELDS(frames, holes, complete_members, revision)
};

/// The answer to a read that named no revision.
struct RevisionRecord {
  Interval request;
  uint32_t revision = 0;
  CUCKOO_FIELDS(request, revision)
};

struct TakeHistory {
  uint32_t number = 0;
  Timestamp finish_time = kNever;     ///< When it was first seen finished, if during the load.
  TakeContent content;                ///< Of the first read of the highest revision.
  std::vector<uint32_t> read_hashes;  ///< Of each read of that revision.
  std::vector<std::string> read_errors;
  std::vector<RevisionRecord> newest_revisions;
  std::vector<TakeContent> older_revisions;  ///< Each read that differs from `content`.
  CUCKOO_FIELDS(number, finish_time, content, read_hashes, read_errors, newest_revisions,
                older_revisions)
};

struct RoomHistory {
  std::string group_name;
  uint32_t room_index = 0;  ///< In the workload; unique across shards.
  uint32_t seat_count = 0;
  RoomId room_id = 0;  ///< 0 unless admitted.
  RequestRecord admission;
  Timestamp close_time = kNever;
  std::map<uint32_t, std::string> mixer_nodes;  ///< Node id by mixer id.
  std::map<uint32_t, uint32_t> mixer_ports;     ///< UDP port by mixer id, which names its thread.
  /// By mixer id: the least round trip between it and the far end of the emulated links.
  std::map<uint32_t, uint32_t> network_round_trips_us;
  std::vector<PlacementRecord> placements;
  std::vector<CommandRecord> commands;
  Table<ClockRecord> clock_samples;
  std::deque<ClientHistory> clients;
  std::vector<TakeHistory> takes;
  CUCKOO_FIELDS(group_name, room_index, seat_count, room_id, admission, close_time, mixer_nodes,
                mixer_ports, network_round_trips_us, placements, commands, clock_samples, clients,
                takes)
};

enum class NodeRole : uint8_t { kMixer, kStore, kCoordinator };

struct FaultRecord {
  std::string action;  ///< As in the workload file: "kill", "pause", "drain" and so on.
  std::string target;  ///< As in the workload file.
  NodeRole role = NodeRole::kMixer;
  std::vector<std::string> node_ids;  ///< What `target` resolved to.
  Interval interval;                  ///< From just before it was injected until it was undone.
  bool has_fired = false;
  bool is_cut_from_clients = false;  ///< A partition that drops the packets of clients.
  bool is_cut_from_mixers = false;   ///< A partition that drops the packets of other mixers.
  CUCKOO_FIELDS(action, target, role, node_ids, interval, has_fired, is_cut_from_clients,
                is_cut_from_mixers)
};

/// What a probe observed on the CPU of one mix thread.
struct CpuProbeRecord {
  std::string node_id;
  uint32_t media_port = 0;
  uint32_t core = 0;
  /// Real-time priorities, as the kernel reported them. 0 is the normal policy.
  uint32_t priority = 0;
  uint32_t mixer_priority = 0;
  Timestamp steal_time{};  ///< The rise of the kernel's steal counter for `core`.
  /// From a planned wake-up to the actual one, in order.
  std::vector<Interval> stalls;
  CUCKOO_FIELDS(node_id, media_port, core, priority, mixer_priority, steal_time, stalls)
};

struct MemoryRecord {
  std::string node_id;
  Timestamp time{};
  uint64_t used_bytes = 0;
  uint64_t cap_bytes = 0;
  CUCKOO_FIELDS(node_id, time, used_bytes, cap_bytes)
};

/// How closely the load generator kept to its plan. Keep one per thread and merge them.
struct ScheduleAccuracy {
  uint64_t frame_count = 0;
  uint64_t late_frame_count = 0;
  Timestamp max_lateness{};
  CUCKOO_FIELDS(frame_count, late_frame_count, max_lateness)

  void add_frame(Duration lateness) { merge_from({1, lateness > 5ms, to_timestamp(lateness)}); }
  void merge_from(const ScheduleAccuracy& other) {
    frame_count += other.frame_count;
    late_frame_count += other.late_frame_count;
    max_lateness = std::max(max_lateness, other.max_lateness);
  }
};

/// The workload's [expect] table.
struct Expectations {
  double max_gap_ms = 300;
  double max_concealed_percent = 3;
  double max_mix_lag_p99_ms = 250;
  uint32_t min_refused_rooms = 0;
  uint32_t max_refused_rooms = UINT32_MAX;
  uint32_t max_takeovers_per_room = UINT32_MAX;
  uint32_t max_reconnects_per_client = UINT32_MAX;
  bool excludes_client_outages = false;
  double max_slow_etcd_command_ms = 0;  ///< 0: a slow etcd disk does not change the limits.
  CUCKOO_FIELDS(max_gap_ms, max_concealed_percent, max_mix_lag_p99_ms, min_refused_rooms,
                max_refused_rooms, max_takeovers_per_room, max_reconnects_per_client,
                excludes_client_outages, max_slow_etcd_command_ms)
};

/// Everything that belongs to no one room.
struct RunHistory {
  // The same in every shard of a run.
  std::string workload_name;
  uint64_t seed = 0;
  bool is_simulated = false;
  uint32_t shard_count = 1;
  Timestamp duration{};  ///< The workload's duration_s. Audio is not expected after it.
  Expectations expectations;
  uint32_t advertised_seats = 0;  ///< At the start.
  double mixer_core_count = 0;
  std::vector<FaultRecord> faults;
  /// When etcd had no leader, or commands had no path to it. They may overlap.
  std::vector<Interval> leaderless_intervals;
  std::vector<CpuProbeRecord> cpu_probes;

  // This shard's part. Merging adds these up, so each node is reported by one shard only.
  uint32_t shard_index = 0;
  ScheduleAccuracy schedule_accuracy;
  std::map<std::string, double> cpu_seconds;  ///< By "mixer", "store", "coordinator" and "etcd".
  std::vector<MemoryRecord> mixer_memory;
  std::vector<std::string> harness_errors;  ///< Any entry makes the run invalid.
  std::vector<std::string> node_crashes;    ///< Exits without a fault. Any entry fails the run.
  CUCKOO_FIELDS(workload_name, seed, is_simulated, shard_count, duration, expectations,
                advertised_seats, mixer_core_count, faults, leaderless_intervals, cpu_probes,
                shard_index, schedule_accuracy, cpu_seconds, mixer_memory, harness_errors,
                node_crashes)
};

struct History {
  RunHistory run;
  std::deque<RoomHistory> rooms;
};

}  // namespace cuckoo::history
