#include "audio/celt/frame_header.h"

#include <new>

#include "audio/celt/tables.h"
#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "audio/celt/frame_header.cpp"
#include <hwy/foreach_target.h>

#include "audio/celt/range_decoder-inl.h"
#include "audio/celt/shuffle-inl.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {
namespace {

constexpr float kSilenceEnergy = -28;
constexpr float kMinPredictionEnergy = -9;

/// Leaves `filter` unchanged if the frame has none.
void read_post_filter(RangeDecoder& decoder, PostFilter& filter) {
  constexpr std::array<std::array<float, 3>, 3> kTapSets = {
      {{0.3066406250F, 0.2170410156F, 0.1296386719F},
       {0.4638671875F, 0.2680664062F, 0},
       {0.7998046875F, 0.1000976562F, 0}}};
  if (decoder.get_remaining_bits() < 16 || !decoder.read_flag(1)) return;
  const int octave = decoder.read_symbol(std::array<uint8_t, 7>{0, 1, 2, 3, 4, 5, 6});
  const auto period = static_cast<int>((16 << octave) + decoder.read_raw_bits(4 + octave) - 1);
  const float gain = static_cast<float>(decoder.read_raw_bits(3) + 1) * 3 / 32;
  const int tap_set =
      decoder.get_remaining_bits() >= 2 ? decoder.read_symbol(kTernaryDistribution) : 0;
  filter.period_samples = period;
  for (size_t i = 0; i < filter.taps.size(); ++i) filter.taps[i] = kTapSets[tap_set][i] * gain;
}

void store_reversed_bytes(ByteSpan payload, OpenedFrame& frame) {
  constexpr int kPaddingBytes = OpenedFrame::kPaddingBytes;
  constexpr int kBlockBytes = 16;
  const int size = frame.payload_size = static_cast<int>(payload.size());
  uint8_t* reversed = &frame.reversed_bytes[kPaddingBytes];
  std::memset(reversed - kPaddingBytes, 0, kPaddingBytes);
  std::memset(reversed + size, 0, kPaddingBytes);
  if (size < kBlockBytes) {
    std::reverse_copy(payload.begin(), payload.end(), reversed);
    return;
  }
  // The last block may overlap the one before it.
  for (int unclamped_end = kBlockBytes; unclamped_end < size + kBlockBytes;
       unclamped_end += kBlockBytes) {
    const int end = std::min(unclamped_end, size);
    uint8_t block [[gnu::vector_size(kBlockBytes)]];
    std::memcpy(&block, &payload[size - end], kBlockBytes);
    block =
        __builtin_shufflevector(block, block, 15, 14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0);
    std::memcpy(reversed + end - kBlockBytes, &block, kBlockBytes);
  }
}

/// Parses everything before the coarse energies.
[[gnu::flatten]] void read_frame_flags(ByteSpan payload, OpenedFrame& frame) {
  store_reversed_bytes(payload, frame);
  RangeDecoder decoder(payload);
  frame.is_silence = decoder.read_flag(15);
  frame.post_filter = {};
  if (frame.is_silence) {
    frame.has_short_blocks = false;
    frame.is_intra = true;
  } else {
    read_post_filter(decoder, frame.post_filter);
    frame.has_short_blocks = decoder.get_remaining_bits() >= 3 && decoder.read_flag(3);
    frame.is_intra = decoder.get_remaining_bits() >= 3 && decoder.read_flag(3);
  }
  frame.decoder_state = decoder.get_state();
}

/// Reads the coarse energies of up to kLanes frames (RFC 6716, section 4.3.2.1).
class EnergyReader {
 public:
  explicit EnergyReader(std::span<const FrameOpener::Job> jobs) : jobs_(jobs) {
    for (int lane = 0; lane < kLanes; ++lane) {
      const OpenedFrame& frame = *get_job(lane).frame;
      decoders_.load_frame(lane, frame);
      is_intra_[lane] = frame.is_intra ? -1 : 0;
      is_coded_[lane] = frame.is_silence ? 0 : -1;
    }
    is_predicted_ = is_any_set(~is_intra_);
    if (is_predicted_)
      load_bands([&](int lane) { return get_job(lane).previous_energies; }, energies_);
  }

  HWY_INLINE void read_band(const Tables& tables, int band) {
    decoders_.load_input();
    const IntLanes symbol = read_symbol(tables.energy_distributions[band]);
    is_valid_ &= symbol != EnergyDistribution::kSymbolCount - 1;
    const FloatLanes residual = to_floats((symbol >> 1) ^ -(symbol & 1));
    FloatLanes energy = prediction_;
    if (is_predicted_)
      energy = is_intra_ ? energy : 0.5F * get_max(energies_[band], kMinPredictionEnergy) + energy;
    energies_[band] = is_coded_ ? energy + residual : kSilenceEnergy;
    prediction_ +=
        (is_intra_ ? kIntraResidualWeight : FloatLanes{} + kInterResidualWeight) * residual;
  }

  void store_results(const Tables& tables) const {
    store_bands(energies_, std::ssize(jobs_),
                [&](int lane) { return &jobs_[lane].frame->coarse_energies; });
    FloatLanes log_levels = energies_[0] + tables.log_level_offsets[0];
    for (int band = 1; band < kBandCount; ++band)
      log_levels = get_max(log_levels, energies_[band] + tables.log_level_offsets[band]);
    for (size_t lane = 0; lane < jobs_.size(); ++lane) {
      OpenedFrame& frame = *jobs_[lane].frame;
      frame.is_valid = is_valid_[lane] != 0;
      frame.log_level = log_levels[lane];
      frame.decoder_state = decoders_.get_state(lane);
    }
  }

 private:
  /// Spare lanes repeat the last frame.
  [[nodiscard]] const FrameOpener::Job& get_job(size_t lane) const {
    return jobs_[std::min(lane, jobs_.size() - 1)];
  }

  HWY_INLINE IntLanes read_symbol(const EnergyDistributions& distributions) {
    const IntLanes remaining_bits = decoders_.get_remaining_bits();
    const LaneMask is_near_end = remaining_bits < EnergyDistribution::kLogTotal;
    const IntLanes symbol = read_laplace_symbol(distributions, is_coded_ & ~is_near_end);
    if (!is_any_set(is_coded_ & is_near_end)) [[likely]]
      return symbol;
    // Near the end of the frame, cheaper codes replace the distribution.
    const LaneMask is_ternary = is_coded_ & is_near_end & (remaining_bits >= 2);
    const IntLanes ternary_symbol = decoders_.read_symbol(kTernaryDistribution, is_ternary, 1);
    const LaneMask is_binary = is_coded_ & (remaining_bits == 1);
    const LaneMask flag = decoders_.read_flag(broadcast_int(1), is_binary);
    return is_near_end ? (is_binary ? flag & 1 : ternary_symbol) : symbol;
  }

  HWY_INLINE IntLanes read_laplace_symbol(const EnergyDistributions& distributions,
                                          LaneMask active) {
    const DividedRange division =
        decoders_.get_positions().divide_range_by_power_of_2(EnergyDistribution::kTotal);
    const IntLanes value = decoders_.peek_symbol(division);
    IntLanes symbol = descend_tree<2>(distributions, value, is_intra_ & 1) &
                      (EnergyDistributions::kTreeSymbolCount - 1);
    const IntLanes row_offsets = is_intra_ & static_cast<int>(sizeof(EnergyDistribution));
    const auto get_interval = [&](IntLanes symbols) HWY_ATTR {
      const IntLanes bounds = gather_words(distributions.rows.data(), row_offsets + 2 * symbols);
      return SymbolInterval{bounds & 0xFFFF, (bounds >> 16 & 0xFFFF) - (bounds & 0xFFFF)};
    };
    SymbolInterval interval = get_interval(symbol);
    if (is_any_set(active & (value - interval.low >= interval.width))) [[unlikely]] {
      // A bisection, because a sender could make a linear search take 78 steps in every band.
      for (int step = std::bit_floor(unsigned{EnergyDistribution::kSymbolCount}); step > 0;
           step /= 2) {
        const IntLanes candidate = get_min(symbol + step, EnergyDistribution::kSymbolCount - 1);
        symbol = get_interval(candidate).low <= value ? candidate : symbol;
      }
      interval = get_interval(symbol);
    }
    decoders_.consume_symbol(interval, division, active);
    return symbol & active;
  }

  /// `nodes` index the search tree's level of kNodeCount nodes.
  template <int kNodeCount>
  static HWY_INLINE IntLanes descend_tree(const EnergyDistributions& distributions, IntLanes value,
                                          IntLanes nodes) {
    if constexpr (kNodeCount > EnergyDistributions::kTreeSymbolCount) {
      return nodes;
    } else {
      const IntLanes limits =
          look_up_entries<kNodeCount>(&distributions.search_tree[kNodeCount], nodes);
      return descend_tree<2 * kNodeCount>(distributions, value,
                                          increment_if_greater(nodes + nodes, value, limits));
    }
  }

  std::span<const FrameOpener::Job> jobs_;
  /// Whether any frame depends on its previous energies.
  bool is_predicted_;
  LaneMask is_intra_{};
  LaneMask is_coded_{};
  LaneMask is_valid_ = kAllLanes;
  FloatLanes prediction_{};
  /// Those of the previous frame, until the band is read.
  PerBand<FloatLanes> energies_;
  RangeDecoders decoders_;
};

void read_coarse_energies(std::span<const FrameOpener::Job> jobs) {
  // Uninitialized storage: only the readers in use are constructed.
  union Slot {
    Slot() {}
    EnergyReader reader;
  };
  Slot all_slots[FrameOpener::kMaxBatchSize / kLanes];
  const auto slots = std::span(all_slots).first((jobs.size() + kLanes - 1) / kLanes);
  for (size_t i = 0; i < slots.size(); ++i) {
    new (&slots[i].reader)
        EnergyReader(jobs.subspan(i * kLanes, std::min<size_t>(kLanes, jobs.size() - i * kLanes)));
  }
  const Tables& tables = get_tables();
  // Each reader runs in the latency of the one before it.
  for (int band = 0; band < kBandCount; ++band) {
    for (Slot& slot : slots) slot.reader.read_band(tables, band);
  }
  for (const Slot& slot : slots) slot.reader.store_results(tables);
}

}  // namespace
}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace cuckoo::celt {

HWY_EXPORT(read_frame_flags);
void FrameOpener::add_frame(ByteSpan payload, const PerBand<float>& previous_energies,
                            OpenedFrame& frame) {
  CUCKOO_CHECK(job_count_ < jobs_.size() && payload.size() <= kMaxPayloadBytes);
  HWY_DYNAMIC_DISPATCH(read_frame_flags)(payload, frame);
  jobs_[job_count_++] = {&frame, &previous_energies};
}

HWY_EXPORT(read_coarse_energies);
void FrameOpener::finish_batch() {
  HWY_DYNAMIC_DISPATCH(read_coarse_energies)(std::span(jobs_).first(job_count_));
  job_count_ = 0;
}

}  // namespace cuckoo::celt
#endif
