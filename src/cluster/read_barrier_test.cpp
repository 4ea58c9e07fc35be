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
      ++read_count;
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
  Header current_header{.member_id = 1, .revision = 10, .term = 2};
  Duration commit_latency = 5ms;
  int barrier_count = 0;
  int read_count = 0;
  ReadBarrier barrier{process, [this](Duration) {
                        ++barrier_count;
                        return reply_after(commit_latency, current_header);
                      }};
};

TEST_F(ReadBarrierTest, DiscardsTheResponseOfAReplacedLeader) {
  EXPECT_EQ(world.wait_for(read_revision({{1, 9, 2}})), 10);
  // The member pauses, and another leader commits before the read begins.
  world.run_for(1s);
  current_header = {1, 11, 3};
  EXPECT_EQ(world.wait_for(read_revision({{1, 10, 2}}, 1200ms)), 11);
  // The member can learn the new term before it sends the stale response.
  world.run_for(1s);
  current_header = {1, 12, 4};
  EXPECT_EQ(world.wait_for(read_revision({{1, 11, 4}})), 12);
  // A valid barrier says nothing about another member.
  current_header.revision = 13;
  EXPECT_EQ(world.wait_for(read_revision({{2, 12, 4}})), 13);
  // Nor does another member's barrier say anything about this one.
  world.run_for(ReadBarrier::kValidity);
  current_header = {2, 14, 4};
  EXPECT_EQ(world.wait_for(read_revision({{1, 13, 4}})), 14);
}

TEST_F(ReadBarrierTest, SlowReadIsSentOnceAndBesideItsBarrier) {
  EXPECT_EQ(world.wait_for(read_revision()), 10);
  commit_latency = 280ms;
  read_count = 0;
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(world.wait_for(read_revision({}, 600ms), 601ms), 10);
    world.run_for(index * 30ms);
  }
  EXPECT_EQ(read_count, 20);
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
