// Compares the audio quality of the MDCT engine with that of libopus decode-sum-encode, end to end
// against the sum of the original voices. Exits with 1 if a gate in docs/mixing.md fails.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <fstream>
#include <random>

#include "audio/celt/pcm_analyzer.h"
#include "audio/celt/vector_math.h"
#include "audio/file/audio_file.h"
#include "mixer/engine/libopus_engine.h"
#include "mixer/engine/offline_room.h"

namespace cuckoo::engine {
namespace {

using Samples = std::vector<float>;
using Stream = std::vector<audio::Packet>;

struct Recording {
  Samples samples;
  std::vector<size_t> onset_positions;
};

/// What one member hears: copies of the recording, each rotated by a different amount.
struct Ensemble {
  std::vector<Samples> voices;
  std::vector<std::vector<bool>> lost_frames;
  Recording sum;
};

Ensemble build_ensemble(const Recording& recording, size_t voice_count, double loss_rate,
                        unsigned seed) {
  const size_t length = recording.samples.size();
  std::mt19937 random(voice_count + kMaxSeats * seed);
  Ensemble ensemble{.sum = {Samples(length)}};
  for (size_t voice = 0; voice < voice_count; ++voice) {
    const size_t shift = random() % length;
    Samples& samples = ensemble.voices.emplace_back(length);
    for (size_t i = 0; i < length; ++i) samples[(i + shift) % length] = recording.samples[i];
    for (size_t i = 0; i < length; ++i) ensemble.sum.samples[i] += samples[i];
    for (const size_t position : recording.onset_positions) {
      ensemble.sum.onset_positions.push_back((position + shift) % length);
    }
    // Bursts have a mean length of two frames.
    std::vector<bool>& lost = ensemble.lost_frames.emplace_back(length / kFrameSamples);
    for (size_t i = 1; i < lost.size(); ++i) {
      lost[i] =
          std::bernoulli_distribution(lost[i - 1] ? 0.5 : loss_rate / 2 / (1 - loss_rate))(random);
    }
  }
  return ensemble;
}

std::vector<Stream> encode_uplinks(const Ensemble& ensemble,
                                   const audio::EncoderSettings& settings) {
  std::vector<Stream> streams;
  for (size_t voice = 0; voice < ensemble.voices.size(); ++voice) {
    Stream& stream = streams.emplace_back(audio::encode_stream(ensemble.voices[voice], settings));
    for (size_t i = 0; i < stream.size(); ++i) {
      if (ensemble.lost_frames[voice][i]) stream[i].clear();
    }
  }
  return streams;
}

/// Returns the decoded mix of one more member, aligned with the original voices.
Samples mix_uplinks(const std::vector<Stream>& uplinks, MixEngine& engine) {
  OfflineRoom room(engine, uplinks.size() + 1);
  Stream downlink;
  for (size_t frame = 0; frame < uplinks[0].size(); ++frame) {
    for (size_t i = 0; i <= uplinks.size(); ++i)
      room.set_input(i, uplinks[i % uplinks.size()][frame]);
    room.mix_frame();
    downlink.push_back(room.get_output(uplinks.size()));
  }
  const Samples samples = audio::decode_stream(downlink);
  return {samples.begin() + audio::kCodecDelaySamples + engine.get_delay_samples(), samples.end()};
}

class SnrMeter {
 public:
  void add_samples(const float* reference, const float* signal, size_t count) {
    for (size_t i = 0; i < count; ++i) {
      reference_energy_ += reference[i] * reference[i];
      noise_energy_ += (signal[i] - reference[i]) * (signal[i] - reference[i]);
    }
  }
  [[nodiscard]] double get_snr_db() const {
    return 10 * std::log10(reference_energy_ / noise_energy_);
  }

 private:
  double reference_energy_ = 0;
  double noise_energy_ = 0;
};

/// All in dB.
struct Quality {
  double snr = 0;
  /// Within one frame of each note onset.
  double onset_snr = 0;
  celt::PerBand<double> band_snrs{};
  double mean_band_snr = 0;
  /// The mean absolute error of the level of each band in each frame.
  double level_error = 0;
};

Quality measure_quality(const Recording& reference, const Samples& signal) {
  Quality quality;
  SnrMeter total;
  total.add_samples(reference.samples.data(), signal.data(), signal.size());
  quality.snr = total.get_snr_db();
  SnrMeter onsets;
  for (const size_t position : reference.onset_positions) {
    const size_t first =
        std::clamp<size_t>(position, kFrameSamples, signal.size() - kFrameSamples) - kFrameSamples;
    onsets.add_samples(&reference.samples[first], &signal[first], 2 * kFrameSamples);
  }
  quality.onset_snr = onsets.get_snr_db();

  // The analysis frames are off the codecs' grids, so that they favor no engine.
  constexpr size_t kAnalysisOffset = 400;
  const size_t frame_count = (signal.size() - kAnalysisOffset) / kFrameSamples;
  celt::PerBand<SnrMeter> bands;
  std::array<celt::PcmAnalyzer, 2> analyzers;
  for (size_t frame = 0; frame < frame_count; ++frame) {
    const size_t first = kAnalysisOffset + frame * kFrameSamples;
    celt::Spectrum expected;
    celt::Spectrum actual;
    analyzers[0].analyze_frame(std::span(reference.samples).subspan(first).first<kFrameSamples>(),
                               expected);
    analyzers[1].analyze_frame(std::span(signal).subspan(first).first<kFrameSamples>(), actual);
    const auto expected_powers = celt::measure_band_powers(expected);
    const auto actual_powers = celt::measure_band_powers(actual);
    for (int band = 0; band < celt::kBandCount; ++band) {
      const int bin = celt::kBandStart[band];
      bands[band].add_samples(&expected.bins[bin], &actual.bins[bin], celt::get_band_width(band));
      quality.level_error +=
          3.01 *
          std::abs(std::log2((actual_powers[band] + 1e-30) / (expected_powers[band] + 1e-30)));
    }
  }
  quality.level_error /= static_cast<double>(frame_count * celt::kBandCount);
  for (int band = 0; band < celt::kBandCount; ++band) {
    quality.band_snrs[band] = bands[band].get_snr_db();
    quality.mean_band_snr += quality.band_snrs[band] / celt::kBandCount;
  }
  return quality;
}

/// Prints one line for each chain. Returns whether the MDCT engine is within the gates.
bool compare_engines(const Recording& recording, size_t room_size, double loss_rate,
                     unsigned seed) {
  const Ensemble ensemble = build_ensemble(recording, room_size - 1, loss_rate, seed);
  const auto measure_chain = [&](std::string_view name, const std::vector<Stream>& uplinks,
                                 const std::unique_ptr<MixEngine>& engine) {
    const Quality quality = measure_quality(ensemble.sum, mix_uplinks(uplinks, *engine));
    fmt::print("{:4} {:3.0f}%  {:34} {:6.2f} {:6.2f} {:6.2f} {:6.3f}\n", room_size, 100 * loss_rate,
               name, quality.snr, quality.onset_snr, quality.mean_band_snr, quality.level_error);
    return quality;
  };
  const auto predicted = encode_uplinks(ensemble, {.complexity = 10});
  measure_chain("predicted uplink, libopus 5", predicted, create_libopus_engine(room_size, 5));
  measure_chain("predicted uplink, mdct", predicted,
                create_mix_engine(EngineKind::kMdct, room_size));
  const auto uplinks = encode_uplinks(ensemble, audio::kUplinkEncoderSettings);
  const Quality high =
      measure_chain("client uplink, libopus 5", uplinks, create_libopus_engine(room_size, 5));
  const Quality low =
      measure_chain("client uplink, libopus 0", uplinks, create_libopus_engine(room_size, 0));
  const Quality mdct = measure_chain("client uplink, mdct", uplinks,
                                     create_mix_engine(EngineKind::kMdct, room_size));

  celt::PerBand<double> band_margins;
  std::ranges::transform(mdct.band_snrs, low.band_snrs, band_margins.begin(), std::minus());
  const bool passed = mdct.snr >= high.snr - 0.5 && mdct.onset_snr >= low.onset_snr &&
                      std::ranges::min(band_margins) >= 0 && mdct.level_error <= low.level_error;
  fmt::print("{}; band SNR of mdct minus libopus 0: {:.2f}\n", passed ? "pass" : "FAIL",
             fmt::join(band_margins, " "));
  return passed;
}

}  // namespace
}  // namespace cuckoo::engine

int main(int argc, char** argv) {
  using namespace cuckoo;
  CLI::App app("Compares the audio quality of the mix engines");
  std::string voice_path;
  std::string onsets_path;
  std::vector<size_t> room_sizes = {2, 3, 4, 5, 6, 7, 8};
  unsigned seed = 0;
  app.add_option("voice", voice_path, "An audio file")->required();
  app.add_option("onsets", onsets_path, "A CSV file whose first column is in seconds")->required();
  app.add_option("--room-sizes", room_sizes)
      ->check(CLI::Range(2, int{kMaxSeats}))
      ->capture_default_str();
  app.add_option("--seed", seed, "Selects the voices' offsets and the lost frames");
  CLI11_PARSE(app, argc, argv);
  const auto samples = audio::read_audio_file(voice_path);
  if (!samples) {
    fmt::print(stderr, "{}\n", samples.error().message);
    return 2;
  }
  engine::Recording recording{*samples};
  std::ifstream onsets(onsets_path);
  for (double seconds = 0; onsets >> seconds; onsets.ignore(1000, '\n')) {
    recording.onset_positions.push_back(std::llround(seconds * kSampleRate));
  }
  if (recording.onset_positions.empty() || samples->size() < kSampleRate) {
    fmt::print(stderr, "{} must last 1 s and {} must list an onset\n", voice_path, onsets_path);
    return 2;
  }
  fmt::print("room loss  {:34} {:>6} {:>6} {:>6} level error (dB)\n", "chain", "SNR", "onset",
             "band");
  bool passed = true;
  for (const double loss_rate : {0.0, 0.05}) {
    for (const size_t room_size : room_sizes) {
      passed &= engine::compare_engines(recording, room_size, loss_rate, seed);
    }
  }
  return passed ? 0 : 1;
}
