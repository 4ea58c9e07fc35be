// How MixRoom mixes a tick and sends the result.
#include <algorithm>

#include "mixer/realtime/mix_room.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kStandbyEvaluationInterval = 5ms;
/// A member whose uplink has stalled still hears the mix for this long.
constexpr Duration kMixTimeout = 10s;
/// Bounds the pause between two mixes, which clients would otherwise take for a failure.
constexpr Duration kMaxDeadlineStep = 10ms;
constexpr Tick kMinConcealedTicks = 3;
/// No client would play a mix that is later than this, so the tick is skipped.
constexpr Duration kMaxMixLateness = 100ms;
/// After this many ticks without members, the deadline has stopped changing.
constexpr uint32_t kEmptyTicksBeforeIdle = 150;
/// Such a room then handles one tick in this many.
constexpr Tick kIdleTickStride = 50;

}  // namespace

Time MixRoom::get_due_time() const {
  if (is_mixing_ != ownership_.is_mixing()) return Time::min();
  return std::min(next_evaluation_time_.value_or(Time::max()),
                  is_mixing_ ? get_mix_time(kDueEarliness) : Time::max());
}

Time MixRoom::get_mix_time(Duration earliness) const {
  return get_deadline_time() - (awaited_seats_.empty() ? earliness : Duration());
}

void MixRoom::find_awaited_seats() {
  awaited_seats_ = {};
  // A singer who is not capturing counts too, because its first frame can arrive at any time.
  for (const size_t index : audible_seats_) {
    const MemberSession* session = seats_[index].session.get();
    if (session == nullptr || session->get_live_frame(next_tick_).tick != next_tick_)
      awaited_seats_.insert(index);
  }
}

protocol::Health MixRoom::get_health() const {
  const bool is_primary = ownership_.is_primary();
  protocol::Health health = is_primary ? health_as_primary_ : health_as_standby_;
  health.is_overloaded = is_primary ? context_.overload.was_just_overloaded()
                                    : context_.overload.is_saturated(is_mixing_);
  return health;
}

void MixRoom::update_mixing_state(Time now) {
  const bool is_tick_due = is_mixable(now);
  if (next_evaluation_time_ && (is_tick_due || now >= *next_evaluation_time_)) {
    const bool continues = !ownership_.is_primary() &&
                           ownership_.evaluate_standby(now, is_tick_due, *view_, evidence_);
    next_evaluation_time_ =
        continues ? std::optional(now + kStandbyEvaluationInterval) : std::nullopt;
  }
  if (is_mixing_ == ownership_.is_mixing()) return;
  is_mixing_ = !is_mixing_;
  if (is_mixing_) {
    // The delays of an earlier backup may be long out of date.
    for (size_t index = 0; index < kMaxSeats; ++index) deadline_controller_.reset_seat(index);
    if (has_inherited_deadline_) deadline_controller_.set_deadline(deadline_);
    next_tick_ = std::max(next_tick_, get_tick_at(ownership_.to_room_time(now) - deadline_));
    // Events that a member got from a coordinator cannot be relayed. The claim fetches them.
    const bool is_behind = std::ranges::any_of(seats_, [this](const Seat& seat) {
      return seat.session && seat.session->applied_sequence > view_->sequence;
    });
    if (is_behind) ++next_tick_;
    find_awaited_seats();
    // The rooms that consider a backup before this one's first tick must see its seats as taken.
    if (ownership_.is_backing_up()) {
      for (const size_t index : occupied_seats_) update_channel(now, index);
    }
  } else {
    for (Seat& seat : seats_) close_channel(seat);
  }
}

size_t MixRoom::prepare_mix(Time now, std::span<engine::MemberJob, kMaxSeats> jobs) {
  update_mixing_state(now);
  if (!is_mixable(now)) return 0;
  const Duration lateness = now - get_deadline_time();
  const auto backlog_tick_count = static_cast<Tick>(lateness / kFrameDuration);
  if (context_.overload.is_overloaded()) {
    skip_ticks(backlog_tick_count);
  } else if (lateness > kMaxMixLateness) {
    skip_ticks(backlog_tick_count + 1);
    return 0;
  }
  if (ownership_.is_primary()) ownership_.update_member_reachability(now, evidence_);

  const Stamp stamp = get_timeline().get_stamp(next_tick_);
  if (stamp.is_recorded() &&
      std::exchange(statistics_take_number_, stamp.take_number) != stamp.take_number) {
    for (Seat& seat : seats_) seat.statistics = {};
  }
  missed_segment_.reset();
  size_t job_count = 0;
  for (const size_t index : occupied_seats_) {
    if (prepare_member(now, index, stamp, jobs[job_count])) ++job_count;
  }
  if (lateness > kLateMixThreshold) context_.counters.late_mixes += job_count;
  if (job_count == 0) finish_empty_tick();
  return job_count;
}

bool MixRoom::update_channel(Time now, size_t seat_index) {
  Seat& seat = seats_[seat_index];
  const std::optional<Time>& last_heard = evidence_[seat_index].last_heard;
  if (!last_heard || now - *last_heard > kMixTimeout) {
    close_channel(seat);
    return false;
  }
  if (seat.channel) return true;
  seat.channel = context_.engine->open_channel();
  if (!seat.channel) return false;
  const bool has_reserved_decoder = view_->codec_profile == pb::CODEC_PROFILE_ANY;
  seat.channel_seat_count = 1 + (has_reserved_decoder ? protocol::kSeatsPerFallbackDecoder : 0);
  context_.overload.record_opened_channel(seat.channel_seat_count);
  return true;
}

bool MixRoom::prepare_member(Time now, size_t seat_index, Stamp stamp, engine::MemberJob& job) {
  if (!update_channel(now, seat_index)) return false;
  Seat& seat = seats_[seat_index];
  const bool has_reserved_decoder = view_->codec_profile == pb::CODEC_PROFILE_ANY;
  const MemberSession& session = *seat.session;
  const MemberSession::LiveFrame& frame = session.get_live_frame(next_tick_);
  job.channel = *seat.channel;
  job.gain = seat.gain;
  job.has_reserved_decoder = has_reserved_decoder;
  job.output_size_limit = session.get_mix_size_limit();
  job.input = {};
  job.input_state = engine::InputState::kAbsent;
  seat.is_frame_refused = false;
  if (!audible_seats_.contains(seat_index)) return true;
  if (frame.tick == next_tick_ && frame.stamp == stamp)
    job.input = context_.payloads.get_payload(frame.payload);
  if (frame.tick == next_tick_ && frame.stamp.segment > get_timeline_sequence())
    missed_segment_ = std::min(missed_segment_.value_or(UINT32_MAX), frame.stamp.segment);
  if (!has_reserved_decoder &&
      !context_.off_profile_budget.admit_frame(seat.off_profile_sender, next_tick_, job.input,
                                               context_.overload.get_free_channel_count(),
                                               view_->codec_profile == pb::CODEC_PROFILE_CELT)) {
    // The voice fades out, because concealing it would cost more than decoding it.
    seat.is_frame_refused = true;
  } else if (!job.input.empty()) {
    job.input_state = engine::InputState::kPresent;
    seat.concealment_end = next_tick_ + 1 + kMinConcealedTicks;
  } else if (session.is_capturing || next_tick_ < seat.concealment_end) {
    job.input_state = engine::InputState::kMissing;
    context_.counters.misaligned_frames += frame.tick == next_tick_;
  }
  return true;
}

void MixRoom::skip_ticks(Tick tick_count) {
  next_tick_ += tick_count;
  find_awaited_seats();
  for (const Seat& seat : seats_) context_.counters.late_mixes += seat.channel ? tick_count : 0;
}

void MixRoom::advance_tick() {
  ++next_tick_;
  find_awaited_seats();
  deadline_ = std::clamp(deadline_controller_.advance_tick(), deadline_ - kMaxDeadlineStep,
                         deadline_ + kMaxDeadlineStep);
}

void MixRoom::finish_empty_tick() {
  if (empty_tick_count_ == kEmptyTicksBeforeIdle) return skip_ticks(kIdleTickStride);
  ++empty_tick_count_;
  advance_tick();
}

void MixRoom::resume_ticks(Time now) {
  if (std::exchange(empty_tick_count_, 0) < kEmptyTicksBeforeIdle) return;
  next_tick_ = get_tick_at(ownership_.to_room_time(now) - deadline_);
  find_awaited_seats();
}

void MixRoom::finish_mix(Time now, const engine::RoomJob& job) {
  protocol::DownlinkMix mix{
      .tick = next_tick_,
      .stamp = get_timeline().get_stamp(next_tick_),
      .delay_samples = static_cast<uint16_t>(context_.engine->get_delay_samples()),
      .deadline = deadline_};
  advance_tick();
  mix.next_deadline = deadline_;

  // Jobs are in the order of the seats that have a channel.
  std::array<size_t, kMaxSeats> seat_indices{};
  for (size_t seat_index = 0, job_index = 0; job_index < job.members.size(); ++seat_index) {
    if (!seats_[seat_index].channel) continue;
    const bool is_mixed = (job.mixed_mask >> job_index & 1) != 0;
    const bool is_concealed =
        (job.concealed_mask >> job_index & 1) != 0 || seats_[seat_index].is_frame_refused;
    mix.mixed_seats |= static_cast<int>(is_mixed) << seat_index;
    mix.concealed_seats |= static_cast<int>(is_concealed) << seat_index;
    count_frame(seats_[seat_index], is_mixed, is_concealed);
    context_.counters.refused_frames += is_concealed && !job.members[job_index].input.empty();
    seats_[seat_index].session->renew_live_frames(next_tick_, context_.payloads);
    seat_indices[job_index++] = seat_index;
  }
  for (size_t job_index = 0; job_index < job.members.size(); ++job_index) {
    MemberSession& session = *seats_[seat_indices[job_index]].session;
    if (!is_serving(now, seat_indices[job_index])) continue;
    // The member has left the segment of this mix.
    if (missed_segment_ && session.applied_sequence >= *missed_segment_) continue;
    const engine::MemberJob& member = job.members[job_index];
    mix.payload = std::span(member.output).first(member.output_size);
    mix.suggested_lead = deadline_controller_.get_suggested_lead(seat_indices[job_index]);
    send_mix(now, session, mix);
  }
}

bool MixRoom::is_serving(Time now, size_t seat_index) const {
  return ownership_.is_primary() || ownership_.is_backing_up_all() ||
         (ownership_.is_backing_up() && evidence_[seat_index].is_streaming_at(now));
}

void MixRoom::count_frame(Seat& seat, bool is_mixed, bool is_concealed) {
  SeatStatistics& statistics = seat.statistics;
  statistics.mixed_frames += is_mixed;
  statistics.concealed_frames += is_concealed;
  statistics.current_gap_frames = is_concealed ? statistics.current_gap_frames + 1 : 0;
  statistics.longest_gap_frames =
      std::max(statistics.longest_gap_frames, statistics.current_gap_frames);
  context_.counters.mixed_frames += is_mixed;
  context_.counters.concealed_frames += is_concealed;
}

protocol::SeatLevels MixRoom::read_seat_levels() const {
  protocol::SeatLevels levels;
  levels.fill(protocol::kSilentLevel);
  for (const size_t index : audible_seats_) {
    if (!seats_[index].channel) continue;
    const float level_db = context_.engine->get_input_level_db(*seats_[index].channel);
    levels[index] = std::lround(std::clamp<float>(-level_db, 0, protocol::kSilentLevel));
  }
  return levels;
}

void MixRoom::send_mix(Time now, MemberSession& session, const protocol::DownlinkMix& mix) {
  if (session.mix_byte_limit == 0 && mix.tick % 2 != 0) return;
  protocol::DownlinkPacket packet;
  packet.mixes[packet.mix_count++] = mix;
  if (session.requests_repeats && session.applied_sequence >= view_->sequence &&
      session.has_space_for_repeat(mix.tick))
    append_sent_mix(session, mix.tick - 1, packet);
  if (session.requests_levels && mix.tick % 2 == 0 && session.applied_sequence >= view_->sequence)
    packet.seat_levels = read_seat_levels();
  send_downlink(now, session, packet);
  ++context_.counters.sent_mixes;
  if (session.requests_repeats) {
    MemberSession::SentMix& sent = session.sent_mixes[mix.tick % session.sent_mixes.size()];
    sent.mix = mix;
    sent.payload = context_.payloads.append_payload(std::exchange(sent.mix.payload, {}));
  }
}

void MixRoom::append_sent_mix(const MemberSession& session, Tick tick,
                              protocol::DownlinkPacket& packet) const {
  const MemberSession::SentMix& sent = session.sent_mixes[tick % session.sent_mixes.size()];
  const ByteSpan payload = context_.payloads.get_payload(sent.payload);
  if (sent.mix.tick != tick || payload.empty()) return;
  protocol::DownlinkMix& mix = packet.mixes[packet.mix_count++];
  mix = sent.mix;
  mix.is_repair = true;
  mix.payload = payload;
}

bool MixRoom::should_request_rejoin() const {
  // A member who ignored the request would be left behind by the others.
  return health_as_primary_.is_isolated && std::ranges::all_of(seats_, [](const Seat& seat) {
           return !seat.session || seat.session->rejoins_on_request;
         });
}

void MixRoom::send_downlink(Time now, MemberSession& session, protocol::DownlinkPacket& packet) {
  if (session.is_revoked) return;
  packet.epoch = ownership_.get_epoch();
  if (!packet.is_relayed) packet.save_progress = session.save_window.get_progress();
  if (session.relay_id != 0 && packet.mix_count > 0) relay_downlink(now, session, packet);
  // Before its first packet, the client may not have the session's key.
  if (session.link.get_highest_counter() == 0) return;
  packet.set_health(get_health());
  packet.is_overloaded = context_.overload.is_overloaded() && !ownership_.is_backing_up();
  packet.may_be_replaced = ownership_.may_be_replaced() || should_request_rejoin();
  // The member relays the events after this one. The timeline gets them first, so that it never
  // waits for the control thread. They are then repeated until the view has them too.
  packet.sequence = session.applied_sequence > get_timeline_sequence() ? get_timeline_sequence()
                                                                       : view_->sequence;
  packet.room_time = ownership_.to_room_time(now);
  if (session.applied_sequence < view_->sequence) {
    size_t byte_budget = kMaxDatagramBytes - protocol::kMaxPacketOverheadBytes;
    for (const auto& mix : std::span(packet.mixes).first(packet.mix_count)) {
      byte_budget -= protocol::kMaxFrameOverheadBytes + mix.payload.size();
    }
    // A member who has missed many events gets them in consecutive packets, not one per round trip.
    const uint32_t sequence = std::max(session.applied_sequence, session.announcement_cursor);
    packet.announcements = view_->announcements.get_after(sequence, byte_budget);
    const uint32_t last_sequence = view_->announcements.find_last_fitting(sequence, byte_budget);
    session.announcement_cursor =
        last_sequence > sequence && last_sequence < view_->sequence ? last_sequence : 0;
  }
  session.link.send_downlink(now, packet, context_.socket);
}

}  // namespace cuckoo::mixer
