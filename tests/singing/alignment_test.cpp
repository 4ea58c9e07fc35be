#include "audio/analysis.h"
#include "audio/synthetic_voice.h"
#include "tests/singing/singing_fixture.h"

namespace cuckoo::test {
namespace {

class AlignmentTest : public SingingFixture {
 protected:
  RecordingMember& start_singer_and_listener(MemberSetup singer) {
    singer.performer = std::make_shared<emulation::RecordedPerformer>(voice, std::vector<float>());
    add_member(singer);
    add_member({.role = pb::ROLE_LISTENER, .performer = std::make_shared<emulation::Performer>()});
    start_song();
    cluster.run_for(5s);
    return members[0];
  }

  /// Cross-correlates the voice with the listener's mix at the given song position.
  [[nodiscard]] audio::Match match_at(int second) const {
    std::vector<float> heard(kSampleRate / 4);
    members[1].mix.add_to_samples(second * kSampleRate, heard);
    return audio::find_best_match(std::span(voice).subspan(second * kSampleRate), heard, 1500);
  }

  void expect_alignment(int first_second = 0) {
    cluster.run_for(9s);
    for (const int second : {first_second, 3, 8, 10, 12}) {
      const audio::Match match = match_at(second);
      EXPECT_NEAR(match.offset_samples, 0, 1) << "at " << second << " s";
      EXPECT_GT(match.correlation, 0.9) << "at " << second << " s";
    }
  }

  const std::vector<float> voice = audio::synthesize_voice(1, 700, 0.4F);
};

TEST_F(AlignmentTest, HoldsOnAnAsymmetricLink) {
  start_singer_and_listener({.link = {.delay_ms = 5, .uplink_extra_delay_ms = 80}});
  expect_alignment();
}

TEST_F(AlignmentTest, HoldsAcrossARouteChange) {
  start_singer_and_listener({}).link.set_profile({.delay_ms = 30, .uplink_extra_delay_ms = 50});
  expect_alignment();
}

TEST_F(AlignmentTest, HoldsWhileTheSkewWanders) {
  start_singer_and_listener(
      {.sound_card = {.skew_ppm = 100, .wander_ppm = 200, .wander_period = 7s}});
  expect_alignment();
}

TEST_F(AlignmentTest, HoldsWithLargeBlocksAndLatencies) {
  start_singer_and_listener({.sound_card = {.period_samples = 4096, .latency = {50ms, 200ms}}});
  expect_alignment();
}

// The latency exceeds the notice period of the play, so the singer joins the song late.
TEST_F(AlignmentTest, HoldsWithTheLargestAcceptedLatencies) {
  constexpr Duration kLatency = client::kMaxDeviceLatency;
  start_singer_and_listener(
      {.sound_card = {.period_samples = 4096, .latency = {kLatency, kLatency}}});
  expect_alignment(1);
}

TEST_F(AlignmentTest, HoldsWhenLatencyRisesAndIsReportedLate) {
  start_singer_and_listener({}).member->change_latency({.output = 270ms}, 800ms);
  expect_alignment();
  EXPECT_LT(measure_pair(members[0], members[1], 2s).median_lag_ms, 70);
}

TEST_F(AlignmentTest, HoldsWhenLatencyFalls) {
  start_singer_and_listener({.sound_card = {.latency = {30ms, 270ms}}})
      .member->change_latency({}, 0ms);
  expect_alignment();
  EXPECT_LT(measure_pair(members[0], members[1], 2s).median_lag_ms, 70);
}

TEST_F(AlignmentTest, AnUncalibratedDeviceIsOffByItsLatency) {
  start_singer_and_listener({.sound_card = {.latency = {5ms, 20ms}, .is_calibrated = false}});
  EXPECT_NEAR(match_at(2).offset_samples, 25 * 48, 1);
}

}  // namespace
}  // namespace cuckoo::test
