#include "harness/random_faults/seed_runner.h"

#include <fmt/format.h>

#include "harness/checker/checker.h"
#include "harness/checker/faults.h"
#include "harness/simulated_testbed/simulate.h"

namespace cuckoo::random_faults {
namespace {

using checker::Check;
using checker::Summary;

constexpr std::array kPooledChecks{Check::kSurvivors, Check::kStoreIsolation};

/// Jitter that makes two frames late for four listeners can exceed 0.2 points in one run.
constexpr uint64_t kConcealmentNoiseCount = 8;
/// The checker's 10 ms, and the 10 ms by which a mobile link's playout delay steps by itself.
constexpr double kMaxSingleRunLagRiseMs = 20;

checker::Comparison discount_noise(checker::Comparison comparison) {
  uint64_t& concealed_count = comparison.after.unscripted_concealed.part;
  concealed_count -= std::min(concealed_count, kConcealmentNoiseCount);
  return comparison;
}

std::string describe_failure(const Summary& summary, Check check) {
  const checker::CheckResult& result = summary.get_check(check);
  if (result.violation_count == 0) return "";
  const auto& [time, description] = result.examples.at(0);
  return fmt::format("  {} ({} violations) at {:.3f} s: {}\n",
                     checker::kCheckNames.at(static_cast<size_t>(check)), result.violation_count,
                     to_seconds(time), description);
}

/// A singer who joins a song starts without lead, and raises the whole room's lag, as does a
/// scripted change of one member's link.
bool has_scripted_lag_change(const history::RoomHistory& room) {
  return std::ranges::any_of(room.clients, [&](const history::ClientHistory& client) {
    return client.start_time > room.clients.front().start_time + 500ms ||
           std::ranges::count(client.client_events, history::ClientEventKind::kLinkChange,
                              &history::ClientEventRecord::kind) > 0;
  });
}

/// Adds the comparisons of `summary` to `pool`, whose faults are indexed by history::NodeRole.
void add_to_pool(Summary& pool, const Summary& summary) {
  for (const auto& [fault_index, figures] : summary.faults) {
    const auto role_index = static_cast<uint32_t>(summary.run.faults.at(fault_index).role);
    checker::Comparison& total = pool.faults[role_index].comparison;
    checker::merge_quality(total.before, figures.comparison.before);
    checker::merge_quality(total.after, figures.comparison.after);
  }
}

std::string judge_pool(Summary pool) {
  pool.run.faults = {{"faults on", "mixers", history::NodeRole::kMixer},
                     {"faults on", "stores", history::NodeRole::kStore}};
  const Summary summary = checker::compute_verdict(std::move(pool)).summary;
  std::string failures;
  for (const Check check : kPooledChecks) failures += describe_failure(summary, check);
  return failures;
}

/// Runs `workload` without a fault of `run`, and without later mixer and store faults. The history
/// still lists them all, so that the checker selects the same rooms and periods.
history::History simulate_without_fault(workload::Workload workload, const history::RunHistory& run,
                                        uint32_t fault_index, load::VoiceLibrary& voices) {
  const double start_s = to_seconds(run.faults.at(fault_index).interval.start - 1ms);
  std::erase_if(workload.faults, [&](const workload::Fault& fault) {
    return fault.at_s >= start_s && fault.get_target_kind() != "coordinator";
  });
  auto history = simulator::simulate_workload(workload, {.voices = &voices});
  CUCKOO_CHECK(history);
  history->run.faults = run.faults;
  return std::move(*history);
}

/// The jitter of a joiner's first few packets can decide the lag of the whole room.
checker::Quality measure_rooms_without_join(history::History history, uint32_t fault_index) {
  const checker::Period period = checker::Period(history.run.faults.at(fault_index).interval)
                                     .widen_by(1s, checker::kNodeRecoveryTime);
  std::erase_if(history.rooms, [&](const history::RoomHistory& room) {
    return std::ranges::any_of(room.clients, [&](const history::ClientHistory& client) {
      return period.contains(client.start_time);
    });
  });
  return checker::summarize_history(history, 1).faults[fault_index].comparison.after;
}

/// Joins and link changes raise lag too. So where a comparison in `summary` fails against the
/// period before its fault, its baseline becomes the same period without the fault. Returns the
/// comparisons by which this run alone is judged.
std::map<uint32_t, checker::Comparison> correct_baselines(Summary& summary,
                                                          const workload::Workload& workload,
                                                          const history::History& history,
                                                          load::VoiceLibrary& voices) {
  std::map<uint32_t, checker::Comparison> comparisons;
  for (auto& [fault_index, figures] : summary.faults) {
    Summary pool;
    checker::Comparison& judged =
        pool.faults[static_cast<uint32_t>(summary.run.faults.at(fault_index).role)].comparison;
    // Correcting only rises would bias the pools.
    judged = discount_noise({figures.comparison.after, figures.comparison.before});
    const bool has_fallen = !judge_pool(pool).empty();
    judged = discount_noise(figures.comparison);
    if (has_fallen || !judge_pool(pool).empty()) {
      const history::History control =
          simulate_without_fault(workload, summary.run, fault_index, voices);
      const checker::Quality baseline =
          checker::summarize_history(control, 1).faults[fault_index].comparison.after;
      if (baseline.lag.count > 0) judged.before = figures.comparison.before = baseline;
      if (!judge_pool(pool).empty()) {
        judged.before.lag = measure_rooms_without_join(control, fault_index).lag;
        judged.after.lag = measure_rooms_without_join(history, fault_index).lag;
        // Without a baseline of lag, concealment would not be compared either.
        if (judged.before.lag.count == 0)
          judged.before.lag = judged.after.lag = figures.comparison.before.lag;
      }
    }
    comparisons[fault_index] = judged;
  }
  return comparisons;
}

std::string judge_steady_lag(const Summary& summary) {
  std::string failures;
  for (const auto& [fault_index, figures] : summary.faults) {
    const auto& [before, after] = figures.comparison;
    const double rise_ms = after.lag.get_percentile_ms(0.99) - before.lag.get_percentile_ms(0.99);
    if (before.lag.count == 0 || rise_ms <= kMaxSingleRunLagRiseMs) continue;
    const history::FaultRecord& fault = summary.run.faults.at(fault_index);
    failures += fmt::format("  {} {}: lag p99 rose by {:.1f} ms, above the limit of {}\n",
                            fault.action, fault.target, rise_ms, kMaxSingleRunLagRiseMs);
  }
  return failures;
}

std::string describe_failures(const Result<Summary>& summary) {
  if (!summary) return fmt::format("  error: {}\n", summary.error().message);
  const checker::Verdict verdict = checker::compute_verdict(*summary);
  std::string failures;
  for (const std::string& reason : verdict.invalid_reasons) {
    failures += fmt::format("  invalid: {}\n", reason);
  }
  for (const std::string& crash : summary->run.node_crashes)
    failures += fmt::format("  {}\n", crash);
  for (size_t index = 0; index < checker::kCheckNames.size(); ++index) {
    failures += describe_failure(verdict.summary, static_cast<Check>(index));
  }
  CUCKOO_CHECK(failures.empty() == (verdict.get_exit_status() == 0));
  return failures;
}

}  // namespace

std::string find_failures(const Result<workload::Workload>& workload) {
  const auto history = workload ? simulator::simulate_workload(*workload) : workload.error();
  return history ? describe_failures(checker::summarize_history(*history, 1))
                 : describe_failures(history.error());
}

std::string SeedBatch::add_run(size_t run_index, const Result<workload::Workload>& workload) {
  auto history =
      workload ? simulator::simulate_workload(*workload, {.voices = &voices_}) : workload.error();
  if (!history) return describe_failures(history.error());
  Result<Summary> summary = checker::summarize_history(*history, 1);
  const auto comparisons = correct_baselines(*summary, *workload, *history, voices_);
  std::erase_if(history->rooms, has_scripted_lag_change);
  const Summary steady_summary = checker::summarize_history(*history, 1);
  const std::lock_guard lock(mutex_);
  slow_etcd_command_latency_.merge_from(summary->slow_etcd_command_latency);
  add_to_pool(pools_.at(run_index * pools_.size() / run_count_), *summary);
  add_to_pool(steady_pools_.at(run_index * steady_pools_.size() / run_count_), steady_summary);
  for (auto& [fault_index, figures] : summary->faults)
    figures.comparison = comparisons.at(fault_index);
  for (const Check check : kPooledChecks) summary->get_check(check).is_required = false;
  return judge_steady_lag(steady_summary) + describe_failures(summary);
}

std::string SeedBatch::find_pooled_failures() {
  const std::lock_guard lock(mutex_);
  std::string failures;
  for (const std::vector<Summary>* pools : {&pools_, &steady_pools_}) {
    const auto get_first_run_index = [&](size_t pool_index) {
      return (pool_index * run_count_ + pools->size() - 1) / pools->size();
    };
    for (size_t index = 0; index < pools->size(); ++index) {
      const std::string pool_failures = judge_pool((*pools)[index]);
      if (pool_failures.empty()) continue;
      failures += fmt::format("  {} rooms of the runs with index {} to {}:\n{}",
                              pools == &pools_ ? "all" : "the steady", get_first_run_index(index),
                              get_first_run_index(index + 1) - 1, pool_failures);
    }
  }
  return failures;
}

checker::Histogram SeedBatch::get_slow_etcd_command_latency() {
  const std::lock_guard lock(mutex_);
  return slow_etcd_command_latency_;
}

}  // namespace cuckoo::random_faults
