#include "coordinator/export/packet_decoder.h"

#include <memory>

#include "audio/celt/frame_decoder.h"
#include "audio/celt/mdct.h"
#include "audio/celt/pcm_analyzer.h"
#include "audio/celt/vector_math.h"
#include "audio/opus_codec.h"
#include "audio/signal.h"
#include "coordinator/export/stem_packets.h"

namespace cuckoo::exporting {
namespace {

/// +9 dBFS. A louder frame is decoded by libopus, and clamped.
constexpr float kMaxFrameLogLevel = 1.5F;
constexpr float kMaxDecodedSample = 2.8F;

class SpectrumBatch {
 public:
  /// Returns false unless each of at most kDecoderBatchFrames packets is silent, or an intra frame
  /// of fullband CELT without a post-filter.
  bool decode_batch(std::span<const std::string_view> packets) {
    static constexpr celt::PerBand<float> kUnusedEnergies{};
    celt::FrameOpener opener;
    for (size_t index = 0; index < packets.size(); ++index) {
      const ByteSpan packet = as_byte_span(packets[index]);
      is_silent_[index] = packet.size() <= 2 || packets[index] == kSilencePacket;
      if (is_silent_[index]) continue;
      if (packet[0] != celt::kTocByte || packet.size() > kMaxPayloadBytes) return false;
      opener.add_frame(packet.subspan(1), kUnusedEnergies, frames_[index]);
    }
    opener.finish_batch();
    celt::FrameDecoder decoder(kDecoderBatchFrames);
    for (size_t index = 0; index < packets.size(); ++index) {
      const celt::OpenedFrame& frame = frames_[index];
      is_silent_[index] = is_silent_[index] || (frame.is_valid && frame.is_silence);
      if (is_silent_[index]) continue;
      if (!frame.is_valid || !frame.is_intra || frame.post_filter.is_enabled() ||
          frame.log_level > kMaxFrameLogLevel)
        return false;
      decoder.add_frame(frame, spectra_[index], energies_[index]);
    }
    decoder.finish_batch();
    return true;
  }

  /// Returns null for a silent frame.
  [[nodiscard]] const celt::Spectrum* get_spectrum(size_t index) const {
    return is_silent_[index] ? nullptr : &spectra_[index];
  }

 private:
  std::array<celt::OpenedFrame, kDecoderBatchFrames> frames_;
  std::array<celt::Spectrum, kDecoderBatchFrames> spectra_;
  std::array<celt::PerBand<float>, kDecoderBatchFrames> energies_;
  std::array<bool, kDecoderBatchFrames> is_silent_;
};

/// Calls `visit(index, spectrum)` for each frame with sound. Stops and returns false at a batch
/// that needs libopus.
bool visit_spectra(std::span<const std::string_view> packets,
                   const std::function<void(size_t, const celt::Spectrum&)>& visit) {
  const auto batch = std::make_unique<SpectrumBatch>();
  for (size_t first = 0; first < packets.size(); first += kDecoderBatchFrames) {
    const size_t count = std::min<size_t>(kDecoderBatchFrames, packets.size() - first);
    if (!batch->decode_batch(packets.subspan(first, count))) return false;
    for (size_t index = 0; index < count; ++index) {
      if (const celt::Spectrum* spectrum = batch->get_spectrum(index))
        visit(first + index, *spectrum);
    }
  }
  return true;
}

/// Calls `visit(index, samples)` for each frame.
void visit_libopus_frames(std::span<const std::string> packets,
                          const std::function<void(size_t, const audio::PcmFrame&)>& visit) {
  audio::Decoder decoder;
  audio::PcmFrame frame;
  for (size_t index = 0; index < packets.size(); ++index) {
    const std::string_view packet = packets[index];
    decoder.decode_frame(as_byte_span(has_audio_data(packet) ? packet : kSilencePacket), frame);
    for (float& sample : frame) sample = std::clamp(sample, -kMaxDecodedSample, kMaxDecodedSample);
    visit(index, frame);
  }
}

float sum_weighted_squares(const celt::Spectrum& spectrum, const celt::Spectrum& weights) {
  std::array<float, celt::kBinCount> products;
  for (int bin = 0; bin < celt::kBinCount; ++bin)
    products[bin] = spectrum.bins[bin] * weights.bins[bin];
  return audio::compute_dot_product(products, spectrum.bins);
}

}  // namespace

std::vector<float> decode_packets(std::span<const std::string> packets) {
  std::vector<float> samples((packets.size() + 1) * kFrameSamples);
  const auto get_boundary = [&](size_t index) {
    return &samples[index * kFrameSamples + celt::kHalfOverlapSamples];
  };
  const std::vector<std::string_view> views(packets.begin(), packets.end());
  const auto write_frame = [&](size_t index, const celt::Spectrum& spectrum) {
    alignas(64) std::array<float, kFrameSamples> folded;
    celt::transform_to_samples(spectrum, folded.data());
    std::ranges::copy(folded, get_boundary(index));
  };
  if (visit_spectra(views, write_frame)) {
    for (size_t index = 0; index < packets.size(); ++index)
      celt::unfold_boundary(get_boundary(index));
    celt::apply_deemphasis(samples);
  } else {
    visit_libopus_frames(packets, [&](size_t index, const audio::PcmFrame& frame) {
      std::ranges::copy(frame, &samples[index * kFrameSamples]);
    });
  }
  samples.resize(packets.size() * kFrameSamples);
  return samples;
}

std::vector<float> measure_weighted_powers(std::span<const std::string> packets,
                                           std::span<const size_t> indexes,
                                           const celt::Spectrum& weights) {
  std::vector<std::string_view> views;
  views.reserve(indexes.size());
  for (const size_t index : indexes) views.emplace_back(packets[index]);
  std::vector<float> powers(indexes.size());
  const auto measure_spectrum = [&](size_t index, const celt::Spectrum& spectrum) {
    powers[index] = sum_weighted_squares(spectrum, weights);
  };
  if (visit_spectra(views, measure_spectrum)) return powers;
  celt::PcmAnalyzer analyzer;
  celt::Spectrum spectrum;
  size_t measured_count = 0;
  visit_libopus_frames(packets, [&](size_t index, const audio::PcmFrame& frame) {
    analyzer.analyze_frame(frame, spectrum);
    if (measured_count < indexes.size() && indexes[measured_count] == index)
      measure_spectrum(measured_count++, spectrum);
  });
  return powers;
}

}  // namespace cuckoo::exporting
