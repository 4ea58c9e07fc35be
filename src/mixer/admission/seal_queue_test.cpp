#include "mixer/admission/seal_queue.h"

#include <gtest/gtest.h>

#include "harness/simulator/simulation.h"

namespace cuckoo::mixer {
namespace {

class SealQueueTest : public testing::Test {
 protected:
  ~SealQueueTest() override { process.kill(); }

  /// Queues 20 seals that each take `duration`.
  void queue_seals(Duration duration) {
    for (int index = 0; index < 20; ++index)
      queue.run_seal([this, duration] { return seal_take(duration); });
  }

  Future<Status> seal_take(Duration duration) {
    ++started_count;
    co_await process.sleep_for(duration);
    co_return Status();
  }

  simulator::Simulation simulation;
  simulator::Process& process = simulation.world.create_process("mixer");
  SealQueue queue{process};
  size_t started_count = 0;
};

TEST_F(SealQueueTest, SealsDoNotWaitForATimelyCommand) {
  queue.track_command(process.sleep_for(1s));
  simulation.world.run_for(SealQueue::kOverdueCommandAge - 1ms);
  queue_seals(1s);
  EXPECT_EQ(started_count, 20);
}

TEST_F(SealQueueTest, FewSealsRunUntilAnOverdueCommandEnds) {
  queue.track_command(process.sleep_for(2s));
  simulation.world.run_for(500ms);
  queue_seals(1s);
  EXPECT_EQ(started_count, SealQueue::kThrottledSealCount);
  simulation.world.run_for(1400ms);
  EXPECT_EQ(started_count, 2 * SealQueue::kThrottledSealCount);
  simulation.world.run_for(101ms);
  EXPECT_EQ(started_count, 20);
}

TEST_F(SealQueueTest, HungSealsAndCommandsDelayOtherSealsForABoundedTime) {
  queue.track_command(process.sleep_for(1h));
  simulation.world.run_for(500ms);
  queue_seals(1h);
  simulation.world.run_for(SealQueue::kMaxSealDelay + 1ms);
  EXPECT_EQ(started_count, 20);
}

}  // namespace
}  // namespace cuckoo::mixer
