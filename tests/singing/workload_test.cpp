#include <gtest/gtest.h>

#include "harness/random_faults/seed_runner.h"
#include "harness/workload/workload_file.h"

namespace cuckoo::test {
namespace {

// The files hold the limits on lag and concealment.

TEST(SlowLagLimitTest, WiredWorkloadPassesInTwoRooms) {
  EXPECT_EQ(random_faults::find_failures(workload::load_workload(
                "workloads/wired.toml", {"rooms[0].count=2", "rooms[0].singers={2=1.0}"})),
            "");
}

TEST(SlowLagLimitTest, ReferenceWorkloadPassesOnSmallMixersWithoutItsFault) {
  const std::vector<std::string> overrides = {
      "faults=[]", "cluster.mixers=3", "cluster.thread_seat_limit=80", "rooms[0].audio_fraction=0",
      "rooms[1].audio_fraction=0"};
  EXPECT_EQ(
      random_faults::find_failures(workload::load_workload("workloads/reference.toml", overrides)),
      "");
}

}  // namespace
}  // namespace cuckoo::test
