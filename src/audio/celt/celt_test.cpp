// Compares the codec with libopus, on every vector target that the CPU supports.

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cmath>
#include <random>

#include "audio/analysis.h"
#include "audio/celt/frame_decoder.h"
#include "audio/celt/frame_encoder.h"
#include "audio/celt/mdct.h"
#include "audio/celt/pcm_analyzer.h"
#include "audio/celt/pitch_search.h"
#include "audio/celt/vector_math.h"
#include "audio/celt/waveform.h"
#include "audio/opus_codec.h"
#include "audio/synthetic_voice.h"

namespace cuckoo::celt {
namespace {

class Celt : public testing::TestWithParam<int64_t> {
 protected:
  Celt() { hwy::SetSupportedTargetsForTest(GetParam()); }
  ~Celt() override { hwy::SetSupportedTargetsForTest(0); }

  float draw_uniform(float low, float high) {
    return std::uniform_real_distribution(low, high)(random);
  }

  /// A tone, so that libopus uses the post-filter, with bursts of noise, so that it uses short
  /// blocks.
  std::vector<float> synthesize_bursts(double frequency_hz, int frame_count) {
    std::vector<float> samples =
        audio::synthesize_tone(frequency_hz, frame_count * kFrameSamples, 0.2F);
    float burst = 0;
    for (float& sample : samples) {
      burst = random() % 5000 == 0 ? 0.5F : burst * 0.995F;
      sample += (burst + 0.01F) * draw_uniform(-1, 1);
    }
    return samples;
  }

  std::mt19937 random{1};
};

INSTANTIATE_TEST_SUITE_P(Targets, Celt, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& info) { return hwy::TargetName(info.param); });

/// Returns the SNR of each of `spectra` against what libopus decodes from `packets`.
std::vector<double> compare_with_libopus(std::span<const audio::Packet> packets,
                                         std::span<const Spectrum> spectra) {
  const std::vector<float> samples = audio::decode_stream(packets);
  PcmAnalyzer analyzer;
  std::vector<double> snrs_db;
  for (size_t i = 0; i + 1 < spectra.size(); ++i) {
    Spectrum spectrum{};
    analyzer.analyze_frame(
        std::span(samples).subspan(i * kFrameSamples + kOverlapSamples).first<kFrameSamples>(),
        spectrum);
    snrs_db.push_back(audio::measure_snr_db(spectrum.bins, spectra[i].bins));
  }
  return snrs_db;
}

/// The SNRs of each kind of frame.
struct DecodedStream {
  std::vector<double> long_block;
  std::vector<double> short_blocks;
  std::vector<double> post_filtered;
};

double get_percentile(std::vector<double> values, size_t percent) {
  EXPECT_GT(values.size(), 20);
  std::ranges::sort(values);
  return values.at(values.size() * percent / 100);
}

/// Returns whether the frame is valid.
bool open_frame(ByteSpan payload, const PerBand<float>& previous_energies, OpenedFrame& frame) {
  FrameOpener opener;
  opener.add_frame(payload, previous_energies, frame);
  opener.finish_batch();
  return frame.is_valid;
}

DecodedStream decode_natively(std::span<const audio::Packet> packets) {
  FrameDecoder decoder(1);
  std::vector<Spectrum> spectra(packets.size());
  std::vector<OpenedFrame> frames(packets.size());
  PerBand<float> energies{};
  for (size_t i = 0; i < packets.size(); ++i) {
    EXPECT_EQ(packets[i][0], kTocByte);
    EXPECT_TRUE(open_frame(ByteSpan(packets[i]).subspan(1), energies, frames[i]));
    decoder.add_frame(frames[i], spectra[i], energies);
    decoder.finish_batch();
  }
  DecodedStream stream;
  Waveform waveform;
  for (size_t i = 0; i < packets.size(); ++i) {
    waveform.filter_frame(frames[i].post_filter, spectra[i]);
  }
  const std::vector<double> snrs_db = compare_with_libopus(packets, spectra);
  for (size_t i = 1; i < snrs_db.size(); ++i) {
    (frames[i].has_short_blocks ? stream.short_blocks : stream.long_block).push_back(snrs_db[i]);
    if (frames[i].post_filter.is_enabled()) stream.post_filtered.push_back(snrs_db[i]);
  }
  return stream;
}

TEST_P(Celt, ParsesRandomBytesLikeLibopus) {
  struct Frame {
    Spectrum spectrum;
    audio::Packet packet;
    OpenedFrame opened;
    PerBand<float> energies;
  };
  constexpr size_t kMaxBatchSize = 75;
  FrameDecoder decoder(kMaxBatchSize);
  audio::Decoder reference;
  for (size_t batch_size = 1; batch_size <= kMaxBatchSize; ++batch_size) {
    std::vector<Frame> frames(batch_size);
    for (Frame& frame : frames) {
      do {
        const size_t size_count = random() % 2 == 0 ? kMaxPayloadBytes - 2 : 30;
        frame.packet.resize(3 + random() % size_count);
        std::ranges::generate(frame.packet, std::ref(random));
        frame.packet[0] = kTocByte;
      } while (!open_frame(ByteSpan(frame.packet).subspan(1), {}, frame.opened) ||
               frame.opened.is_silence);
      decoder.add_frame(frame.opened, frame.spectrum, frame.energies);
    }
    decoder.finish_batch();
    for (size_t i = 0; i < batch_size; ++i) {
      audio::PcmFrame samples;
      ASSERT_TRUE(reference.decode_frame(frames[i].packet, samples));
      ASSERT_EQ(decoder.get_final_range(i), reference.get_final_range()) << batch_size << " " << i;
    }
  }
}

TEST_P(Celt, OpensAFrameAloneAsInABatch) {
  struct Frame {
    OpenedFrame opened;
    audio::Packet payload;
    PerBand<float> previous_energies;
  };
  FrameOpener opener;
  int silent_count = 0;
  int invalid_count = 0;
  for (size_t batch_size = 1; batch_size <= FrameOpener::kMaxBatchSize; ++batch_size) {
    std::vector<Frame> frames(batch_size);
    for (Frame& frame : frames) {
      frame.payload.resize(2 + random() % (random() % 2 == 0 ? kMaxPayloadBytes - 1 : 12));
      std::ranges::generate(frame.payload, std::ref(random));
      // These starts select the silence flag, and an impossibly large residual.
      const unsigned kind = random() % 8;
      if (kind == 0) frame.payload[0] = frame.payload[1] = 0xFF;
      if (kind == 1) frame.payload = {0x6F, 0xFF, 0x1F, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF};
      for (float& energy : frame.previous_energies) energy = draw_uniform(-12, 12);
      opener.add_frame(frame.payload, frame.previous_energies, frame.opened);
    }
    opener.finish_batch();
    for (const Frame& frame : frames) {
      OpenedFrame alone;
      ASSERT_EQ(open_frame(frame.payload, frame.previous_energies, alone), frame.opened.is_valid);
      ASSERT_EQ(alone.coarse_energies, frame.opened.coarse_energies);
      ASSERT_EQ(alone.log_level, frame.opened.log_level);
      ASSERT_EQ(alone.decoder_state.range, frame.opened.decoder_state.range);
      ASSERT_EQ(alone.decoder_state.value, frame.opened.decoder_state.value);
      silent_count += alone.is_silence;
      invalid_count += !alone.is_valid;
    }
  }
  EXPECT_GT(silent_count, 0);
  EXPECT_GT(invalid_count, 0);
}

// Frames agree to rounding error unless they have noise-filled bins, as most with a burst do.
TEST_P(Celt, DecodesTheSameSamplesAsLibopus) {
  const auto packets =
      audio::encode_stream(synthesize_bursts(200, 100), {.complexity = 10, .bitrate = 128'000});
  const DecodedStream stream = decode_natively(packets);
  EXPECT_GT(get_percentile(stream.long_block, 40), 100);
  EXPECT_GT(get_percentile(stream.post_filtered, 50), 80);
  EXPECT_GT(get_percentile(stream.short_blocks, 90), 100);
  EXPECT_GT(get_percentile(stream.short_blocks, 0), 25);
}

TEST_P(Celt, ApproximatesPostFilterPeriodsShorterThanTheOverlap) {
  for (const double frequency_hz : {500, 1000, 2000}) {
    const auto packets = audio::encode_stream(synthesize_bursts(frequency_hz, 50),
                                              {.complexity = 10, .bitrate = 128'000});
    const DecodedStream stream = decode_natively(packets);
    EXPECT_GT(get_percentile(stream.post_filtered, 50), 50) << frequency_hz;
    EXPECT_GT(get_percentile(stream.post_filtered, 0), 25) << frequency_hz;
  }
}

TEST_P(Celt, UndoesThePostFilterOfEveryPeriod) {
  constexpr int kWindowStart = 1100;
  std::vector<float> input(kWindowStart + kWindowSamples + kWindowPaddingSamples);
  for (float& sample : input) sample = draw_uniform(-1, 1);
  for (int period = 15; period <= 1022; ++period) {
    const PostFilter filter{period, {0.2F, 0.15F, 0.1F}};
    std::vector<float> filtered = input;
    apply_post_filter(filter, filter, &filtered[kWindowStart]);
    for (const int first :
         {kWindowStart, kWindowStart + kOverlapSamples, kWindowStart + kFrameSamples}) {
      std::array<float, kOverlapSamples> restored;
      undo_post_filter(filter, &filtered[first], restored);
      ASSERT_GT(audio::measure_snr_db(std::span(input).subspan(first, kOverlapSamples), restored),
                100)
          << period;
    }
  }
}

TEST_P(Celt, LibopusDecodesExtremeSpectraWithTheEncodersFinalRange) {
  constexpr size_t kBatchSize = 20;
  FrameEncoder encoder;
  std::array<MeanPowers, kBatchSize> mean_powers;
  audio::Decoder reference;
  for (int batch = 0; batch < 200; ++batch) {
    std::vector<Spectrum> spectra(1 + batch % kBatchSize);
    std::vector<std::array<uint8_t, kNominalPayloadBytes>> packets(spectra.size());
    for (size_t i = 0; i < spectra.size(); ++i) {
      const unsigned mean_run_length = 1U << random() % 11;
      float scale = 0;
      for (float& bin : spectra[i].bins) {
        if (random() % mean_run_length == 0)
          scale = random() % 4 == 0 ? 0 : std::exp2(draw_uniform(-30, 3));
        bin = scale * draw_uniform(-1, 1);
      }
      const size_t size = i % 2 == 0 ? kNominalPayloadBytes : 1 + random() % kNominalPayloadBytes;
      encoder.add_frame(spectra[i], mean_powers[i], packets[i], 1, size);
    }
    encoder.finish_batch();
    for (size_t i = 0; i < spectra.size(); ++i) {
      audio::PcmFrame samples;
      ASSERT_TRUE(
          reference.decode_frame(std::span(packets[i]).first(encoder.get_packet_size(i)), samples));
      ASSERT_EQ(reference.get_final_range(), encoder.get_final_range(i)) << "batch " << batch;
    }
  }
}

TEST_P(Celt, EncodesAFrameAloneAsInABatch) {
  constexpr size_t kBatchSize = FrameEncoder::kMaxBatchSize;
  using Packet = std::array<uint8_t, kNominalPayloadBytes>;
  FrameEncoder encoder;
  for (int batch = 0; batch < 20; ++batch) {
    std::vector<Spectrum> spectra(kBatchSize);
    std::vector<MeanPowers> mean_powers(kBatchSize);
    std::vector<Packet> packets(kBatchSize);
    for (size_t i = 0; i < kBatchSize; ++i) {
      // A few dominant bins make the planned codebooks differ from the written ones.
      for (float& bin : spectra[i].bins) bin = 0.1F * std::pow(draw_uniform(-1, 1), 9.0F);
      encoder.add_frame(spectra[i], mean_powers[i], packets[i]);
    }
    encoder.finish_batch();
    for (size_t i = 0; i < kBatchSize; ++i) {
      MeanPowers own_mean_powers;
      Packet packet;
      encoder.add_frame(spectra[i], own_mean_powers, packet);
      encoder.finish_batch();
      ASSERT_EQ(packet, packets[i]) << "batch " << batch << ", frame " << i;
    }
  }
}

TEST_P(Celt, EncodesAsAccuratelyAsLibopus) {
  constexpr int kFrameCount = FrameEncoder::kMaxBatchSize;
  const std::vector<float> voice = audio::synthesize_voice(1, kFrameCount, 0.5F);
  FrameEncoder encoder;
  MeanPowers mean_powers;
  PcmAnalyzer analyzer;
  std::vector<Spectrum> spectra(kFrameCount);
  std::vector<audio::Packet> packets(kFrameCount, audio::Packet(kNominalPayloadBytes));
  for (int i = 0; i < kFrameCount; ++i) {
    analyzer.analyze_frame(std::span(voice).subspan(i * kFrameSamples).first<kFrameSamples>(),
                           spectra[i]);
    encoder.add_frame(spectra[i], mean_powers, PacketBuffer(packets[i]));
    encoder.finish_batch();
  }
  const auto measure_snr = [&](std::span<const audio::Packet> stream) {
    const std::vector<float> decoded = audio::decode_stream(stream);
    return audio::measure_snr_db(voice, std::span(decoded).subspan(audio::kCodecDelaySamples));
  };
  const double reference_snr = measure_snr(audio::encode_stream(voice, {.complexity = 0}));
  EXPECT_GT(reference_snr, 20);
  EXPECT_GT(measure_snr(packets), reference_snr - 0.5);
}

TEST_P(Celt, FindsTheSamePeakInASpectrumAsInItsSamples) {
  const std::vector<float> signal = synthesize_bursts(300, 100);
  PcmAnalyzer analyzer;
  for (size_t first = 0; first < signal.size(); first += kFrameSamples) {
    Spectrum spectrum{};
    analyzer.analyze_frame(std::span(signal).subspan(first).first<kFrameSamples>(), spectrum);
    std::array<float, kFrameSamples> samples;
    transform_to_samples(spectrum, samples.data());
    // The two differ in the filter's initial state, of which 0.55% outlasts the warm-up.
    EXPECT_NEAR(find_output_peak(spectrum) / find_output_peak(samples), 1, 0.006) << first;
  }
}

TEST_P(Celt, FindsThePitchPeriod) {
  for (const int period : {110, 233, 401, 600}) {
    const std::vector<float> tone =
        audio::synthesize_tone(1.0 * kSampleRate / period, kPitchSearchSamples, 0.1F);
    const Pitch pitch = find_pitch(std::span(tone).first<kPitchSearchSamples>());
    EXPECT_EQ(pitch.period_samples % period, 0) << period;
    EXPECT_NEAR(pitch.amplitude_ratio, 1, 0.01) << period;
    EXPECT_NEAR(pitch.periodicity, 1, 0.01) << period;
  }
}

}  // namespace
}  // namespace cuckoo::celt
