#include <gmock/gmock.h>

#include "harness/history/codec.h"
#include "harness/random_faults/random_workload.h"
#include "harness/random_faults/seed_runner.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"
#include "platform/parallel.h"
#include "tests/known_issue.h"

namespace cuckoo::random_faults {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> list_workloads(const fs::path& directory) {
  std::vector<std::string> paths;
  for (const auto& entry : fs::directory_iterator(directory)) paths.push_back(entry.path());
  std::ranges::sort(paths);
  return paths;
}

std::string get_test_name(const testing::TestParamInfo<std::string>& parameter) {
  std::string name = fs::path(parameter.param).stem();
  std::ranges::replace(name, '-', '_');
  return name;
}

/// `store_isolation` allows 0.2 points more concealment during a fault. With 40 seats a mixer, that
/// is 8 deliveries a second, and one frame that jitter delays in a room of eight conceals 7.
bool is_short_store_fault(const workload::Fault& fault) {
  return fault.get_target_kind() == "store" && fault.duration_s && *fault.duration_s < 3;
}

class FaultScenarioTest : public testing::TestWithParam<std::string> {};

// The scenarios size their load by the cluster's capacity, so small mixers make them cheap.
TEST_P(FaultScenarioTest, PassesOnSmallMixers) {
  auto workload = workload::load_workload(GetParam(), {"cluster.thread_seat_limit=40"});
  if (std::ranges::any_of(workload->faults, is_short_store_fault)) {
    workload = workload::load_workload(GetParam(), {"cluster.thread_seat_limit=200"});
  }
  // Groups that do not choose their own share get markers in one room in all.
  for (workload::RoomGroup& group : workload->rooms) {
    if (!group.audio_fraction) group.audio_fraction = &group == &workload->rooms.front() ? 1e-6 : 0;
  }
  EXPECT_EQ(find_failures(workload), "");
}

INSTANTIATE_TEST_SUITE_P(Slow, FaultScenarioTest,
                         testing::ValuesIn(list_workloads("workloads/faults")), get_test_name);

class AudioScenarioTest : public testing::TestWithParam<std::string> {};

// The one room with markers in FaultScenarioTest is seldom on the mixer that fails.
TEST_P(AudioScenarioTest, PassesWithMarkersInEveryRoom) {
  EXPECT_EQ(find_failures(workload::load_workload(
                GetParam(),
                {"cluster.mixers=3", "cluster.thread_seat_limit=12", "rooms[0].audio_fraction=1"})),
            "");
}

INSTANTIATE_TEST_SUITE_P(Slow, AudioScenarioTest,
                         testing::Values("workloads/faults/mixer-freeze.toml",
                                         "workloads/faults/mixer-kill-during-seeks.toml"),
                         get_test_name);

TEST(SlowDemoTest, PassesWithMarkersInOneRoom) {
  EXPECT_EQ(
      find_failures(workload::load_workload(
          "workloads/demo.toml", {"cluster.thread_seat_limit=40", "rooms[0].audio_fraction=0.01"})),
      "");
}

class RegressionTest : public testing::TestWithParam<std::string> {};

TEST_P(RegressionTest, Passes) {
  EXPECT_EQ(SeedBatch(1).add_run(0, workload::load_workload(GetParam())), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RegressionTest,
                         testing::ValuesIn(list_workloads("workloads/regressions")), get_test_name);

TEST(SlowRandomFaultsTest, BatchPasses) {
  constexpr size_t kThreadCount = 4;
  SeedBatch batch(SeedBatch::kPoolSize);
  platform::run_in_parallel(SeedBatch::kPoolSize, kThreadCount, [&](size_t index, size_t) {
    const uint64_t seed = index + 1;
    EXPECT_EQ(batch.add_run(index, workload::parse_workload(generate_workload(seed))), "")
        << "seed " << seed;
  });
  EXPECT_EQ(batch.find_pooled_failures(), "");
}

TEST(SlowRandomFaultsTest, StoreOutagesLoseNoFrame) {
  // In seed 6, takes wait for a silent store because another one was damaged.
  for (const uint64_t seed : {4, 5, 6}) {
    const std::string text = generate_workload(seed, StoreFaults::kLongOutages);
    EXPECT_EQ(SeedBatch(1).add_run(0, workload::parse_workload(text)), "") << "seed " << seed;
  }
}

TEST(SlowRandomFaultsTest, TakesAreReadAfterAGroupHasWaitedForAStore) {
  // All stores restart, and one is then silent for longer than the default sealing period.
  EXPECT_EQ(SeedBatch(1).add_run(0, workload::parse_workload(generate_workload(71001981))), "");
}

TEST(SlowRandomFaultsTest, TakesWaitForSingersWhoReturnJustAfterTheStores) {
  const std::string text = generate_workload(92005, StoreFaults::kLongOutages);
  EXPECT_EQ(SeedBatch(1).add_run(0, workload::parse_workload(text)), "");
}

TEST(SlowRandomFaultsTest, AMissedTakeDoesNotWaitForTheBacklogOfAnEarlierOne) {
  const std::string failures = find_failures(workload::parse_workload(R"(
    name = "missed-take"
    seed = 1
    duration_s = 300
    links.first = { delay_ms = 20 }
    links.slow = { delay_ms = 20, uplink_kbit_s = 150 }
    links.home = { delay_ms = 20 }
    faults = [{ at_s = 5, action = "pause", target = "store:0", duration_s = 100 },
              { at_s = 5, action = "pause", target = "store:1", duration_s = 100 }]
    client_events = [{ at_s = 5, action = "outage", duration_s = 100, on_link = "first" },
                     { at_s = 6, action = "change_link", link = "slow", on_link = "first" }]
    expect = { excludes_client_outages = true }
    [[rooms]]
    count = 1
    singers = { 2 = 1 }
    links = { home = 1 }
    first_singer_link = "first"
    audio_fraction = 0
    songs = 2
    song_s = 45
  )"));
  EXPECT_KNOWN_ISSUE("MISS-166", EXPECT_EQ(failures, ""));
  EXPECT_THAT(failures, testing::MatchesRegex(
                            "  all_saved \\(1 violations?\\)[^\n]* was not finished [^\n]*\n"));
}

TEST(SlowRandomFaultsTest, ArchiveFaultsLoseNoFrame) {
  for (const uint64_t seed : {1, 2, 3}) {
    const std::string text = generate_workload(seed, StoreFaults::kShort, ArchiveFaults::kShort);
    EXPECT_EQ(SeedBatch(1).add_run(0, workload::parse_workload(text)), "") << "seed " << seed;
  }
}

TEST(SimulatedRunTest, ReadsTheTakesFromTheArchive) {
  // The stores still have a take when an archiver reads it back, but not at the second read.
  std::map<std::string, int> read_counts;
  const auto count_reads = [&](simulator::Bucket& bucket) {
    bucket.request_hook = [&](const simulator::Bucket::Request& request) {
      if (request.key.ends_with(".opus") && request.content.empty()) ++read_counts[request.key];
      return Status();
    };
  };
  const auto workload = workload::parse_workload(generate_workload(1) + "[archive]");
  ASSERT_TRUE(simulator::simulate_workload(*workload, {}, {.adjust_bucket = count_reads}));
  EXPECT_GT(std::ranges::count_if(read_counts, [](const auto& entry) { return entry.second > 1; }),
            3);
}

TEST(SimulatedRunTest, BucketRefusesRequestsDuringItsOutage) {
  const auto workload = workload::parse_workload(
      generate_workload(1) + "[[archive.faults]]\nat_s = 0\naction = \"outage\"\nduration_s = 100");
  uint64_t refused_count = 0;
  const auto count_requests = [&](simulator::Bucket& bucket) {
    // Only a request that the bucket does not refuse gets here.
    bucket.request_hook = [&, accepted_count = uint64_t{0}](const auto&) mutable {
      refused_count = -++accepted_count;
      for (const auto& [kind, count] : bucket.request_counts) refused_count += count;
      return Status();
    };
  };
  ASSERT_TRUE(simulator::simulate_workload(*workload, {}, {.adjust_bucket = count_requests}));
  EXPECT_GT(refused_count, 100);
}

TEST(SimulatedRunTest, SameSeedGivesTheSameHistory) {
  const auto workload = workload::parse_workload(generate_workload(1));
  const auto encode_run = [&] {
    return history::encode_value(simulator::simulate_workload(*workload)->rooms);
  };
  const std::string first_run = encode_run();
  EXPECT_GT(first_run.size(), 10'000);
  EXPECT_TRUE(encode_run() == first_run);
}

}  // namespace
}  // namespace cuckoo::random_faults
