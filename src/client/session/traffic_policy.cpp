#include "client/session/traffic_policy.h"

namespace cuckoo::session {
namespace {

constexpr double kTicksPerSecond = 1s / kFrameDuration;
/// Typical bytes per tick besides one payload: all headers, reports and the standbys' keepalives.
constexpr double kUplinkOverheadBytes = 86;
constexpr double kDownlinkOverheadBytes = 102;
/// What a further frame adds to a packet.
constexpr double kExtraFrameBytes = kNominalPayloadBytes + 14;
constexpr double kLargePacketBytes = 450;
/// Allows one packet with two frames, so that the backlog makes no bursts.
constexpr double kMaxCreditBytes = 640;
/// The alarm packets of a stall are not paid back for long.
constexpr double kMinCreditBytes = -600;
constexpr double kUploadShare = 0.25;
/// Losses this soon after a queue are its overflow, which repeats would worsen.
constexpr Duration kCongestionLossPeriod = 2s;
/// Packets with frames to two standbys exceed this.
constexpr size_t kMinBurstBytes = 1000;
constexpr Duration kBurstDrainPeriod = 500ms;
constexpr Duration kMinQueueDelay = 25ms;
/// A rate limit grows while it is unused, so repeats that it allows can still build a queue.
constexpr Duration kRepeatPause = 10s;
/// After an alarm has built a queue, further alarms come a tick later and carry no repeats for this
/// long.
constexpr Duration kAlarmRepeatPause = 30s;
/// The time for an alarm's packets at 200 kbit/s.
constexpr Duration kBurstSerializationDelay = 50ms;
/// On a longer round trip, the limit on a failover's gap leaves no time to wait for those on
/// suspicion.
constexpr Duration kMaxBurstWaitRoundTrip = 100ms;

CongestionController make_controller(double overhead_bytes) {
  return {(kNominalPayloadBytes + overhead_bytes) * kTicksPerSecond,
          (protocol::kMinReducedPayloadBytes + overhead_bytes) * kTicksPerSecond};
}

size_t compute_payload_bytes(double rate, double overhead_bytes) {
  return static_cast<size_t>(
      std::max(rate / kTicksPerSecond - overhead_bytes, double{protocol::kMinReducedPayloadBytes}));
}

}  // namespace

TrafficPolicy::TrafficPolicy(const SessionOptions& options)
    : uplink_(make_controller(kUplinkOverheadBytes)),
      downlink_(make_controller(kDownlinkOverheadBytes)),
      uplink_repeats_(options.uplink_repair),
      downlink_repeats_(options.downlink_repair),
      saves_data_(options.saves_data),
      requests_levels_(options.requests_levels) {}

void TrafficPolicy::record_reception(Time now, const MixerLink::Reception& reception,
                                     bool is_from_primary) {
  // A standby acknowledges about once a second, too late for a measurement. Its packets passed the
  // same queue between the primary's, and count as delivered unless some of those were lost.
  if (is_from_primary) {
    const bool has_loss = reception.lost_uplink_byte_count > 0;
    uplink_.record_delivery(
        reception.uplink_byte_count + (has_loss ? 0 : reception.other_uplink_byte_count),
        reception.lost_uplink_byte_count);
  }
  downlink_.record_delivery(reception.downlink_byte_count, reception.lost_downlink_byte_count);
  // An overloaded mixer's own queue is no property of the link.
  if (!is_from_primary || reception.packet.is_overloaded) return;
  const Duration send_time = reception.packet.room_time.time_since_epoch();
  downlink_.record_transit(now, send_time, now.time_since_epoch());
  if (const std::optional<ClockSample>& sample = reception.clock_sample) {
    const Duration round_trip = now - sample->request_sent - sample->hold_time;
    uplink_.record_round_trip(round_trip);
    downlink_.record_round_trip(round_trip);
    uplink_.record_transit(now, sample->request_sent.time_since_epoch(),
                           send_time - sample->hold_time);
    const bool has_queue = uplink_.get_newest_queue_delay() > kMinQueueDelay;
    is_draining_burst_ = has_queue && now < last_burst_time_ + kBurstDrainPeriod;
    is_burst_unacknowledged_ =
        sample->request_sent <= last_burst_time_ && round_trip < kMaxBurstWaitRoundTrip;
    if (is_draining_burst_) alarm_repeat_time_ = now + kAlarmRepeatPause;
    if (has_queue && uplink_.get_rate_limit()) repeat_time_ = now + kRepeatPause;
  }
  if (is_delayed(now)) last_congestion_time_ = now;
}

void TrafficPolicy::record_sent_datagram(Time now, size_t byte_count) {
  credit_ = std::max(get_credit(now) - static_cast<double>(byte_count + protocol::kIpHeaderBytes),
                     kMinCreditBytes);
  burst_bytes_ = byte_count + (std::exchange(credit_time_, now) == now ? burst_bytes_ : 0);
  if (burst_bytes_ >= kMinBurstBytes) last_burst_time_ = now;
}

void TrafficPolicy::record_uplink_loss(Time now) {
  if (now - kCongestionLossPeriod > last_congestion_time_) uplink_repeats_.record_loss(now);
}

void TrafficPolicy::record_downlink_loss(Time now) {
  if (now - kCongestionLossPeriod > last_congestion_time_) downlink_repeats_.record_loss(now);
}

double TrafficPolicy::get_credit(Time now) const {
  const std::optional<double> rate = uplink_.get_rate_limit();
  return rate ? std::min(credit_ + *rate * to_seconds(now - credit_time_), kMaxCreditBytes) : 0;
}

std::optional<size_t> TrafficPolicy::get_live_payload_limit(bool yields_to_backlog) const {
  const std::optional<double> rate = uplink_.get_rate_limit();
  if (!rate) return std::nullopt;
  const size_t byte_count = compute_payload_bytes(*rate, kUplinkOverheadBytes);
  if (byte_count >= kNominalPayloadBytes) return std::nullopt;
  return std::max(byte_count / (yields_to_backlog ? 2 : 1), protocol::kMinReducedPayloadBytes);
}

bool TrafficPolicy::allows_live_frame(Time now) const {
  constexpr double kMinPacketBytes = kUplinkOverheadBytes + protocol::kMinReducedPayloadBytes;
  return !uplink_.requires_skipping() || get_credit(now) >= kMinPacketBytes;
}

bool TrafficPolicy::should_repeat_frame(Time now, bool yields_to_backlog, bool is_alarmed) {
  if (!uplink_repeats_.is_repeating(now) || is_delayed(now) || is_draining_burst_ ||
      !allows_repeats())
    return false;
  if (is_alarmed && now < alarm_repeat_time_) return false;
  if (!uplink_.get_rate_limit()) return true;
  return now >= repeat_time_ && !yields_to_backlog && !get_live_payload_limit(false) &&
         get_credit(now) >= kUplinkOverheadBytes + kNominalPayloadBytes + kExtraFrameBytes;
}

size_t TrafficPolicy::get_backlog_budget(Time now, const protocol::UplinkPacket& packet) const {
  if (is_delayed(now)) return 0;
  if (!uplink_.get_rate_limit()) return kMaxDatagramBytes;
  double budget = get_credit(now) - kUplinkOverheadBytes;
  for (const protocol::UplinkFrame& frame : std::span(packet.frames).first(packet.frame_count)) {
    // The song's bitrate comes first. Talk has serial 0.
    if (frame.is_reduced && frame.serial != 0) return 0;
    budget -= static_cast<double>(frame.payload.size());
  }
  return static_cast<size_t>(std::max(budget, 0.0));
}

void TrafficPolicy::write_requests(Time now, protocol::UplinkPacket& packet) {
  packet.requests_repeats =
      downlink_repeats_.is_repeating(now) && !is_delayed(now) && allows_repeats();
  packet.requests_levels = requests_levels_;
  packet.is_best_effort = uplink_.get_rate_limit() || is_delayed(now);
  if (const std::optional<double> rate = downlink_.get_rate_limit()) {
    packet.mix_byte_limit =
        downlink_.requires_skipping()
            ? 0
            : static_cast<uint16_t>(compute_payload_bytes(*rate, kDownlinkOverheadBytes));
  }
}

std::optional<double> TrafficPolicy::get_upload_rate_limit(bool is_singing) const {
  const std::optional<double> rate = uplink_.get_rate_limit();
  if (!rate) return std::nullopt;
  return is_singing ? 0 : kUploadShare * *rate;
}

Duration TrafficPolicy::get_serialization_delay() const {
  Duration delay{};
  if (credit_time_ < alarm_repeat_time_) delay = kFrameDuration;
  if (is_draining_burst_ || is_burst_unacknowledged_) delay = kBurstSerializationDelay;
  for (const std::optional<double> rate : {uplink_.get_rate_limit(), downlink_.get_rate_limit()}) {
    if (rate) delay += from_seconds(kLargePacketBytes / *rate);
  }
  return delay;
}

}  // namespace cuckoo::session
