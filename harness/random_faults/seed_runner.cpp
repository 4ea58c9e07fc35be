#include "harness/random_faults/seed_runner.h"

#include <fmt/format.h>

#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"

namespace cuckoo::random_faults {
namespace {

using checker::Check;
using checker::Summary;

constexpr std::array kPooledChecks{Check::kSurvivors, Check::kStoreIsolation};

bool has_very_slow_commits(const workload::Workload& workload) {
  constexpr double kMaxJudgedCommitDelayMs = 650;
  return std::ranges::any_of(workload.faults, [](const workload::Fault& fault) {
    return fault.action == workload::FaultAction::kSlowDisk &&
           fault.get_target_kind() == "coordinator" &&
           fault.fsync_delay_ms > kMaxJudgedCommitDelayMs;
  });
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
  if (has_very_slow_commits(*workload)) {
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
  return describe_failures(summary);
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

checker::Histogram SeedBatch::get_unjudged_command_latency() {
  const std::lock_guard lock(mutex_);
  return pool_.slow_etcd_command_latency;
}

}  // namespace cuckoo::random_faults
