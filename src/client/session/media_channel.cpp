#include "client/session/media_channel.h"

#include <algorithm>

#include "protocol/capture.h"

namespace cuckoo::session {
namespace {

/// Two and a half ticks without a new acknowledgement alarm the standbys.
constexpr Duration kAlarmTimeout = 50ms;
/// The most that is added while the primary's packets still arrive. It has then not failed, and
/// nearly all bursts of uplink loss are shorter.
constexpr Duration kUplinkLossMargin = 2 * kFrameDuration;
/// kAlarmTimeout before the first acknowledgement, which takes three round trips.
constexpr Duration kFirstAlarmTimeout = 1500ms;
/// Once any mixer has opened a session, one round trip and one repeated Hello remain.
constexpr Duration kOpenSessionAlarmTimeout = 400ms;
/// On a link where an alarm, with its margin, would leave a gap above 100 ms, frames go to the
/// first standby as soon as a mix is this much later than its mean arrival time. False alarms
/// lengthen it.
constexpr Duration kOverdueMixMargin = 12ms;
constexpr Duration kMinEarlyDuplicationRoundTrip = 55ms;
/// Beyond the round trip, the time that a standby has to acknowledge an alarm packet.
constexpr Duration kAlarmReplyTimeout = 300ms;
/// A member whose link is down probes its standbys this often, because the primary can change
/// meanwhile. The rest of the gap limit is for a round trip of 180 ms and three ticks.
constexpr Duration kProbeInterval = 60ms;
/// Applies to an overloaded standby, and on a link without spare capacity.
constexpr Duration kSparseProbeInterval = 100ms;
constexpr Duration kKeepaliveInterval = 1s;
/// Applies while a standby has not answered, or is behind on room events.
constexpr Duration kKeepaliveRetryInterval = 250ms;
/// Without a frame for this long, the client is no longer capturing.
constexpr Duration kCaptureTimeout = 100ms;
/// A frame is submitted within this time of its tick, whatever the device's latency.
constexpr Duration kMaxCaptureDelay = 1s;
constexpr Duration kMaxLiveFrameAge = 500ms;
/// No room is placed again before its primary has lacked etcd for this long.
constexpr Duration kMinEtcdOutageForRecovery = 3s;
/// For this long after a command has failed, the member looks for another placement.
constexpr Duration kFailedCommandRejoinPeriod = 3s;
constexpr Duration kRelayedClockDelay = 1s;
/// A resend leaves this much time for a reordered packet.
constexpr Duration kReorderMargin = kFrameDuration / 2;
/// A longer run of missing mixes is an outage, which repeats do not repair.
constexpr Tick kMaxLossBurstTicks = 3;

}  // namespace

MediaChannel::MediaChannel(PathSender& socket, SessionObserver& observer,
                           const SessionOptions& options, const pb::RoomState& state,
                           const protocol::AnnouncementLog& announcements)
    : socket_(socket),
      observer_(observer),
      options_(options),
      state_(state),
      announcements_(announcements) {}

void MediaChannel::set_identity(const pb::Member& member, const protocol::Key& member_key) {
  identity_ = {.room_id = state_.room_id(),
               .member_id = member.id(),
               .join_sequence = member.join_sequence()};
  member_key_ = member_key;
  own_seat_mask_ = 1U << member.seat_index() % kMaxSeats;
  next_capture_tick_ = std::max(next_capture_tick_, member.first_tick());
  links_.clear();
}

void MediaChannel::update_placement(Time now, Random& random) {
  std::vector<MixerLink> links;
  bool keeps_a_link = false;
  for (const pb::MixerEndpoint& endpoint : state_.placement().mixers()) {
    const auto link = std::ranges::find(links_, endpoint.id(), &MixerLink::get_mixer_id);
    if (link == links_.end()) {
      links.emplace_back(socket_, endpoint, options_.prefers_ipv6, identity_, member_key_, now)
          .advance_handshake(now, random);
    } else {
      links.push_back(std::move(*link));
      links_.erase(link);
      keeps_a_link = true;
    }
  }
  if (!keeps_a_link) {
    // The former primary then sends its other members to a coordinator.
    highest_epoch_ = std::max(highest_epoch_, state_.placement().epoch());
    for (MixerLink& link : links_) {
      if (is_primary(link)) send_packet(now, link, {});
    }
    last_acknowledged_ = primary_etcd_time_ = now;
    alarm_deadline_ = now + kFirstAlarmTimeout;
    alarm_time_.reset();
  }
  links_ = std::move(links);
  update_epoch(now);
}

const MixerLink* MediaChannel::find_link(uint32_t mixer_id) const {
  const auto link = std::ranges::find(links_, mixer_id, &MixerLink::get_mixer_id);
  return link == links_.end() ? nullptr : &*link;
}

bool MediaChannel::is_primary(const MixerLink& link) const {
  return link.get_mixer_id() == protocol::get_primary_id(epoch_);
}

bool MediaChannel::uses_tunnel() const {
  const MixerLink* primary = find_link(protocol::get_primary_id(epoch_));
  return primary != nullptr && primary->uses_tunnel();
}

void MediaChannel::update_epoch(Time now) {
  const protocol::Epoch previous_epoch = std::exchange(epoch_, state_.placement().epoch());
  for (const MixerLink& link : links_) {
    const protocol::Epoch epoch = link.get_status().epoch;
    if (epoch > epoch_ && find_link(protocol::get_primary_id(epoch)) != nullptr) epoch_ = epoch;
  }
  highest_epoch_ = std::max(highest_epoch_, epoch_);
  if (protocol::get_primary_id(epoch_) == protocol::get_primary_id(previous_epoch)) return;
  duplication_end_ = first_backup_end_ = Time::min();
  const auto primary =
      std::ranges::find(links_, protocol::get_primary_id(epoch_), &MixerLink::get_mixer_id);
  // The new primary needs a round trip to acknowledge the stream, and the frames that it lacks.
  const Time stream_start = primary != links_.end() ? primary->get_stream_start(now) : now;
  first_acknowledgement_due_ = std::max(now + 1ns, stream_start + round_trip_ + kFrameDuration);
  if (primary != links_.end() && now - primary->get_last_sent() > kFrameDuration) {
    send_packet(now, *primary,
                {.recent_frame_count = is_capturing(now) ? FrameOutbox::kRecentFrameCount : 0});
  }
  // A former primary that is cut off from its successor would otherwise keep other members.
  const auto former_primary =
      std::ranges::find(links_, protocol::get_primary_id(previous_epoch), &MixerLink::get_mixer_id);
  if (former_primary != links_.end()) send_packet(now, *former_primary, {});
}

const MixerLink::MixerStatus& MediaChannel::get_primary_status() const {
  static constexpr MixerLink::MixerStatus kDefaultStatus;
  const MixerLink* primary = find_link(protocol::get_primary_id(epoch_));
  // A standby rates its health more strictly, so only a report made as this primary counts.
  return primary != nullptr && primary->get_status().epoch == epoch_ ? primary->get_status()
                                                                     : kDefaultStatus;
}

bool MediaChannel::is_primary_isolated(Time now) const {
  const auto silent_count = std::ranges::count_if(
      links_, [&](const MixerLink& link) { return !is_primary(link) && link.is_silent(now); });
  return (get_primary_status().health_rank != protocol::HealthRank::kFull &&
          silent_count + 1 == std::ssize(links_)) ||
         (silent_count > 0 && has_primary_lost_etcd(now));
}

Time MediaChannel::get_last_received() const {
  Time last_received = Time::min();
  for (const MixerLink& link : links_)
    last_received = std::max(last_received, link.get_last_received());
  return last_received;
}

bool MediaChannel::is_rejoin_requested(Time now) const {
  // A standby that has etcd takes the room over instead.
  return get_primary_status().has_lost_etcd && get_primary_status().may_be_replaced &&
         std::ranges::all_of(links_, [now](const MixerLink& link) {
           return link.get_status().has_lost_etcd || link.is_silent(now);
         });
}

bool MediaChannel::has_primary_lost_etcd(Time now) const {
  if (is_rejoin_requested(now)) return true;
  const bool suspects_recovery = get_primary_status().may_be_replaced ||
                                 failed_command_time_ > now - kFailedCommandRejoinPeriod;
  return now - primary_etcd_time_ >
         (suspects_recovery ? kMinEtcdOutageForRecovery : protocol::kMemberLeaseDuration);
}

bool MediaChannel::take_replacement_report() {
  const bool is_reported = get_primary_status().may_be_replaced;
  return !std::exchange(has_taken_replacement_report_, is_reported) && is_reported;
}

bool MediaChannel::is_redundant(Time now, const MixerLink& link) const {
  return now < first_backup_end_ && !is_primary(link) && !is_first_standby(link);
}

bool MediaChannel::is_streaming_to(Time now, const MixerLink& link) const {
  if (is_primary(link)) return true;
  if (is_redundant(now, link)) return false;
  if (alarm_time_ || link.get_status().health_rank > get_primary_status().health_rank) return true;
  return (options_.duplicates_uplink || is_mix_overdue_) && is_first_standby(link);
}

bool MediaChannel::is_probing(Time now, const MixerLink& link) const {
  if (is_primary(link)) return false;
  if (link.get_status().is_overloaded) return is_streaming_to(now, link);
  if (alarm_time_ && traffic_.is_congested(now)) return true;
  return alarm_time_ &&
         now - std::max({alarm_start_, first_backup_end_, link.get_acknowledged_send_time()}) >
             round_trip_ + kAlarmReplyTimeout;
}

bool MediaChannel::is_first_standby(const MixerLink& link) const {
  return &link - links_.data() == (is_primary(links_.front()) ? 1 : 0);
}

bool MediaChannel::is_capturing(Time now) const {
  return last_capture_ && now - *last_capture_ < kCaptureTimeout;
}

bool MediaChannel::is_last_frame_mixed(Time now) const {
  return !last_capture_ || last_mix_tick_ + 1 >= next_capture_tick_ ||
         now - *last_capture_ > kMaxCaptureDelay;
}

uint32_t MediaChannel::get_newest_sequence() const {
  uint32_t sequence = 0;
  for (const MixerLink& link : links_)
    sequence = std::max(sequence, link.get_status().sequence.value_or(0));
  return sequence;
}

std::optional<RoomTime> MediaChannel::estimate_room_time(Time now) const {
  if (!last_clock_sample_) return std::nullopt;
  return last_clock_sample_->room_time + round_trip_ / 2 +
         (now - last_clock_sample_->reply_received);
}

void MediaChannel::receive_datagram(Time now, ByteSpan datagram,
                                    const AnnouncementHandler& announcement_handler) {
  if (const auto welcome = protocol::read_welcome(datagram, member_key_)) {
    for (MixerLink& link : links_) {
      if (!link.receive_welcome(now, *welcome)) continue;
      alarm_deadline_ = std::min(alarm_deadline_, now + kOpenSessionAlarmTimeout);
      send_packet(now, link, {});
    }
    return;
  }
  protocol::DatagramBuffer buffer;
  for (MixerLink& link : links_) {
    const auto reception = link.receive_downlink(now, datagram, buffer);
    if (!reception) continue;
    const protocol::DownlinkPacket& packet = reception->packet;
    if (packet.epoch > epoch_) update_epoch(now);
    outbox_.confirm_saved(packet.save_progress);
    traffic_.record_reception(now, *reception, is_primary(link));
    if (is_primary(link) && packet.epoch == epoch_) {
      if (reception->clock_sample) record_clock_sample(*reception->clock_sample);
      if (reception->clock_sample || now < first_acknowledgement_due_) {
        record_acknowledgement(now);
      } else {
        postpone_alarm(now);
      }
      record_mix_arrival(now, packet.room_time);
      detect_lost_mixes(now, packet);
    } else if (packet.mix_count > 0 && packet.epoch == epoch_ && reception->clock_sample) {
      // Without a new acknowledgement, the standby may hear this member no better than the primary.
      record_backup_mix(now, link);
      // A standby's copy of the room clock is less exact, so it serves only in a lasting cut.
      if (packet.is_relayed && alarm_time_ &&
          (!last_clock_sample_ || now - alarm_start_ > kRelayedClockDelay))
        record_clock_sample(*reception->clock_sample);
    }
    if (link.has_pending_path_token() && now - link.get_last_sent() > kFrameDuration / 4)
      send_packet(now, link, {});
    const uint32_t sender_id = link.get_mixer_id();
    // The handler can change the placement, which invalidates `link`.
    if (!packet.announcements.empty()) announcement_handler(packet.announcements);
    if (packet.seat_levels) observer_.on_seat_levels(*packet.seat_levels);
    deliver_mixes(packet, sender_id);
    return;
  }
}

void MediaChannel::record_clock_sample(const ClockSample& sample) {
  const Duration round_trip =
      std::max(Duration(), sample.reply_received - sample.request_sent - sample.hold_time);
  // Follows a shorter path at once and a longer one slowly, so that a stall barely moves it.
  round_trip_ =
      last_clock_sample_ ? std::min<Duration>(round_trip, round_trip_ + 200us) : round_trip;
  mean_round_trip_ += (round_trip - mean_round_trip_) / (last_clock_sample_ ? 50 : 1);
  last_clock_sample_ = sample;
  observer_.on_clock_sample(sample);
}

void MediaChannel::record_acknowledgement(Time now) {
  last_acknowledged_ = now;
  // On a slow link, alarms come from its queue, for which the timeout already allows.
  if (traffic_.is_congested(now) || traffic_.get_live_payload_limit(false)) {
    alarm_margin_.reset();
  } else if (alarm_time_ && alarm_start_ > first_acknowledgement_due_) {
    alarm_margin_.record_false_alarm(now, now - alarm_start_);
  }
  alarm_deadline_ =
      now + kAlarmTimeout +
      std::max(traffic_.get_serialization_delay(), alarm_margin_.get_margin(now, mean_round_trip_));
  if (std::exchange(alarm_time_, std::nullopt)) {
    if (now - alarm_start_ > kAlarmTimeout && !traffic_.is_congested(now) &&
        !traffic_.is_draining_burst())
      extend_duplication(now);
    for (MixerLink& link : links_) {
      if (!is_primary(link) && !link.get_status().is_overloaded) send_packet(now, link, {});
    }
  }
}

void MediaChannel::postpone_alarm(Time now) {
  const Duration extension = AlarmMargin::limit_margin(kUplinkLossMargin, mean_round_trip_);
  alarm_deadline_ =
      std::max(alarm_deadline_, std::min(now, last_acknowledged_ + extension) + kAlarmTimeout);
}

void MediaChannel::record_mix_arrival(Time now, RoomTime send_time) {
  const Time origin = now - send_time.time_since_epoch();
  const Duration deviation = origin - mean_arrival_origin_;
  mean_arrival_origin_ += deviation / (std::chrono::abs(deviation) < kAlarmTimeout ? 16 : 1);
  if (std::exchange(is_mix_overdue_, false)) overdue_margin_.record_false_alarm(now, {});
  mix_overdue_time_ = Time::max();
  const Duration alarm_extension = alarm_deadline_ - now - kAlarmTimeout;
  if (options_.duplicates_uplink || !traffic_.allows_early_duplication() ||
      mean_round_trip_ + std::max(alarm_extension, Duration()) < kMinEarlyDuplicationRoundTrip)
    return;
  mix_overdue_time_ =
      std::max(now, mean_arrival_origin_ + send_time.time_since_epoch() + kFrameDuration) +
      kOverdueMixMargin +
      std::max(alarm_margin_.get_unlimited_margin(now), overdue_margin_.get_unlimited_margin(now));
}

void MediaChannel::start_early_duplication(Time now) {
  mix_overdue_time_ = Time::max();
  is_mix_overdue_ = is_capturing(now);
  for (MixerLink& link : links_) {
    if (is_mix_overdue_ && is_first_standby(link) && !is_probing(now, link))
      send_packet(now, link, {.recent_frame_count = 2});
  }
}

void MediaChannel::detect_lost_mixes(Time now, const protocol::DownlinkPacket& packet) {
  if (packet.mix_count == 0) return;
  const Tick tick = packet.mixes.front().tick;
  if (tick > last_mix_tick_ + 1 && tick - last_mix_tick_ <= kMaxLossBurstTicks + 1)
    traffic_.record_downlink_loss(now);
  last_mix_tick_ = std::max(last_mix_tick_, tick);
}

void MediaChannel::record_backup_mix(Time now, const MixerLink& sender) {
  last_acknowledged_ = now;
  // A member who has not reached the primary yet keeps the backup only by an alarm of its own.
  if (!last_clock_sample_) alarm_deadline_ = std::min(alarm_deadline_, now + kAlarmTimeout);
  // A draining standby can be dropped at any moment, so the other one must be mixing too.
  if (sender.get_status().health_rank == protocol::HealthRank::kDraining) return;
  if (!is_first_standby(sender) || std::exchange(first_backup_end_, now + kAlarmTimeout) > now)
    return;
  for (MixerLink& link : links_) {
    if (is_redundant(now, link)) send_packet(now, link, {});
  }
}

void MediaChannel::deliver_mixes(const protocol::DownlinkPacket& packet, uint32_t sender_id) {
  for (const protocol::DownlinkMix& mix : std::span(packet.mixes).first(packet.mix_count)) {
    if (packet.epoch == epoch_ && mix_epoch_ != epoch_) {
      mix_epoch_ = epoch_;
      mix_epoch_first_tick_ = mix.tick;
    }
    // A replaced primary fills in only until the first tick of its successor.
    if (packet.epoch < mix_epoch_ && mix.tick >= mix_epoch_first_tick_) continue;
    observer_.on_mix_frame(make_mix_frame(mix, packet, sender_id));
  }
}

MixFrame MediaChannel::make_mix_frame(const protocol::DownlinkMix& mix,
                                      const protocol::DownlinkPacket& packet,
                                      uint32_t sender_id) const {
  const uint32_t primary_id = protocol::get_primary_id(packet.epoch);
  const uint32_t mixer_id = packet.is_relayed ? primary_id : sender_id;
  return {.tick = mix.tick,
          .stamp = mix.stamp,
          .payload = mix.payload,
          .delay_samples = mix.delay_samples,
          .mixed_seats = static_cast<uint8_t>(mix.mixed_seats & ~own_seat_mask_),
          .concealed_seats = static_cast<uint8_t>(mix.concealed_seats & ~own_seat_mask_),
          .is_own_frame_mixed = (mix.mixed_seats & own_seat_mask_) != 0,
          .deadline = mix.deadline,
          .next_deadline = mix.next_deadline,
          .earliness = get_tick_end(mix.tick) + mix.deadline - packet.room_time,
          .suggested_lead = mix.suggested_lead,
          .epoch = protocol::make_epoch(protocol::get_epoch_counter(packet.epoch), mixer_id),
          .is_repair = mix.is_repair,
          .is_backup = mixer_id != primary_id,
          .is_relayed = packet.is_relayed};
}

std::optional<MixFrame> MediaChannel::peek_mix_frame(ByteSpan datagram) {
  thread_local protocol::DatagramBuffer buffer;
  for (MixerLink& link : links_) {
    auto packet = link.decrypt_downlink(datagram, buffer);
    if (!packet || packet->mix_count == 0 || packet->mixes.front().is_repair) continue;

    return make_mix_frame(packet->mixes.front(), *packet, link.get_mixer_id());
  }
  return std::nullopt;
}

bool MediaChannel::send_frame(Time now, const CapturedFrame& frame) {
  if (frame.tick < next_capture_tick_ || frame.stamp < min_capture_stamp_) return false;
  next_capture_tick_ = frame.tick + 1;
  min_capture_stamp_ = {frame.stamp.segment, frame.stamp.frame_index + 1};
  last_capture_ = now;
  outbox_.add_frame(now, frame);
  // An app that wakes from a suspension hands over seconds of frames at once. They are too late
  // for the mix, and are saved at the resend pace.
  if (estimate_room_time(now - kMaxLiveFrameAge) > get_tick_end(frame.tick) ||
      !traffic_.allows_live_frame(now))
    return true;
  const size_t frame_count =
      traffic_.should_repeat_frame(now, yields_to_backlog(), alarm_time_.has_value()) ? 2 : 1;
  for (MixerLink& link : links_) {
    if (link.get_status().health_rank > get_primary_status().health_rank) extend_duplication(now);
    if ((is_streaming_to(now, link) || (now < duplication_end_ && !is_redundant(now, link))) &&
        !is_probing(now, link))
      send_packet(now, link, {.recent_frame_count = frame_count, .has_new_frame = true});
  }
  return true;
}

void MediaChannel::extend_duplication(Time now) {
  duplication_end_ = now + round_trip_ + 3 * kFrameDuration;
}

void MediaChannel::raise_alarm(Time now) {
  alarm_start_ = now;
  alarm_time_ = estimate_room_time(alarm_deadline_ + round_trip_ / 2).value_or(RoomTime());
  const size_t frame_count = is_capturing(now) ? FrameOutbox::kRecentFrameCount : 0;
  for (MixerLink& link : links_) {
    if (!is_primary(link) && !is_probing(now, link))
      send_packet(now, link, {.recent_frame_count = frame_count});
  }
}

Duration MediaChannel::get_send_interval(Time now, const MixerLink& link) const {
  if (is_probing(now, link)) {
    const bool is_sparse = link.get_status().is_overloaded || traffic_.is_congested(now) ||
                           !traffic_.allows_early_duplication();
    return is_sparse ? kSparseProbeInterval : kProbeInterval;
  }
  // While frames are being captured they are the stream; an empty packet fills only for a late one.
  if (is_streaming_to(now, link))
    return is_capturing(now) ? kFrameDuration * 3 / 2 : kFrameDuration;
  const bool is_in_step =
      !link.awaits_acknowledgement() && link.get_status().sequence >= state_.sequence();
  return is_in_step ? kKeepaliveInterval : kKeepaliveRetryInterval;
}

void MediaChannel::settle_idle_segments(Time now) {
  const auto room_time = estimate_room_time(now - kMaxCaptureDelay);
  if (is_capturing(now) || !room_time) return;
  const Stamp stamp = protocol::make_timeline(state_).get_stamp(get_tick_at(*room_time));
  min_capture_stamp_ = std::max(min_capture_stamp_, Stamp{stamp.segment});
}

Time MediaChannel::poll(Time now, Random& random) {
  settle_idle_segments(now);
  if (!get_primary_status().has_lost_etcd) primary_etcd_time_ = now;
  // An alarm would only add to the queue that delays the acknowledgements.
  if (traffic_.is_congested(now)) alarm_deadline_ = std::max(alarm_deadline_, now + kFrameDuration);
  if (!alarm_time_ && now >= alarm_deadline_) raise_alarm(now);
  if (now >= mix_overdue_time_) start_early_duplication(now);
  Time next_poll = std::min(now + kAlarmTimeout, mix_overdue_time_);
  if (!alarm_time_) next_poll = std::min(next_poll, alarm_deadline_);
  if (now < first_backup_end_) next_poll = std::min(next_poll, first_backup_end_);
  for (MixerLink& link : links_) {
    link.advance_handshake(now, random);
    link.maintain_path(now, is_primary(link));
    if (is_primary(link)) traffic_.set_reliable_transport(link.uses_tunnel());
    if (!link.is_open()) {
      // The stream must follow the first packet within a tick, or its gap would raise an alarm.
      if (is_primary(link)) next_poll = std::min(next_poll, now + kFrameDuration);
      continue;
    }
    const Duration interval = get_send_interval(now, link);
    if (now >= link.get_last_sent() + interval) send_packet(now, link, {});
    next_poll = std::min(next_poll, link.get_last_sent() + interval);
  }
  return next_poll;
}

void MediaChannel::send_packet(Time now, MixerLink& link, const PacketContent& content) {
  if (!link.is_open()) return;
  protocol::UplinkPacket packet{
      .is_streaming = is_streaming_to(now, link),
      .is_capturing = is_capturing(now),
      .is_alarm_confirmed = alarm_time_ && link.get_acknowledged_send_time() >= alarm_start_ &&
                            !is_probing(now, link),
      .rejoins_on_request = true,
      .epoch = highest_epoch_,
      .primary_health_rank = get_primary_status().health_rank,
      .applied_sequence = state_.sequence(),
      .settled_sequence = std::min(outbox_.get_max_settled_sequence(), min_capture_stamp_.segment),
      .first_unsaved_serial = outbox_.get_first_unsaved_serial(),
      .lead = audio_report_.lead,
      .alarm_time = alarm_time_};
  traffic_.write_requests(now, packet);
  // The reason for a tunnel can be a limit on datagram size, which a small keepalive would pass.
  packet.is_size_probe = !packet.is_streaming && !link.uses_tunnel() &&
                         std::ranges::any_of(links_, &MixerLink::uses_tunnel);

  size_t byte_budget = kMaxDatagramBytes - protocol::kMaxPacketOverheadBytes;
  outbox_.append_recent_frames(content.recent_frame_count, packet, byte_budget);
  if (content.has_new_frame) packet.frames.front().is_retransmission = false;
  const MixerLink::MixerStatus& status = link.get_status();
  if (status.sequence)
    packet.announcements = announcements_.get_after(*status.sequence, byte_budget);
  byte_budget -= packet.announcements.size();
  if ((is_primary(link) || (status.is_relayed && alarm_time_ && packet.is_streaming)) &&
      status.epoch == epoch_) {
    byte_budget = std::min(byte_budget, traffic_.get_backlog_budget(now, packet));
    if (outbox_.append_missing_frames(now, link.get_acknowledged_send_time() - kReorderMargin,
                                      status.save_progress, packet, byte_budget))
      traffic_.record_uplink_loss(now);
  }

  // A standby answers a report at once, which is_rejoin_requested() waits for.
  const bool needs_status = get_primary_status().may_be_replaced && !status.has_lost_etcd;
  if (last_clock_sample_ && (link.take_report_turn(now) || needs_status)) {
    packet.report = {mean_round_trip_, audio_report_.playout_delay, audio_report_.drift_ppm,
                     audio_report_.concealed_frame_count};
  }
  for (const auto& frame : std::span(packet.frames).first(packet.frame_count)) {
    if (!protocol::is_declaration(frame.stamp))
      observer_.on_frame_sending(frame.tick, link.get_mixer_id(), alarm_time_.has_value());
  }
  const size_t byte_count = link.send_uplink(now, packet);
  traffic_.record_sent_datagram(now, byte_count);
  for (MixerLink& other : links_) {
    if (&other != &link) other.record_other_uplink(byte_count);
  }
}

}  // namespace cuckoo::session
