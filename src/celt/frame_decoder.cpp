#include "celt/frame_decoder.h"

#include <bit>

#include "celt/mdct.h"
#include "celt/vector_math.h"
#include "common/check.h"

namespace cuckoo::celt {
namespace {

/// Section 4.3.4.5.
void read_block_layout(RangeDecoder& decoder, bool has_short_blocks, BlockLayout& layout) {
  // By the transient flag, tf_select and the band's flag.
  constexpr int8_t kChanges[2][2][2] = {{{0, -2}, {0, -3}}, {{3, 0}, {1, -1}}};
  int log_probability = has_short_blocks ? 2 : 4;
  const bool is_select_reserved = decoder.get_remaining_bits() > log_probability;
  uint32_t band_flags = 0;
  bool flag = false;
  for (int band = 0; band < kBandCount; ++band) {
    if (decoder.get_remaining_bits() >= log_probability + is_select_reserved) {
      flag ^= decoder.read_flag(log_probability);
    }
    band_flags |= uint32_t{flag} << band;
    log_probability = has_short_blocks ? 4 : 5;
  }
  const auto& changes = kChanges[has_short_blocks];
  const bool has_flag = band_flags != 0;
  const bool select =
      is_select_reserved && changes[0][has_flag] != changes[1][has_flag] && decoder.read_flag(1);

  layout.has_short_blocks = has_short_blocks;
  layout.has_changes = has_short_blocks || has_flag;
  layout.block_counts.fill(1);
  if (!layout.has_changes) return;
  for (int band = 0; band < kBandCount; ++band) {
    const int change = changes[select][band_flags >> band & 1];
    // A band is divided in time only while its blocks have an even size.
    const int max_block_count = 1 << std::countr_zero(static_cast<unsigned>(get_band_width(band)));
    layout.block_counts[band] =
        std::min(1 << ((has_short_blocks ? 3 : 0) - change), max_block_count);
  }
}

int read_spread_factor(RangeDecoder& decoder) {
  constexpr std::array kFactors = {0, 15, 10, 5};
  return kFactors[decoder.get_remaining_bits() >= 4 ? decoder.read_symbol(kSpreadDistribution) : 2];
}

/// Reads the boosts and the trim.
AllocationParameters read_allocation_parameters(RangeDecoder& decoder) {
  AllocationParameters parameters;
  int limit_eighths = decoder.get_total_eighths();
  const auto has_more_than = [&](int eighths) {
    // The whole-bit count is an upper bound that is cheaper to compute.
    return 8 * decoder.get_state().get_used_bits() + eighths < limit_eighths ||
           decoder.get_used_eighths() + eighths < limit_eighths;
  };
  int first_log_probability = kInitialBoostLogProbability;
  for (int band = 0; band < kBandCount; ++band) {
    int boost = 0;
    int log_probability = first_log_probability;
    while (has_more_than(8 * log_probability) && boost < kCapEighths[band] &&
           decoder.read_flag(log_probability)) {
      boost += get_boost_step_eighths(band);
      limit_eighths -= get_boost_step_eighths(band);
      log_probability = 1;
    }
    parameters.boost_eighths[band] = boost;
    if (boost > 0) first_log_probability = std::max(first_log_probability - 1, 2);
  }
  if (has_more_than(47)) parameters.trim = decoder.read_symbol(kTrimDistribution);
  parameters.total_eighths = decoder.get_total_eighths() - decoder.get_used_eighths() - 1;
  return parameters;
}

}  // namespace

FrameDecoder::FrameDecoder(size_t max_batch_size) {
  pending_frames_.reserve(max_batch_size);
  prepare_mdct();
}

// Flattening keeps the range decoder in registers.
[[gnu::flatten]] FrameDecoder::ParseResult FrameDecoder::add_frame(const OpenedFrame& frame,
                                                                   Spectrum& spectrum) {
  if (frame.is_silence) {
    spectrum.bins.fill(0);
    return {frame.coarse_energies, frame.decoder_state.range};
  }
  CUCKOO_CHECK(pending_frames_.size() < pending_frames_.capacity());
  pending_frames_.push_back({&spectrum, frame.coarse_energies});
  PerBand<float>& energies = pending_frames_.back().energies;
  BlockLayout& layout = pending_frames_.back().layout;

  RangeDecoder decoder(frame.payload, frame.decoder_state);
  read_block_layout(decoder, frame.has_short_blocks, layout);
  const int spread_factor = read_spread_factor(decoder);
  AllocationParameters parameters = read_allocation_parameters(decoder);
  const int anti_collapse_bits = frame.has_short_blocks && parameters.total_eighths >= 40;
  parameters.total_eighths -= 8 * anti_collapse_bits;
  Allocation allocation;
  compute_allocation(parameters, allocation, [&](int, int) { return decoder.read_flag(1); });

  for (int band = 0; band < kBandCount; ++band) {
    const int bit_count = allocation.fine_bits[band];
    const auto level = static_cast<float>(decoder.read_raw_bits(bit_count));
    energies[band] += (level + 0.5F) / static_cast<float>(1 << bit_count) - 0.5F;
  }

  decoder = shape_decoder_.read_shapes({allocation, layout.block_counts, spread_factor,
                                        decoder.get_total_eighths() - 8 * anti_collapse_bits},
                                       decoder, spectrum);

  decoder.read_raw_bits(anti_collapse_bits);
  assign_leftover_bits(allocation, decoder.get_remaining_bits(), [&](int band) {
    const auto bit = static_cast<float>(decoder.read_raw_bits(1));
    energies[band] += (bit - 0.5F) / static_cast<float>(2 << allocation.fine_bits[band]);
  });
  return {energies, decoder.get_state().range};
}

void FrameDecoder::finish_batch() {
  shape_decoder_.finish_batch();
  for (const PendingFrame& frame : pending_frames_) {
    if (frame.layout.has_changes) undo_resolution_changes(frame.layout, *frame.spectrum);
    apply_band_energies(frame.energies, *frame.spectrum);
    if (frame.layout.has_short_blocks) convert_short_blocks(*frame.spectrum);
  }
  pending_frames_.clear();
}

}  // namespace cuckoo::celt
