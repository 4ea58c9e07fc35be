#include "audio/celt/frame_header.h"

#include "audio/celt/tables.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "audio/celt/frame_header.cpp"
#include <hwy/foreach_target.h>

#include "audio/celt/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

constexpr float kSilenceEnergy = -28;
constexpr float kMinPredictionEnergy = -9;

PostFilter read_post_filter(RangeDecoder& decoder) {
  constexpr std::array<std::array<float, 3>, 3> kTapSets = {
      {{0.3066406250F, 0.2170410156F, 0.1296386719F},
       {0.4638671875F, 0.2680664062F, 0},
       {0.7998046875F, 0.1000976562F, 0}}};
  if (decoder.get_remaining_bits() < 16 || !decoder.read_flag(1)) return {};
  const int octave = decoder.read_symbol(std::array<uint8_t, 7>{0, 1, 2, 3, 4, 5, 6});
  const auto period = static_cast<int>((16 << octave) + decoder.read_raw_bits(4 + octave) - 1);
  const float gain = static_cast<float>(decoder.read_raw_bits(3) + 1) * 3 / 32;
  const int tap_set =
      decoder.get_remaining_bits() >= 2 ? decoder.read_symbol(kTernaryDistribution) : 0;
  PostFilter filter{period, kTapSets[tap_set]};
  for (float& tap : filter.taps) tap *= gain;
  return filter;
}

/// Near the end of the frame, cheaper codes replace `distribution`.
int read_energy_symbol(RangeDecoder& decoder, const EnergyDistribution& distribution) {
  const int remaining_bits = decoder.get_remaining_bits();
  if (remaining_bits < 15) [[unlikely]] {
    if (remaining_bits >= 2) return decoder.read_symbol(kTernaryDistribution);
    return remaining_bits < 1 || decoder.read_flag(1);
  }
  // Comparing the likely symbols at once avoids a division and an unpredictable branch.
  constexpr int kComparedSymbolCount = 16;
  const Ints step =
      hn::Set(kInts, static_cast<int>(decoder.divide_range(EnergyDistribution::kTotal)));
  const Ints value = hn::Set(kInts, static_cast<int>(decoder.get_state().value));
  const hn::Rebind<uint16_t, FloatTag> frequencies;
  size_t symbol = 0;
  for (int first = 0; first < kComparedSymbolCount; first += kLanes) {
    const Ints high =
        hn::PromoteTo(kInts, hn::LoadU(frequencies, &distribution.cumulative[first + 1]));
    const IntLanes above = (int{EnergyDistribution::kTotal} - as_ints(high)) * as_ints(step);
    symbol += hn::CountTrue(kInts, hn::Gt(to_highway(above), value));
  }
  return decoder.finish_symbol(distribution.cumulative, symbol);
}

bool read_coarse_energies(RangeDecoder& decoder, const PerBand<float>& previous_energies,
                          OpenedFrame& frame) {
  const auto& distributions =
      frame.is_intra ? get_tables().intra_energy : get_tables().inter_energy;
  const float previous_weight = frame.is_intra ? 0 : 0.5F;
  const float residual_weight = frame.is_intra ? kIntraResidualWeight : kInterResidualWeight;
  float prediction = 0;
  for (int band = 0; band < kBandCount; ++band) {
    const int symbol = read_energy_symbol(decoder, distributions[band]);
    if (symbol == EnergyDistribution::kSymbolCount - 1) return false;
    const auto residual = static_cast<float>((symbol >> 1) ^ -(symbol & 1));
    frame.coarse_energies[band] =
        previous_weight * std::max(previous_energies[band], kMinPredictionEnergy) + prediction +
        residual;
    prediction += residual_weight * residual;
  }
  return true;
}

float estimate_log_level(const OpenedFrame& frame) {
  const PerBand<float>& offsets = get_tables().log_level_offsets;
  FloatLanes levels = load_floats(&frame.coarse_energies[0]) + load_floats(&offsets[0]);
  for (int first = kLanes; first < kBandCount; first += kLanes) {
    const int band = std::min(first, kBandCount - kLanes);
    levels =
        get_max(levels, load_floats(&frame.coarse_energies[band]) + load_floats(&offsets[band]));
  }
  return hn::GetLane(hn::MaxOfLanes(kFloats, to_highway(levels)));
}

[[gnu::flatten]] bool open_frame(ByteSpan payload, const PerBand<float>& previous_energies,
                                 OpenedFrame& frame) {
  frame.payload_size = static_cast<int>(payload.size());
  std::copy(payload.begin(), payload.end(), frame.payload.begin());
  RangeDecoder decoder(payload);
  frame.is_silence = decoder.read_flag(15);
  if (frame.is_silence) {
    frame.post_filter = {};
    frame.has_short_blocks = false;
    frame.is_intra = true;
    frame.coarse_energies.fill(kSilenceEnergy);
  } else {
    frame.post_filter = read_post_filter(decoder);
    frame.has_short_blocks = decoder.get_remaining_bits() >= 3 && decoder.read_flag(3);
    frame.is_intra = decoder.get_remaining_bits() >= 3 && decoder.read_flag(3);
    if (!read_coarse_energies(decoder, previous_energies, frame)) return false;
  }
  frame.log_level = estimate_log_level(frame);
  frame.decoder_state = decoder.get_state();
  return true;
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(open_frame);
bool open_frame(ByteSpan payload, const PerBand<float>& previous_energies, OpenedFrame& frame) {
  return HWY_DYNAMIC_DISPATCH(open_frame)(payload, previous_energies, frame);
}

}  // namespace cuckoo::celt
#endif
