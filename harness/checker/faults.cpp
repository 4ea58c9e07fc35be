#include "harness/checker/faults.h"

namespace cuckoo::checker {

std::vector<Period> find_store_quorum_losses(const history::RunHistory& run) {
  std::vector<Period> losses;
  for (const history::FaultRecord& first : run.faults) {
    for (const history::FaultRecord& second : run.faults) {
      const Period overlap(std::max(first.interval.start, second.interval.start),
                           std::min(first.interval.end, second.interval.end));
      if (disrupts_role(first, history::NodeRole::kStore) &&
          disrupts_role(second, history::NodeRole::kStore) && overlap.start <= overlap.end &&
          (first.node_ids.size() > 1 || first.node_ids != second.node_ids)) {
        losses.push_back(overlap);
      }
    }
  }
  return losses;
}

}  // namespace cuckoo::checker
