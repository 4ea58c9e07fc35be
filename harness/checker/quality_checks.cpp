#include <ranges>

#include "harness/checker/room_checks.h"

namespace cuckoo::checker {
namespace {

constexpr Duration kMaxGapRoundTrip = 180ms;
constexpr Duration kBaselineLength = 10s;
constexpr Duration kSurvivorPeriod = 5s;
/// Lag in a pair's first moments reflects the initial deadline, not the steady state.
constexpr Duration kSettlingTime = 2s;
/// Shorter pairs are judged too, but do not count as cases.
constexpr Duration kMinDriftSpan = 200s;
constexpr Duration kPromisedDriftSpan = 240s;
constexpr int kMaxPlottedPeriods = 240;

/// One voiced frame of one singer at one listener.
struct Delivery {
  Timestamp capture_time;
  std::optional<Timestamp> lag;  ///< Empty if the frame was concealed.
  bool is_scripted = false;
};

void add_concealment(Quality& quality, const Delivery& delivery) {
  quality.concealed.add_case(!delivery.lag);
  if (!delivery.is_scripted) quality.unscripted_concealed.add_case(!delivery.lag);
}

void add_delivery(Quality& quality, const Delivery& delivery) {
  if (delivery.lag) quality.lag.add_value(*delivery.lag);
  add_concealment(quality, delivery);
}

std::string_view classify_skew(const ClientView& client) {
  const double skew_ppm = client.records.description.skew_ppm;
  if (std::abs(skew_ppm) < 33) return "accurate";
  return skew_ppm > 0 ? "fast" : "slow";
}

/// Follows one singer's frames to one listener's speaker.
class PairChecker {
 public:
  PairChecker(RoomView& room, const ClientView& singer, const ClientView& listener)
      : room_(room),
        singer_(singer),
        listener_(listener),
        presence_(std::max(singer.presence.start, listener.presence.start),
                  std::min(singer.presence.end, listener.presence.end)) {}

  void check_pair(Quality& room_quality, const std::vector<Failover>& false_backups) {
    collect_deliveries();
    add_to_totals(room_quality);
    compare_drift_periods();
    for (const Failover& failover : room_.failovers) check_gap(failover);
    for (const Failover& backup : false_backups) check_gap(backup);
    for (uint32_t index = 0; index < room_.run.faults.size(); ++index) compare_fault_periods(index);
  }

 private:
  /// Returns the listener's playout of `tick` if it had the singer's real audio, or nullptr.
  [[nodiscard]] const history::PlayoutRecord* find_real_playout(Tick tick) const {
    const history::CaptureRecord* capture = singer_.get_records(tick).capture;
    const history::PlayoutRecord* playout = listener_.get_records(tick).playout;
    const bool is_real = capture != nullptr && playout != nullptr && !playout->is_concealed &&
                         has_seat(playout->mixed_seats, capture->seat_index);
    return is_real ? playout : nullptr;
  }

  [[nodiscard]] bool is_scripted(Tick tick) const {
    return singer_.get_records(tick).is_uplink_scripted ||
           listener_.get_records(tick).is_downlink_scripted;
  }

  [[nodiscard]] bool is_disconnected(Tick tick) const {
    return singer_.get_records(tick).is_disconnected || listener_.get_records(tick).is_disconnected;
  }

  /// Returns how many of the lost ticks [first_tick, end_tick) the scripted links account for: runs
  /// of scripted losses at either edge or around a client event. A packet that a link drops in
  /// the middle of the gap would not have been heard anyway.
  [[nodiscard]] int64_t count_scripted_ticks(Tick first_tick, Tick end_tick) const {
    int64_t total = 0;
    for (Tick tick = first_tick; tick < end_tick; ++tick) {
      const Tick run_start = tick;
      bool has_client_event = false;
      for (; tick < end_tick && is_scripted(tick); ++tick)
        has_client_event |= is_disconnected(tick);
      if (has_client_event || run_start == first_tick || tick == end_tick)
        total += tick - run_start;
    }
    return total;
  }

  void collect_deliveries() {
    deliveries_.reserve(singer_.records.captures.size());
    for (const history::CaptureRecord& capture : singer_.records.captures) {
      if (!capture.is_voiced || !listener_.should_play(capture)) continue;
      Delivery& delivery = deliveries_.emplace_back();
      delivery.capture_time = capture.time;
      // A listener that went offline before its first mix has no ticks to mark.
      const bool is_offline =
          is_disconnected(capture.tick) ||
          listener_.has_event(history::ClientEventKind::kOutage, {capture.time, capture.time});
      delivery.is_scripted = is_offline || is_scripted(capture.tick);
      if (const history::PlayoutRecord* playout = find_real_playout(capture.tick)) {
        delivery.lag = history::to_timestamp(Duration(playout->time) - capture.time);
      }
      if (!is_offline) room_.summary.connected_concealed.add_case(!delivery.lag);
    }
  }

  void add_to_totals(Quality& room_quality) {
    const auto step_s =
        static_cast<int32_t>((room_.run.duration - 1ms) / 1s / kMaxPlottedPeriods + 1);
    std::optional<int32_t> second;
    Quality* plotted = nullptr;
    for (Delivery delivery : deliveries_) {
      add_delivery(room_quality, delivery);
      if (second != delivery.capture_time / 1s) {
        second = delivery.capture_time / 1s;
        plotted = &room_.summary.time_series[*second - *second % std::max(step_s, 1)];
      }
      if (delivery.lag) delivery.lag = std::chrono::ceil<std::chrono::milliseconds>(*delivery.lag);
      add_delivery(*plotted, delivery);
    }
  }

  /// Of up to kBaselineLength of real deliveries before `end`.
  [[nodiscard]] std::vector<Timestamp> list_last_lags(Duration end) const {
    std::vector<Timestamp> lags;
    for (const Delivery& delivery : deliveries_ | std::views::reverse) {
      if (delivery.lag && delivery.capture_time < end &&
          delivery.capture_time >= presence_.start + kSettlingTime &&
          !has_scripted_delay_change({delivery.capture_time, end}) &&
          std::ssize(lags) < kBaselineLength / kFrameDuration)
        lags.push_back(*delivery.lag);
    }
    return lags;
  }

  /// Resamples the pair's lag in `before` to its sample count in `after`. With unequal weights, a
  /// pooled percentile would move although no pair's lag has changed.
  void add_to_comparison(Comparison& comparison, Period before, Period after) const {
    std::vector<Timestamp> baseline_lags;
    const uint64_t previous_count = comparison.after.lag.count;
    for (const Delivery& delivery : deliveries_) {
      if (after.contains(delivery.capture_time)) add_delivery(comparison.after, delivery);
      if (!before.contains(delivery.capture_time)) continue;
      add_concealment(comparison.before, delivery);
      if (delivery.lag) baseline_lags.push_back(*delivery.lag);
    }
    // Without a baseline, a pair that returns from an outage would move the pooled percentiles.
    if (baseline_lags.empty() && comparison.after.lag.count > previous_count)
      baseline_lags = list_last_lags(before.start);
    if (baseline_lags.empty()) return;
    std::ranges::sort(baseline_lags);
    // At least one, because a comparison without a baseline is not evaluated.
    const auto sample_count = std::max<uint64_t>(1, comparison.after.lag.count - previous_count);
    for (uint64_t index = 0; index < sample_count; ++index) {
      comparison.before.lag.add_value(
          baseline_lags[(2 * index + 1) * baseline_lags.size() / (2 * sample_count)]);
    }
  }

  /// Lag cannot be compared across a scripted change of the pair's own link or device.
  [[nodiscard]] bool has_scripted_delay_change(Period period) const {
    using enum history::ClientEventKind;
    return std::ranges::any_of(std::array{kLinkChange, kLatencyChange}, [&](auto kind) {
      return singer_.has_event(kind, period) || listener_.has_event(kind, period);
    });
  }

  void compare_drift_periods() {
    if (presence_.end - presence_.start < kMinDriftSpan || has_scripted_delay_change(presence_)) {
      return;
    }
    // Pooling opposite skews would let their drifts cancel.
    const std::string cohort =
        fmt::format("{} singer to {} listener", classify_skew(singer_), classify_skew(listener_));
    Comparison& comparison = room_.summary.drift_cohorts[cohort];
    const uint64_t previous_count = comparison.after.concealed.total;
    add_to_comparison(comparison, {presence_.start + 30s, presence_.start + 60s},
                      {presence_.end - 30s, presence_.end});
    const bool is_skewed =
        classify_skew(singer_) != "accurate" || classify_skew(listener_) != "accurate";
    if (!is_skewed || presence_.end - presence_.start < kPromisedDriftSpan) return;
    room_.require_cases(Check::kDrift);
    room_.add_cases(Check::kDrift, comparison.after.concealed.total - previous_count);
  }

  void compare_fault_periods(uint32_t fault_index) {
    const history::FaultRecord& fault = room_.run.faults[fault_index];
    if (!is_disruptive(fault) || fault.role == history::NodeRole::kCoordinator) return;
    const bool is_mixer_fault = fault.role == history::NodeRole::kMixer;
    const Duration start = fault.interval.start;
    const Period before(std::max(start - kBaselineLength, presence_.start + kSettlingTime), start);
    Period after(start,
                 std::min<Duration>(is_mixer_fault ? start + kSurvivorPeriod : fault.interval.end,
                                    presence_.end));
    // A false takeover is harm done to the room, so only a fault on its primary takes it out.
    for (const Failover& failover : room_.failovers) {
      const Period period = failover.get_period().widen_by(kMaxGap, 0s);
      if (!failover.fault_index || !period.overlaps({before.start, after.end})) continue;
      after.end = period.start;
    }
    if (before.end - before.start < 1s || after.end <= after.start ||
        has_scripted_delay_change({before.start, after.end})) {
      return;
    }
    if (!is_mixer_fault) room_.require_cases(Check::kStoreIsolation);
    add_to_comparison(room_.summary.faults[fault_index].comparison, before, after);
  }

  [[nodiscard]] bool ends_disconnected() const {
    const Period ending(presence_.end - 1s, presence_.end);
    return singer_.is_disconnected(ending) || listener_.is_disconnected(ending);
  }

  struct Gap {
    Duration length{};
    Tick last_real_tick = 0;
    Duration start{};
    /// Later than `start + length` by the scripted losses.
    Duration end{};
  };

  /// Returns the longest interruption of real audio that overlaps `period`.
  [[nodiscard]] std::optional<Gap> find_longest_gap(Period period) const {
    std::optional<Gap> longest;
    const history::PlayoutRecord* previous = nullptr;
    const auto close_gap = [&](Tick tick, Duration time, Tick end_tick) {
      if (previous == nullptr || !period.overlaps({previous->time, time})) return;
      const Duration distance =
          std::max<Duration>(time - previous->time, (tick - previous->tick) * kFrameDuration);
      const Duration length =
          distance - (count_scripted_ticks(previous->tick + 1, end_tick) + 1) * kFrameDuration;
      if (!longest || length > longest->length)
        longest = {length, previous->tick, previous->time, time};
    };
    for (Tick tick = singer_.first_tick; tick != singer_.get_end_tick(); ++tick) {
      const history::PlayoutRecord* playout = find_real_playout(tick);
      if (playout == nullptr) continue;
      close_gap(tick, playout->time, tick);
      if (playout->time > period.end) return longest;
      previous = playout;
    }
    // Audio that never resumes is a gap until one of the two leaves.
    if (previous != nullptr && !ends_disconnected()) {
      close_gap(previous->tick, presence_.end, singer_.get_end_tick());
    }
    return longest;
  }

  [[nodiscard]] bool is_in_total_loss(const Gap& gap) const {
    return std::ranges::any_of(room_.failovers, [&](const Failover& failover) {
      const Period period = failover.get_period();
      if (!failover.is_total_loss || !period.overlaps({gap.start, gap.end})) return false;
      // A client's own outage can begin the gap. Apart from that, it is within the limit until
      // then.
      const Tick first_tick = gap.last_real_tick + 1;
      const int64_t tick_count = std::max<int64_t>(0, (period.start - gap.start) / kFrameDuration);
      const int64_t scripted_count = count_scripted_ticks(first_tick, first_tick + tick_count);
      return (tick_count - scripted_count) * kFrameDuration <= kMaxGap;
    });
  }

  void check_gap(const Failover& failover) {
    if (!presence_.contains(failover.start)) return;
    // A pair whose scripted outage outlasts its presence has no audio after the failover.
    if ((failover.fault_index || failover.takeover_time) && failover.start > presence_.start + 1s &&
        !ends_disconnected())
      room_.require_cases(Check::kFailoverGap);
    const std::optional<Gap> gap = find_longest_gap(failover.get_period());
    if (!gap) return;
    const Timestamp length = history::to_timestamp(gap->length);
    FaultFigures unattributed;
    FaultFigures& figures =
        failover.fault_index ? room_.summary.faults[*failover.fault_index] : unattributed;
    room_.add_cases(Check::kFailoverGap);
    if (std::max(singer_.records.description.round_trip, listener_.records.description.round_trip) >
        kMaxGapRoundTrip) {
      return figures.long_round_trip_gap.add_value(length);
    }
    (failover.is_total_loss ? figures.recovery_gap : figures.gap).add_value(length);
    room_.group.failover_gap.add_value(length);
    if (to_milliseconds(length) > room_.run.expectations.max_gap_ms ||
        (length > kMaxGap && !is_in_total_loss(*gap))) {
      room_.add_violation(Check::kFailoverGap, gap->start, &listener_,
                          "no real audio from {} for {:.1f} ms after tick {}",
                          singer_.records.description.name, to_milliseconds(length),
                          gap->last_real_tick);
    }
  }

  RoomView& room_;
  const ClientView& singer_;
  const ClientView& listener_;
  Period presence_;
  std::vector<Delivery> deliveries_;
};

/// Returns the periods in which a standby mixed outside any failover. They exempt nothing.
std::vector<Failover> find_false_backups(const RoomView& room) {
  std::vector<Duration> times;
  for (const ClientView& client : room.clients) {
    for (const history::MixRecord& mix : client.records.mixes) {
      const auto has_mix = [&](const Failover& failover) {
        return failover.get_period().contains(mix.departure_time);
      };
      if (mix.is_backup && std::ranges::none_of(room.failovers, has_mix))
        times.push_back(mix.departure_time);
    }
  }
  std::ranges::sort(times);
  std::vector<Failover> backups;
  for (const Duration time : times) {
    if (backups.empty() || !backups.back().get_period().contains(time))
      backups.push_back({.start = time});
    backups.back().end = time;
  }
  return backups;
}

}  // namespace

Quality check_playout_quality(RoomView& room) {
  Quality quality;
  const std::vector<Failover> false_backups = find_false_backups(room);
  for (const ClientView& singer : room.clients) {
    for (const ClientView& listener : room.clients) {
      if (&singer != &listener && singer.records.description.is_singer &&
          singer.presence.overlaps(listener.presence)) {
        PairChecker(room, singer, listener).check_pair(quality, false_backups);
      }
    }
  }
  return quality;
}

}  // namespace cuckoo::checker
