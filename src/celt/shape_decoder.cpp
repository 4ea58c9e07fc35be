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
  static constexpr bool kIsDecoder = true;

  RangeDecoder decoder;
  ShapeDecoder* owner;
  const ShapeReadJob* job;

  [[nodiscard]] int get_block_count(int band) const { return job->layout.block_counts[band]; }

  [[nodiscard]] int get_used_eighths() const { return decoder.get_used_eighths(); }

  int code_angle(const Tables& tables, const Partition& partition,
                 const AngleQuantizer& quantizer) {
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

  void code_vector(const Tables& tables, const Partition& partition, const Codebook& codebook) {
    const CodebookFamily& family = *partition.level->family;
    float* output = &job->spectrum->bins[partition.first_bin];
    if (codebook.pulse_count == 0) [[unlikely]] {
      owner->fill_noise(output, family.dimension, partition.gain);
      return;
    }
    CodewordGroup& group = owner->get_group(family);
    const int lane = group.size++;
    group.indices[lane] = decoder.read_uniform(codebook.index_code);
    group.pulse_counts[lane] = codebook.pulse_count;
    group.block_counts[lane] = partition.block_count;
    group.spread_factors[lane] = job->spread_factor;
    group.norms[lane] = partition.gain;
    group.outputs[lane] = output;
    if (lane == kMaxLanes - 1) [[unlikely]] {
      decode_codewords(tables, family.dimension, group);
    }
  }
};

HWY_FLATTEN void read_coded_bands(const Tables& tables, ShapeDecoder& owner,
                                  std::span<ShapeReadJob> jobs) {
  std::array<ShapeTraversal<ShapeReader>, kMaxInterleavedFrames> traversals;
  for (size_t i = 0; i < jobs.size(); ++i) {
    traversals[i].start_frame({jobs[i].decoder, &owner, &jobs[i]}, jobs[i].allocation,
                              jobs[i].total_eighths);
  }
  run_traversals(tables, std::span(traversals).first(jobs.size()));
  for (size_t i = 0; i < jobs.size(); ++i) jobs[i].decoder = traversals[i].get_coder().decoder;
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(read_coded_bands);
void ShapeDecoder::decode_shapes(std::span<ShapeReadJob> jobs) {
  for (size_t first = 0; first < jobs.size(); first += kMaxInterleavedFrames) {
    const auto part = jobs.subspan(first, std::min(kMaxInterleavedFrames, jobs.size() - first));
    HWY_DYNAMIC_DISPATCH(read_coded_bands)(tables_, *this, part);
  }
  for (const ShapeReadJob& job : jobs) {
    for (int band = job.allocation.coded_band_count; band < kBandCount; ++band) {
      fill_noise(&job.spectrum->bins[kBandStart[band]], get_band_width(band), 1);
    }
  }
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
