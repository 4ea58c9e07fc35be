#include <gmock/gmock.h>

#include "harness/checker/test_workload.h"

namespace cuckoo::checker {
namespace {

/// A trio with markers, all of whose members have `link`.
history::History simulate_trio(const std::string& link) {
  return *simulator::simulate_workload(*workload::parse_workload("links.narrow = " + link + R"(
    name = "reduced-bitrate"
    seed = 1
    duration_s = 5
    cluster = { mixers = 3 }
    [[rooms]]
    count = 1
    singers = { 3 = 1 }
    links = { narrow = 1 }
    audio_fraction = 1
  )"));
}

class SlowReducedBitrateTest : public testing::TestWithParam<const char*> {};

TEST_P(SlowReducedBitrateTest, IsUnjudgedOnlyBehindAScriptedBottleneck) {
  history::History history = simulate_trio(GetParam());
  Summary summary = summarize_history(history, 1);
  for (const Check check : {Check::kAlignment, Check::kMixComplete, Check::kAdmission})
    EXPECT_THAT(summary.get_check(check).examples, testing::IsEmpty());
  const uint64_t unjudged_count = summary.get_check(Check::kAlignment).unjudged_count;
  EXPECT_GT(unjudged_count, 0);
  EXPECT_GT(summary.get_check(Check::kAlignment).case_count, 0);

  for (history::ClientHistory& client : history.rooms.front().clients) client.client_events.clear();
  summary = summarize_history(history, 1);
  EXPECT_EQ(summary.get_check(Check::kAlignment).unjudged_count, 0);
  EXPECT_GE(summary.get_check(Check::kAdmission).violation_count, unjudged_count);
}

INSTANTIATE_TEST_SUITE_P(Links, SlowReducedBitrateTest,
                         testing::Values("{ delay_ms = 18, downlink_kbit_s = 50 }",
                                         "{ delay_ms = 18, uplink_kbit_s = 50 }"));

}  // namespace
}  // namespace cuckoo::checker
