#include "audio/celt/frame_encoder.h"

#include <new>
#include <utility>

#include "audio/celt/frame_header.h"
#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "audio/celt/frame_encoder.cpp"
#include <hwy/foreach_target.h>

// These must follow foreach_target.h.
#include <hwy/contrib/math/math-inl.h>

#include "audio/celt/allocation_policy-inl.h"
#include "audio/celt/shape_encoder-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

constexpr int kFractionBits = kMaxFineBits + 1;

/// Fills the tree of the band of kWidth `squares`.
template <int kWidth, int kDepth>
HWY_NOINLINE void sum_partitions(const FloatLanes* HWY_RESTRICT squares, PowerTree& tree) {
  constexpr int kLeafCount = 1 << kDepth;
  constexpr int kLeafWidth = kWidth / kLeafCount;
#pragma GCC unroll 2
  for (int leaf = 0; leaf < kLeafCount; ++leaf, squares += kLeafWidth) {
    FloatLanes sum = squares[0] + 1e-30F;
    for (int i = 1; i < kLeafWidth; ++i) sum += squares[i];
    tree[kLeafCount + leaf] = sum;
  }
#pragma GCC unroll 16
  for (int node = kLeafCount - 1; node > 0; --node)
    tree[node] = tree[2 * node] + tree[2 * node + 1];
}

template <size_t... kBands>
constexpr auto list_partition_summers(std::index_sequence<kBands...>) {
  return std::array{&sum_partitions<get_band_width(kBands), get_max_split_depth(kBands)>...};
}

HWY_NOINLINE void analyze_spectra(const float* const* lane_bins, const FloatLanes& gains,
                                  AnalyzedSpectra& spectra) {
  static constexpr auto kSummers = list_partition_summers(std::make_index_sequence<kBandCount>());
  int transposed_count = 0;
  FloatLanes squares[kMaxBandWidth];
  for (int band = 0; band < kBandCount; ++band) {
    const int first_bin = kBandStart[band] / kLanes * kLanes;
    for (; transposed_count < kBandStart[band + 1]; transposed_count += kLanes) {
      Floats rows[kLanes];
      for (int lane = 0; lane < kLanes; ++lane)
        rows[lane] = hn::Load(kFloats, lane_bins[lane] + transposed_count);
      transpose_square(rows);
      for (int i = 0; i < kLanes; ++i)
        squares[transposed_count - first_bin + i] = as_floats(as_ints(hn::Mul(rows[i], rows[i])));
    }
    kSummers[band](&squares[kBandStart[band] - first_bin], spectra.power_trees[band]);
  }
  // In their own loop, the logarithms run in each other's latency.
  for (int band = 0; band < kBandCount; ++band) {
    const FloatLanes sum = 1e-30F + gains * gains * spectra.power_trees[band][1];
    spectra.powers[band] = sum;
    const Floats log_sum = hn::Log2(kFloats, __builtin_bit_cast(Floats, sum));
    spectra.energies[band] = as_floats(as_ints(log_sum)) / 2 - kEnergyOffset[band];
  }
}

struct KeepFlagWriter {
  RangeEncoders& encoders;

  LaneMask operator()(int band, IntLanes eighths, LaneMask active) const {
    const LaneMask is_kept = eighths > get_max_skipped_eighths(band);
    encoders.write_flag(is_kept, broadcast_int(1), active);
    return is_kept;
  }
};

/// Encodes up to kLanes frames, in two steps with the batch's codeword searches between them.
class LaneEncoder {
 public:
  /// first_frame_index is the index of `jobs` in the batch.
  LaneEncoder(const PlanSearcher& searcher, std::span<FrameEncoder::Job> jobs,
              int first_frame_index)
      : tables_(searcher.tables),
        searcher_(searcher),
        jobs_(jobs),
        plan_(searcher.plans[first_frame_index / kLanes]) {
    FloatLanes gains{};
    const float* lane_bins[kLanes];
    for (int lane = 0; lane < kLanes; ++lane) {
      const FrameEncoder::Job& job = get_job(lane);
      gains[lane] = job.gain;
      lane_bins[lane] = job.spectrum->bins.data();
      spectra_.frame_keys[lane] = searcher.bins.get_frame_key(*job.spectrum);
    }
    analyze_spectra(lane_bins, gains, spectra_);
    update_mean_powers();
    plan_.clear();
  }

  template <typename... Encoders>
  static HWY_NOINLINE void plan_frames(const Tables& tables, SearchQueues& queues,
                                       Encoders&... encoders) {
    (encoders.write_side_information(), ...);
    ShapeTraversal<ShapePlanner>::code_bands(
        tables, encoders.start_shapes(ShapePlanner{encoders.spectra_, encoders.plan_,
                                                   encoders.searcher_.plans,
                                                   encoders.encoders_.get_positions()})...);
    for (const ShapePlan* plan : {&encoders.plan_...}) {
      for (int i = 1; i < plan->round_count; ++i) queues.add_vectors(plan->rounds[i].fields);
    }
  }

  template <typename... Encoders>
  static HWY_NOINLINE void write_frames(const Tables& tables, Encoders&... encoders) {
    ShapeTraversal<ShapeWriter>::code_bands(
        tables, encoders.start_shapes(ShapeWriter{encoders.searcher_, encoders.spectra_,
                                                  encoders.plan_, encoders.encoders_})...);
    (encoders.finish_frames(), ...);
  }

 private:
  HWY_NOINLINE void finish_frames() {
    encoders_.store_output();
    const LeftoverBits leftover = assign_leftover_bits(allocation_, encoders_.get_remaining_bits());
    IntLanes leftover_word{};
    for (int band = 0; band < kBandCount; ++band) {
      const IntLanes bit =
          energy_fractions_[band] >> (kMaxFineBits - allocation_.fine_bits[band]) & 1;
      leftover_word |= bit << leftover.indices[band];
    }
    encoders_.write_raw_bits(leftover_word, leftover.count);
    store_packets();
  }

  /// Spare lanes repeat the last frame.
  [[nodiscard]] FrameEncoder::Job& get_job(size_t lane) const {
    return jobs_[std::min(lane, jobs_.size() - 1)];
  }
  [[nodiscard]] LaneMask get_used_lanes() const {
    return get_lane_indices() < static_cast<int>(jobs_.size());
  }

  HWY_NOINLINE void write_side_information() {
    encoders_.write_flag(kZeroLanes, broadcast_int(15));  // Silence.
    encoders_.write_flag(kZeroLanes, broadcast_int(1));   // Post-filter.
    encoders_.write_flag(kZeroLanes, broadcast_int(3));   // Short blocks.
    encoders_.write_flag(kAllLanes, broadcast_int(3));    // Intra.
    write_coarse_energies();
    const LaneMask is_shortened = shorten_frames();
    // No band changes its time-frequency resolution, and there is no spreading.
    for (int band = 0; band < kBandCount; ++band)
      encoders_.write_flag(kZeroLanes, broadcast_int(band == 0 ? 4 : 5));
    encoders_.write_symbol(kZeroLanes, kSpreadDistribution);

    AllocationParameters parameters;
    AllocationChoice choice =
        choose_allocation(tables_, spectra_.powers, spectra_.energies, relative_powers_);
    for (IntLanes& step_count : choice.boost_step_counts) step_count &= ~is_shortened;
    write_boosts(choice.boost_step_counts, parameters.boost_eighths);
    parameters.trim = choice.trim;
    encoders_.write_symbol(parameters.trim, kTrimDistribution);
    parameters.total_eighths =
        kEncodedFrameEighths - encoders_.get_positions().get_used_eighths() - 1;
    compute_allocation(parameters, KeepFlagWriter{encoders_}, allocation_);
    write_fine_energies();
  }

  /// Limits each frame to its job's packet_size. Returns which are below the nominal size.
  LaneMask shorten_frames() {
    // With fewer bits left, a decoder would omit some of the side information (RFC 6716, 4.3).
    constexpr int kMinRemainingBits = 32;
    IntLanes unused_bytes{};
    for (int lane = 0; lane < kLanes; ++lane)
      unused_bytes[lane] = static_cast<int>(kNominalPayloadBytes - get_job(lane).packet_size);
    unused_bytes = get_min(unused_bytes, (encoders_.get_remaining_bits() - kMinRemainingBits) >> 3);
    encoders_.drop_last_bytes(unused_bytes);
    for (size_t lane = 0; lane < jobs_.size(); ++lane)
      jobs_[lane].packet_size = kNominalPayloadBytes - unused_bytes[lane];
    return unused_bytes > 0;
  }

  void write_fine_energies() {
    for (int first = 0; first < kBandCount; first += kBandsPerRawWord) {
      IntLanes word{};
      IntLanes word_bits{};
      for (int band = first; band < first + kBandsPerRawWord; ++band) {
        word |= energy_fractions_[band] >> (kFractionBits - allocation_.fine_bits[band])
                                               << word_bits;
        word_bits += allocation_.fine_bits[band];
      }
      encoders_.write_raw_bits(word, word_bits);
    }
  }

  void write_coarse_energies() {
    constexpr int kOne = 1 << 15;
    constexpr auto kResidualWeight = static_cast<int>(kIntraResidualWeight * kOne);
    // Inaudible bands are raised, because only residuals within +-16 are certain to have a code.
    FloatLanes floor = FloatLanes{} - 16;
    for (const FloatLanes& energy : spectra_.energies) floor = get_max(floor, energy - 14);
    IntLanes prediction{};
    for (int band = 0; band < kBandCount; ++band) {
      const FloatLanes reduced =
          spectra_.energies[band] - choose_energy_reduction(band, relative_powers_[band]);
      const IntLanes energy = to_ints(get_max(reduced, floor) * float{kOne});
      const IntLanes error =
          get_min(get_max(energy + kOne / 2 - prediction, -16 * kOne), 17 * kOne - 1);
      const IntLanes residual = error >> 15;
      energy_fractions_[band] = (error & (kOne - 1)) >> (15 - kFractionBits);
      prediction += kResidualWeight * residual;

      const IntLanes symbol = (2 * residual) ^ (residual >> 31);
      const IntLanes bounds = gather_words(&tables_.energy_distributions[band].rows[1], 2 * symbol);
      const IntLanes low = bounds & 0xFFFF;
      encoders_.write_symbol(
          {low, (bounds >> 16 & 0xFFFF) - low},
          encoders_.get_positions().divide_range_by_power_of_2(EnergyDistribution::kTotal),
          kAllLanes);
      encoders_.store_output();
    }
  }

  void update_mean_powers() {
    constexpr float kWeight = 1.0F / 80;
    FloatLanes means[std::tuple_size_v<decltype(MeanPowers::values)>];
    for (int first = 0; first <= kBandCount; first += kLanes) {
      for (int lane = 0; lane < kLanes; ++lane)
        means[first + lane] = load_floats(&get_job(lane).mean_powers->values[first]);
      transpose_square(means + first);
    }
    FloatLanes& total_weight = means[kBandCount];
    total_weight += kWeight * (1 - total_weight);
    for (int band = 0; band < kBandCount; ++band) {
      means[band] += kWeight * (spectra_.powers[band] - means[band]);
      relative_powers_[band] = spectra_.powers[band] / means[band] * total_weight;
    }
    for (int first = 0; first <= kBandCount; first += kLanes) {
      transpose_square(means + first);
      for (int lane = 0; lane < kLanes; ++lane)
        store_floats(means[first + lane], &get_job(lane).mean_powers->values[first]);
    }
  }

  void write_boosts(const PerBand<IntLanes>& step_counts, PerBand<IntLanes>& boost_eighths) {
    IntLanes first_log_probability = broadcast_int(kInitialBoostLogProbability);
    for (int band = 0; band < kBandCount; ++band) {
      const IntLanes step_count = step_counts[band];
      encoders_.write_flag(step_count > 0, first_log_probability);
      for (int step = 1; step <= get_max_boost_step_count(band); ++step)
        encoders_.write_flag(step_count > step, broadcast_int(1), step_count >= step);
      boost_eighths[band] = step_count * get_boost_step_eighths(band);
      first_log_probability = get_max(first_log_probability - ((step_count > 0) & 1), 2);
    }
  }

  template <typename Coder>
  [[nodiscard]] HWY_INLINE ShapeTraversal<Coder> start_shapes(const Coder& coder) const {
    return {allocation_, nullptr, broadcast_int(kEncodedFrameEighths), coder, get_used_lanes()};
  }

  HWY_NOINLINE void store_packets() {
    RangeEncoders::Bytes bytes;
    encoders_.finish_frames(bytes);
    constexpr int kWordCount = kNominalPayloadBytes / 4;
    UintLanes words[kWordCount];
    for (int word = 0; word < kWordCount; ++word) {
      const IntLanes first = word == 0 ? broadcast_int(kTocByte) : bytes[4 * word - 1];
      words[word] = as_uints(first) | as_uints(bytes[4 * word]) << 8 |
                    as_uints(bytes[4 * word + 1]) << 16 | as_uints(bytes[4 * word + 2]) << 24;
    }
    for (int end = kLanes; end < kWordCount + kLanes; end += kLanes) {
      const int first = std::min(end, kWordCount) - kLanes;
      UintLanes square[kLanes];
      for (int i = 0; i < kLanes; ++i) square[i] = words[first + i];
      transpose_square(square);
      for (size_t lane = 0; lane < jobs_.size(); ++lane)
        __builtin_memcpy(jobs_[lane].packet + 4 * first, &square[lane], sizeof(UintLanes));
    }
    for (size_t lane = 0; lane < jobs_.size(); ++lane)
      jobs_[lane].final_range = encoders_.get_positions().range[lane];
  }

  const Tables& tables_;
  const PlanSearcher& searcher_;
  std::span<FrameEncoder::Job> jobs_;
  ShapePlan& plan_;
  RangeEncoders encoders_;
  /// Each energy's position within its coarse step, in kFractionBits bits.
  PerBand<IntLanes> energy_fractions_;
  /// Each band's power relative to its stream's updated mean.
  PerBand<FloatLanes> relative_powers_;
  Allocation allocation_;
  AnalyzedSpectra spectra_;
};

void encode_frames(const Tables& tables, std::span<FrameEncoder::Job> jobs) {
  if (jobs.empty()) return;
  // Uninitialized storage: only the encoders in use are constructed, as each has large buffers.
  union Slot {
    Slot() {}
    LaneEncoder encoder;
  };
  Slot slots[FrameEncoder::kMaxBatchSize / kLanes];
  ShapePlan plans[std::size(slots)];
  const PlanSearcher searcher{tables, BatchBins<const float>(jobs), plans};
  SearchQueues queues(tables, searcher);
  size_t slot_count = 0;
  for (size_t first = 0; first < jobs.size(); first += kLanes) {
    const auto part = jobs.subspan(first, std::min<size_t>(kLanes, jobs.size() - first));
    new (&slots[slot_count++].encoder) LaneEncoder(searcher, part, static_cast<int>(first));
  }
  for (size_t i = 0; i + 1 < slot_count; i += 2)
    LaneEncoder::plan_frames(tables, queues, slots[i].encoder, slots[i + 1].encoder);
  if (slot_count % 2 != 0) LaneEncoder::plan_frames(tables, queues, slots[slot_count - 1].encoder);
  queues.finish_batch();
  for (size_t i = 0; i + 1 < slot_count; i += 2)
    LaneEncoder::write_frames(tables, slots[i].encoder, slots[i + 1].encoder);
  if (slot_count % 2 != 0) LaneEncoder::write_frames(tables, slots[slot_count - 1].encoder);
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

void FrameEncoder::add_frame(const Spectrum& spectrum, MeanPowers& mean_powers, PacketBuffer packet,
                             float gain, size_t packet_size) {
  CUCKOO_CHECK(job_count_ < jobs_.size() && packet_size <= packet.size());
  jobs_[job_count_++] = {&spectrum, gain, &mean_powers, packet.data(), packet_size};
}

HWY_EXPORT(encode_frames);
void FrameEncoder::finish_batch() {
  HWY_DYNAMIC_DISPATCH(encode_frames)(tables_, std::span(jobs_).first(job_count_));
  job_count_ = 0;
}

}  // namespace cuckoo::celt
#endif
