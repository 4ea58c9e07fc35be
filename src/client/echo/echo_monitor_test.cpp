#include "client/echo/echo_monitor.h"

#include <gtest/gtest.h>

#include "audio/analysis.h"
#include "audio/synthetic_voice.h"
#include "base/random.h"
#include "tests/known_issue.h"

namespace cuckoo::echo {
namespace {

using Samples = std::vector<float>;

constexpr int kSongFrameCount = 500;
constexpr size_t kSongSamples = size_t{kSongFrameCount} * kFrameSamples;

size_t count_samples(Duration duration) { return std::lround(audio::to_samples(duration)); }

Samples synthesize_noise(uint64_t seed, float peak, size_t sample_count = kSongSamples) {
  SeededRandom random(seed);
  Samples samples(sample_count);
  for (float& sample : samples) sample = peak * static_cast<float>(2 * random.draw_fraction() - 1);
  return samples;
}

Samples add_signals(Samples first, const Samples& second) {
  std::ranges::transform(first, second, first.begin(), std::plus());
  return first;
}

/// A burst of noise that decays within about 100 ms, four times a second.
Samples synthesize_drums(uint64_t seed) {
  Samples samples = synthesize_noise(seed, 0.2F);
  for (size_t i = 0; i < samples.size(); ++i)
    samples[i] *= std::exp(-static_cast<float>(i % 12000) / 2400);
  return samples;
}

Samples synthesize_music(uint32_t seed) {
  return add_signals(add_signals(synthesize_drums(seed), synthesize_noise(seed + 1, 0.002F)),
                     audio::synthesize_voice(seed, kSongFrameCount, 0.3F));
}

/// A device in a room. Like the browser's client, it adopts each measured round trip.
class SimulatedDevice {
 public:
  /// Returns the frame that the microphone records while `output` is played.
  Samples process_frame(std::span<const float> output, std::span<const float> voice) {
    const size_t start_index = played_.size();
    played_.insert(played_.end(), output.begin(), output.end());
    Samples input(voice.begin(), voice.end());
    Samples stereo;
    for (size_t i = 0; i < input.size(); ++i) {
      for (const auto& [delay, gain] : impulse_response) {
        const size_t lag = count_samples(real_round_trip) + delay;
        if (start_index + i >= lag) input[i] += leak_gain * gain * played_[start_index + i - lag];
      }
      input[i] = audio::sanitize_sample(input[i]);
      stereo.insert(stereo.end(), 2, output[i]);
    }
    recorder_.record_block({used_round_trip, {}}, input, stereo);
    monitor.record_frame({.stamp = {1, static_cast<uint32_t>(errors.size()), 1},
                          .first_input_index = static_cast<double>(start_index),
                          .last_input_index = static_cast<double>(played_.size() - 1)});
    errors.push_back(std::chrono::abs(real_round_trip - used_round_trip));
    SpscQueue<Window>& windows = recorder_.get_windows();
    for (; !is_worker_stalled && windows.get_front() != nullptr; windows.pop())
      monitor.analyze_window(*windows.get_front());
    if (adopts_measurement) used_round_trip = monitor.get_round_trip().value_or(used_round_trip);
    return input;
  }

  void play_until(size_t end_frame_index, const Samples& output, const Samples& voice) {
    while (errors.size() < end_frame_index) {
      process_frame(std::span(output).subspan(played_.size(), kFrameSamples),
                    std::span(voice).subspan(played_.size(), kFrameSamples));
    }
  }

  Duration real_round_trip = 90ms;
  Duration used_round_trip = 90ms;
  float leak_gain = 0.3F;
  /// Delays in samples, and gains. The speaker inverts the polarity.
  std::vector<std::pair<size_t, float>> impulse_response{
      {0, -1}, {70, 0.4}, {530, 0.3}, {1900, 0.2}};
  bool adopts_measurement = true;
  bool is_worker_stalled = false;
  /// By frame index.
  std::vector<Duration> errors;
  std::vector<uint32_t> verified_indices;
  EchoMonitor monitor{[this](Stamp stamp) {
    EXPECT_LE(errors[stamp.frame_index], 10ms) << "frame " << stamp.frame_index;
    verified_indices.push_back(stamp.frame_index);
  }};

 private:
  EchoRecorder recorder_;
  Samples played_;
};

TEST(EchoMonitorTest, MeasuresEveryRoundTripFromMusicUnderAVoice) {
  const Samples music = synthesize_music(1);
  const Samples voice = audio::synthesize_voice(9, kSongFrameCount, 0.3F);
  for (const Duration round_trip : {3ms, 47ms, 333ms, 1000ms}) {
    SimulatedDevice device;
    device.real_round_trip = round_trip;
    device.play_until(kSongFrameCount, music, voice);
    EXPECT_NEAR(to_milliseconds(device.used_round_trip), to_milliseconds(round_trip), 0.2);
    EXPECT_GT(device.verified_indices.size(), 300);
  }
}

TEST(EchoMonitorTest, AnUnreportedShiftMovesNoFrameOffTheBeat) {
  const Samples music = synthesize_music(2);
  const Samples voice = audio::synthesize_voice(9, kSongFrameCount, 0.3F);
  SimulatedDevice device;
  device.play_until(100, music, voice);
  device.real_round_trip += 80ms;
  device.play_until(200, music, voice);
  EXPECT_KNOWN_ISSUE("MISS-303", EXPECT_LE(std::ranges::max(device.errors), 10ms));
}

TEST(EchoMonitorTest, NoUnreportedShiftIsVerifiedAndEachIsCorrectedWithinTwoSeconds) {
  const Samples music = synthesize_music(2);
  const Samples voice = audio::synthesize_voice(9, kSongFrameCount, 0.3F);
  for (size_t shift_index = 100; shift_index < 113; shift_index += 3) {
    for (const Duration shift : {-21ms, 11ms, 250ms}) {
      SimulatedDevice device;
      device.play_until(shift_index, music, voice);
      EXPECT_TRUE(device.monitor.is_timing_verified());
      device.real_round_trip += shift;
      device.play_until(shift_index + 25, music, voice);
      EXPECT_LE(device.monitor.get_first_unverified_stamp().value().frame_index, shift_index);
      device.play_until(shift_index + 100, music, voice);
      EXPECT_LT(device.errors.back(), 1ms);
      device.play_until(shift_index + 150, music, voice);
      EXPECT_GT(device.verified_indices.back(), shift_index + 100);
    }
  }
}

TEST(EchoMonitorTest, AShiftThatIsUndoneDuringASilenceOrAStalledWorkerIsNotVerified) {
  const Samples voice = synthesize_noise(9, 0.001F);
  for (const bool stalls_worker : {false, true}) {
    Samples music = synthesize_music(3);
    if (!stalls_worker) std::fill_n(&music[90 * kFrameSamples], 280 * kFrameSamples, 0.0F);
    SimulatedDevice device;
    device.play_until(90, music, voice);
    device.is_worker_stalled = stalls_worker;
    device.play_until(320, music, voice);
    device.real_round_trip += 30ms;
    device.play_until(360, music, voice);
    device.real_round_trip -= 30ms;
    device.play_until(380, music, voice);
    device.is_worker_stalled = false;
    device.play_until(kSongFrameCount, music, voice);
    EXPECT_GT(device.verified_indices.back(), 400);
  }
}

TEST(EchoMonitorTest, AMeasuredRoundTripThatIsNotUsedVerifiesNothing) {
  SimulatedDevice device;
  device.adopts_measurement = false;
  device.used_round_trip += 6ms;
  device.play_until(150, synthesize_music(4), synthesize_noise(9, 0.001F));
  EXPECT_TRUE(device.monitor.get_round_trip());
  EXPECT_TRUE(device.verified_indices.empty());
  EXPECT_EQ(device.monitor.get_first_unverified_stamp(), (Stamp{1, 0, 1}));
}

TEST(EchoMonitorTest, ALoopThatFadesOutGivesNoWrongRoundTrip) {
  const Samples bar = synthesize_noise(5, 0.5F, 12000);
  Samples loop(kSongSamples);
  for (size_t i = 0; i < loop.size(); ++i)
    loop[i] = bar[i % bar.size()] * std::exp(-static_cast<float>(i) / 24000);
  SimulatedDevice device;
  device.play_until(200, loop, Samples(kSongSamples));
  EXPECT_LT(std::ranges::max(device.errors), 1ms);
}

TEST(EchoMonitorTest, ASingerWithHeadphonesWhoSingsAndClapsAlongHasNoEcho) {
  for (uint32_t seed = 0; seed < 5; ++seed) {
    // The same notes, about 1 cent sharp, and claps exactly on the beat.
    const Samples melody = audio::synthesize_voice(seed, kSongFrameCount + 1, 0.3F);
    Samples voice = synthesize_drums(seed + 100);
    for (size_t i = 0; i < voice.size(); ++i) voice[i] += melody[i + i / 300 % kFrameSamples];
    SimulatedDevice device;
    device.leak_gain = 0;
    device.play_until(kSongFrameCount, synthesize_music(seed), voice);
    EXPECT_EQ(device.used_round_trip, 90ms);
    EXPECT_TRUE(device.verified_indices.empty());
    EXPECT_EQ(device.monitor.get_voice_gain(7), 1);
  }
}

TEST(EchoMonitorTest, ASyntheticToneOrAConstantHasNoEcho) {
  constexpr size_t kSampleCount = size_t{100} * kFrameSamples;
  const std::array signals{Samples(kSampleCount),
                           Samples(kSampleCount, 0.01F),
                           audio::synthesize_tone(375, kSampleCount, 0.25F),
                           audio::synthesize_tone(750, kSampleCount, 0.25F),
                           audio::synthesize_tone(440, kSampleCount, 0.25F),
                           synthesize_music(7)};
  for (size_t input_index = 0; input_index + 1 < signals.size(); ++input_index) {
    for (size_t output_index = 0; output_index < signals.size(); ++output_index) {
      SimulatedDevice device;
      device.leak_gain = 0;
      device.play_until(100, signals[output_index], signals[input_index]);
      EXPECT_EQ(device.used_round_trip, 90ms) << input_index << " " << output_index;
    }
  }
  SimulatedDevice device;
  device.leak_gain = 0;
  device.play_until(100, add_signals(signals[2], synthesize_noise(1, 0.05F)), signals[3]);
  EXPECT_EQ(device.used_round_trip, 90ms);
}

TEST(EchoMonitorTest, ALeakIsReportedUntilTheSingerPutsOnHeadphones) {
  const Samples music = synthesize_music(6);
  const Samples voice = synthesize_noise(9, 0.001F);
  SimulatedDevice device;
  device.impulse_response = {{0, 1}};
  device.play_until(100, music, voice);
  EXPECT_NEAR(device.monitor.get_leak_gain().value(), 0.3, 0.05);
  EXPECT_NEAR(device.monitor.get_voice_gain(5), 1.0 / 3, 0.05);
  device.leak_gain = 0;
  device.play_until(300, music, voice);
  EXPECT_FALSE(device.monitor.get_leak_gain());
  EXPECT_EQ(device.monitor.get_voice_gain(5), 1);
}

/// One member sings for a second. Returns the loudest microphone's level in the last frame, in dB.
float simulate_room(size_t member_count, float leak_gain, bool applies_voice_gain) {
  constexpr size_t kNetworkDelayFrames = 3;
  std::deque<SimulatedDevice> devices(member_count);
  Samples song = audio::synthesize_voice(1, 50, 0.3F);
  song.resize(kSongSamples);
  std::deque<std::vector<Samples>> inputs(kNetworkDelayFrames,
                                          std::vector(member_count, Samples(kFrameSamples)));
  for (size_t frame = 0; frame < (applies_voice_gain ? 400 : 100); ++frame, inputs.pop_front()) {
    inputs.emplace_back();
    for (size_t member = 0; member < member_count; ++member) {
      SimulatedDevice& device = devices[member];
      device.leak_gain = leak_gain;
      device.real_round_trip = 60ms + 17ms * member;
      Samples output(kFrameSamples);
      for (size_t other = 0; other < member_count; ++other) {
        if (other != member) output = add_signals(output, inputs.front()[other]);
      }
      const float gain = device.monitor.get_voice_gain(static_cast<float>(member_count - 1));
      for (float& sample : output)
        sample = audio::sanitize_sample(sample) * (applies_voice_gain ? gain : 1);
      Samples voice = synthesize_noise(frame * member_count + member, 0.001F, kFrameSamples);
      if (member == 0)
        voice = add_signals(
            voice, {&song[frame * kFrameSamples], &song[frame * kFrameSamples] + kFrameSamples});
      inputs.back().push_back(device.process_frame(output, voice));
    }
  }
  float level_db = -100;
  for (const Samples& input : inputs.back())
    level_db = std::max(level_db, audio::compute_level_db(input));
  return level_db;
}

TEST(EchoMonitorTest, ARoomOfSpeakersStopsHowling) {
  for (const auto& [member_count, leak_gain] :
       {std::pair(2, 1.0F), std::pair(2, 4.0F), std::pair(4, 0.5F), std::pair(8, 1.0F)}) {
    SCOPED_TRACE(testing::Message() << member_count << " members, leak_gain " << leak_gain);
    EXPECT_GT(simulate_room(member_count, leak_gain, false), -15);
    EXPECT_LT(simulate_room(member_count, leak_gain, true), -55);
  }
}

}  // namespace
}  // namespace cuckoo::echo
