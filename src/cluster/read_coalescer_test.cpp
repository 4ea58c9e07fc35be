#include "cluster/read_coalescer.h"

#include <gtest/gtest.h>

#include "cluster/test_node.h"

namespace cuckoo::cluster {
namespace {

/// The revision of each answer is the number of its request, which takes 2 ms.
class ReadCoalescerTest : public testing::Test {
 public:
  ~ReadCoalescerTest() override { world.kill_all(); }

  Future<Result<KeyValue>> answer_read(std::string key, Duration /*timeout*/) {
    const Revision request_number = ++request_count;
    co_await node.node.process.sleep_for(2ms);
    co_return KeyValue{key, "", request_number};
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  TestNode node{simulation, "coordinator", pb::NODE_ROLE_COORDINATOR};
  ReadCoalescer coalescer{node.node.process, 20ms,
                          std::bind_front(&ReadCoalescerTest::answer_read, this)};
  Revision request_count = 0;
};

TEST_F(ReadCoalescerTest, ConcurrentReadsShareOnlyARequestThatIsSentAfterThem) {
  auto first = coalescer.read_key("a");
  auto second = coalescer.read_key("a");
  auto third = coalescer.read_key("a");
  auto other = coalescer.read_key("b");
  EXPECT_EQ(world.wait_for(first)->revision, 1);
  EXPECT_EQ(world.wait_for(second, 23ms)->revision, 2);
  EXPECT_EQ(world.wait_for(third)->revision, 2);
  EXPECT_EQ(world.wait_for(other)->key, "b");
  EXPECT_EQ(request_count, 3);
}

TEST_F(ReadCoalescerTest, SequentialReadsAreNotDelayed) {
  for (Revision expected = 1; expected <= 5; ++expected)
    EXPECT_EQ(world.wait_for(coalescer.read_key("a"), 3ms)->revision, expected);
}

}  // namespace
}  // namespace cuckoo::cluster
