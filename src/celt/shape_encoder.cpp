#include "celt/shape_encoder.h"

#include <cmath>

#include "celt/shape_traversal.h"
#include "celt/vector_math.h"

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

int quantize_angle(const Spectrum& spectrum, const Partition& partition,
                   const AngleQuantizer& quantizer) {
  const float angle =
      measure_split_angle(&spectrum.bins[partition.first_bin], partition.level->dimension >> 1);
  return (static_cast<int>(angle * static_cast<float>(2 * quantizer.step_count)) + 1) >> 1;
}

/// The Coder of a ShapeTraversal that sums the symbols' information instead of coding them.
struct ShapePlanner {
  const Tables& tables;
  const Spectrum& spectrum;
  VectorGroups& groups;
  ShapePlan::Symbol* next_symbol;
  int32_t used_information;

  [[nodiscard]] int get_used_eighths() const { return (used_information >> kInformationShift) + 1; }

  int code_angle(const Partition& partition, const AngleQuantizer& quantizer) {
    const int step = quantize_angle(spectrum, partition, quantizer);
    const SymbolInterval interval = quantizer.get_triangular_interval(step);
    used_information += quantizer.angles[step].information;
    ShapePlan::Symbol& symbol = *next_symbol++;
    symbol.value = interval.low;
    symbol.width = interval.width;
    symbol.total = interval.total;
    symbol.raw_bit_count = symbol.pulse_count = 0;
    symbol.used_eighths = get_used_eighths();
    return step;
  }

  void code_vector(const Partition& partition, const Codebook& codebook) {
    if (codebook.pulse_count == 0) return;
    const CodebookFamily& family = *partition.level->family;
    used_information += codebook.information;
    ShapePlan::Symbol& symbol = *next_symbol++;
    symbol.width = 1;
    symbol.total = codebook.index_code.symbol_count;
    symbol.raw_bit_count = codebook.index_code.raw_bit_count;
    symbol.pulse_count = codebook.pulse_count;
    symbol.first_bin = partition.first_bin;
    symbol.dimension = family.dimension;
    symbol.used_eighths = get_used_eighths();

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
    const int step = quantize_angle(spectrum, partition, quantizer);
    encoder.write_symbol(quantizer.get_triangular_interval(step));
    return step;
  }

  void code_vector(const Partition& partition, const Codebook& codebook) {
    if (codebook.pulse_count == 0) return;
    const auto match = std::ranges::find_if(planned, [&](const ShapePlan::Symbol& symbol) {
      return symbol.pulse_count == codebook.pulse_count &&
             symbol.first_bin == partition.first_bin &&
             symbol.dimension == partition.level->dimension;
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
    encoder.write_symbol({index >> code.raw_bit_count, 1, code.symbol_count});
    encoder.write_raw_bits(index, code.raw_bit_count);
  }
};

/// Returns false, with part of the plan written, at the first position that differs from it.
bool replay_symbols(std::span<const ShapePlan::Symbol> symbols, RangeEncoder& encoder) {
  for (const ShapePlan::Symbol& symbol : symbols) {
    encoder.write_symbol({symbol.value >> symbol.raw_bit_count, symbol.width, symbol.total});
    encoder.write_raw_bits(symbol.value, symbol.raw_bit_count);
    if (encoder.get_used_eighths() != symbol.used_eighths) return false;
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
  // The plan's starting position must be exact, since replay_symbols does not verify it.
  const int32_t upper_bound = position.get_used_eighths() << kInformationShift;
  ShapePlanner planner{
      tables, spectrum, groups, plan.symbols.data(),
      std::clamp(information, upper_bound - (1 << kInformationShift), upper_bound - 1)};
  traverse_long_block(tables, allocation, planner);
  plan.symbol_count = static_cast<int>(planner.next_symbol - plan.symbols.data());
}

HWY_FLATTEN void write_plan(const Tables& tables, const Spectrum& spectrum,
                            const Allocation& allocation, const ShapePlan& plan,
                            RangeEncoder& encoder) {
  const auto symbols = std::span(plan.symbols).first(plan.symbol_count);
  if (RangeEncoder attempt = encoder; replay_symbols(symbols, attempt)) {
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
