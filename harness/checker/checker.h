#pragma once

#include "harness/checker/summary.h"

namespace cuckoo::checker {

/// Checks the rooms of one shard on `thread_count` threads. The result does not depend on
/// `thread_count`.
Summary summarize_history(const history::History& history, size_t thread_count);

/// Adds another shard of the same run to `total`.
Status merge_shard(Summary& total, const Summary& shard);

struct Verdict {
  /// Its `checks` are final: they include the limits that apply to the pooled run.
  Summary summary;
  /// Empty if the run is valid.
  std::vector<std::string> invalid_reasons;

  /// 0 passed, 1 failed, 3 invalid. Unconditional violations and crashes fail an invalid run too.
  [[nodiscard]] int get_exit_status() const;
};

/// Returns the result of several runs: 1 if any failed, 0 if over half passed, and otherwise 3.
int combine_exit_statuses(const std::vector<int>& exit_statuses);

/// Applies the limits that are pooled over the whole run, and decides whether it is valid.
Verdict compute_verdict(Summary summary);

}  // namespace cuckoo::checker
