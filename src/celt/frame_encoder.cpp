#include "celt/frame_encoder.h"

#include <cmath>

#include "celt/frame_header.h"
#include "celt/vector_math.h"

namespace cuckoo::celt {
namespace {

constexpr int kFractionBits = kMaxFineBits + 1;

/// Unlike std::ranges::max, this compiles to no branches.
float find_maximum(std::span<const float> values) {
  float maximum = values[0];
  for (const float value : values) maximum = value > maximum ? value : maximum;
  return maximum;
}

/// Raises inaudible bands, so that every coarse residual is within the +-16 that all of the
/// standard's distributions can code.
void limit_dynamic_range(PerBand<float>& energies) {
  const float floor = std::max(find_maximum(energies) - 14, -12.0F);
  for (float& energy : energies) energy = std::max(energy, floor);
}

void write_coarse_energies(const PerBand<float>& energies, RangeEncoder& encoder,
                           PerBand<int>& fractions) {
  constexpr int kOne = 1 << 15;
  constexpr auto kResidualWeight = static_cast<int>(kIntraResidualWeight * kOne);
  const Tables& tables = get_tables();
  int prediction = 0;
  for (int band = 0; band < kBandCount; ++band) {
    const int error = static_cast<int>(energies[band] * kOne) + kOne / 2 - prediction;
    const int limited = std::min(std::max(error, -16 * kOne), 17 * kOne - 1);
    const int residual = limited >> 15;
    fractions[band] = (limited & (kOne - 1)) >> (15 - kFractionBits);
    encoder.write_symbol(tables.intra_energy[band].get_interval((2 * residual) ^ (residual >> 31)),
                         SymbolTotal(EnergyDistribution::kTotal));
    prediction += kResidualWeight * residual;
  }
}

/// Returns a mask of the low bands that get one boost step: those that hold the spectrum's peaks,
/// and therefore most of the coding noise.
uint32_t choose_boosted_bands(const PerBand<float>& energies) {
  constexpr int kCandidateCount = 12;
  constexpr int kMaxBoostedBands = 4;
  const PerBand<float>& offsets = get_tables().log_level_offsets;
  std::array<float, kCandidateCount> levels;
  for (int band = 0; band < kCandidateCount; ++band) levels[band] = energies[band] + offsets[band];
  const float threshold = find_maximum(levels) - 1;
  uint32_t mask = 0;
  int count = 0;
  for (int band = 0; band < kCandidateCount; ++band) {
    const uint32_t is_peak = levels[band] > threshold;
    count += is_peak;
    mask |= (is_peak & uint32_t{count <= kMaxBoostedBands}) << band;
  }
  return mask;
}

/// Writes the boosts and the trim.
AllocationParameters write_allocation_parameters(const PerBand<float>& energies,
                                                 RangeEncoder& encoder) {
  AllocationParameters parameters;
  const uint32_t boosted_bands = choose_boosted_bands(energies);
  int first_log_probability = kInitialBoostLogProbability;
  for (int band = 0; band < kBandCount; ++band) {
    const bool is_boosted = boosted_bands >> band & 1;
    encoder.write_flag(is_boosted, first_log_probability);
    if (!is_boosted) continue;
    encoder.write_flag(false, 1);  // No second step.
    parameters.boost_eighths[band] = get_boost_step_eighths(band);
    first_log_probability = std::max(first_log_probability - 1, 2);
  }

  encoder.write_symbol(parameters.trim, kTrimDistribution);
  parameters.total_eighths = RangeEncoder::get_total_eighths() - encoder.get_used_eighths() - 1;
  return parameters;
}

}  // namespace

FrameEncoder::FrameEncoder(size_t max_batch_size) : frames_(max_batch_size) {}

// Flattening keeps the range encoder in registers.
[[gnu::flatten]] void FrameEncoder::add_frame(const Spectrum& spectrum, PacketBuffer packet) {
  CUCKOO_CHECK(frame_count_ < frames_.size());
  PendingFrame& frame = frames_[frame_count_++];
  frame.spectrum = &spectrum;
  frame.packet = packet.data();
  PerBand<float> energies = measure_band_energies(spectrum);
  limit_dynamic_range(energies);

  RangeEncoder encoder(frame.buffer);
  encoder.write_flag(false, 15);  // Silence.
  encoder.write_flag(false, 1);   // Post-filter.
  encoder.write_flag(false, 3);   // Short blocks.
  encoder.write_flag(true, 3);    // Intra.
  write_coarse_energies(energies, encoder, frame.energy_fractions);
  // No band changes its time-frequency resolution, and there is no spreading.
  for (int band = 0; band < kBandCount; ++band) encoder.write_flag(false, band == 0 ? 4 : 5);
  encoder.write_symbol(0, kSpreadDistribution);

  const AllocationParameters parameters = write_allocation_parameters(energies, encoder);
  compute_allocation(parameters, frame.allocation, [&](int band, int eighths) {
    // Under half a bit per bin, a shape is too sparse to sound better than noise.
    const bool is_kept = eighths > 4 * get_band_width(band);
    encoder.write_flag(is_kept, 1);
    return is_kept;
  });
  for (int band = 0; band < kBandCount; ++band) {
    const int bit_count = frame.allocation.fine_bits[band];
    encoder.write_raw_bits(frame.energy_fractions[band] >> (kFractionBits - bit_count), bit_count);
  }
  frame.encoder = encoder;
  shape_encoder_.plan_shapes(spectrum, frame.allocation, frame.encoder.get_position(), frame.plan);
}

void FrameEncoder::finish_batch() {
  shape_encoder_.finish_searches();
  for (PendingFrame& frame : std::span(frames_).first(frame_count_)) {
    RangeEncoder& encoder = frame.encoder;
    shape_encoder_.write_shapes(*frame.spectrum, frame.allocation, frame.plan, encoder);
    assign_leftover_bits(frame.allocation, encoder.get_remaining_bits(), [&](int band) {
      const int shift = kFractionBits - 1 - frame.allocation.fine_bits[band];
      encoder.write_raw_bits(frame.energy_fractions[band] >> shift, 1);
    });
    const PacketBuffer packet(frame.packet, kNominalPayloadBytes);
    packet[0] = kTocByte;
    encoder.finish_frame(packet.subspan<1>());
  }
  frame_count_ = 0;
}

}  // namespace cuckoo::celt
