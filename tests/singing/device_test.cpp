#include <gmock/gmock.h>

#include "audio/analysis.h"
#include "audio/limiter.h"
#include "tests/singing/singing_fixture.h"

namespace cuckoo::test {
namespace {

using testing::HasSubstr;
using Samples = std::vector<float>;

constexpr double kToneHz = 443;

class DeviceTest : public SingingFixture {
 protected:
  const SpeakerRecorder& add_singer(Samples voice, Samples backing) {
    const auto speaker = std::make_shared<SpeakerRecorder>(std::move(voice), std::move(backing));
    add_member({.performer = speaker});
    return *speaker;
  }

  static Samples make_tone(float amplitude, double frequency_hz = kToneHz) {
    return audio::synthesize_tone(frequency_hz, 20 * kSampleRate, amplitude);
  }
};

TEST_F(DeviceTest, MutingAndUnmutingTheMicrophoneFollowARamp) {
  constexpr float kAmplitude = 0.25F;
  add_singer(make_tone(kAmplitude), {});
  const SpeakerRecorder& speaker = add_singer({}, {});
  start_song();
  cluster.run_for(2s);
  const size_t start_index = speaker.output.size();
  // The changes fall on each part of a frame.
  for (int index = 0; index < 20; ++index) {
    members[0].member->set_muted(index % 2 == 0);
    cluster.run_for(703ms);
    const float level = std::ranges::max(std::span(speaker.output).last(kFrameSamples));
    EXPECT_NEAR(level, index % 2 == 0 ? 0 : kAmplitude, 0.03);
  }
  EXPECT_LT(audio::measure_envelope_step(std::span(speaker.output).subspan(start_index), kToneHz),
            kAmplitude / 2);
}

/// Sings a tone that reaches the microphone while `is_singing`, and the input `delay` later.
class DelayedSinger final : public emulation::Performer {
 public:
  explicit DelayedSinger(Duration delay)
      : in_flight_(static_cast<size_t>(audio::to_samples(delay))) {}
  void sing_block(std::span<const client::SongPosition> /*positions*/,
                  std::span<float> microphone) override {
    for (float& sample : microphone) {
      in_flight_.push_back(is_singing ? tone_[sample_count_++ % tone_.size()] : 0);
      sample = in_flight_.front();
      in_flight_.pop_front();
    }
  }

  bool is_singing = false;

 private:
  const Samples tone_ = audio::synthesize_tone(kToneHz, kSampleRate, 0.25F);
  std::deque<float> in_flight_;
  size_t sample_count_ = 0;
};

TEST_F(DeviceTest, SoundThatReachedAMutedMicrophoneIsNotSentAfterTheUnmute) {
  const auto singer = std::make_shared<DelayedSinger>(200ms);
  add_member({.sound_card = {.latency = {.input = 200ms}}, .performer = singer});
  const SpeakerRecorder& speaker = add_singer({}, {});
  start_song();
  for (const bool is_room_mute : {false, true}) {
    const auto set_muted = [&](bool is_muted) {
      if (!is_room_mute) return members[0].member->set_muted(is_muted);
      pb::Command command = make_command(pb::COMMAND_SET_MUTED);
      command.set_user_id("member-0");
      command.set_flag(is_muted);
      EXPECT_TRUE(cluster.apply_command(kRoomId, command));
    };
    set_muted(true);
    cluster.run_for(1s);
    singer->is_singing = true;
    cluster.run_for(1s);
    singer->is_singing = false;
    set_muted(false);
    cluster.run_for(1s);
    EXPECT_LT(std::ranges::max(std::span(speaker.output).last(2 * kSampleRate)), 0.01)
        << is_room_mute;
  }
  singer->is_singing = true;
  cluster.run_for(1s);
  EXPECT_GT(std::ranges::max(std::span(speaker.output).last(kFrameSamples)), 0.2);
}

class PositionRecorder final : public emulation::RecordedPerformer {
 public:
  using RecordedPerformer::RecordedPerformer;
  void hear_block(std::span<const client::SongPosition> block_positions,
                  std::span<const float> /*speaker*/, Time /*heard_at*/) override {
    if (block_positions.front().is_in_song()) positions.push_back(block_positions.front().samples);
  }

  std::vector<double> positions;
};

TEST_F(DeviceTest, AListenersPositionNeverDecreasesWhileThePlayoutStretches) {
  add_singer(make_tone(0.1F), {});
  const auto listener = std::make_shared<PositionRecorder>(Samples(), make_tone(0.3F, 130));
  add_member({.role = pb::ROLE_LISTENER, .performer = listener});
  start_song();
  cluster.run_for(3s);
  members[1].link.set_profile({.delay_ms = 60, .jitter_ms = 10});
  cluster.run_for(10s);
  ASSERT_GT(listener->positions.back(), 10 * kSampleRate);
  EXPECT_TRUE(std::ranges::is_sorted(listener->positions));
}

TEST_F(DeviceTest, ACardJustWithinTheErrorLimitIsFollowed) {
  add_member(
      {.sound_card = {.skew_ppm = -680}, .performer = std::make_shared<emulation::Performer>()});
  add_member({});
  start_song();
  cluster.run_for(20s);
  const double initial_lag_ms = measure_pair(members[1], members[0], 5s).median_lag_ms;
  cluster.run_for(60s);
  EXPECT_NEAR(measure_pair(members[1], members[0], 5s).median_lag_ms, initial_lag_ms, 3);
  EXPECT_TRUE(members[0].device_errors.empty());
}

TEST_F(DeviceTest, ALoudBackingTrackAndALoudMixAreNotClipped) {
  add_singer(make_tone(0.9F), {});
  const SpeakerRecorder& speaker = add_singer({}, make_tone(1, 100));
  start_song();
  cluster.run_for(5s);
  const auto is_above = [](float level) {
    return [level](float sample) { return std::abs(sample) > level; };
  };
  constexpr float kCeiling = audio::OutputLimiter::kCeiling;
  EXPECT_EQ(std::ranges::count_if(speaker.output, is_above(kCeiling + 1e-4F)), 0);
  const auto steady_output = std::span(speaker.output).last(3 * kSampleRate);
  EXPECT_EQ(std::ranges::count_if(steady_output, is_above(kCeiling - 1e-3F)), 0);
  EXPECT_GT(std::ranges::max(steady_output), 0.8);
}

TEST_F(DeviceTest, OneBadBufferDoesNotAffectLaterAudio) {
  Samples tone = make_tone(0.25F);
  const std::array bad_values = {1e30F, NAN, -INFINITY, 32767.0F};
  for (size_t index = 0; index < bad_values.size(); ++index)
    std::fill_n(&tone[kSampleRate + index * 2000], 480, bad_values[index]);
  const SpeakerRecorder& own_speaker = add_singer(tone, tone);
  const SpeakerRecorder& other_speaker = add_singer({}, {});
  start_song();
  cluster.run_for(3s);
  for (const SpeakerRecorder* speaker : {&own_speaker, &other_speaker}) {
    EXPECT_TRUE(
        std::ranges::all_of(speaker->output, [](float sample) { return std::abs(sample) < 1; }));
    EXPECT_NEAR(std::ranges::max(std::span(speaker->output).last(kSampleRate / 10)), 0.25, 0.02);
  }
}

TEST_F(DeviceTest, ADeviceThatMissesCallbacksDoesNotDelayTheOthers) {
  for (int index = 0; index < 3; ++index) add_singer(make_tone(0.1F), {});
  start_song();
  cluster.run_for(5s);
  const double initial_lag_ms = measure_pair(members[0], members[1], 2s).median_lag_ms;
  for (int index = 0; index < 6; ++index) {
    members[2].member->miss_callbacks(20ms);
    EXPECT_LT(measure_pair(members[0], members[1], 2s).median_lag_ms, initial_lag_ms + 3);
  }
  EXPECT_LT(measure_pair(members[2], members[1], 2s).concealed_percent, 3);
  EXPECT_TRUE(members[2].device_errors.empty());
}

// The members of these tests do not play every tick.
class BrokenDeviceTest : public SingingFixture {
 protected:
  void TearDown() override { cluster.simulation.world.kill_all(); }
};

TEST_F(BrokenDeviceTest, ASampleRateThatCannotBeFollowedIsAnError) {
  for (const double skew_ppm : {(44'100.0 / kSampleRate - 1) * 1e6, 500.0}) {
    add_member({.sound_card = {.skew_ppm = skew_ppm},
                .performer = std::make_shared<emulation::Performer>()});
  }
  start_song();
  cluster.run_for(25s);
  for (RecordingMember& member : members) member.member->get_session().leave_room();
  cluster.run_for(3s);
  ASSERT_EQ(members[0].device_errors.size(), 1);
  EXPECT_THAT(members[0].device_errors[0].message, HasSubstr("44100 Hz"));
  EXPECT_TRUE(members[0].end_status.value().has_error(ErrorCode::kInvalidArgument));
  EXPECT_EQ(members[0].saved_frame_count, members[0].recorded_frame_count);
  EXPECT_TRUE(members[1].end_status.value());
}

TEST_F(BrokenDeviceTest, BlockedUdpIsAnErrorWhetherOrNotTheMemberLeaves) {
  add_member({.link = {.loss_percent = 100}});
  add_member({.link = {.loss_percent = 100}});
  add_member({});
  start_song();
  cluster.run_for(2s);
  members[1].member->get_session().leave_room();
  members[2].link.set_profile({.loss_percent = 100});
  cluster.run_for(12s);
  for (const size_t index : {0, 1}) {
    ASSERT_TRUE(members[index].end_status && !*members[index].end_status) << index;
    EXPECT_THAT(members[index].end_status->error().message, HasSubstr("UDP"));
  }
  EXPECT_FALSE(members[2].end_status);
}

}  // namespace
}  // namespace cuckoo::test
