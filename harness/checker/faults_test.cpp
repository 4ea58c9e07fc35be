#include "harness/checker/faults.h"

#include <gtest/gtest.h>

namespace cuckoo::checker {
namespace {

history::FaultRecord make_store_fault(std::string action, std::vector<std::string> node_ids,
                                      Duration start, Duration end) {
  return {.action = std::move(action),
          .role = history::NodeRole::kStore,
          .node_ids = std::move(node_ids),
          .interval = {history::to_timestamp(start), history::to_timestamp(end)},
          .has_fired = true};
}

bool lacks_quorum_at(Duration time, std::vector<history::FaultRecord> faults) {
  return std::ranges::any_of(find_store_quorum_losses({.faults = std::move(faults)}),
                             [&](Period loss) { return loss.contains(time); });
}

TEST(StoreQuorumLossTest, AGroupMayWaitOnlyForAPeerThatFailsDuringAComparison) {
  const auto may_wait = [](std::vector<std::string> killed_ids, Duration pause_start) {
    return lacks_quorum_at(40s, {make_store_fault("kill", std::move(killed_ids), 9s, 10s),
                                 make_store_fault("pause", {"c"}, pause_start, 50s)});
  };
  EXPECT_TRUE(may_wait({"a", "b", "c"}, 14900ms));
  EXPECT_FALSE(may_wait({"a", "b", "c"}, 15100ms));
  EXPECT_TRUE(may_wait({"a"}, 10400ms));
  EXPECT_FALSE(may_wait({"a"}, 10600ms));
  EXPECT_FALSE(may_wait({"c"}, 10400ms));
}

TEST(StoreQuorumLossTest, AComparisonLastsUntilTheStoreHasHadBothPeers) {
  const auto may_wait = [](std::string first_action, Duration kill_start) {
    return lacks_quorum_at(90s, {make_store_fault(std::move(first_action), {"a"}, 9s, 10s),
                                 make_store_fault("kill", {"c"}, kill_start, 100s),
                                 make_store_fault("pause", {"b"}, 11s, 40s)});
  };
  EXPECT_TRUE(may_wait("wipe", 20s));
  EXPECT_TRUE(may_wait("wipe", 44s));
  EXPECT_FALSE(may_wait("wipe", 46s));
  EXPECT_FALSE(may_wait("pause", 44s));
}

}  // namespace
}  // namespace cuckoo::checker
