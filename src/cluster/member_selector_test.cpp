#include "cluster/member_selector.h"

#include <gtest/gtest.h>

#include "harness/simulator/simulation.h"

namespace cuckoo::cluster {
namespace {

/// One of 850 nodes, whose probes of etcd's three members all time out.
class MemberSelectorTest : public testing::Test {
 protected:
  MemberSelectorTest() {
    selector.set_node_counter([] { return 850; });
  }
  ~MemberSelectorTest() override { simulation.world.kill_all(); }

  Future<Status> reply_after(Duration delay, Status status) {
    co_await process.sleep_for(delay);
    co_return status;
  }

  void start_call(Duration latency, const Status& status) {
    selector.call<Unit>([=, this](size_t, Duration) { return reply_after(latency, status); },
                        MemberSelector::Idempotency::kAtMostOnce);
  }

  const Error timeout_error{ErrorCode::kUnknownOutcome, "timed out"};
  simulator::Simulation simulation;
  simulator::Process& process = simulation.world.create_process("node");
  std::array<int, 3> probe_counts{};
  MemberSelector selector{process, 3, 0, [this](size_t index, Duration timeout) {
                            ++probe_counts.at(index);
                            return reply_after(timeout, timeout_error);
                          }};
};

TEST_F(MemberSelectorTest, DoesNotProbeOtherMembersWhileItsOwnAnswersSlowly) {
  for (int step = 0; step < 200; ++step) {
    start_call(650ms, {});
    simulation.world.run_for(100ms);
  }
  EXPECT_EQ(probe_counts[1] + probe_counts[2], 0);
}

TEST_F(MemberSelectorTest, ProbesOftenDuringAnElectionAndRarelyAfterwards) {
  start_call(10ms, timeout_error);
  simulation.world.run_for(3s);
  EXPECT_GE(std::exchange(probe_counts, {})[1], 16);
  simulation.world.run_for(20s);
  EXPECT_NEAR(probe_counts[1], 20, 1);
}

}  // namespace
}  // namespace cuckoo::cluster
