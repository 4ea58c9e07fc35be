#include "coordinator/export/voice_activity.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <random>

#include "audio/opus_codec.h"
#include "audio/signal.h"
#include "audio/synthetic_voice.h"
#include "tests/known_issue.h"

namespace cuckoo::exporting {
namespace {

class VoiceActivityTest : public testing::Test {
 protected:
  using Sound = std::vector<float>;
  static constexpr int kFrameCount = 400;

  static Sound set_level(Sound sound, double level_db) {
    const auto gain =
        static_cast<float>(std::pow(10, (level_db - audio::compute_level_db(sound)) / 20));
    for (float& sample : sound) sample *= gain;
    return sound;
  }

  static Sound make_voice(uint32_t seed, double level_db) {
    return set_level(audio::synthesize_voice(seed, kFrameCount, 1), level_db);
  }

  /// Noise under 3 kHz, whose amplitude is `get_envelope(time_s)`.
  static Sound make_noise(const std::function<double(double)>& get_envelope) {
    std::minstd_rand random(1);
    Sound sound(size_t{kFrameCount} * kFrameSamples);
    double state = 0;
    for (size_t index = 0; index < sound.size(); ++index) {
      state = 0.7 * state + std::uniform_real_distribution(-1.0, 1.0)(random);
      sound[index] =
          static_cast<float>(state * get_envelope(static_cast<double>(index) / kSampleRate));
    }
    return sound;
  }

  /// Plucked chords over a bass.
  static Sound make_backing(double level_db, int delay_samples) {
    Sound sound(size_t{kFrameCount} * kFrameSamples);
    for (size_t index = 0; index < sound.size(); ++index) {
      const double time_s = (static_cast<double>(index) + 1000 - delay_samples) / kSampleRate;
      const double root_hz = 110 * std::exp2(static_cast<int>(2 * time_s) * 5 % 12 / 12.0);
      for (const double ratio : {1.0, 2.0, 2.52, 3.0, 4.0, 6.0})
        sound[index] +=
            static_cast<float>(std::exp(-2 * std::fmod(time_s, 0.5)) *
                               std::sin(2 * std::numbers::pi * root_hz * ratio * time_s));
    }
    return set_level(sound, level_db);
  }

  static Sound add_sounds(Sound sum, const Sound& other) {
    std::ranges::transform(sum, other, sum.begin(), std::plus());
    return sum;
  }

  static int count_replaced_frames(const Sound& later, const Sound& earlier) {
    const auto encode_sound = [](const Sound& sound) {
      std::vector<std::string> packets;
      for (const audio::Packet& packet : audio::encode_stream(sound, audio::kUplinkEncoderSettings))
        packets.emplace_back(as_string_view(packet));
      return packets;
    };
    return static_cast<int>(
        std::ranges::count(find_sung_frames(encode_sound(later), encode_sound(earlier)), true));
  }

  const Sound voice = make_voice(1, -20);
};

TEST_F(VoiceActivityTest, CoughsAndSteadyNoiseDoNotReplaceSinging) {
  const auto get_coughs = [](double time_s) {
    return time_s > 3 && time_s < 4.2 ? 0.5 * std::exp(-10 * std::fmod(time_s - 3, 0.4)) : 1e-4;
  };
  EXPECT_EQ(count_replaced_frames(make_noise(get_coughs), voice), 0);
  EXPECT_EQ(count_replaced_frames(set_level(make_noise([](double) { return 1; }), -28), voice), 0);
}

TEST_F(VoiceActivityTest, AWhisperAndABeatboxerReplaceSinging) {
  const auto get_syllables = [](double time_s) { return std::pow(std::sin(10 * time_s), 2); };
  const auto get_beats = [](double time_s) { return std::exp(-20 * std::fmod(time_s, 0.3)); };
  EXPECT_EQ(count_replaced_frames(set_level(make_noise(get_syllables), -32), voice), kFrameCount);
  EXPECT_GT(count_replaced_frames(set_level(make_noise(get_beats), -22), voice), kFrameCount - 20);
}

TEST_F(VoiceActivityTest, ABackingThatLeaksIntoBothPassesDoesNotReplaceSinging) {
  for (const double level_db : {-28, -34, -39}) {
    for (const int delay_samples : {0, 100}) {
      EXPECT_EQ(count_replaced_frames(make_backing(level_db, delay_samples),
                                      add_sounds(voice, make_backing(level_db, 0))),
                0)
          << level_db << " " << delay_samples;
    }
  }
}

TEST_F(VoiceActivityTest, ABackingThatLeaksOnlyIntoTheLaterPassDoesNotReplaceSinging) {
  EXPECT_KNOWN_ISSUE("WRONG-42", EXPECT_EQ(count_replaced_frames(make_backing(-30, 0), voice), 0));
}

TEST_F(VoiceActivityTest, SofterSingingOverALeakingBackingReplacesTheEarlierPass) {
  const Sound backing = make_backing(-34, 0);
  for (const uint32_t seed : {1, 2, 3}) {
    for (const double level_db : {-20, -26, -30}) {
      EXPECT_EQ(count_replaced_frames(add_sounds(make_voice(seed, level_db), backing),
                                      add_sounds(voice, backing)),
                kFrameCount)
          << seed << " " << level_db;
    }
  }
}

}  // namespace
}  // namespace cuckoo::exporting
