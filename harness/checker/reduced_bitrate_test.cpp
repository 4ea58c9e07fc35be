#include <gmock/gmock.h>

#include "harness/checker/test_workload.h"
#include "tests/known_issue.h"

namespace cuckoo::checker {
namespace {

/// A trio with markers, all of whose members have `link`. The bitrate is judged per 5 s of voice.
history::History simulate_trio(const std::string& link) {
  return *simulator::simulate_workload(*workload::parse_workload("links.narrow = " + link + R"(
    name = "reduced-bitrate"
    seed = 1
    duration_s = 8
    cluster = { mixers = 3 }
    [[rooms]]
    count = 1
    singers = { 3 = 1 }
    links = { narrow = 1 }
    audio_fraction = 1
  )"));
}

constexpr const char* kSlowDownlink = "{ delay_ms = 18, downlink_kbit_s = 50 }";

uint64_t count_violations(const history::History& history, Check check) {
  return summarize_history(history, 1).get_check(check).violation_count;
}

TEST(SlowReducedBitrateTest, PassesAdmissionOnlyBehindAScriptedBottleneck) {
  history::History history = simulate_trio(kSlowDownlink);
  const CheckResult admission = summarize_history(history, 1).get_check(Check::kAdmission);
  EXPECT_THAT(admission.examples, testing::IsEmpty());
  EXPECT_GT(admission.unjudged_count, 0);

  for (history::ClientHistory& client : history.rooms.front().clients) client.client_events.clear();
  EXPECT_GT(count_violations(history, Check::kAdmission), 0);
}

// The voices in these mixes are aligned, but their markers do not survive the bitrate.
TEST(SlowReducedBitrateTest, AlignedMixesPassAlignment) {
  for (const char* link : {kSlowDownlink, "{ delay_ms = 18, uplink_kbit_s = 50 }"}) {
    const history::History history = simulate_trio(link);
    EXPECT_EQ(count_violations(history, Check::kAdmission), 0) << link;
    EXPECT_KNOWN_ISSUE("CHECK-11", EXPECT_EQ(count_violations(history, Check::kAlignment), 0));
  }
}

TEST(SlowReducedBitrateTest, ExemptsNoMissingMarker) {
  history::History history = simulate_trio("{ delay_ms = 18 }");
  for (history::ClientHistory& client : history.rooms.front().clients) {
    client.client_events.push_back({history::ClientEventKind::kUplinkBottleneck, {}});
    for (history::CaptureRecord& capture : client.captures) capture.is_reduced = true;
  }
  EXPECT_EQ(count_violations(history, Check::kAlignment), 0);

  history::History edited = history;
  for (history::SpeakerMarkerRecord& marker : edited.rooms.front().clients.front().speaker_markers)
    marker.is_found = false;
  EXPECT_GT(count_violations(edited, Check::kAlignment), 0);

  // The mixes then lack the marker that the checker searches for.
  ++history.rooms.front().clients.front().description.voice_seed;
  EXPECT_GT(count_violations(history, Check::kAlignment), 0);
}

}  // namespace
}  // namespace cuckoo::checker
