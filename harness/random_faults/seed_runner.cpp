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

/// Three slower commits do not fit in the checker's 2 s limit on a command's latency.
constexpr double kMaxToleratedCommitDelayMs = 650;
/// A loss burst conceals a few frames for each listener, which can exceed 0.2 points in one run.
constexpr uint64_t kConcealmentNoiseCount = 30;

/// Returns nothing unless the workload has commits slower than kMaxToleratedCommitDelayMs.
std::optional<double> find_slow_command_limit_ms(const workload::Workload& workload,
                                                 const history::RunHistory& run) {
  std::optional<double> limit_ms;
  for (const workload::Fault& fault : workload.faults) {
    if (fault.action != workload::FaultAction::kSlowDisk ||
        fault.get_target_kind() != "coordinator" ||
        fault.fsync_delay_ms <= kMaxToleratedCommitDelayMs)
      continue;
    const checker::Period period(
        from_seconds(fault.at_s),
        from_seconds(fault.at_s + fault.duration_s.value_or(workload.duration_s)) +
            from_milliseconds(fault.fsync_delay_ms));
    const bool has_mixer_fault = std::ranges::any_of(run.faults, [&](const auto& record) {
      return checker::disrupts_role(record, history::NodeRole::kMixer) &&
             checker::Period(record.interval)
                 .widen_by(0s, checker::kNodeRecoveryTime)
                 .overlaps(period);
    });
    const int commit_count = has_mixer_fault ? 3 : 2;
    limit_ms = std::max(limit_ms.value_or(0), 1000 + commit_count * fault.fsync_delay_ms);
  }
  return limit_ms;
}

/// Returns what one run can show: concealment beyond chance. Its lag follows who joins its rooms.
checker::Comparison discount_noise(const checker::Comparison& comparison) {
  checker::Comparison result = comparison;
  result.after.lag = {};
  uint64_t& concealed_count = result.after.unscripted_concealed.part;
  concealed_count -= std::min(concealed_count, kConcealmentNoiseCount);
  return result;
}

std::string describe_failure(const Summary& summary, Check check) {
  const checker::CheckResult& result = summary.get_check(check);
  if (result.violation_count == 0) return "";
  const auto& [time, description] = result.examples.at(0);
  return fmt::format("  {} ({} violations) at {:.3f} s: {}\n",
                     checker::kCheckNames.at(static_cast<size_t>(check)), result.violation_count,
                     to_seconds(time), description);
}

Result<Summary> summarize_run(const Result<workload::Workload>& workload,
                              load::VoiceLibrary* voices) {
  if (!workload) return workload.error();
  const auto history = simulator::simulate_workload(*workload, {.voices = voices});
  if (!history) return history.error();
  return checker::summarize_history(*history, 1);
}

std::string describe_failures(const Result<Summary>& summary) {
  if (!summary) return fmt::format("  error: {}\n", summary.error().message);
  const checker::Verdict verdict = checker::judge_run(*summary);
  std::string failures;
  for (const std::string& reason : verdict.invalid_reasons) {
    failures += fmt::format("  invalid: {}\n", reason);
  }
  for (size_t index = 0; index < checker::kCheckNames.size(); ++index) {
    failures += describe_failure(verdict.summary, static_cast<Check>(index));
  }
  CUCKOO_CHECK(failures.empty() == (verdict.get_exit_status() == 0));
  return failures;
}

}  // namespace

std::string find_failures(const Result<workload::Workload>& workload) {
  return describe_failures(summarize_run(workload, nullptr));
}

std::string SeedBatch::add_run(size_t run_index, const Result<workload::Workload>& workload) {
  Result<Summary> summary = summarize_run(workload, &voices_);
  if (!summary) return describe_failures(summary);
  const std::lock_guard lock(mutex_);
  std::string failures;
  if (const auto limit_ms = find_slow_command_limit_ms(*workload, summary->run)) {
    const checker::Histogram latency = std::exchange(summary->slow_etcd_command_latency, {});
    slow_etcd_command_latency_.merge_from(latency);
    if (latency.get_percentile_ms(0.99) > *limit_ms) {
      failures = fmt::format(
          "  command_order: latency p99 with slow commits is {:.0f} ms, above the limit of "
          "{:.0f}\n",
          latency.get_percentile_ms(0.99), *limit_ms);
    }
  }
  for (auto& [fault_index, figures] : summary->faults) {
    Summary contribution;
    const auto role_index = static_cast<uint32_t>(summary->run.faults.at(fault_index).role);
    contribution.faults[role_index].comparison =
        std::exchange(figures.comparison, discount_noise(figures.comparison));
    checker::merge_summary(pools_.at(run_index * pools_.size() / run_count_), contribution);
  }
  for (const Check check : kPooledChecks) summary->get_check(check).is_required = false;
  return failures + describe_failures(summary);
}

std::string SeedBatch::find_pooled_failures() {
  const std::lock_guard lock(mutex_);
  std::string failures;
  for (Summary& pool : pools_) {
    pool.run.faults = {{"faults on", "mixers", history::NodeRole::kMixer},
                       {"faults on", "stores", history::NodeRole::kStore}};
    const Summary summary = checker::judge_run(pool).summary;
    for (const Check check : kPooledChecks) failures += describe_failure(summary, check);
  }
  return failures;
}

checker::Histogram SeedBatch::get_slow_etcd_command_latency() {
  const std::lock_guard lock(mutex_);
  return slow_etcd_command_latency_;
}

}  // namespace cuckoo::random_faults
