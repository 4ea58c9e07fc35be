#include "celt/shape_decoder.h"

#include <cmath>

#include "celt/shape_traversal.h"
#include "celt/vector_math.h"

// This code is scalar. It is compiled per target for the bit manipulation instructions.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "celt/shape_decoder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

/// The Coder of a ShapeTraversal that reads symbols and queues their codewords.
struct ShapeReader {
  const Tables& tables;
  ShapeDecoder& owner;
  RangeDecoder decoder;
  int spread_factor;
  Spectrum& spectrum;

  [[nodiscard]] int get_used_eighths() const { return decoder.get_used_eighths(); }

  int code_angle(const Partition& partition, const AngleQuantizer& quantizer) {
    if (partition.block_count > 1) {
      return static_cast<int>(decoder.read_uniform(UniformCode(quantizer.step_count + 1)));
    }
    const uint32_t value = decoder.peek_symbol(quantizer.triangular_total);
    // The distribution is symmetric, so count from the nearer end.
    const uint32_t distance = std::min(value, quantizer.triangular_total.count - 1 - value);
    const int offset = tables.triangular_steps[distance];
    const int step =
        offset + ((quantizer.step_count - 2 * offset) & -static_cast<int>(distance != value));
    decoder.consume_symbol({quantizer.angles[step].interval_low, offset + 1U});
    return step;
  }

  void code_vector(const Partition& partition, const Codebook& codebook) {
    const CodebookFamily& family = *partition.level->family;
    float* output = &spectrum.bins[partition.first_bin];
    if (codebook.pulse_count == 0) [[unlikely]] {
      owner.fill_noise(output, family.dimension, partition.gain);
      return;
    }
    CodewordGroup& group = owner.get_group(family);
    const int lane = group.size++;
    group.indices[lane] = decoder.read_uniform(codebook.index_code);
    group.pulse_counts[lane] = codebook.pulse_count;
    group.block_counts[lane] = partition.block_count;
    group.spread_factors[lane] = spread_factor;
    group.norms[lane] = partition.gain;
    group.outputs[lane] = output;
    if (lane == kMaxLanes - 1) [[unlikely]] {
      decode_codewords(tables, family.dimension, group);
    }
  }
};

// Flattening keeps the range decoder in registers.
HWY_FLATTEN void read_coded_bands(const Tables& tables, ShapeDecoder& owner,
                                  const ShapeParameters& parameters, RangeDecoder& decoder,
                                  Spectrum& spectrum) {
  ShapeReader reader{tables, owner, decoder, parameters.spread_factor, spectrum};
  ShapeTraversal(tables, reader)
      .code_bands(parameters.allocation, parameters.block_counts, parameters.total_eighths);
  decoder = reader.decoder;
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(read_coded_bands);
RangeDecoder ShapeDecoder::read_shapes(const ShapeParameters& parameters, RangeDecoder decoder,
                                       Spectrum& spectrum) {
  HWY_DYNAMIC_DISPATCH(read_coded_bands)(tables_, *this, parameters, decoder, spectrum);
  for (int band = parameters.allocation.coded_band_count; band < kBandCount; ++band) {
    fill_noise(&spectrum.bins[kBandStart[band]], get_band_width(band), 1);
  }
  return decoder;
}

void ShapeDecoder::finish_batch() {
  for (int i = 0; i < kDimensionCount; ++i) {
    if (groups_[i].size > 0) decode_codewords(tables_, tables_.families[i].dimension, groups_[i]);
  }
}

[[gnu::noinline]] void ShapeDecoder::fill_noise(float* bins, int bin_count, float norm) {
  noise_seed_ = noise_seed_ * 747796405U + 2891336453U;
  scale_samples(std::span(tables_.noise).subspan(noise_seed_ >> 22, bin_count),
                norm / std::sqrt(static_cast<float>(bin_count)), bins);
}

}  // namespace cuckoo::celt
#endif
