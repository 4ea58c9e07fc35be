#pragma once

#include "client/session/congestion_controller.h"
#include "client/session/mixer_link.h"
#include "client/session/repeat_policy.h"

namespace cuckoo::session {

/// Divides what the client's link carries in each direction: live frames first, then repeats, then
/// the backlog.
class TrafficPolicy {
 public:
  explicit TrafficPolicy(const SessionOptions& options);

  void record_reception(Time now, const MixerLink::Reception& reception, bool is_from_primary);
  void record_sent_datagram(Time now, size_t byte_count);
  void record_uplink_loss(Time now);
  void record_downlink_loss(Time now);
  void set_data_saver(bool is_enabled) { saves_data_ = is_enabled; }
  void request_levels() { requests_levels_ = true; }
  /// A transport that retransmits has no use for repeats.
  void set_reliable_transport(bool is_reliable) { is_transport_reliable_ = is_reliable; }

  /// The size to which live frames must be reduced, if the uplink cannot carry the originals.
  /// `yields_to_backlog` leaves half of that for unsaved frames.
  [[nodiscard]] std::optional<size_t> get_live_payload_limit(bool yields_to_backlog) const;
  /// False if the next frame is to be left out, so that a long queue drains.
  [[nodiscard]] bool allows_live_frame(Time now) const;
  /// True if the next live packet is to carry the previous frame too.
  bool should_repeat_frame(Time now, bool yields_to_backlog, bool is_alarmed);
  /// How many bytes of unsaved frames may follow the frames of `packet`.
  [[nodiscard]] size_t get_backlog_budget(Time now, const protocol::UplinkPacket& packet) const;
  /// Sets the fields of `packet` that tell the mixer how to treat this link.
  void write_requests(Time now, protocol::UplinkPacket& packet);

  /// Bytes per second for HTTP uploads, whose bursts a limited uplink cannot afford during a song.
  [[nodiscard]] std::optional<double> get_upload_rate_limit(bool is_singing) const;
  /// True if a queue on the client's own link explains why acknowledgements are late.
  [[nodiscard]] bool is_congested(Time now) const {
    return uplink_.is_congested(now) || downlink_.is_congested(now);
  }
  /// True while an alarm's own packets are queued on the uplink.
  [[nodiscard]] bool is_draining_burst() const { return is_draining_burst_; }
  /// False if the link cannot afford frames for a standby on mere suspicion.
  [[nodiscard]] bool allows_early_duplication() const {
    return !saves_data_ && !uplink_.get_rate_limit() && !is_draining_burst_;
  }
  /// How long a large packet in each direction can hold up an acknowledgement.
  [[nodiscard]] Duration get_serialization_delay() const;

 private:
  [[nodiscard]] bool is_delayed(Time now) const {
    return uplink_.is_delayed(now) || downlink_.is_delayed(now);
  }
  [[nodiscard]] bool allows_repeats() const { return !saves_data_ && !is_transport_reliable_; }
  [[nodiscard]] double get_credit(Time now) const;

  CongestionController uplink_;
  CongestionController downlink_;
  RepeatPolicy uplink_repeats_;
  RepeatPolicy downlink_repeats_;
  bool saves_data_;
  bool requests_levels_;
  bool is_transport_reliable_ = false;
  /// The bytes that the uplink's rate limit allowed at `credit_time_`.
  double credit_ = 0;
  Time credit_time_;
  Time last_congestion_time_ = Time::min();
  /// The bytes sent at `credit_time_`, and when that last made a burst.
  size_t burst_bytes_ = 0;
  Time last_burst_time_ = Time::min();
  /// The uplink queues soon after a burst. A standing queue would take longer to detect than the
  /// burst takes to raise the next alarm, which is a burst too.
  bool is_draining_burst_ = false;
  /// The next acknowledgement is of a packet that was sent behind a burst.
  bool is_burst_unacknowledged_ = false;
  /// When repeats may resume under a rate limit, and during an alarm.
  Time repeat_time_ = Time::min();
  Time alarm_repeat_time_ = Time::min();
};

}  // namespace cuckoo::session
