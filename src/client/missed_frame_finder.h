#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "base/timeline.h"
#include "client/client_observer.h"
#include "client/tick_range.h"

namespace cuckoo::client {

/// Finds the frames that takes lack in a singer's gaps, declares their count and reports them. It
/// keeps the gaps, because a room event that arrives late changes which frames were due in them.
class MissedFrameFinder {
 public:
  struct Cause {
    /// A gap in which one take lacks fewer frames is a plain hole.
    int64_t min_frame_count = 1;
    std::string_view description;
  };

  /// Both must outlive the finder.
  MissedFrameFinder(session::Session& session, ClientObserver& observer)
      : session_(session), observer_(observer) {}

  /// `ticks` follows all earlier gaps. `cause` must outlive the finder.
  void add_gap(TickRange ticks, const Cause& cause);
  /// As SessionObserver::on_joined().
  void follow_join(const pb::RoomState& state, const pb::Member& self);
  /// As SessionObserver::on_capture_state().
  void follow_event(const pb::RoomEvent& event, const pb::RoomState& state, bool may_capture);
  void record_mix_frame(Tick tick) {
    if (!first_due_tick_) first_due_tick_ = tick;
    newest_mix_tick_ = std::max(newest_mix_tick_, tick);
  }

  /// kDataLoss if any take's declaration counts a missed frame.
  [[nodiscard]] Status get_status() const;

 private:
  static constexpr size_t kMaxGapCount = 64;

  /// Consecutive ticks of a gap at which one segment expects frames.
  struct DueRange {
    TickRange ticks;
    Stamp first_stamp;
  };
  struct Gap {
    TickRange ticks;
    const Cause* cause = nullptr;
    std::vector<DueRange> due_ranges;
    /// By take number, what the gap has added to the declaration. Never 0.
    std::map<uint32_t, int64_t> declared_counts;
  };
  struct TakeLoss {
    int64_t frame_count = 0;
    DueRange first_range;
    const Cause* first_cause = nullptr;
  };

  /// Returns a stamp that is not recorded if no take expects a frame of `tick`.
  [[nodiscard]] Stamp get_due_stamp(Tick tick) const;
  void set_room_state(const pb::RoomState& state);
  /// The timeline has changed from `start_tick` on.
  void follow_segment(Tick start_tick);
  /// The current state has held since `first_tick`.
  void recount_gaps(Tick first_tick);
  void find_due_ranges(Gap& gap, Tick first_tick) const;
  /// Does nothing unless `stamp` is recorded. `tick` follows the gap's due ranges.
  static void add_due_tick(Gap& gap, Tick tick, Stamp stamp);
  void declare_gap(Gap& gap);
  void adjust_declared_count(const Gap& gap, uint32_t take_number, int64_t count_change);
  void report_gap(const Gap& gap);
  [[nodiscard]] std::string describe_loss(const DueRange& range, const Cause& cause) const;

  /// The member has been seated and unmuted since then. Unknown from a join to the next mix.
  std::optional<Tick> first_due_tick_;
  Tick newest_mix_tick_ = 0;
  session::Session& session_;
  ClientObserver& observer_;
  uint32_t join_sequence_ = 0;
  /// The next four describe the room after this event.
  uint32_t sequence_ = 0;
  bool may_capture_ = false;
  uint32_t take_number_ = 0;
  uint32_t song_end_ = 0;
  Timeline timeline_;
  std::vector<Gap> gaps_;
  /// By take number, over all gaps.
  std::map<uint32_t, TakeLoss> losses_;
  /// The observer has been told of the missed frames before it.
  Tick reported_end_tick_ = 0;
};

}  // namespace cuckoo::client
