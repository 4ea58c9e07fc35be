#pragma once

#include "client/session/alarm_margin.h"
#include "client/session/frame_outbox.h"
#include "client/session/mixer_link.h"
#include "client/session/traffic_policy.h"
#include "protocol/announcement_log.h"

namespace cuckoo::session {

/// A client's media traffic with its room's mixers: which of them is primary, when to alarm the
/// standbys, and what goes into each packet.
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
  /// True if the primary is reached through TLS.
  [[nodiscard]] bool uses_tunnel() const;
  /// 0 if the uplink carries the original frames.
  [[nodiscard]] size_t get_reduced_payload_bytes() const {
    return traffic_.get_live_payload_limit(yields_to_backlog()).value_or(0);
  }
  [[nodiscard]] std::optional<double> get_upload_rate_limit(Time now) const {
    return traffic_.get_upload_rate_limit(is_capturing(now) && outbox_.is_recording());
  }
  FrameOutbox& get_outbox() { return outbox_; }
  [[nodiscard]] const FrameOutbox& get_outbox() const { return outbox_; }
  /// When a primary last acknowledged a new packet, a standby sent a mix, or the links were opened.
  [[nodiscard]] Time get_last_acknowledged() const { return last_acknowledged_; }
  /// When any mixer last sent a packet, or its link was opened.
  [[nodiscard]] Time get_last_received() const;
  /// No later frame has a lower stamp.
  [[nodiscard]] Stamp get_min_capture_stamp() const { return min_capture_stamp_; }
  /// True if the primary is unhealthy and no standby answers, so the room may have moved unheard.
  [[nodiscard]] bool is_primary_isolated(Time now) const;
  /// True if no mixer has etcd, and the primary expects that the room is placed again.
  [[nodiscard]] bool is_rejoin_requested(Time now) const;
  /// Returns true once for each time that the primary begins to report a newer placement.
  bool take_replacement_report();
  void record_failed_command(Time now) { failed_command_time_ = now; }
  /// True after protocol::kMemberLeaseDuration without etcd, or sooner on a sign of another
  /// placement. Either etcd is down, or the room's mixers are all cut off.
  [[nodiscard]] bool has_primary_lost_etcd(Time now) const;
  /// False while the newest frame may still be waiting for its deadline.
  [[nodiscard]] bool is_last_frame_mixed(Time now) const;
  /// The highest event sequence number that a mixer has reported.
  [[nodiscard]] uint32_t get_newest_sequence() const;
  /// Accurate to the link's jitter. The audio path keeps its own, finer estimate.
  [[nodiscard]] std::optional<RoomTime> estimate_room_time(Time now) const;
  /// Adds what the next frame will touch outside this object.
  void list_working_set(WorkingSet& working_set) const {
    for (const MixerLink& link : links_) link.list_working_set(working_set, is_primary(link));
    outbox_.list_working_set(working_set);
  }

 private:
  /// What a packet carries besides the channel's state and the frames that the primary lacks.
  struct PacketContent {
    size_t recent_frame_count = 0;
    bool has_new_frame = false;
  };

  [[nodiscard]] const MixerLink* find_link(uint32_t mixer_id) const;
  [[nodiscard]] bool is_primary(const MixerLink& link) const;
  [[nodiscard]] bool is_first_standby(const MixerLink& link) const;
  /// True for the second standby while the first one backs the primary up.
  [[nodiscard]] bool is_redundant(Time now, const MixerLink& link) const;
  [[nodiscard]] bool is_streaming_to(Time now, const MixerLink& link) const;
  /// True for a standby that leaves an alarm unanswered. The client's own link is then down or
  /// congested, so the standby gets only probes without frames. So does an overloaded standby.
  [[nodiscard]] bool is_probing(Time now, const MixerLink& link) const;
  /// The default status until the primary has reported under the current epoch.
  [[nodiscard]] const MixerLink::MixerStatus& get_primary_status() const;

  [[nodiscard]] Duration get_send_interval(Time now, const MixerLink& link) const;
  [[nodiscard]] bool is_capturing(Time now) const;
  /// Talk leaves room for a backlog, which it would otherwise hold up for good.
  [[nodiscard]] bool yields_to_backlog() const {
    return !outbox_.is_recording() && outbox_.has_backlog();
  }
  [[nodiscard]] MixFrame make_mix_frame(const protocol::DownlinkMix& mix,
                                        const protocol::DownlinkPacket& packet,
                                        uint32_t sender_id) const;
  void update_epoch(Time now);
  void extend_duplication(Time now);
  void raise_alarm(Time now);
  void record_clock_sample(const ClockSample& sample);
  void record_acknowledgement(Time now);
  /// For a packet of the primary that acknowledges nothing new.
  void postpone_alarm(Time now);
  void record_mix_arrival(Time now, RoomTime send_time);
  void start_early_duplication(Time now);
  void detect_lost_mixes(Time now, const protocol::DownlinkPacket& packet);
  void record_backup_mix(Time now, const MixerLink& sender);
  void deliver_mixes(const protocol::DownlinkPacket& packet, uint32_t sender_id);
  void settle_idle_segments(Time now);
  void send_packet(Time now, MixerLink& link, const PacketContent& content);

  PathSender& socket_;
  SessionObserver& observer_;
  const SessionOptions options_;
  const pb::RoomState& state_;
  const protocol::AnnouncementLog& announcements_;

  protocol::Hello identity_;
  protocol::Key member_key_{};
  uint8_t own_seat_mask_ = 0;
  /// In the placement's order.
  std::vector<MixerLink> links_;
  protocol::Epoch epoch_ = 0;
  /// Above `epoch_` after a placement has dropped the mixer that the channel followed.
  protocol::Epoch highest_epoch_ = 0;
  Time last_acknowledged_;
  /// When the primary last reported that it reaches etcd.
  Time primary_etcd_time_;
  bool has_taken_replacement_report_ = false;
  Time failed_command_time_ = Time::min();
  Time alarm_deadline_;
  /// Until then, any packet of a new primary counts as an acknowledgement.
  Time first_acknowledgement_due_;
  std::optional<ClockSample> last_clock_sample_;
  Duration round_trip_{};
  Duration mean_round_trip_{};
  std::optional<RoomTime> alarm_time_;
  Time alarm_start_;
  AlarmMargin alarm_margin_{5ms, 10s};
  /// For early duplication, which costs less than an alarm.
  AlarmMargin overdue_margin_{2ms, 1s};
  /// The first standby's last backup mix, plus the alarm timeout.
  Time first_backup_end_ = Time::min();
  /// Until then frames still go to the standbys, which may have just acted on an alarm or a health
  /// report that has since ended.
  Time duplication_end_ = Time::min();
  /// The mean of arrival time minus room time, over the primary's recent packets.
  Time mean_arrival_origin_;
  Time mix_overdue_time_ = Time::max();
  bool is_mix_overdue_ = false;

  FrameOutbox outbox_;
  AudioReport audio_report_;
  Tick next_capture_tick_ = 0;
  /// Every later frame has a higher stamp.
  Stamp min_capture_stamp_;
  std::optional<Time> last_capture_;

  /// The newest mix received, and the first tick of its epoch.
  protocol::Epoch mix_epoch_ = 0;
  Tick mix_epoch_first_tick_ = 0;
  Tick last_mix_tick_ = 0;
  TrafficPolicy traffic_{options_};
};

}  // namespace cuckoo::session
