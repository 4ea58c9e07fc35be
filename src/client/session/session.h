#pragma once

#include <array>
#include <memory>

#include "base/frame.h"
#include "base/path_sender.h"
#include "base/random.h"
#include "base/scheduler.h"
#include "base/working_set.h"
#include "client/session/control_channel.h"
#include "client/spool/frame_observer.h"

namespace cuckoo::spool {
class Spool;
}

namespace cuckoo::session {

/// The most that a singer's capture may run ahead of the room clock.
inline constexpr Duration kMaxLead = 200ms;

/// How a lost frame can still make the live mix. The default, kAdaptive, conceals about as little
/// as kRepeat and spares clean links the doubled payload. See journal/loss-repair.md.
enum class LossRepair {
  kNone,
  kRepeat,    ///< Every packet also carries the previous frame.
  kAdaptive,  ///< kRepeat while the link loses packets.
};

struct SessionOptions {
  bool prefers_ipv6 = false;
  /// Sends every live frame to the first standby too, which halves the median failover gap, to
  /// 40 ms. Off because it doubles the uplink. It suits unmetered links. See journal/failover.md.
  bool duplicates_uplink = false;
  /// Sends and requests no repeats, which saves a third of the traffic on a lossy link and about
  /// doubles its concealment. It suits metered links. See journal/loss-repair.md.
  bool saves_data = false;
  /// Logs a failed leave, and frames that earlier runs of the app lost, in place of reporting them
  /// to on_ended().
  bool reports_only_own_frames = false;
  /// Enables SessionObserver::on_seat_levels(), for 1.6 kbit/s.
  bool requests_levels = false;
  LossRepair uplink_repair = LossRepair::kAdaptive;
  LossRepair downlink_repair = LossRepair::kAdaptive;
};

/// Decoded alone, `payload` gives exactly the samples sung against [stamp, stamp + 960).
struct CapturedFrame {
  Tick tick = 0;
  Stamp stamp;
  ByteSpan payload;
  /// If not empty, the same samples in fewer bytes. It is sent live, and `payload` is saved later.
  ByteSpan reduced_payload;
};

/// What the audio path tells the mixer about itself.
struct AudioReport {
  /// How long before a tick's end, by the room clock, its frame is submitted. Negative if later.
  Duration lead{};
  Duration playout_delay{};
  int drift_ppm = 0;
  uint32_t concealed_frame_count = 0;
};

/// One round trip to the primary. Times are local except for `room_time`.
struct ClockSample {
  Time request_sent;
  Duration hold_time{};  ///< From the request's arrival at the mixer to the reply.
  RoomTime room_time;    ///< When the reply was sent.
  Time reply_received;
};

struct MixFrame {
  Tick tick = 0;
  Stamp stamp;
  ByteSpan payload;
  /// Decoded, `payload` starts this many samples before the stamp's position.
  int delay_samples = 0;
  /// Bit i is seat i: its real frame is in this mix, or was concealed. Never the receiver's own.
  uint8_t mixed_seats = 0;
  uint8_t concealed_seats = 0;
  /// Whether the receiver's own frame is in the others' mixes.
  bool is_own_frame_mixed = false;
  /// From the end of `tick` to its mix, and the same, now fixed, for the next tick.
  Duration deadline{};
  Duration next_deadline{};
  /// How long before `deadline` the mixer sent the frame; negative if it sent it later.
  Duration earliness{};
  /// The lead at which this member's frames would just meet a deadline of zero.
  Duration suggested_lead{};
  /// The low 32 bits are the id of the pb::MixerEndpoint that made the frame.
  uint64_t epoch = 0;
  /// A repeated frame, whose arrival says nothing about the link's delay.
  bool is_repair = false;
  /// Made by a standby, from the frames of only those members who stream to it.
  bool is_backup = false;
  /// A copy of the primary's frame that came through a standby.
  bool is_relayed = false;
};

/// Called synchronously from Session's functions and timers. Must not destroy the session.
class SessionObserver : public spool::FrameObserver {
 public:
  /// The state or the member was replaced, not advanced by an event: at the first join, and after
  /// an absence so long that the seat or the missed events are gone.
  virtual void on_joined(const pb::RoomState& /*state*/, const pb::Member& /*self*/) {}
  /// Events arrive once each, with consecutive sequence numbers. `state` includes `event`.
  virtual void on_room_event(const pb::RoomEvent& /*event*/, const pb::RoomState& /*state*/) {}
  /// Follows on_room_event(), and precedes on_joined() for each skipped event that is still known.
  /// `may_capture` is false while the member is muted, and once its run has ended.
  virtual void on_capture_state(const pb::RoomEvent& /*event*/, const pb::RoomState& /*state*/,
                                bool /*may_capture*/) {}
  /// Follows on_room_event() if the segment of `event` had begun `lateness` before it arrived.
  virtual void on_late_event(const pb::RoomEvent& /*event*/, Duration /*lateness*/) {}
  /// The room clock is continuous across failovers. It can step when a room loses all its mixers.
  virtual void on_clock_sample(const ClockSample& /*sample*/) {}
  /// In arrival order. A tick can arrive twice, from two mixers or as a repair.
  virtual void on_mix_frame(const MixFrame& /*frame*/) {}
  /// About every second tick: by seat, each member's level in dB below full scale, up to 127.
  virtual void on_seat_levels(const std::array<uint8_t, kMaxSeats>& /*levels*/) {}
  /// Called just before each datagram that carries the frame of `tick` is sent.
  virtual void on_frame_sending(Tick /*tick*/, uint32_t /*mixer_id*/, bool /*is_alarmed*/) {}
  /// Follows the last on_frame_saved(). Success if the member left or the room closed; an error if
  /// refused, removed or replaced, if the leave failed, or if the spool has given up a frame.
  virtual void on_ended(const Status& /*status*/) {}
};

/// One member's protocol state: joining, encrypted links to three mixers, failover, room events,
/// and resending frames until they are saved. It knows nothing of audio. Single-threaded; it may be
/// destroyed while the scheduler runs on.
class Session {
 public:
  virtual ~Session() = default;

  virtual void receive_datagram(const SocketAddress& source, ByteSpan datagram) = 0;

  /// Returns the live mix frame of a datagram without receiving it, so that a link emulator can
  /// record what it drops. The payload is valid until this thread's next call.
  virtual std::optional<MixFrame> peek_mix_frame(ByteSpan datagram) = 0;

  /// Sends the frame before returning, and keeps it until it is saved. Returns false, and ignores
  /// the frame, unless its tick and stamp are above all earlier ones (of earlier runs of the app
  /// too) and the member is an unmuted singer who is not leaving. A frame past its song's end is
  /// only mixed, and gives false too.
  virtual bool submit_frame(const CapturedFrame& frame) = 0;
  /// The singer could not sing `stamp`, because the device's latency kept its backing track from
  /// being played. That makes the stem incomplete. Returns false if no frame was due at `stamp`.
  virtual bool declare_unplayed_frame(Stamp stamp) = 0;
  /// Whether `stamp` is within the song of a take that this run has yet to declare.
  [[nodiscard]] virtual bool is_position_open(Stamp stamp) const = 0;
  /// Changes CaptureDeclaration::missed_frame_count. Returns false if the declaration is final.
  virtual bool adjust_missed_frame_count(uint32_t take_number, int64_t count_change) = 0;
  /// The size of the CapturedFrame::reduced_payload that the uplink needs now; 0 for none.
  [[nodiscard]] virtual size_t get_reduced_payload_bytes() const = 0;
  virtual void set_audio_report(const AudioReport& report) = 0;
  /// Sets SessionOptions::requests_levels.
  virtual void request_levels() = 0;
  /// Replaces SessionOptions::saves_data.
  virtual void set_data_saver(bool is_enabled) = 0;
  /// Call it before the join completes. See CaptureDeclaration::needs_timing_verification.
  virtual void require_timing_verification() = 0;
  /// Call it in stamp order, for submitted frames. Does nothing once the take is declared.
  virtual void mark_timing_verified(Stamp stamp) = 0;
  /// Call it in stamp order. See CaptureDeclaration::unverified_ranges.
  virtual void mark_timing_unverified(Stamp stamp) = 0;

  /// Assigns command.id if it is 0, and retries. Any error but kUnknownOutcome is a rejection.
  virtual Future<Result<pb::RoomEvent>> send_command(pb::Command command) = 0;
  /// Waits until every frame is saved, gives up the seat, then calls on_ended().
  virtual void leave_room() = 0;

  /// Both are empty until on_joined().
  [[nodiscard]] virtual const pb::RoomState& get_room_state() const = 0;
  [[nodiscard]] virtual const pb::Member& get_member() const = 0;
  /// "udp" or "tls": how the primary is reached.
  [[nodiscard]] virtual const char* get_transport_name() const = 0;
  [[nodiscard]] virtual size_t get_unsaved_frame_count() const = 0;

  /// Adds what sending and receiving the next frame will touch.
  virtual void list_working_set(WorkingSet& working_set) const = 0;
};

/// Starts joining at once. The references must outlive the session.
std::shared_ptr<Session> create_session(Scheduler& scheduler, Random& random, PathSender& socket,
                                        ControlChannel& control_channel, spool::Spool& spool,
                                        SessionObserver& observer, const SessionOptions& options);

}  // namespace cuckoo::session
