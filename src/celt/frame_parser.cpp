#include "celt/frame_parser.h"

#include <cmath>

#include "celt/vector_math.h"
#include "common/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "celt/frame_parser.cpp"
#include <hwy/foreach_target.h>

#include "celt/pvq_decoder-inl.h"
#include "celt/range_decoder-inl.h"
#include "celt/shape_traversal-inl.h"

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
    block_counts[band] = get_min(look_up_entries(kBlockCounts, index), get_band_width(band));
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
      active &= (decoders.get_used_eighths() + 8 * log_probability < limit_eighths - boost) &
                (boost < kCapEighths[band]);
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

/// The codewords of one round of a traversal.
struct CodewordRound {
  CodewordQueues::Fields fields;
  LaneMask needs_noise;
};

/// The Coder of a ShapeTraversal that reads the symbols.
struct ShapeReader {
  RangeDecoders& decoders;
  CodewordRound* next_round;
  IntLanes spread_factors;
  IntLanes frame_keys;

  [[nodiscard]] HWY_INLINE IntLanes get_used_eighths() const { return decoders.get_used_eighths(); }

  HWY_INLINE IntLanes code_angle(IntLanes, IntLanes step_count, LaneMask is_split_in_time,
                                 LaneMask active) {
    decoders.load_input();  // An angle shifts by up to 16 bits, and the round's codeword by 8.
    // A split in time has a uniform distribution. Its 257 finest values need one raw bit.
    const LaneMask has_raw_bit = active & is_split_in_time & (step_count == 256);
    const IntLanes uniform_total = has_raw_bit ? 129 : step_count + 1;
    const IntLanes value =
        decoders.peek_symbol(is_split_in_time ? uniform_total : get_triangular_total(step_count));
    const IntLanes step = is_split_in_time ? value : find_triangular_step(value, step_count);
    const SymbolInterval interval = get_triangular_interval(step, step_count);
    decoders.consume_symbol(
        {is_split_in_time ? value : interval.low, is_split_in_time ? 1 : interval.width}, active);
    if (!is_any_set(has_raw_bit)) return step;
    return get_min(step << (has_raw_bit & 1) | decoders.read_raw_bits(has_raw_bit & 1), step_count);
  }

  HWY_INLINE void code_vector(const CodedVector& vector, LaneMask active) {
    const IntLanes pulse_count = vector.codebook.get_pulse_count();
    const IntLanes raw_bit_count = vector.codebook.get_raw_bit_count() & active;
    const IntLanes symbol = decoders.peek_symbol(vector.codebook.get_symbol_count());
    decoders.consume_symbol({symbol, broadcast_int(1)}, active & (pulse_count > 0));
    const IntLanes indices = as_ints(as_uints(symbol) << as_uints(raw_bit_count)) |
                             decoders.read_raw_bits(raw_bit_count);
    *next_round++ = {{(vector.key | frame_keys) & active, indices,
                      vector.block_count | spread_factors << 8, as_ints(vector.gain)},
                     active & (pulse_count == 0)};
  }
};

class BatchParser {
 public:
  BatchParser(const ParseJob* batch, uint32_t& noise_seed)
      : batch_(batch), noise_seed_(noise_seed) {}

  /// Parses up to kLanes frames. Their spectra are complete after finish_batch().
  void parse_lanes(std::span<ParseJob> jobs) {
    RangeDecoders decoders;
    const LaneMask has_short_blocks = load_frames(jobs, decoders);
    read_block_counts(decoders, has_short_blocks, block_counts_);
    const IntLanes spread_factors = read_spread_factors(decoders);
    AllocationParameters parameters;
    read_allocation_parameters(decoders, parameters);
    const IntLanes anti_collapse_bits = has_short_blocks & (parameters.total_eighths >= 40) & 1;
    parameters.total_eighths -= 8 * anti_collapse_bits;
    compute_allocation(parameters, KeepFlagReader{decoders}, allocation_);
    for (int band = 0; band < kBandCount; ++band)
      fine_energies_[band] = decoders.read_raw_bits(allocation_.fine_bits[band]);
    read_shapes(jobs, spread_factors, decoders.get_total_eighths() - 8 * anti_collapse_bits,
                decoders);
    decoders.read_raw_bits(anti_collapse_bits);
    store_results(jobs, decoders);
  }

  void finish_batch() {
    queues_.finish_batch();
    next_round_ = rounds_;
  }

 private:
  /// More rounds than these are decoded before the next traversal.
  static constexpr int kQueuedRoundCount = 200;

  /// Returns which frames have short blocks. Spare lanes repeat the last frame.
  static LaneMask load_frames(std::span<const ParseJob> jobs, RangeDecoders& decoders) {
    LaneMask has_short_blocks{};
    for (int lane = 0; lane < kLanes; ++lane) {
      const OpenedFrame& frame = *jobs[std::min<size_t>(lane, jobs.size() - 1)].frame;
      decoders.load_frame(lane, frame);
      has_short_blocks[lane] = frame.has_short_blocks ? -1 : 0;
    }
    return has_short_blocks;
  }

  HWY_NOINLINE void read_shapes(std::span<const ParseJob> jobs, IntLanes spread_factors,
                                IntLanes total_eighths, RangeDecoders& HWY_RESTRICT decoders) {
    if (next_round_ - rounds_ > kQueuedRoundCount) finish_batch();
    const IntLanes frame_indices = get_lane_indices() + static_cast<int>(jobs.data() - batch_);
    ShapeReader reader{decoders, next_round_, spread_factors,
                       VectorKey<IntLanes>::pack_frame_index(frame_indices)};
    ShapeTraversal(tables_, allocation_, &block_counts_, total_eighths, reader)
        .code_bands(get_lane_indices() < static_cast<int>(jobs.size()));
    queue_codewords(jobs, {next_round_, reader.next_round});
    next_round_ = reader.next_round;
  }

  HWY_NOINLINE void queue_codewords(std::span<const ParseJob> jobs,
                                    std::span<const CodewordRound> rounds) {
    for (const CodewordRound& round : rounds) {
      queues_.add_vectors(round.fields);
      if (is_any_set(round.needs_noise)) [[unlikely]]
        fill_empty_vectors(jobs, round);
    }
    for (size_t lane = 0; lane < jobs.size(); ++lane) {
      for (int band = allocation_.coded_band_count[lane]; band < kBandCount; ++band)
        fill_noise(&jobs[lane].spectrum->bins[kBandStart[band]], get_band_width(band), 1);
    }
  }

  void fill_empty_vectors(std::span<const ParseJob> jobs, const CodewordRound& round) {
    const auto& [keys, indices, layouts, norms] = round.fields;
    for (size_t lane = 0; lane < jobs.size(); ++lane) {
      if (!round.needs_noise[lane]) continue;
      const VectorKey<int> key{keys[lane]};
      fill_noise(&jobs[lane].spectrum->bins[key.get_first_bin()],
                 tables_.dimensions[key.get_dimension_index()], as_floats(norms)[lane]);
    }
  }

  void fill_noise(float* bins, int bin_count, float norm) {
    noise_seed_ = noise_seed_ * 747796405U + 2891336453U;
    scale_samples(std::span(tables_.noise).subspan(noise_seed_ >> 22, bin_count),
                  norm / std::sqrt(static_cast<float>(bin_count)), bins);
  }

  /// Reads the leftover bits, and writes each job's energies and results.
  void store_results(std::span<ParseJob> jobs, RangeDecoders& decoders) const {
    const LeftoverBits leftover = assign_leftover_bits(allocation_, decoders.get_remaining_bits());
    const IntLanes leftover_word = decoders.read_raw_bits(leftover.count);
    PerBand<FloatLanes> corrections;
    LaneMask has_blocks{};
    for (int band = 0; band < kBandCount; ++band) {
      const IntLanes extra_bits = (leftover.indices[band] < leftover.count) & 1;
      const IntLanes level =
          fine_energies_[band] << extra_bits | (leftover_word >> leftover.indices[band] & 1);
      corrections[band] =
          (to_floats(level) + 0.5F) / to_floats(1 << (allocation_.fine_bits[band] + extra_bits)) -
          0.5F;
      has_blocks |= block_counts_[band] > 1;
    }
    for (size_t lane = 0; lane < jobs.size(); ++lane) {
      ParseJob& job = jobs[lane];
      const OpenedFrame& frame = *job.frame;
      PerBand<float>& energies = *job.energies;
      for (int band = 0; band < kBandCount; ++band) {
        energies[band] = frame.coarse_energies[band] + corrections[band][lane];
        job.layout.block_counts[band] = block_counts_[band][lane];
      }
      job.layout.has_short_blocks = frame.has_short_blocks;
      job.layout.has_changes = frame.has_short_blocks || has_blocks[lane];
      job.final_range = decoders.get_ranges()[lane];
    }
  }

  const Tables& tables_ = get_tables();
  const ParseJob* batch_;
  uint32_t& noise_seed_;
  CodewordRound* next_round_ = rounds_;
  CodewordQueues queues_{tables_, {tables_, batch_}};
  // Of the frames that are being parsed.
  PerBand<IntLanes> block_counts_;
  PerBand<IntLanes> fine_energies_;
  Allocation allocation_;
  CodewordRound rounds_[kQueuedRoundCount + kMaxTraversalRounds];
};

void parse_frames(std::span<ParseJob> jobs, uint32_t& noise_seed) {
  if (jobs.empty()) return;
  // Between two calls, a mixer's other work evicts the tables that the serial loops depend on.
  prefetch_object(get_tables().nearest_codebooks);
  for (const Tables::CountRow& row : get_tables().positive_counts) prefetch_object(row[0]);
  BatchParser parser(jobs.data(), noise_seed);
  for (size_t first = 0; first < jobs.size(); first += kLanes) {
    parser.parse_lanes(jobs.subspan(first, std::min<size_t>(kLanes, jobs.size() - first)));
  }
  parser.finish_batch();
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
