#include "client/session/media_channel.h"

#include <algorithm>

#include "protocol/capture.h"

namespace cuckoo::session {
namespace {

constexpr Duration kMaxLiveFrameAge = 500ms;
constexpr Duration kRelayedClockDelay = 1s;
/// A resend leaves this much time for a reordered packet.
constexpr Duration kReorderMargin = kFrameDuration / 2;

}  // namespace

MediaChannel::MediaChannel(PathSender& socket, SessionObserver& observer,
                           const SessionOptions& options, const pb::RoomState& state,
                           const protocol::AnnouncementLog& announcements)
    : observer_(observer),
      state_(state),
      announcements_(announcements),
      links_(socket, options.prefers_ipv6),
      traffic_(options),
      streams_(links_, clock_, alarm_, traffic_, options.duplicates_uplink) {}

void MediaChannel::set_identity(const pb::Member& member, const protocol::Key& member_key) {
  links_.set_identity(state_.room_id(), member, member_key);
  mixes_.set_seat_index(member.seat_index());
  capture_.skip_to_tick(member.first_tick());
}

void MediaChannel::update_placement(Time now, Random& random) {
  links_.follow_placement(now, random, state_.placement(), [&] {
    // The former primary then sends its other members to a coordinator.
    if (MixerLink* primary = links_.find_link(links_.get_primary_id()))
      send_packet(now, *primary, {});
    placement_monitor_.restart_outage(now);
    alarm_.restart_timeout(now);
  });
  update_epoch(now);
}

void MediaChannel::update_epoch(Time now) {
  const uint32_t former_primary_id = links_.get_primary_id();
  links_.update_epoch(state_.placement().epoch());
  if (links_.get_primary_id() == former_primary_id) return;
  MixerLink* primary = links_.find_link(links_.get_primary_id());
  streams_.record_new_primary();
  alarm_.record_new_primary(now, primary != nullptr ? primary->get_stream_start(now) : now);
  if (primary != nullptr && now - primary->get_last_sent() > kFrameDuration)
    send_packet(now, *primary, get_replay_content(now));
  // A former primary that is cut off from its successor would otherwise keep other members.
  if (MixerLink* former_primary = links_.find_link(former_primary_id))
    send_packet(now, *former_primary, {});
}

void MediaChannel::receive_datagram(Time now, ByteSpan datagram,
                                    const AnnouncementHandler& announcement_handler) {
  if (const auto welcome = protocol::read_welcome(datagram, links_.get_member_key())) {
    for (MixerLink& link : links_) {
      if (!link.receive_welcome(now, *welcome)) continue;
      alarm_.record_open_session(now);
      send_packet(now, link, {});
    }
    return;
  }
  protocol::DatagramBuffer buffer;
  for (MixerLink& link : links_) {
    const auto reception = link.receive_downlink(now, datagram, buffer);
    if (!reception) continue;
    const protocol::DownlinkPacket& packet = reception->packet;
    if (packet.epoch > links_.get_epoch()) update_epoch(now);
    outbox_.confirm_saved(packet.save_progress);
    traffic_.record_reception(now, *reception, links_.is_primary(link));
    if (links_.is_primary(link) && packet.epoch == links_.get_epoch()) {
      record_primary_packet(now, *reception);
    } else if (packet.mix_count > 0 && packet.epoch == links_.get_epoch() &&
               reception->clock_sample) {
      // Without a new acknowledgement, the standby may hear this member no better than the primary.
      record_backup_mix(now, link, *reception);
    }
    if (link.has_pending_path_token() && now - link.get_last_sent() > kFrameDuration / 4)
      send_packet(now, link, {});
    const uint32_t sender_id = link.get_mixer_id();
    // The handler can change the placement, which invalidates `link`.
    if (!packet.announcements.empty()) announcement_handler(packet.announcements);
    if (packet.seat_levels) observer_.on_seat_levels(*packet.seat_levels);
    mixes_.deliver_mixes(packet, sender_id, links_.get_epoch());
    return;
  }
}

void MediaChannel::record_clock_sample(const ClockSample& sample) {
  clock_.record_sample(sample);
  observer_.on_clock_sample(sample);
}

void MediaChannel::record_primary_packet(Time now, const MixerLink::Reception& reception) {
  if (reception.clock_sample) record_clock_sample(*reception.clock_sample);
  if (alarm_.record_primary_packet(now, reception.clock_sample.has_value())) {
    streams_.record_alarm_end(now);
    for (MixerLink& link : links_) {
      if (!links_.is_primary(link) && !link.get_status().is_overloaded) send_packet(now, link, {});
    }
  }
  streams_.record_mix_arrival(now, reception.packet.room_time);
  if (mixes_.record_primary_mix(reception.packet)) traffic_.record_downlink_loss(now);
}

void MediaChannel::record_backup_mix(Time now, const MixerLink& sender,
                                     const MixerLink::Reception& reception) {
  alarm_.record_backup_mix(now);
  if (streams_.record_backup_mix(now, sender)) {
    for (MixerLink& link : links_) {
      if (streams_.is_redundant(now, link)) send_packet(now, link, {});
    }
  }
  // A standby's copy of the room clock is less exact, so it serves only in a lasting cut.
  if (reception.packet.is_relayed && alarm_.is_raised() &&
      (!clock_.has_sample() || now - alarm_.get_start() > kRelayedClockDelay))
    record_clock_sample(*reception.clock_sample);
}

std::optional<MixFrame> MediaChannel::peek_mix_frame(ByteSpan datagram) {
  thread_local protocol::DatagramBuffer buffer;
  for (MixerLink& link : links_) {
    auto packet = link.decrypt_downlink(datagram, buffer);
    if (!packet || packet->mix_count == 0 || packet->mixes.front().is_repair) continue;

    return mixes_.make_mix_frame(packet->mixes.front(), *packet, link.get_mixer_id());
  }
  return std::nullopt;
}

bool MediaChannel::send_frame(Time now, const CapturedFrame& frame) {
  if (!capture_.record_frame(now, frame)) return false;
  outbox_.add_frame(now, frame);
  // An app that wakes from a suspension hands over seconds of frames at once. They are too late
  // for the mix, and are saved at the resend pace.
  if (clock_.estimate_room_time(now - kMaxLiveFrameAge) > get_tick_end(frame.tick) ||
      !traffic_.allows_live_frame(now))
    return true;
  const size_t frame_count =
      traffic_.should_repeat_frame(now, yields_to_backlog(), alarm_.is_raised()) ? 2 : 1;
  for (MixerLink& link : links_) {
    if (streams_.select_for_frame(now, link))
      send_packet(now, link, {.recent_frame_count = frame_count, .has_new_frame = true});
  }
  return true;
}

void MediaChannel::settle_idle_segments(Time now) {
  // After a stall of this thread, the frames of that time can still be in the audio thread's queue.
  const Time previous_time = std::exchange(last_settlement_time_, now);
  if (now - previous_time > CaptureCursor::kMaxCaptureDelay / 2) now = previous_time;
  const auto room_time = clock_.estimate_room_time(now - CaptureCursor::kMaxCaptureDelay);
  if (capture_.is_capturing(now) || !room_time) return;
  const Stamp stamp = protocol::make_timeline(state_).get_stamp(get_tick_at(*room_time));
  capture_.skip_to_segment(stamp.segment);
}

Time MediaChannel::poll(Time now, Random& random) {
  settle_idle_segments(now);
  placement_monitor_.poll(now);
  if (alarm_.poll(now)) {
    for (MixerLink& link : links_) {
      if (!links_.is_primary(link) && !streams_.is_probing(now, link))
        send_packet(now, link, get_replay_content(now));
    }
  }
  const bool is_capturing = capture_.is_capturing(now);
  if (streams_.poll(now, is_capturing)) {
    for (MixerLink& link : links_) {
      if (links_.is_first_standby(link) && !streams_.is_probing(now, link))
        send_packet(now, link, {.recent_frame_count = 2});
    }
  }
  Time next_poll = std::min(now + FailoverAlarm::kTimeout, streams_.get_next_change(now));
  if (!alarm_.is_raised()) next_poll = std::min(next_poll, alarm_.get_deadline());
  for (MixerLink& link : links_) {
    const bool is_awaited = links_.is_primary(link) && clock_.has_sample();
    link.advance_handshake(now, random,
                           is_awaited ? std::optional(clock_.get_mean_round_trip()) : std::nullopt);
    link.maintain_path(now, links_.is_primary(link));
    if (links_.is_primary(link)) traffic_.set_reliable_transport(link.uses_tunnel());
    if (!link.is_open()) {
      // The stream must follow the first packet within a tick, or its gap would raise an alarm.
      if (links_.is_primary(link)) next_poll = std::min(next_poll, now + kFrameDuration);
      continue;
    }
    const Duration interval =
        streams_.get_send_interval(now, link, is_capturing, state_.sequence());
    if (now >= link.get_last_sent() + interval) send_packet(now, link, {});
    next_poll = std::min(next_poll, link.get_last_sent() + interval);
  }
  return next_poll;
}

void MediaChannel::send_packet(Time now, MixerLink& link, const PacketContent& content) {
  if (!link.is_open()) return;
  protocol::UplinkPacket packet{
      .is_streaming = streams_.is_streaming_to(now, link),
      .is_capturing = capture_.is_capturing(now),
      .is_alarm_confirmed = alarm_.is_raised() &&
                            link.get_acknowledged_send_time() >= alarm_.get_start() &&
                            !streams_.is_probing(now, link),
      .rejoins_on_request = true,
      .epoch = links_.get_highest_epoch(),
      .primary_health_rank = links_.get_primary_status().health_rank,
      .applied_sequence = state_.sequence(),
      .settled_sequence =
          std::min(outbox_.get_max_settled_sequence(), capture_.get_min_stamp().segment),
      .first_unsaved_serial = outbox_.get_first_unsaved_serial(),
      .lead = audio_report_.lead,
      .alarm_time = alarm_.get_alarm_time()};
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
  if ((links_.is_primary(link) ||
       (status.is_relayed && alarm_.is_raised() && packet.is_streaming)) &&
      status.epoch == links_.get_epoch()) {
    byte_budget = std::min(byte_budget, traffic_.get_backlog_budget(now, packet));
    if (outbox_.append_missing_frames(now, link.get_acknowledged_send_time() - kReorderMargin,
                                      status.save_progress, packet, byte_budget))
      traffic_.record_uplink_loss(now);
  }

  // A standby answers a report at once, which is_rejoin_requested() waits for.
  const bool needs_status = links_.get_primary_status().may_be_replaced && !status.has_lost_etcd;
  if (clock_.has_sample() && (link.take_report_turn(now) || needs_status)) {
    packet.report = {clock_.get_mean_round_trip(), audio_report_.playout_delay,
                     audio_report_.drift_ppm, audio_report_.concealed_frame_count};
  }
  for (const auto& frame : std::span(packet.frames).first(packet.frame_count)) {
    if (!protocol::is_declaration(frame.stamp))
      observer_.on_frame_sending(frame.tick, link.get_mixer_id(), alarm_.is_raised());
  }
  const size_t byte_count = link.send_uplink(now, packet);
  traffic_.record_sent_datagram(now, byte_count);
  for (MixerLink& other : links_) {
    if (&other != &link) other.record_other_uplink(byte_count);
  }
}

}  // namespace cuckoo::session
