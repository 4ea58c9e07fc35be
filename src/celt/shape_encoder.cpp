#include "celt/shape_encoder.h"

#include <cmath>

#include "celt/shape_traversal.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "celt/shape_encoder.cpp"
#include <hwy/foreach_target.h>

#include "celt/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

template <typename Coder>
void traverse_long_block(const Tables& tables, const Allocation& allocation, Coder& coder) {
  PerBand<uint8_t> block_counts;
  block_counts.fill(1);
  ShapeTraversal(tables, coder)
      .code_bands(allocation, block_counts, RangeEncoder::get_total_eighths());
}

/// The energy of the upper half of the 2 * half_size values at `bins`, over that of the lower half.
float measure_energy_ratio(const float* bins, int half_size) {
  // Most halves are short, and a narrow vector is faster to sum across.
  constexpr hn::CappedTag<float, 8> kTag;
  constexpr int kTagLanes = hn::MaxLanes(kTag);
  auto lower_sum = hn::Set(kTag, 1e-30F);
  auto upper_sum = lower_sum;
  for (int i = 0; i < half_size; i += kTagLanes) {
    const auto mask = hn::FirstN(kTag, half_size - i);
    const auto lower = hn::IfThenElseZero(mask, hn::LoadU(kTag, bins + i));
    const auto upper = hn::IfThenElseZero(mask, hn::LoadU(kTag, bins + half_size + i));
    lower_sum = hn::MulAdd(lower, lower, lower_sum);
    upper_sum = hn::MulAdd(upper, upper, upper_sum);
  }
  return hn::GetLane(hn::SumOfLanes(kTag, upper_sum)) /
         hn::GetLane(hn::SumOfLanes(kTag, lower_sum));
}

int quantize_angle(const Tables& tables, const Spectrum& spectrum, const Partition& partition,
                   const AngleQuantizer& quantizer) {
  const float ratio =
      measure_energy_ratio(&spectrum.bins[partition.first_bin], partition.level->dimension >> 1);
  return (tables.ratio_angles.get_angle_q15(ratio) * quantizer.step_count + (1 << 14)) >> 15;
}

/// The Coder of a ShapeTraversal that sums the symbols' information instead of coding them.
struct ShapePlanner {
  const Tables& tables;
  const Spectrum& spectrum;
  VectorGroups& groups;
  ShapePlan& plan;
  int32_t used_information;
  int symbol_count = 0;

  [[nodiscard]] int get_used_eighths() const { return (used_information >> kInformationShift) + 1; }

  ShapePlan::Symbol& add_symbol(int32_t information) {
    used_information += information;
    plan.used_eighths[symbol_count] = get_used_eighths();
    return plan.symbols[symbol_count++];
  }

  int code_angle(const Partition& partition, const AngleQuantizer& quantizer) {
    const int step = quantize_angle(tables, spectrum, partition, quantizer);
    const SplitAngle& angle = quantizer.angles[step];
    ShapePlan::Symbol& symbol =
        add_symbol(quantizer.information - tables.width_information[angle.interval_width]);
    symbol.total = &quantizer.triangular_total;
    symbol.value = angle.interval_low;
    symbol.width = angle.interval_width;
    symbol.raw_bit_count = 0;
    return step;
  }

  void code_vector(const Partition& partition, const Codebook& codebook) {
    if (codebook.pulse_count == 0) return;
    const CodebookFamily& family = *partition.level->family;
    ShapePlan::Symbol& symbol = add_symbol(codebook.information);
    symbol.total = &codebook.index_code.total;
    symbol.width = 1;
    symbol.raw_bit_count = codebook.index_code.raw_bit_count;
    symbol.first_bin = partition.first_bin;

    VectorGroup& group = groups[family.index];
    group.add_vector(&spectrum.bins[partition.first_bin], codebook.pulse_count, &symbol.value);
    if (group.size == kMaxLanes) [[unlikely]] {
      quantize_vectors(tables, family.dimension, group);
    }
  }
};

/// The Coder of a ShapeTraversal that writes symbols at once. It takes codewords from an inexact
/// plan where their codebook is unchanged, and searches for the others one at a time.
struct ShapeRewriter {
  const Tables& tables;
  const Spectrum& spectrum;
  std::span<const ShapePlan::Symbol> planned;
  RangeEncoder encoder;

  [[nodiscard]] int get_used_eighths() const { return encoder.get_used_eighths(); }

  int code_angle(const Partition& partition, const AngleQuantizer& quantizer) {
    const int step = quantize_angle(tables, spectrum, partition, quantizer);
    const SplitAngle& angle = quantizer.angles[step];
    encoder.write_symbol({angle.interval_low, angle.interval_width}, quantizer.triangular_total);
    return step;
  }

  void code_vector(const Partition& partition, const Codebook& codebook) {
    if (codebook.pulse_count == 0) return;
    const auto match = std::ranges::find_if(planned, [&](const ShapePlan::Symbol& symbol) {
      return symbol.total == &codebook.index_code.total && symbol.first_bin == partition.first_bin;
    });
    uint32_t index = 0;
    if (match != planned.end()) {
      index = match->value;
      planned = {match + 1, planned.end()};
    } else {
      VectorGroup group;
      group.add_vector(&spectrum.bins[partition.first_bin], codebook.pulse_count, &index);
      quantize_vectors(tables, partition.level->dimension, group);
    }
    const UniformCode& code = codebook.index_code;
    encoder.write_symbol({index >> code.raw_bit_count, 1}, code.total);
    encoder.write_raw_bits(index, code.raw_bit_count);
  }
};

/// Writes `plan`. Returns false if a coder position differed from the planned one.
bool replay_plan(const ShapePlan& plan, RangeEncoder& encoder) {
  const int symbol_count = plan.symbol_count;
  alignas(64) std::array<uint32_t, ShapePlan::kMaxSymbols> ranges;
  hn::StoreU(hn::Zero(kUints), kUints, &ranges[symbol_count]);
  for (int i = 0; i < symbol_count; ++i) {
    const ShapePlan::Symbol symbol = plan.symbols[i];
    encoder.write_symbol({symbol.value >> symbol.raw_bit_count, symbol.width}, *symbol.total);
    encoder.write_raw_bits(symbol.value, symbol.raw_bit_count);
    ranges[i] = encoder.get_range();
  }
  // One symbol deviates by far less than a bit, so the first difference shows modulo 8.
  for (int first = 0; first < symbol_count; first += kLanes) {
    const Ints top_bits = hn::BitCast(kInts, hn::ShiftRight<8>(hn::Load(kUints, &ranges[first])));
    const Ints float_bits = hn::BitCast(kInts, hn::ConvertTo(kFloats, top_bits));
    const Ints mantissa =
        hn::OrAnd(hn::Set(kInts, 0x8000), hn::ShiftRight<8>(float_bits), hn::Set(kInts, 0x7FFF));
    Ints eighths = hn::Load(kInts, &plan.used_eighths[first]);
    for (const uint32_t limit : kLogFractionLimits) {
      eighths = hn::Sub(eighths, hn::VecFromMask(kInts, hn::Gt(mantissa, hn::Set(kInts, limit))));
    }
    const auto differs = hn::Ne(hn::And(eighths, hn::Set(kInts, 7)), hn::Zero(kInts));
    if (!hn::AllFalse(
            kInts, hn::And(differs, hn::FirstN(kInts, std::min(symbol_count - first, kLanes))))) {
      return false;
    }
  }
  return true;
}

HWY_FLATTEN void build_plan(const Tables& tables, VectorGroups& groups, const Spectrum& spectrum,
                            const Allocation& allocation, const RangePosition& position,
                            ShapePlan& plan) {
  const float range_bits = 32 - std::log2(static_cast<float>(position.range));
  const int32_t information =
      ((position.shifted_bits + position.raw_bits) << (kInformationShift + 3)) +
      static_cast<int32_t>(range_bits * (8 << kInformationShift));
  // The plan's starting position must be exact, since replay_plan does not verify it.
  const int32_t upper_bound = position.get_used_eighths() << kInformationShift;
  ShapePlanner planner{
      tables, spectrum, groups, plan,
      std::clamp(information, upper_bound - (1 << kInformationShift), upper_bound - 1)};
  traverse_long_block(tables, allocation, planner);
  plan.symbol_count = planner.symbol_count;
}

HWY_FLATTEN void write_plan(const Tables& tables, const Spectrum& spectrum,
                            const Allocation& allocation, const ShapePlan& plan,
                            RangeEncoder& encoder) {
  const auto symbols = std::span(plan.symbols).first(plan.symbol_count);
  if (RangeEncoder attempt = encoder; replay_plan(plan, attempt)) {
    encoder = attempt;
    return;
  }
  ShapeRewriter rewriter{tables, spectrum, symbols, encoder};
  traverse_long_block(tables, allocation, rewriter);
  encoder = rewriter.encoder;
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(build_plan);
void ShapeEncoder::plan_shapes(const Spectrum& spectrum, const Allocation& allocation,
                               const RangePosition& position, ShapePlan& plan) {
  HWY_DYNAMIC_DISPATCH(build_plan)(tables_, groups_, spectrum, allocation, position, plan);
}

void ShapeEncoder::finish_searches() {
  for (int i = 0; i < kDimensionCount; ++i) {
    if (groups_[i].size > 0) quantize_vectors(tables_, tables_.families[i].dimension, groups_[i]);
  }
}

HWY_EXPORT(write_plan);
void ShapeEncoder::write_shapes(const Spectrum& spectrum, const Allocation& allocation,
                                const ShapePlan& plan, RangeEncoder& encoder) const {
  HWY_DYNAMIC_DISPATCH(write_plan)(tables_, spectrum, allocation, plan, encoder);
}

}  // namespace cuckoo::celt
#endif
