#include "mixer/commands/event_scheduler.h"

#include "mixer/commands/former_instances.h"
#include "mixer/commands/room_record.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kMaxInferredCommitLatency = 3s;
constexpr Duration kCommitEstimateLifetime = 2s;
constexpr Duration kConsentEstimateLifetime = 1s;
/// The notice period has that much to spare.
constexpr Duration kMaxQuickConsentLatency = 60ms;
/// A longer one is a pause of this mixer, because the requests time out sooner.
constexpr Duration kMaxConsentLatency = 500ms;

}  // namespace

std::optional<Tick> find_tick_after(const pb::RoomRecord& record, uint32_t sequence) {
  for (const pb::RoomEvent& event : record.recent_events()) {
    const Tick tick = is_rejoin(event) ? event.member().first_tick() : event.segment().start_tick();
    if (event.sequence() > sequence && tick != 0) return tick;
  }
  return std::nullopt;
}

void EventScheduler::append_to_draft(pb::RoomRecord& draft, pb::RoomEvent& event) const {
  event.set_tick(interrupts_capture(*record_, event.command()) ? get_announcement_tick()
                                                               : get_tick_at(get_room_time_()));
  schedule_event(draft.state(), get_earliest_tick(), event);
  append_event(draft, event);
}

void EventScheduler::reschedule_events(ArenaRecord& draft) const {
  if (!has_movable_event(*draft)) return;
  ArenaRecord rescheduled(*record_);
  rescheduled->set_fixed_sequence(draft->fixed_sequence());
  *rescheduled->mutable_rejected_command_ids() = draft->rejected_command_ids();
  *rescheduled->mutable_rejected_commands() = draft->rejected_commands();
  for (pb::RoomEvent event : draft->recent_events()) {
    if (event.sequence() <= record_->state().sequence()) continue;
    if (event.sequence() > draft->fixed_sequence()) {
      if (interrupts_capture(*record_, event.command())) event.set_tick(get_announcement_tick());
      schedule_event(rescheduled->state(), get_earliest_tick(), event);
    }
    append_event(*rescheduled, event);
  }
  draft = std::move(rescheduled);
}

std::optional<Duration> EventScheduler::get_time_to_interruption(
    const pb::RoomRecord& draft) const {
  for (const pb::RoomEvent& event : draft.recent_events()) {
    if (event.sequence() > std::max(record_->state().sequence(), draft.fixed_sequence()) &&
        interrupts_capture(*record_, event.command()))
      return get_tick_start(event.tick()) - get_room_time_();
  }
  return std::nullopt;
}

std::optional<Duration> EventScheduler::get_notice_period(const pb::RoomRecord& draft) const {
  return get_notice_period_after(draft,
                                 std::max(record_->state().sequence(), draft.fixed_sequence()));
}

std::optional<Duration> EventScheduler::get_notice_period_after(const pb::RoomRecord& draft,
                                                                uint32_t sequence) const {
  const std::optional<Tick> tick = find_tick_after(draft, sequence);
  if (!tick) return std::nullopt;
  return get_tick_start(*tick) - get_room_time_();
}

void EventScheduler::record_commit(Time start_time, const CommitOutcome& outcome) {
  // A commit that started later and has already succeeded shows the present latency better.
  const bool is_outdated = commit_estimate_.success_time > start_time + commit_estimate_.latency;
  if (!is_outdated && outcome.revision) {
    commit_estimate_.set_latency(outcome.latency, scheduler_.now());
  } else if (!is_outdated && !outcome.revision.has_error(ErrorCode::kConflict)) {
    // A write that failed shows only a lower bound.
    commit_estimate_.set_latency(std::max(commit_estimate_.latency, outcome.latency));
  }
}

void EventScheduler::inherit_commit_latency(const pb::RoomRecord& stored) {
  if (is_estimate_recent() && commit_estimate_.latency > kSlowCommitThreshold) return;
  Duration latency = stored.commit_latency_ms() * 1ms;
  if (latency > kSlowCommitThreshold && get_notice_period(stored)) {
    // The predecessor has just measured it, so no inference from another room replaces it.
    commit_estimate_.set_latency(latency, scheduler_.now());
    return;
  }
  // The positions of a predecessor that expected a quick commit are late by that commit's latency,
  // plus the time since.
  const Duration shortfall = kNoticePeriod - get_notice_period(stored).value_or(kNoticePeriod);
  if (latency <= kSlowCommitThreshold)
    latency += std::clamp(shortfall, Duration(), kMaxInferredCommitLatency);
  const bool corrects_inference =
      get_notice_period(stored) && commit_estimate_.success_time == Time::min();
  if (corrects_inference || latency > commit_estimate_.latency)
    commit_estimate_.set_latency(latency);
}

bool EventScheduler::is_estimate_recent() const {
  return commit_estimate_.success_time > scheduler_.now() - kCommitEstimateLifetime;
}

void EventScheduler::record_consent(Time start_time) {
  const Duration latency = scheduler_.now() - start_time;
  if (latency <= std::max(kMaxQuickConsentLatency, get_consent_allowance()) ||
      latency > kMaxConsentLatency)
    return;
  commit_estimate_.consent_latency = latency;
  commit_estimate_.consent_time = scheduler_.now();
}

Duration EventScheduler::get_consent_allowance() const {
  return commit_estimate_.consent_time > scheduler_.now() - kConsentEstimateLifetime
             ? commit_estimate_.consent_latency
             : Duration();
}

Tick EventScheduler::get_earliest_tick() const {
  return get_tick_at(get_room_time_() + commit_estimate_.latency + get_consent_allowance() +
                     kNoticePeriod);
}

Tick EventScheduler::get_announcement_tick() const {
  return get_tick_at(get_room_time_() +
                     (is_estimate_recent() ? commit_estimate_.latency : Duration()));
}

}  // namespace cuckoo::mixer
