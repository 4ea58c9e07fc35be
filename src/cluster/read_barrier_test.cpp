#include "cluster/read_barrier.h"

#include <gtest/gtest.h>

#include <deque>

#include "harness/simulator/simulation.h"

namespace cuckoo::cluster {
namespace {

class ReadBarrierTest : public testing::Test {
 protected:
  using Header = ReadBarrier::Header;
  ~ReadBarrierTest() override { world.kill_all(); }

  Future<Result<Header>> reply_after(Duration delay, Header header) {
    co_await process.sleep_for(delay);
    co_return header;
  }

  /// Returns the revision of the response that was accepted, or 0. `stale_headers` come first.
  Future<Revision> read_revision(std::deque<Header> stale_headers = {}, Duration delay = 1ms) {
    Header header;
    Future<Status> outcome = barrier.run_read([&](Duration) {
      header = stale_headers.empty() ? current_header : stale_headers.front();
      if (!stale_headers.empty()) stale_headers.pop_front();
      return reply_after(std::exchange(delay, 1ms), header);
    });
    const Status status = co_await outcome;
    co_return status ? header.revision : 0;
  }

  simulator::Simulation simulation;
  simulator::World& world = simulation.world;
  simulator::Process& process = world.create_process("node");
  Header current_header{.member_id = 1, .revision = 10};
  Duration commit_latency = 5ms;
  int barrier_count = 0;
  ReadBarrier barrier{process, [this](Duration) {
                        ++barrier_count;
                        return reply_after(commit_latency, current_header);
                      }};
};

TEST_F(ReadBarrierTest, DiscardsTheResponseOfAReplacedLeader) {
  EXPECT_EQ(world.wait_for(read_revision({{1, 9}})), 10);
  // The member pauses during a read, and another leader commits meanwhile.
  current_header.revision = 11;
  EXPECT_EQ(world.wait_for(read_revision({{1, 10}}, 1200ms)), 11);
  // A valid barrier says nothing about another member.
  current_header.revision = 12;
  EXPECT_EQ(world.wait_for(read_revision({{2, 11}})), 12);
  world.run_for(ReadBarrier::kValidity);
  current_header.revision = 13;
  EXPECT_EQ(world.wait_for(read_revision({{1, 12}})), 13);
}

TEST_F(ReadBarrierTest, ReadsShareBarriers) {
  std::vector<Future<Revision>> reads;
  for (int index = 0; index < 1000; ++index) {
    reads.push_back(read_revision());
    world.run_for(2ms);
  }
  for (const Future<Revision>& read : reads) EXPECT_EQ(world.wait_for(read), 10);
  EXPECT_LE(barrier_count, 5);
}

TEST_F(ReadBarrierTest, ReadsCompleteWhileCommitsAreSlowAndFailInTime) {
  commit_latency = 650ms;
  const Future<Revision> first_read = read_revision();
  world.run_for(1ms);
  EXPECT_EQ(world.wait_for(read_revision()), 10);
  EXPECT_EQ(world.wait_for(first_read), 10);
  commit_latency = 10s;
  EXPECT_EQ(world.wait_for(read_revision(), KeyValueStore::kTimeout + 1ms), 0);
}

TEST_F(ReadBarrierTest, FollowsAnEtcdThatRestartedEmpty) {
  EXPECT_EQ(world.wait_for(read_revision()), 10);
  current_header.revision = 1;
  EXPECT_EQ(world.wait_for(read_revision()), 1);
}

}  // namespace
}  // namespace cuckoo::cluster
