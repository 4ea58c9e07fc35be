#include "harness/random_faults/seed_runner.h"

#include <fmt/format.h>

#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"
#include "metadata/key_value_store.h"

namespace cuckoo::random_faults {
namespace {

using checker::Check;
using checker::Summary;

constexpr std::array kPooledChecks{Check::kSurvivors, Check::kStoreIsolation};

constexpr double kMaxCommandLatencyMs = 2000;
constexpr int kMaxCommitsPerCommand = 3;
/// Slower commits leave no way to meet kMaxCommandLatencyMs.
constexpr double kMaxToleratedCommitDelayMs = 650;

double find_max_commit_delay_ms(const workload::Workload& workload) {
  double delay_ms = 0;
  for (const workload::Fault& fault : workload.faults) {
    if (fault.action == workload::FaultAction::kSlowDisk &&
        fault.get_target_kind() == "coordinator")
      delay_ms = std::max(delay_ms, fault.fsync_delay_ms);
  }
  return delay_ms;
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

std::string SeedBatch::add_run(const Result<workload::Workload>& workload) {
  Result<Summary> summary = summarize_run(workload, &voices_);
  if (!summary) return describe_failures(summary);
  const std::lock_guard lock(mutex_);
  std::string failures;
  const double commit_delay_ms = find_max_commit_delay_ms(*workload);
  if (commit_delay_ms > kMaxToleratedCommitDelayMs) {
    const double latency_ms = summary->slow_etcd_command_latency.get_percentile_ms(0.99);
    const bool commits_time_out =
        from_milliseconds(commit_delay_ms) >= metadata::KeyValueStore::kTimeout;
    if (!commits_time_out &&
        latency_ms > kMaxCommandLatencyMs + kMaxCommitsPerCommand * commit_delay_ms) {
      failures =
          fmt::format("  command_order: latency p99 is {:.0f} ms with commits of {:.0f} ms\n",
                      latency_ms, commit_delay_ms);
    }
    Summary contribution;
    std::swap(contribution.slow_etcd_command_latency, summary->slow_etcd_command_latency);
    checker::merge_summary(pool_, contribution);
  }
  for (auto& [fault_index, figures] : summary->faults) {
    Summary contribution;
    const auto role_index = static_cast<uint32_t>(summary->run.faults.at(fault_index).role);
    contribution.faults[role_index].comparison = std::exchange(figures.comparison, {});

    checker::merge_summary(pool_, contribution);
  }
  for (const Check check : kPooledChecks) summary->get_check(check).is_required = false;
  return failures + describe_failures(summary);
}

std::string SeedBatch::find_pooled_failures() {
  const std::lock_guard lock(mutex_);
  pool_.run.faults = {{"faults on", "mixers", history::NodeRole::kMixer},
                      {"faults on", "stores", history::NodeRole::kStore}};
  const Summary summary = checker::judge_run(pool_).summary;
  std::string failures;
  for (const Check check : kPooledChecks) failures += describe_failure(summary, check);
  return failures;
}

checker::Histogram SeedBatch::get_slow_etcd_command_latency() {
  const std::lock_guard lock(mutex_);
  return pool_.slow_etcd_command_latency;
}

}  // namespace cuckoo::random_faults
