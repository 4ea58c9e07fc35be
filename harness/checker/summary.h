#pragma once

#include <array>

#include "harness/checker/histogram.h"

// What checking a set of rooms leaves behind. Its size grows with the number of rooms and faults
// but not with the number of frames, and two summaries merge into the summary of both sets.

namespace cuckoo::checker {

enum class Check : uint8_t {
  kAlignment,
  kMixComplete,
  kConcealment,
  kTimeliness,
  kLag,
  kDrift,
  kMonotonic,
  kFailoverGap,
  kSurvivors,
  kCommandOrder,
  kSeekPosition,
  kSavedDurable,
  kExactlyOnce,
  kAllSaved,
  kStoreIsolation,
  kAdmission,
};

inline constexpr std::array<std::string_view, 16> kCheckNames = {
    "alignment",    "mix_complete",  "concealment",     "timeliness",
    "lag",          "drift",         "monotonic",       "failover_gap",
    "survivors",    "command_order", "seek_position",   "saved_durable",
    "exactly_once", "all_saved",     "store_isolation", "admission"};

struct CheckResult {
  static constexpr size_t kMaxExamples = 8;

  uint64_t case_count = 0;
  uint64_t violation_count = 0;
  /// Would be violations, but for a scripted bottleneck.
  uint64_t unjudged_count = 0;
  /// The workload gave the check something to evaluate, so zero cases is a failure.
  bool is_required = false;
  /// The earliest violations, each with its time.
  std::vector<std::pair<Timestamp, std::string>> examples;
  CUCKOO_FIELDS(case_count, violation_count, unjudged_count, is_required, examples)

  /// Calls `describe()` only if the violation is kept as an example.
  template <typename Describe>
  void add_violation(Timestamp time, const Describe& describe) {
    ++violation_count;
    if (examples.size() < kMaxExamples || time <= examples.back().first) {
      add_example({time, describe()});
    }
  }
  void add_example(const std::pair<Timestamp, std::string>& example);
  void merge_from(const CheckResult& other);
};

/// `part` out of `total`.
struct Share {
  uint64_t total = 0;
  uint64_t part = 0;
  CUCKOO_FIELDS(total, part)

  void add_case(bool is_part) {
    ++total;
    part += is_part ? 1 : 0;
  }
  [[nodiscard]] double get_percent() const {
    return total == 0 ? 0 : 100 * static_cast<double>(part) / static_cast<double>(total);
  }
};

/// The mix frames that were due from one mixer in 10 s.
struct MixWindow {
  Share untimely;
  uint64_t covered_count = 0;  ///< Untimely frames that a stall of the host explains.
  Share unjudged;              ///< As `untimely`, of the frames due under `steal_cpu`.
  CUCKOO_FIELDS(untimely, covered_count, unjudged)
};

/// Lag and concealment over a set of (listener, other singer, voiced frame).
struct Quality {
  Histogram lag;
  Share concealed;
  /// Leaves out the frames whose packets a scripted link dropped or held.
  Share unscripted_concealed;
  CUCKOO_FIELDS(lag, concealed, unscripted_concealed)
};

/// The same pairs of members in two periods.
struct Comparison {
  Quality before;
  Quality after;
  CUCKOO_FIELDS(before, after)
};

struct GroupFigures {
  uint64_t rooms_admitted = 0;
  uint64_t rooms_refused = 0;
  uint64_t frames_sent = 0;      ///< Talk included.
  uint64_t frames_captured = 0;  ///< In takes.
  uint64_t frames_saved = 0;
  uint64_t frames_unread = 0;  ///< Saved, in takes that were never read back.
  uint64_t takes_finished = 0;
  uint64_t takeover_count = 0;
  uint64_t false_takeover_count = 0;
  uint64_t rejoin_count = 0;
  uint64_t uplink_bytes = 0;
  uint64_t downlink_bytes = 0;
  uint64_t member_milliseconds = 0;
  /// The change in the number of singers, by tenth of a second.
  std::map<int32_t, int64_t> singer_count_changes;
  Quality quality;
  Histogram alignment_error;
  Histogram failover_gap;
  Histogram save_latency;
  Histogram finish_latency;
  CUCKOO_FIELDS(rooms_admitted, rooms_refused, frames_sent, frames_captured, frames_saved,
                frames_unread, takes_finished, takeover_count, false_takeover_count, rejoin_count,
                uplink_bytes, downlink_bytes, member_milliseconds, singer_count_changes, quality,
                alignment_error, failover_gap, save_latency, finish_latency)

  [[nodiscard]] int64_t get_peak_singers() const;
};

struct FaultFigures {
  uint64_t room_count = 0;  ///< Rooms whose primary the fault hit.
  Histogram gap;
  Histogram long_round_trip_gap;  ///< Pairs with a round trip above 180 ms.
  Histogram recovery_gap;         ///< Rooms that lost all of their mixers, under a stated limit.
  /// For `survivors` after a mixer fault, or `store_isolation` during a store fault.
  Comparison comparison;
  CUCKOO_FIELDS(room_count, gap, long_round_trip_gap, recovery_gap, comparison)
};

struct RoomFigures {
  uint32_t room_index = 0;
  RoomId room_id = 0;
  std::string group_name;
  uint32_t seat_count = 0;
  history::RequestRecord admission;
  Timestamp close_time{};
  double lag_p99_ms = 0;
  Share concealed;
  uint64_t violation_count = 0;  ///< Without those of pooled limits.
  CUCKOO_FIELDS(room_index, room_id, group_name, seat_count, admission, close_time, lag_p99_ms,
                concealed, violation_count)
};

struct Summary {
  history::RunHistory run;
  std::vector<uint32_t> shard_indexes;
  std::array<CheckResult, kCheckNames.size()> checks;
  /// The violations that fail even an invalid run.
  uint64_t unconditional_violation_count = 0;
  std::map<std::string, GroupFigures> groups;
  std::vector<RoomFigures> rooms;
  /// By index in run.faults.
  std::map<uint32_t, FaultFigures> faults;
  /// By the skews of singer and listener.
  std::map<std::string, Comparison> drift_cohorts;
  /// By node id and window index.
  std::map<std::string, std::map<int32_t, MixWindow>> mix_windows;
  /// By the first second of each plotted period. Lag is rounded up to whole milliseconds.
  std::map<int32_t, Quality> time_series;
  /// Of the deliveries outside scripted client outages, those that were concealed.
  Share connected_concealed;
  /// Of the mixes for which a scripted link withheld a frame, those that left late.
  Share held_up_mixes;
  /// Describes the first untimely mix frames, which are shown if there are too many.
  CheckResult untimely_examples;
  Histogram mix_lateness;
  /// Of the mixes due within a second after a fault began.
  Histogram mix_lateness_after_fault;
  Histogram command_latency;
  Histogram failover_command_latency;
  Histogram slow_etcd_command_latency;
  Histogram fault_free_save_latency;
  CUCKOO_FIELDS(run, shard_indexes, checks, unconditional_violation_count, groups, rooms, faults,
                drift_cohorts, mix_windows, time_series, connected_concealed, held_up_mixes,
                untimely_examples, mix_lateness, mix_lateness_after_fault, command_latency,
                failover_command_latency, slow_etcd_command_latency, fault_free_save_latency)

  CheckResult& get_check(Check check) { return checks[static_cast<size_t>(check)]; }
  [[nodiscard]] const CheckResult& get_check(Check check) const {
    return checks[static_cast<size_t>(check)];
  }
  /// Returns all groups pooled.
  [[nodiscard]] GroupFigures compute_totals() const;
};

void merge_quality(Quality& total, const Quality& other);
void merge_summary(Summary& total, const Summary& other);

}  // namespace cuckoo::checker
