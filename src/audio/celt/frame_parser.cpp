#include "audio/celt/frame_parser.h"

#include <cmath>

#include "audio/celt/vector_math.h"
#include "base/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "audio/celt/frame_parser.cpp"
#include <hwy/foreach_target.h>

#include "audio/celt/pvq_decoder-inl.h"
#include "audio/celt/range_decoder-inl.h"
#include "audio/celt/shape_traversal-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

/// Reads how many time blocks each band is coded as (section 4.3.4.5).
void read_block_counts(RangeDecoders& decoders, LaneMask has_short_blocks,
                       PerBand<IntLanes>& block_counts) {
  IntLanes log_probability = has_short_blocks ? 2 : broadcast_int(4);
  const LaneMask is_select_reserved = decoders.get_remaining_bits() > log_probability;
  PerBand<LaneMask> flags;
  LaneMask flag{};
  LaneMask has_any_flag{};
  for (LaneMask& band_flag : flags) {
    const LaneMask fits =
        decoders.get_remaining_bits() >= log_probability + (is_select_reserved & 1);
    band_flag = flag ^= decoders.read_flag(log_probability, fits);
    has_any_flag |= flag;
    log_probability = has_short_blocks ? 4 : broadcast_int(5);
  }
  // tf_select is coded only if it makes a difference.
  const LaneMask select =
      decoders.read_flag(broadcast_int(1), is_select_reserved & (has_short_blocks | has_any_flag));
  alignas(64) static constexpr std::array<uint32_t, kMaxLanes> kBlockCounts = {1, 4, 1, 8,
                                                                               1, 8, 4, 16};
  for (int band = 0; band < kBandCount; ++band) {
    const IntLanes index = (has_short_blocks & 4) | (select & 2) | (flags[band] & 1);
    block_counts[band] =
        get_min(look_up_entries<8>(kBlockCounts.data(), index), get_band_width(band));
  }
}

IntLanes read_spread_factors(RangeDecoders& decoders) {
  const IntLanes symbol =
      decoders.read_symbol(kSpreadDistribution, decoders.get_remaining_bits() >= 4, 2);
  return (20 - 5 * symbol) & (symbol > 0);
}

/// Reads the boosts and the trim.
void read_allocation_parameters(RangeDecoders& decoders, AllocationParameters& parameters) {
  IntLanes limit_eighths = decoders.get_total_eighths();
  IntLanes first_log_probability = broadcast_int(kInitialBoostLogProbability);
  for (int band = 0; band < kBandCount; ++band) {
    IntLanes boost{};
    IntLanes log_probability = first_log_probability;
    for (LaneMask active = kAllLanes; is_any_set(active); log_probability = broadcast_int(1)) {
      // As a branch, this rare case is not in the dependency chain of the flags.
      const LaneMask is_limited =
          (decoders.get_used_eighths() + 8 * log_probability >= limit_eighths - boost) |
          (boost >= kCapEighths[band]);
      if (is_any_set(is_limited)) [[unlikely]]
        active &= ~is_limited;
      active = decoders.read_flag(log_probability, active);
      boost += active & get_boost_step_eighths(band);
    }
    parameters.boost_eighths[band] = boost;
    limit_eighths -= boost;
    first_log_probability = get_max(first_log_probability - ((boost > 0) & 1), 2);
  }
  parameters.trim = decoders.read_symbol(
      kTrimDistribution, decoders.get_used_eighths() + 48 <= limit_eighths, kDefaultTrim);
  parameters.total_eighths = decoders.get_total_eighths() - decoders.get_used_eighths() - 1;
}

struct KeepFlagReader {
  RangeDecoders& decoders;

  LaneMask operator()(int, IntLanes, LaneMask active) const {
    return decoders.read_flag(broadcast_int(1), active);
  }
};

using CodewordQueues = VectorQueues<4, CodewordDecoder>;

/// The codewords of one leaf of a traversal.
struct CodewordRound {
  /// See GroupDecoder. A lane without a partition has a layout of 0.
  CodewordQueues::Fields fields;
  /// The factor of the norms, which is known only after the traversal.
  const FloatLanes* band_norm;
};

/// The Coder of a ShapeTraversal that reads the symbols.
struct ShapeReader {
  static constexpr bool kIsDecoder = true;

  RangeDecoders& decoders;
  CodewordRound*& next_round;
  IntLanes spread_factors;
  IntLanes frame_keys;
  const PerBand<FloatLanes>& band_norms;
  /// At least this many bits of the decoders' input are loaded.
  int loaded_bit_count = 0;
  /// Of the current symbol.
  DividedRange division{};
  IntLanes value{};

  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const { return decoders.get_used_eighths(); }

  HWY_INLINE void reserve_input(int bit_count) {
    if (loaded_bit_count < bit_count) {
      decoders.load_input();
      loaded_bit_count = kMaxBufferedBits;
    }
    loaded_bit_count -= bit_count;
  }

  /// A split in time has a uniform distribution. Its 257 finest values need one raw bit.
  static HWY_INLINE LaneMask needs_raw_bit(const Partition& partition, const SplitSymbol& split) {
    return (partition.block_count > 1) & (split.step_count == 256);
  }

  HWY_INLINE void start_angle(const TreeNode&, const Partition& partition, SplitSymbol& split) {
    const IntLanes uniform_total = split.step_count + 1 - (needs_raw_bit(partition, split) & 128);
    division = decoders.get_positions().divide_range(
        partition.block_count > 1 ? uniform_total : get_triangular_total(split.step_count));
  }

  HWY_INLINE void select_angle(const Partition& partition, SplitSymbol& split) {
    value = decoders.peek_symbol(division);
    split.step = partition.block_count > 1 ? value : find_triangular_step(value, split.step_count);
  }

  HWY_INLINE void finish_angle(const Partition& partition, SplitSymbol& split) {
    reserve_input(kMaxAngleBits);
    const LaneMask is_split_in_time = partition.block_count > 1;
    const SymbolInterval interval = get_triangular_interval(split.step, split.step_count);
    decoders.consume_symbol(
        {is_split_in_time ? value : interval.low, is_split_in_time ? 1 : interval.width}, division,
        split.active);
    if (const LaneMask has_raw_bit = split.active & needs_raw_bit(partition, split);
        is_any_set(has_raw_bit)) {
      decoders.load_raw_bits();
      const IntLanes bit_count = has_raw_bit & 1;
      split.step =
          get_min(split.step << bit_count | decoders.read_raw_bits(bit_count), split.step_count);
    }
  }

  static HWY_INLINE SplitAngle get_split_angle(const SplitSymbol& split) {
    return dequantize_angle(split.step, split.step_count);
  }

  HWY_INLINE void start_vector(int, const Partition&, Codebook codebook) {
    division = decoders.get_positions().divide_range(codebook.get_symbol_count());
  }

  HWY_INLINE void code_vector(Codebook codebook) {
    value = decoders.peek_symbol(division);
    reserve_input(kMaxCodewordBits);
    decoders.consume_value(value, division, codebook.get_pulse_count() > 0);
  }

  HWY_INLINE void finish_vector(int slot, const Partition& partition, Codebook codebook) {
    const IntLanes raw_bit_count = codebook.get_raw_bit_count();
    decoders.load_raw_bits();
    const IntLanes indices =
        as_ints(as_uints(value) << as_uints(raw_bit_count)) | decoders.read_raw_bits(raw_bit_count);
    *next_round++ = {
        {partition.key + codebook.get_pulse_count() + frame_keys, indices,
         (partition.block_count | spread_factors << 8) & partition.active, as_ints(partition.gain)},
        &band_norms[static_cast<unsigned>(slot) / kSlotsPerBand]};
  }
};

/// Parses up to kLanes frames.
class LaneParser {
 public:
  /// Reads everything before the shapes. first_frame_index is the index of the first job in
  /// `batch`.
  HWY_NOINLINE LaneParser(std::span<ParseJob> batch, const BatchBins<float>& bins,
                          size_t first_frame_index)
      : jobs_(batch.subspan(first_frame_index,
                            std::min<size_t>(kLanes, batch.size() - first_frame_index))) {
    for (size_t lane = 0; lane < jobs_.size(); ++lane)
      frame_keys_[lane] = bins.get_frame_key(*jobs_[lane].spectrum);
    const LaneMask has_short_blocks = load_frames();
    decoders_.load_input();
    read_block_counts(decoders_, has_short_blocks, block_counts_);
    spread_factors_ = read_spread_factors(decoders_);
    AllocationParameters parameters;
    read_allocation_parameters(decoders_, parameters);
    anti_collapse_bits_ = has_short_blocks & (parameters.total_eighths >= 40) & 1;
    parameters.total_eighths -= 8 * anti_collapse_bits_;
    compute_allocation(parameters, KeepFlagReader{decoders_}, allocation_);
    for (int band = 0; band < kBandCount; ++band) {
      if (band % kBandsPerRawWord == 0) decoders_.load_raw_bits();
      fine_energies_[band] = decoders_.read_raw_bits(allocation_.fine_bits[band]);
    }
  }

  /// The traversal appends its rounds at next_round.
  HWY_INLINE ShapeTraversal<ShapeReader> start_shapes(CodewordRound*& next_round) {
    return {allocation_,
            &block_counts_,
            decoders_.get_total_eighths() - 8 * anti_collapse_bits_,
            {decoders_, next_round, spread_factors_, frame_keys_, band_norms_},
            get_lane_indices() < static_cast<int>(jobs_.size())};
  }

  /// Reads the leftover bits, and writes each job's energies and results.
  HWY_NOINLINE void store_results() {
    decoders_.load_raw_bits();
    decoders_.read_raw_bits(anti_collapse_bits_);
    const LeftoverBits leftover = assign_leftover_bits(allocation_, decoders_.get_remaining_bits());
    const IntLanes leftover_word = decoders_.read_raw_bits(leftover.count);
    PerBand<FloatLanes> energies;
    load_bands([&](int lane) { return &get_job(lane).frame->coarse_energies; }, energies);
    LaneMask has_blocks{};
    for (int band = 0; band < kBandCount; ++band) {
      const IntLanes extra_bits = (leftover.indices[band] < leftover.count) & 1;
      const IntLanes level =
          fine_energies_[band] << extra_bits | (leftover_word >> leftover.indices[band] & 1);
      // 2 to the power of minus the level's bit count.
      const FloatLanes step = as_floats((127 - allocation_.fine_bits[band] - extra_bits) << 23);
      energies[band] += (to_floats(level) + 0.5F) * step - 0.5F;
      band_norms_[band] = compute_band_norm(energies[band] + kEnergyOffset[band]);
      has_blocks |= block_counts_[band] > 1;
    }
    store_bands(energies, std::ssize(jobs_), [&](int lane) { return jobs_[lane].energies; });
    store_bands(band_norms_, std::ssize(jobs_), [&](int lane) { return &jobs_[lane].band_norms; });
    for (size_t lane = 0; lane < jobs_.size(); ++lane) {
      ParseJob& job = jobs_[lane];
      job.layout.has_short_blocks = job.frame->has_short_blocks;
      job.layout.has_changes = job.layout.has_short_blocks || has_blocks[lane];
      for (int band = 0; job.layout.has_changes && band < kBandCount; ++band)
        job.layout.block_counts[band] = block_counts_[band][lane];
      job.coded_band_count = allocation_.coded_band_count[lane];
      job.final_range = decoders_.get_positions().range[lane];
    }
  }

 private:
  /// Spare lanes repeat the last frame.
  [[nodiscard]] ParseJob& get_job(size_t lane) const {
    return jobs_[std::min(lane, jobs_.size() - 1)];
  }

  /// Returns which frames have short blocks.
  LaneMask load_frames() {
    LaneMask has_short_blocks{};
    for (int lane = 0; lane < kLanes; ++lane) {
      const OpenedFrame& frame = *get_job(lane).frame;
      decoders_.load_frame(lane, frame);
      has_short_blocks[lane] = frame.has_short_blocks ? -1 : 0;
    }
    return has_short_blocks;
  }

  std::span<ParseJob> jobs_;
  IntLanes frame_keys_{};
  IntLanes spread_factors_;
  IntLanes anti_collapse_bits_;
  PerBand<IntLanes> block_counts_;
  PerBand<IntLanes> fine_energies_;
  PerBand<FloatLanes> band_norms_;
  Allocation allocation_;
  RangeDecoders decoders_;
};

class BatchParser {
 public:
  BatchParser(std::span<ParseJob> jobs, uint32_t& noise_seed)
      : jobs_(jobs), noise_seed_(noise_seed) {}

  void parse_batch() {
    size_t first = 0;
    for (; first + kLanes < jobs_.size(); first += 2 * kLanes) parse_vectors<0, 1>(first);
    if (first < jobs_.size()) parse_vectors<0>(first);
    queues_.finish_batch();
    for (const ParseJob& job : jobs_) {
      for (int band = job.coded_band_count; band < kBandCount; ++band)
        fill_noise(&job.spectrum->bins[kBandStart[band]], get_band_width(band),
                   job.band_norms[band]);
    }
  }

 private:
  /// More rounds than these are decoded before the next traversal.
  static constexpr int kQueuedRoundCount = 400;

  /// Parses one vector of frames for each of kIndices.
  template <int... kIndices>
  HWY_NOINLINE void parse_vectors(size_t first_frame_index) {
    if (rounds_end_ - rounds_ > kQueuedRoundCount) {
      queues_.finish_batch();
      rounds_end_ = rounds_;
    }
    LaneParser parsers[] = {LaneParser(jobs_, bins_, first_frame_index + kIndices * kLanes)...};
    CodewordRound* next_round = rounds_end_;
    ShapeTraversal<ShapeReader>::code_bands(tables_, parsers[kIndices].start_shapes(next_round)...);
    for (LaneParser& parser : parsers) parser.store_results();
    for (CodewordRound& round : std::span(rounds_end_, next_round)) {
      auto& [keys, indices, layouts, norms] = round.fields;
      norms = as_ints(as_floats(norms) * *round.band_norm);
      queues_.add_vectors(round.fields);
      const LaneMask is_empty = (layouts != 0) & (VectorKey<IntLanes>{keys}.get_pulse_count() == 0);
      if (is_any_set(is_empty)) [[unlikely]]
        fill_empty_vectors(round, is_empty);
    }
    rounds_end_ = next_round;
  }

  HWY_NOINLINE void fill_empty_vectors(const CodewordRound& round, LaneMask is_empty) {
    const auto& [keys, indices, layouts, norms] = round.fields;
    for (unsigned lanes = combine_bits(is_empty & 1 << get_lane_indices()); lanes != 0;
         lanes &= lanes - 1) {
      const int lane = std::countr_zero(lanes);
      const VectorKey<int> key{keys[lane]};
      fill_noise(bins_.base + key.get_first_bin(), tables_.dimensions[key.get_dimension_index()],
                 as_floats(norms)[lane]);
    }
  }

  void fill_noise(float* bins, int bin_count, float norm) {
    noise_seed_ = noise_seed_ * 747796405U + 2891336453U;
    scale_samples(std::span(tables_.noise).subspan(noise_seed_ >> 22, bin_count),
                  norm / std::sqrt(static_cast<float>(bin_count)), bins);
  }

  const Tables& tables_ = get_tables();
  std::span<ParseJob> jobs_;
  uint32_t& noise_seed_;
  CodewordRound* rounds_end_ = rounds_;
  const BatchBins<float> bins_{jobs_};
  CodewordQueues queues_{tables_, {tables_, bins_.base}};
  CodewordRound rounds_[kQueuedRoundCount + 2 * kMaxLeafCount];
};

void parse_frames(std::span<ParseJob> jobs, uint32_t& noise_seed) {
  if (jobs.empty()) return;
  // Between two calls, a mixer's other work evicts the tables that the serial loops depend on.
  prefetch_object(get_tables().nearest_codebooks);
  BatchParser(jobs, noise_seed).parse_batch();
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(parse_frames);
void parse_frames(std::span<ParseJob> jobs, uint32_t& noise_seed) {
  HWY_DYNAMIC_DISPATCH(parse_frames)(jobs, noise_seed);
}

}  // namespace cuckoo::celt
#endif
