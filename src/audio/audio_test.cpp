#include <gtest/gtest.h>

#include <numbers>

#include "audio/analysis.h"
#include "audio/opus_codec.h"
#include "audio/sample_ring.h"
#include "audio/synthetic_voice.h"
#include "audio/time_stretcher.h"

namespace cuckoo::audio {
namespace {

/// Requests `requested_change` for every frame but the first.
std::vector<float> stretch_stream(std::span<const float> input, int requested_change) {
  TimeStretcher stretcher;
  std::vector<float> output;
  for (size_t index = 0; index < input.size(); index += kFrameSamples) {
    const auto frame = stretcher.stretch_frame(input.subspan(index).first<kFrameSamples>(),
                                               index == 0 ? 0 : requested_change);
    output.insert(output.end(), frame.begin(), frame.end());
  }
  return output;
}

TEST(Encoder, ReducedFramesFitIntoTheStreamOfOriginals) {
  constexpr size_t kFrameCount = 60;
  const std::vector<float> voice = synthesize_voice(1, kFrameCount, 0.5F);
  const std::vector<Packet> expected_originals = encode_stream(voice, kUplinkEncoderSettings);
  Encoder encoder;
  std::vector<Packet> live_packets;
  for (size_t index = 0; index < kFrameCount; ++index) {
    const auto samples = std::span(voice).subspan(index * kFrameSamples, kFrameSamples);
    const ByteSpan reduced = encoder.encode_reduced_frame(samples, 60);
    const ByteSpan original = encoder.encode_frame(samples);
    EXPECT_EQ(reduced.size(), 60);
    EXPECT_EQ(reduced[0], original[0]);
    EXPECT_TRUE(std::ranges::equal(original, expected_originals[index]));
    const ByteSpan live = index % 4 == 0 ? original : reduced;
    live_packets.emplace_back(live.begin(), live.end());
  }
  const std::vector<float> decoded = decode_stream(live_packets);
  EXPECT_GT(measure_snr_db(voice, std::span(decoded).subspan(kCodecDelaySamples)), 10);
}

TEST(OpusCodecTest, DelaysByTheStatedSampleCount) {
  const auto voice = synthesize_voice(1, 25, 0.5F);
  Decoder decoder;
  std::vector<float> decoded;
  for (const Packet& packet : encode_stream(voice, kUplinkEncoderSettings)) {
    PcmFrame frame;
    ASSERT_TRUE(decoder.decode_frame(packet, frame));
    decoded.insert(decoded.end(), frame.begin(), frame.end());
  }
  EXPECT_EQ(find_best_match(voice, decoded, 500).offset_samples, kCodecDelaySamples);
}

TEST(SampleRingTest, InterpolatesWithin60DecibelsUpTo20Kilohertz) {
  for (const double frequency_hz : {100.0, 5000.0, 20000.0}) {
    SampleRing ring(256);
    ring.append_samples(synthesize_tone(frequency_hz, 600, 1));
    for (int step = 0; step < 1000; ++step) {
      const double index = 400 + 0.173 * step;
      const double expected = std::sin(2 * std::numbers::pi * frequency_hz * index / kSampleRate);
      ASSERT_NEAR(ring.read_sample(index), expected, 1e-3) << frequency_hz;
    }
  }
}

TEST(AnalysisTest, MeasuresAStep) {
  auto tone = synthesize_tone(220, 4000, 0.5F);
  for (float& sample : std::span(tone).last(2000)) sample += 0.1F;
  EXPECT_NEAR(measure_discontinuity(tone), 0.077, 0.002);
}

TEST(TimeStretcherTest, ChangesSilenceExactly) {
  const std::vector<float> silence(2 * kFrameSamples);
  EXPECT_EQ(stretch_stream(silence, 7).size(), silence.size() + 7);
  EXPECT_EQ(stretch_stream(silence, -333).size(), silence.size() - 333);
}

TEST(TimeStretcherTest, PreservesThePitchAndPhaseOfATone) {
  for (const double frequency_hz : {100.0, 240.0, 800.0}) {
    const auto tone = synthesize_tone(frequency_hz, 11 * kFrameSamples, 0.5F);
    for (const int change : {1000, -1000}) {
      const auto stretched = stretch_stream(tone, change);
      EXPECT_GE((std::ssize(stretched) - std::ssize(tone)) / change, 3);
      EXPECT_GT(find_best_match(tone, stretched, 0).correlation, 0.98) << frequency_hz;
      EXPECT_LT(measure_discontinuity(stretched), 1e-4);
    }
  }
}

TEST(TimeStretcherTest, RepeatsAPeriodWithoutAClickEvenBelowItsPitchRange) {
  const auto tone = synthesize_tone(60, 3 * kFrameSamples, 0.5F);
  TimeStretcher stretcher;
  stretcher.stretch_frame(std::span(tone).first<kFrameSamples>(), 0);
  const auto period = stretcher.repeat_period();
  std::vector<float> extended = tone;
  extended.insert(extended.begin() + kFrameSamples, period.begin(), period.end());
  EXPECT_GE(period.size(), 300);
  EXPECT_LT(measure_discontinuity(extended), 1e-4);
}

TEST(TimeStretcherTest, DoesNotShortenByLessThanAPitchPeriod) {
  const auto tone = synthesize_tone(100, 5 * kFrameSamples, 0.5F);
  EXPECT_EQ(stretch_stream(tone, -200).size(), tone.size());
}

}  // namespace
}  // namespace cuckoo::audio
