#pragma once

#include <nlohmann/json.hpp>

#include "harness/checker/checker.h"

// Internal to this library. The text and HTML reports take their figures from the JSON report, so
// the three cannot disagree.

namespace cuckoo::report {

using Json = nlohmann::ordered_json;

/// The keys of the report's distributions, in the order in which they are shown.
inline constexpr std::array kDistributionKeys = {
    "alignment_error_ms", "mix_lag_ms",        "failover_gap_ms",    "mix_lateness_ms",
    "save_latency_ms",    "finish_latency_ms", "command_latency_ms", "admission_latency_ms"};

Json build_json(const checker::Verdict& verdict);

}  // namespace cuckoo::report
