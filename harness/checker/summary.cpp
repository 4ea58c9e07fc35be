#include "harness/checker/summary.h"

#include "harness/history/codec.h"

namespace cuckoo::checker {
namespace {

/// Adds numbers, appends vectors, and merges maps, arrays and structs element by element.
template <typename T>
void merge_value(T& total, const T& other) {
  if constexpr (std::is_same_v<T, history::RunHistory>) {
    merge_value(total.schedule_accuracy, other.schedule_accuracy);
    merge_value(total.cpu_seconds, other.cpu_seconds);
    merge_value(total.mixer_memory, other.mixer_memory);
    for (const history::CpuProbeRecord& probe : other.cpu_probes) {
      // With taps, every shard has every probe.
      const bool is_known = std::ranges::any_of(total.cpu_probes, [&](const auto& known) {
        return known.node_id == probe.node_id && known.media_port == probe.media_port;
      });
      if (!is_known) total.cpu_probes.push_back(probe);
    }
    merge_value(total.harness_errors, other.harness_errors);
    merge_value(total.node_crashes, other.node_crashes);
  } else if constexpr (requires { total.merge_from(other); }) {
    total.merge_from(other);
  } else if constexpr (std::is_arithmetic_v<T>) {
    total += other;
  } else if constexpr (history::HasFields<T>) {
    std::apply(
        [&](auto&... totals) {
          std::apply([&](const auto&... others) { (merge_value(totals, others), ...); },
                     other.get_fields());
        },
        total.get_fields());
  } else if constexpr (history::kIsInstanceOf<T, std::map>) {
    for (const auto& [key, value] : other) merge_value(total[key], value);
  } else if constexpr (history::kIsInstanceOf<T, std::vector>) {
    total.insert(total.end(), other.begin(), other.end());
  } else {
    for (size_t index = 0; index < total.size(); ++index) merge_value(total[index], other[index]);
  }
}

}  // namespace

void CheckResult::add_example(const std::pair<Timestamp, std::string>& example) {
  examples.insert(std::ranges::upper_bound(examples, example), example);
  if (examples.size() > kMaxExamples) examples.pop_back();
}

void CheckResult::merge_from(const CheckResult& other) {
  case_count += other.case_count;
  violation_count += other.violation_count;
  unjudged_count += other.unjudged_count;
  is_required = is_required || other.is_required;
  for (const auto& example : other.examples) add_example(example);
}

int64_t GroupFigures::get_peak_singers() const {
  int64_t singer_count = 0;
  int64_t peak = 0;
  for (const auto& [time, change] : singer_count_changes) {
    singer_count += change;
    peak = std::max(peak, singer_count);
  }
  return peak;
}

GroupFigures Summary::compute_totals() const {
  GroupFigures totals;
  for (const auto& [name, group] : groups) merge_value(totals, group);
  return totals;
}

void merge_quality(Quality& total, const Quality& other) { merge_value(total, other); }

void merge_summary(Summary& total, const Summary& other) { merge_value(total, other); }

}  // namespace cuckoo::checker
