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

/// Counts every frame as reduced, so that no marker of a full bitrate can reveal a planted fault.
uint64_t count_misplaced_markers(history::History history, const auto& plant_fault) {
  for (history::ClientHistory& client : history.rooms.front().clients) {
    client.client_events.push_back({history::ClientEventKind::kUplinkBottleneck, {}});
    for (history::CaptureRecord& capture : client.captures) capture.is_reduced = true;
    plant_fault(client);
  }
  return summarize_history(history, 1).get_check(Check::kAlignment).violation_count;
}

TEST(SlowMisplacedMarkerTest, FailsInAMixBehindAScriptedBottleneck) {
  const history::History history = simulate_trio("{ delay_ms = 18, downlink_kbit_s = 50 }");
  const auto shift_mixes = [](history::ClientHistory& client) {
    for (history::MixRecord& mix : client.mixes) mix.delay_samples += kSampleRate / 80;
  };
  EXPECT_EQ(count_misplaced_markers(history, [](history::ClientHistory&) {}), 0);
  EXPECT_GT(count_misplaced_markers(history, shift_mixes), 0);
}

TEST(SlowMisplacedMarkerTest, FailsInSpeakerOutputBehindAScriptedBottleneck) {
  const history::History history = simulate_trio("{ delay_ms = 18 }");
  const auto shift_markers = [](history::ClientHistory& client) {
    for (history::SpeakerMarkerRecord& marker : client.speaker_markers) marker.offset += 12ms;
  };
  EXPECT_EQ(count_misplaced_markers(history, [](history::ClientHistory&) {}), 0);
  EXPECT_GT(count_misplaced_markers(history, shift_markers), 0);
}

}  // namespace
}  // namespace cuckoo::checker
