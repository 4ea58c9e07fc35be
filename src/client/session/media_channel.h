#pragma once

#include "client/session/capture_cursor.h"
#include "client/session/frame_outbox.h"
#include "client/session/mix_receiver.h"
#include "client/session/placement_monitor.h"
#include "client/session/stream_policy.h"
#include "protocol/announcement_log.h"

namespace cuckoo::session {

/// Exchanges a client's media packets with its room's mixers: reports each packet that arrives to
/// the policies, and sends the packets that they ask for.
class MediaChannel {
 public:
  /// Receives the announcements of a packet, before its mix is delivered.
  using AnnouncementHandler = std::function<void(ByteSpan)>;

  /// `state` and `announcements` are the session's, and are read whenever a packet is built.
  MediaChannel(PathSender& socket, SessionObserver& observer, const SessionOptions& options,
               const pb::RoomState& state, const protocol::AnnouncementLog& announcements);

  /// Closes all links; update_placement() opens new ones as `member`.
  void set_identity(const pb::Member& member, const protocol::Key& member_key);
  /// Makes the links match the state's placement.
  void update_placement(Time now, Random& random);

  void receive_datagram(Time now, ByteSpan datagram,
                        const AnnouncementHandler& announcement_handler);
  std::optional<MixFrame> peek_mix_frame(ByteSpan datagram);
  /// Returns false if `frame` does not follow the earlier ones.
  bool send_frame(Time now, const CapturedFrame& frame);
  /// Sends whatever is due. Returns when to call again.
  Time poll(Time now, Random& random);

  void set_audio_report(const AudioReport& report) { audio_report_ = report; }
  TrafficPolicy& get_traffic() { return traffic_; }
  FrameOutbox& get_outbox() { return outbox_; }
  PlacementMonitor& get_placement_monitor() { return placement_monitor_; }
  [[nodiscard]] const PlacementMonitor& get_placement_monitor() const { return placement_monitor_; }
  [[nodiscard]] const MixerLinks& get_links() const { return links_; }
  [[nodiscard]] const LinkClock& get_clock() const { return clock_; }
  [[nodiscard]] Time get_last_acknowledged() const { return alarm_.get_last_acknowledged(); }
  [[nodiscard]] Stamp get_min_capture_stamp() const { return capture_.get_min_stamp(); }
  [[nodiscard]] bool is_last_frame_mixed(Time now) const {
    return capture_.is_last_frame_mixed(now, mixes_.get_last_tick());
  }
  /// 0 if the uplink carries the original frames.
  [[nodiscard]] size_t get_reduced_payload_bytes() const {
    return traffic_.get_live_payload_limit(yields_to_backlog()).value_or(0);
  }
  [[nodiscard]] std::optional<double> get_upload_rate_limit(Time now) const {
    return traffic_.get_upload_rate_limit(capture_.is_capturing(now) && outbox_.is_recording());
  }
  /// Adds what the next frame will touch outside this object.
  void list_working_set(WorkingSet& working_set) const {
    for (const MixerLink& link : links_)
      link.list_working_set(working_set, links_.is_primary(link));
    outbox_.list_working_set(working_set);
  }

 private:
  /// What a packet carries besides the channel's state and the frames that the primary lacks.
  struct PacketContent {
    size_t recent_frame_count = 0;
    bool has_new_frame = false;
  };

  /// Talk leaves room for a backlog, which it would otherwise hold up for good.
  [[nodiscard]] bool yields_to_backlog() const {
    return !outbox_.is_recording() && outbox_.has_backlog();
  }
  /// For a mixer that may lack the newest frames.
  [[nodiscard]] PacketContent get_replay_content(Time now) const {
    return {.recent_frame_count = capture_.is_capturing(now) ? FrameOutbox::kRecentFrameCount : 0};
  }
  void update_epoch(Time now);
  void record_clock_sample(const ClockSample& sample);
  void record_primary_packet(Time now, const MixerLink::Reception& reception);
  void record_backup_mix(Time now, const MixerLink& sender, const MixerLink::Reception& reception);
  void settle_idle_segments(Time now);
  void send_packet(Time now, MixerLink& link, const PacketContent& content);

  SessionObserver& observer_;
  const pb::RoomState& state_;
  const protocol::AnnouncementLog& announcements_;
  MixerLinks links_;
  PlacementMonitor placement_monitor_{links_};
  LinkClock clock_;
  TrafficPolicy traffic_;
  FailoverAlarm alarm_{clock_, traffic_};
  StreamPolicy streams_;
  MixReceiver mixes_{observer_};
  CaptureCursor capture_;
  Time last_settlement_time_;
  FrameOutbox outbox_;
  AudioReport audio_report_;
};

}  // namespace cuckoo::session
