#pragma once

#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"

// Shared by the tests of the checker and the reports.

namespace cuckoo::checker {

/// Three rooms of three singers and a listener, one on each mixer.
inline workload::Workload make_test_workload() {
  workload::Workload workload = *workload::parse_workload(R"(
    name = "test"
    seed = 1
    duration_s = 8
    [links.home]
    delay_ms = 10
    loss_percent = 3
    [[rooms]]
    name = "friends"
    count = 3
    singers = { 3 = 1 }
    listeners = 1
    links = { home = 1 }
    skew_ppm = [-100, 100]
    start_s = [0, 0.2]
    audio_fraction = 0
    uplink_repair = "none"
    downlink_repair = "none"
    commands_per_minute = { seek = 20, pause = 3 }
    [expect]
    max_concealed_percent = 10
  )");
  // mix_complete has cases only if some frames are 2 ms early. Random jitter would make others
  // late.
  workload.links.at("home").trace =
      std::make_shared<emulation::DelayTrace>(emulation::DelayTrace{0, 3, 3});
  return workload;
}

inline testing::AssertionResult has_passed(const Verdict& verdict) {
  if (verdict.get_exit_status() == 0) return testing::AssertionSuccess();
  testing::AssertionResult failure = testing::AssertionFailure();
  for (const std::string& reason : verdict.invalid_reasons) failure << reason << "\n";
  for (const CheckResult& check : verdict.summary.checks) {
    for (const auto& [time, text] : check.examples) failure << text << "\n";
  }
  return failure;
}

/// Succeeds if the run failed and `check` has a violation whose description contains `text`.
inline testing::AssertionResult has_violation(const Verdict& verdict, Check check,
                                              std::string_view text) {
  testing::AssertionResult failure = testing::AssertionFailure();
  failure << kCheckNames[static_cast<size_t>(check)] << " did not report \"" << text << "\"";
  for (const auto& [time, example] : verdict.summary.get_check(check).examples) {
    if (verdict.get_exit_status() == 1 && example.find(text) != std::string::npos) {
      return testing::AssertionSuccess();
    }
    failure << "\n" << example;
  }
  return failure;
}

}  // namespace cuckoo::checker
