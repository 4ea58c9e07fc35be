#include <gtest/gtest.h>
#include <samplerate.h>

#include <algorithm>

#include "audio/opus_codec.h"
#include "base/random.h"
#include "harness/markers/detector.h"
#include "harness/markers/voice.h"
#include "mixer/engine/mix_engine.h"

namespace cuckoo::markers {
namespace {

constexpr uint64_t kSeed = 7;

std::vector<float> render_voice(uint64_t seed, size_t seat_index, double activity, int64_t position,
                                size_t frame_count) {
  std::vector<float> samples(frame_count * kFrameSamples);
  Voice(seed, seat_index, activity).render_samples(position, samples);
  return samples;
}

std::vector<float> resample_audio(const std::vector<float>& input, double ratio) {
  std::vector<float> output(input.size());
  SRC_DATA data{.data_in = input.data(),
                .data_out = output.data(),
                .input_frames = std::ssize(input),
                .output_frames = std::ssize(output),
                .src_ratio = ratio};
  EXPECT_EQ(src_simple(&data, SRC_SINC_FASTEST, 1), 0);
  return output;
}

/// One member's decoded mix stream.
struct HeardMix {
  std::vector<float> samples;
  std::vector<uint8_t> mixed_masks;
};

/// Encodes eight voices, drops `loss_fraction` of the frames, and mixes the rest.
std::array<HeardMix, kMaxSeats> mix_eight_voices(engine::MixEngine& engine, size_t frame_count,
                                                 double loss_fraction) {
  std::array<std::vector<audio::Packet>, kMaxSeats> packets;
  std::array<engine::MemberJob, kMaxSeats> members;
  for (size_t seat = 0; seat < kMaxSeats; ++seat) {
    packets[seat] = audio::encode_stream(
        render_voice(kSeed + seat, seat, 0.9, audio::kCodecDelaySamples, frame_count),
        audio::kUplinkEncoderSettings);
    members[seat].channel = engine.open_channel().value();
  }
  SeededRandom random(kSeed);
  std::array<audio::Decoder, kMaxSeats> decoders;
  std::array<HeardMix, kMaxSeats> heard;
  for (size_t frame = 0; frame < frame_count; ++frame) {
    for (size_t seat = 0; seat < kMaxSeats; ++seat) {
      const bool is_lost = random.draw_fraction() < loss_fraction;
      members[seat].input_state =
          is_lost ? engine::InputState::kMissing : engine::InputState::kPresent;
      members[seat].input = packets[seat][frame];
    }
    engine::RoomJob room{members};
    engine.mix_rooms({&room, 1});
    for (size_t seat = 0; seat < kMaxSeats; ++seat) {
      audio::PcmFrame samples;
      decoders[seat].decode_frame({members[seat].output.data(), members[seat].output_size},
                                  samples);
      heard[seat].samples.insert(heard[seat].samples.end(), samples.begin(), samples.end());
      heard[seat].mixed_masks.push_back(room.mixed_mask);
    }
  }
  return heard;
}

TEST(Voice, RendersTheSameSamplesInAnyBlockSize) {
  const std::vector<float> whole = render_voice(kSeed, 2, 0.8, -100, 10);
  Voice voice(kSeed, 2, 0.8);
  std::vector<float> blocks(whole.size());
  for (size_t end = blocks.size(); end > 0; end -= 96) {
    voice.render_samples(static_cast<int64_t>(end) - 196, std::span(blocks).subspan(end - 96, 96));
  }
  EXPECT_EQ(blocks, whole);
}

TEST(Voice, IsVoicedForItsActivityAndQuietOtherwise) {
  Voice voice(kSeed, 0, 0.7);
  int voiced_count = 0;
  for (uint32_t frame = 0; frame < 30'000; frame += 30) {
    audio::PcmFrame samples;
    voice.render_samples(int64_t{frame} * kFrameSamples, samples);
    EXPECT_EQ(std::ranges::max(samples) > 0.01F, voice.is_voiced(frame));
    EXPECT_LT(std::ranges::max(samples), 0.7F);
    voiced_count += voice.is_voiced(frame) ? 1 : 0;
  }
  EXPECT_NEAR(voiced_count, 700, 50);
}

TEST(Markers, MeasureAnyOffsetInTheSearchRange) {
  for (size_t seat = 0; seat < kMaxSeats; ++seat) {
    for (const int offset : {-1400, -481, -40, -1, 0, 7, 36, 50, 120, 479, 960, 1440}) {
      const std::vector<float> audio = render_voice(kSeed, seat, 1, -offset, 7);
      EXPECT_NEAR(locate_marker(audio, 3 * kFrameSamples, seat, {kSeed, 3}).value_or(1e9), offset,
                  2);
    }
  }
}

TEST(Markers, RarelyMatchAnotherVoiceOrPosition) {
  const std::vector<float> audio = render_voice(kSeed, 0, 1, 0, 200);
  int match_count = 0;
  for (uint32_t frame = 0; frame < 200; ++frame) {
    for (const MarkerId id : {MarkerId{kSeed + 1, frame}, MarkerId{kSeed, frame + 3}}) {
      match_count += locate_marker(audio, int64_t{frame} * kFrameSamples, 0, id) ? 1 : 0;
    }
  }
  EXPECT_LE(match_count, 20);
}

TEST(Markers, AreAbsentFromSilence) {
  EXPECT_FALSE(locate_marker(std::vector<float>(kSampleRate), kFrameSamples, 0, {kSeed, 1}));
}

TEST(Markers, ShowTheDriftOfA500PpmResampler) {
  for (const size_t seat : {3, 7}) {
    const std::vector<float> audio = resample_audio(render_voice(kSeed, seat, 1, 0, 200), 1.0005);
    for (uint32_t frame = 0; frame < 195; frame += 5) {
      const int64_t position = int64_t{frame} * kFrameSamples;
      EXPECT_NEAR(locate_marker(audio, position, seat, {kSeed, frame}).value_or(1e9),
                  static_cast<double>(position) * 0.0005, 2);
    }
  }
}

class MixedMarkers : public testing::TestWithParam<engine::EngineKind> {};

INSTANTIATE_TEST_SUITE_P(Engines, MixedMarkers,
                         testing::Values(engine::EngineKind::kLibopus, engine::EngineKind::kMdct),
                         [](const auto& info) { return std::string(get_engine_name(info.param)); });

TEST_P(MixedMarkers, SurviveTwoOpusPassesInALossyMixOfEight) {
  constexpr uint32_t kFrameCount = 250;
  const auto engine = engine::create_mix_engine(GetParam(), kMaxSeats);
  const auto heard = mix_eight_voices(*engine, kFrameCount + 1, 0.05);
  for (size_t seat = 0; seat < kMaxSeats; ++seat) {
    const Voice voice(kSeed + seat, seat, 0.9);
    const HeardMix& other = heard[(seat + 1) % kMaxSeats];
    for (uint32_t frame = 0; frame < kFrameCount; ++frame) {
      const int64_t index = int64_t{frame} * kFrameSamples + engine->get_delay_samples();
      const auto own_mix = std::span(heard[seat].samples).subspan(index).first<kFrameSamples>();
      EXPECT_LT(BandSpectrum(own_mix, seat).get_level(), kAudibleLevel);
      if (!voice.is_voiced(frame) || (other.mixed_masks[frame] >> seat & 1) == 0) continue;
      const auto offset = locate_marker(other.samples, index, seat, {kSeed + seat, frame});
      EXPECT_NEAR(offset.value_or(1e9), 0, 24) << "seat " << seat << ", frame " << frame;
    }
  }
}

/// The highest band loses most to resampling, and to the codec.
class ResampledMarkers : public testing::TestWithParam<double> {
 protected:
  static constexpr uint32_t kFrameCount = 1000;
  static constexpr size_t kSeatIndex = 2;

  /// Returns the offsets of the voiced frames, which are expected `delay_samples` too early.
  [[nodiscard]] std::vector<std::optional<double>> locate_markers(double assumed_rate,
                                                                  int delay_samples) const {
    const Voice voice(kSeed + kSeatIndex, kSeatIndex, 0.9);
    std::vector<std::optional<double>> offsets;
    for (uint32_t frame = 5; frame < kFrameCount; ++frame) {
      if (!voice.is_voiced(frame)) continue;
      const double position = frame * kFrameSamples + engine_->get_delay_samples();
      offsets.push_back(locate_marker(samples_, std::llround(position / GetParam()) - delay_samples,
                                      kSeatIndex, {kSeed + kSeatIndex, frame}, assumed_rate));
    }
    return offsets;
  }

 private:
  const std::unique_ptr<engine::MixEngine> engine_ =
      engine::create_mix_engine(engine::EngineKind::kMdct, kMaxSeats);
  const std::vector<float> samples_ =
      resample_audio(mix_eight_voices(*engine_, kFrameCount + 10, 0)[0].samples, 1 / GetParam());
};

INSTANTIATE_TEST_SUITE_P(Rates, ResampledMarkers, testing::Values(0.998, 1.002));

TEST_P(ResampledMarkers, AreFoundAtTheirRateAndStillShowAMisalignment) {
  const auto uncorrected = locate_markers(1, 0);
  EXPECT_GT(std::count(uncorrected.begin(), uncorrected.end(), std::nullopt), 0);
  for (const int delay_samples : {0, 528}) {
    for (const std::optional<double>& offset : locate_markers(GetParam(), delay_samples))
      EXPECT_NEAR(offset.value_or(1e9), delay_samples, 24);
  }
}

TEST_P(ResampledMarkers, AreMatchedByNoiseNoMoreOftenAtTheirRate) {
  const auto count_matches = [&](double assumed_rate) {
    const auto offsets = locate_markers(assumed_rate, 3 * kFrameSamples);
    return std::ranges::count_if(offsets, &std::optional<double>::has_value);
  };
  // Both counts are near 45, and their difference has a standard deviation of up to 10.
  EXPECT_LE(count_matches(GetParam()), count_matches(1) + 20);
}

}  // namespace
}  // namespace cuckoo::markers
