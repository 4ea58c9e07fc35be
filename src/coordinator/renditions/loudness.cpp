#include "coordinator/renditions/loudness.h"

#include <complex>
#include <numbers>

#include "audio/celt/mdct.h"
#include "audio/signal.h"
#include "base/check.h"

namespace cuckoo::renditions {
namespace {

constexpr double kRelativeGate = 0.1;

celt::Spectrum compute_power_weights() {
  // The transform is orthogonal, so every bin has the same scale.
  celt::Spectrum weights{};
  weights.bins[0] = 1;
  alignas(64) std::array<float, kFrameSamples> samples;
  celt::transform_to_samples(weights, samples.data());
  const double scale = audio::compute_dot_product(samples, samples) / kFrameSamples;
  for (int bin = 0; bin < celt::kBinCount; ++bin) {
    const auto delay = std::polar(1.0, -std::numbers::pi * (bin + 0.5) / kFrameSamples);
    const auto evaluate = [&](double first, double second, double third) {
      return std::norm(first + delay * (second + delay * third));
    };
    // BS.1770, tables 1 and 2.
    const double shelf = evaluate(1.53512485958697, -2.69169618940638, 1.19839281085285) /
                         evaluate(1, -1.69065929318241, 0.73248077421585);
    const double high_pass = evaluate(1, -2, 1) / evaluate(1, -1.99004745483398, 0.99007225036621);
    weights.bins[bin] =
        static_cast<float>(scale * shelf * high_pass / evaluate(1, -celt::kPreemphasis, 0));
  }
  return weights;
}

}  // namespace

LoudnessMeter::LoudnessMeter() : state_(ebur128_init(2, kSampleRate, EBUR128_MODE_M)) {
  CUCKOO_CHECK(state_ != nullptr);
}

void LoudnessMeter::add_samples(std::span<const float> interleaved) {
  CUCKOO_CHECK(ebur128_add_frames_float(state_.get(), interleaved.data(), interleaved.size() / 2) ==
               EBUR128_SUCCESS);
}

double LoudnessMeter::get_power(int hop_count) const {
  double lufs = 0;
  CUCKOO_CHECK(ebur128_loudness_window(state_.get(), hop_count * kHopFrames * kFrameDuration / 1ms,
                                       &lufs) == EBUR128_SUCCESS);
  return to_power(lufs);
}

const celt::Spectrum& get_power_weights() {
  static const celt::Spectrum weights = compute_power_weights();
  return weights;
}

double compute_gated_mean(std::span<const double> powers, double gate) {
  double sum = 0;
  int count = 0;
  for (const double power : powers) {
    if (power <= gate) continue;
    sum += power;
    ++count;
  }
  return sum / std::max(count, 1);
}

double compute_gate(std::span<const double> block_powers) {
  const double absolute_gate = to_power(kAbsoluteGateLufs);
  return std::max(absolute_gate, kRelativeGate * compute_gated_mean(block_powers, absolute_gate));
}

}  // namespace cuckoo::renditions
