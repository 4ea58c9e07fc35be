#pragma once

#include "base/frame.h"
#include "mixer/commands/arena_record.h"
#include "mixer/commands/record_commit.h"

namespace cuckoo::mixer {

/// From an announcement to its effect. The minimum covers a slow member or one failover.
inline constexpr Duration kNoticePeriod = 620ms;
inline constexpr Duration kMinNoticePeriod = 450ms;
inline constexpr Duration kMaxNoticePeriod = 700ms;
inline constexpr Duration kSlowCommitThreshold = 300ms;

/// Returns the first position that an event after `sequence` names.
std::optional<Tick> find_tick_after(const pb::RoomRecord& record, uint32_t sequence);

/// Gives the unannounced events of a draft their ticks and positions, so that they have their
/// notice period once the draft has committed. It keeps the estimate of how long that takes.
class EventScheduler {
 public:
  /// `announced_record` must outlive this object.
  EventScheduler(const Scheduler& scheduler, const ArenaRecord& announced_record,
                 std::function<RoomTime()> get_room_time, CommitEstimate& commit_estimate)
      : scheduler_(scheduler),
        record_(announced_record),
        get_room_time_(std::move(get_room_time)),
        commit_estimate_(commit_estimate) {}

  void append_to_draft(pb::RoomRecord& draft, pb::RoomEvent& event) const;
  void reschedule_events(ArenaRecord& draft) const;

  /// Returns the time until the tick of the first unannounced event that interrupts a capture.
  [[nodiscard]] std::optional<Duration> get_time_to_interruption(const pb::RoomRecord& draft) const;
  [[nodiscard]] std::optional<Duration> get_notice_period(const pb::RoomRecord& draft) const;
  [[nodiscard]] std::optional<Duration> get_notice_period_after(const pb::RoomRecord& draft,
                                                                uint32_t sequence) const;
  [[nodiscard]] bool has_movable_event(const pb::RoomRecord& draft) const {
    return get_notice_period(draft) || get_time_to_interruption(draft);
  }

  void record_commit(Time start_time, const CommitOutcome& outcome);
  /// `stored` was written by this mixer's predecessor.
  void inherit_commit_latency(const pb::RoomRecord& stored);
  [[nodiscard]] Duration get_commit_latency() const { return commit_estimate_.latency; }
  [[nodiscard]] bool is_estimate_recent() const;
  /// The standbys have just consented to a request of `start_time`.
  void record_consent(Time start_time);
  /// How much later new positions are, so that slow consents do not use up their notice period.
  [[nodiscard]] Duration get_consent_allowance() const;

 private:
  [[nodiscard]] Tick get_earliest_tick() const;
  /// When a write that starts now is expected to be announced.
  [[nodiscard]] Tick get_announcement_tick() const;

  const Scheduler& scheduler_;
  const ArenaRecord& record_;
  const std::function<RoomTime()> get_room_time_;
  CommitEstimate& commit_estimate_;
};

}  // namespace cuckoo::mixer
