#include "cluster/member_selector.h"

#include <gtest/gtest.h>

#include "harness/simulator/world.h"

namespace cuckoo::cluster {
namespace {

using enum MemberSelector::Idempotency;

/// A node of a cluster of GetParam() nodes, which starts on member 0 of three.
class MemberSelectorTest : public testing::TestWithParam<size_t> {
 protected:
  struct Member {
    /// Answers no earlier.
    Time resume_time;
    Duration latency = 2ms;
    Duration jitter{};
    bool has_leader = true;
    int probe_count = 0;
  };

  MemberSelectorTest() {
    selector.set_node_counter([] { return GetParam(); });
  }
  ~MemberSelectorTest() override { world.kill_all(); }

  Future<Status> send_request(size_t index, Duration timeout) {
    const Member& member = members.at(index);
    const Duration delay =
        std::max<Duration>(member.resume_time - process.now(), 0s) + member.latency +
        from_seconds(to_seconds(member.jitter) * world.get_random().draw_fraction());
    co_await process.sleep_for(std::min(delay, timeout));
    if (delay > timeout) co_return Error{ErrorCode::kUnknownOutcome, "timed out"};
    if (!member.has_leader) co_return Error{ErrorCode::kUnavailable, "no leader"};
    selector.record_term(index, term);
    co_return Status();
  }

  Future<Status> start_call(MemberSelector::Idempotency idempotency) {
    return selector.call<Unit>(std::bind_front(&MemberSelectorTest::send_request, this),
                               idempotency);
  }

  Future<Status> start_lost_write() {
    return selector.call<Unit>(
        [this](size_t, Duration timeout) {
          const Promise<Status> reply;
          process.schedule_after(
              timeout, [reply] { reply.resolve(Error{ErrorCode::kUnknownOutcome, "timed out"}); });
          return reply.get_future();
        },
        kAtMostOnce);
  }

  /// Makes 50 reads and 50 writes a second.
  void run_calls(Duration duration) {
    for (int64_t step = 0; step < duration / 10ms; ++step) {
      start_call(step % 2 == 0 ? kIdempotent : kAtMostOnce).then([this](const Status& status) {
        failure_count += !status;
      });
      world.run_for(10ms);
    }
  }

  [[nodiscard]] int count_probes() const {
    return members[0].probe_count + members[1].probe_count + members[2].probe_count;
  }

  simulator::World world;
  simulator::Process& process = world.create_process("node");
  std::array<Member, 3> members{};
  uint64_t term = 2;
  int failure_count = 0;
  MemberSelector selector{process, 3, 0, [this](size_t index, Duration timeout) {
                            ++members.at(index).probe_count;
                            return send_request(index, timeout);
                          }};
  const Promise<Status> watch_end;
  /// Ends at any change of member.
  const Future<Status> watch = selector.make_abortable(watch_end.get_future());
};

INSTANTIATE_TEST_SUITE_P(NodeCounts, MemberSelectorTest, testing::Values(9, 850));

TEST_P(MemberSelectorTest, SharedStallChangesNoMemberAndCostsFewProbes) {
  for (Duration stall = 200ms; stall < 4s; stall += 70ms) {
    run_calls(3s);
    for (Member& member : members) {
      member.resume_time = process.now() + stall;
      member.probe_count = 0;
    }
    // The node's own member is the last to work off its queue.
    members[0].resume_time += 90ms;
    failure_count = 0;
    run_calls(stall + 1s);
    ASSERT_FALSE(watch.is_ready()) << to_milliseconds(stall);
    EXPECT_LE(count_probes(), 6) << to_milliseconds(stall);
    if (stall < 1800ms) {
      EXPECT_EQ(failure_count, 0) << to_milliseconds(stall);
    }
  }
}

TEST_P(MemberSelectorTest, SharedSlownessChangesNoMemberAndFailsNoCall) {
  run_calls(1s);
  for (Member& member : members) member = {.latency = 300ms, .jitter = 350ms};
  run_calls(60s);
  EXPECT_FALSE(watch.is_ready());
  EXPECT_EQ(failure_count, 0);
  // Under 1% of the calls.
  EXPECT_LE(count_probes(), 50);
}

TEST_P(MemberSelectorTest, ConstantLatencyDoesNotLimitTheRate) {
  run_calls(1s);
  for (Member& member : members) member.latency = 800ms;
  run_calls(20s);
  EXPECT_EQ(failure_count, 0);
  EXPECT_TRUE(world.wait_for(start_call(kAtMostOnce), 810ms));
}

TEST_P(MemberSelectorTest, LeavesASilentMember) {
  run_calls(1s);
  members[0].resume_time = process.now() + 1h;
  run_calls(get_slow_call_threshold(GetParam()) + (GetParam() == 850 ? 280ms : 180ms));
  EXPECT_NE(selector.get_member_index(), 0);
}

TEST_P(MemberSelectorTest, LeavesAFrozenLeaderSoonAfterTheElection) {
  run_calls(1s);
  members[0].resume_time = process.now() + 1h;
  members[1].resume_time = members[2].resume_time = process.now() + 1500ms;
  run_calls(1s);
  ++term;
  run_calls(GetParam() == 850 ? 720ms : 620ms);
  EXPECT_NE(selector.get_member_index(), 0);
}

TEST_P(MemberSelectorTest, LeavesAMemberThatIsSlowerThanTheOthers) {
  run_calls(1s);
  members[0].latency = 100ms;
  run_calls(5s);
  EXPECT_EQ(selector.get_member_index(), 0);
  members[0].latency = 200ms;
  members[0].jitter = 400ms;
  run_calls(40s);
  EXPECT_NE(selector.get_member_index(), 0);
}

TEST_P(MemberSelectorTest, LeavesAMemberWithoutALeaderButNotInAnElection) {
  run_calls(1s);
  for (Member& member : members) member.has_leader = false;
  run_calls(1234ms);
  for (Member& member : members) member.has_leader = true;
  run_calls(1s);
  EXPECT_FALSE(watch.is_ready());
  members[0].has_leader = false;
  run_calls(200ms);
  EXPECT_NE(selector.get_member_index(), 0);
}

TEST_P(MemberSelectorTest, GivesUpAWriteWhenTheTermRises) {
  run_calls(1s);
  const Future<Status> write = start_lost_write();
  ++term;
  run_calls(100ms);
  ASSERT_TRUE(write.is_ready());
  EXPECT_TRUE(world.wait_for(write).has_error(ErrorCode::kUnknownOutcome));
  EXPECT_EQ(failure_count, 0);
}

TEST_P(MemberSelectorTest, GivesUpAWriteThatAQuickRequestOvertakes) {
  EXPECT_TRUE(world.wait_for(start_lost_write(), 710ms).has_error(ErrorCode::kUnknownOutcome));
  EXPECT_FALSE(watch.is_ready());
}

TEST_P(MemberSelectorTest, ProbesOftenDuringAnElectionAndRarelyAfterwardsInALargeCluster) {
  for (Member& member : members) member.has_leader = false;
  start_call(kAtMostOnce);
  world.run_for(3s);
  EXPECT_GE(std::exchange(members[1].probe_count, 0), 16);
  world.run_for(20s);
  EXPECT_NEAR(members[1].probe_count, GetParam() == 850 ? 20 : 133, 1);
}

}  // namespace
}  // namespace cuckoo::cluster
