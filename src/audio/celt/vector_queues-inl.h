#if defined(CUCKOO_CELT_VECTOR_QUEUES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_VECTOR_QUEUES_INL_H
#undef CUCKOO_CELT_VECTOR_QUEUES_INL_H
#else
#define CUCKOO_CELT_VECTOR_QUEUES_INL_H
#endif

#include "audio/celt/shuffle-inl.h"
#include "audio/celt/tables.h"
#include "base/check.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// Identifies one PVQ vector of a batch in each lane. A lane without pulses has no codeword.
template <typename Bits>
struct VectorKey {
  Bits bits;

  /// The fields of two keys can be combined with +.
  static HWY_INLINE Bits pack_fields(Bits first_bin, Bits dimension_index, Bits pulse_count) {
    return first_bin << 13 | dimension_index << 8 | pulse_count;
  }
  /// In a complete key, it counts from BatchBins::base.
  [[nodiscard]] HWY_INLINE Bits get_first_bin() const { return bits >> 13; }
  /// An index into Tables::dimensions.
  [[nodiscard]] HWY_INLINE Bits get_dimension_index() const { return bits >> 8 & 0x1F; }
  [[nodiscard]] HWY_INLINE Bits get_pulse_count() const { return bits & 0xFF; }
};

/// Addresses the spectra of a batch by their distance from the lowest one, which fits in a key.
template <typename Bin>
struct BatchBins {
  Bin* base;

  /// Each of the non-empty `jobs` has a `spectrum`.
  explicit BatchBins(const auto& jobs) : base(jobs[0].spectrum->bins.data()) {
    for (const auto& job : jobs) base = std::min(base, job.spectrum->bins.data());
  }

  /// Returns the VectorKey of the first bin of `spectrum`.
  [[nodiscard]] HWY_INLINE int get_frame_key(const Spectrum& spectrum) const {
    const uintptr_t distance = std::bit_cast<uintptr_t>(&spectrum) - std::bit_cast<uintptr_t>(base);
    CUCKOO_CHECK(distance + sizeof spectrum <= kMaxBatchSpanBytes);
    return VectorKey<int>::pack_fields(static_cast<int>(distance / sizeof(float)), 0, 0);
  }
};

/// Returns the indices of the set lanes of `mask`, followed by any indices.
HWY_INLINE Ints find_set_lanes(hn::Mask<hn::RebindToSigned<FloatTag>> mask) {
#if HWY_MAX_BYTES > 32
  return hn::Compress(hn::Iota(kInts, 0), mask);
#else  // Without a native instruction, Highway 1.0 copies its table to the stack in every call.
  alignas(64) static constexpr auto kIndices = [] {
    std::array<std::array<int32_t, kLanes>, 1 << kLanes> indices{};
    for (unsigned bits = 0; bits < indices.size(); ++bits) {
      for (unsigned rest = bits, i = 0; rest != 0; rest &= rest - 1)
        indices[bits][i++] = std::countr_zero(rest);
    }
    return indices;
  }();
  uint8_t bits[8];
  hn::StoreMaskBits(kInts, mask, bits);
  return hn::Load(kInts, kIndices[bits[0]].data());
#endif
}

inline constexpr int kMaxGroupCount = 24;

/// Element [f][g] has field f of the vectors from g * kLanes up. Spare lanes repeat the last one.
template <int kFieldCount>
using VectorGroups = IntLanes[kFieldCount][kMaxGroupCount];

/// Groups the PVQ vectors of a batch by dimension, so that a group can fill all lanes. A vector has
/// kFieldCount words, of which the first is its VectorKey. The queues call
///   processor.process_groups(int dimension, int vector_count, const VectorGroups<kFieldCount>&);
/// for one dimension after the other, which makes the processor's loops predictable.
template <int kFieldCount, typename Processor>
class VectorQueues {
 public:
  using Fields = std::array<IntLanes, kFieldCount>;

  VectorQueues(const Tables& tables, const Processor& processor)
      : tables_(tables), processor_(processor) {}

  /// Adds the lanes that have pulses. `fields` must stay valid until finish_batch().
  HWY_INLINE void add_vectors(const Fields& fields) {
    const VectorKey<IntLanes> keys{fields[0]};
    used_dimension_mask_ |= dimension_masks_[round_count_] =
        combine_bits(1 << keys.get_dimension_index() & (keys.get_pulse_count() > 0));
    rounds_[round_count_] = &fields;
    if (++round_count_ == kMaxRoundCount) finish_batch();
  }

  HWY_NOINLINE void finish_batch() {
    hn::StoreU(hn::Zero(kInts), kInts, &dimension_masks_[round_count_]);
    for (; used_dimension_mask_ != 0; used_dimension_mask_ &= used_dimension_mask_ - 1)
      process_dimension(std::countr_zero(used_dimension_mask_));
    round_count_ = 0;
  }

 private:
  static constexpr int kMaxRoundCount = 640;

  /// Writes the indices of the rounds with a vector of dimension_index. Returns their number.
  HWY_INLINE size_t find_rounds(int dimension_index, int32_t* round_indices) const {
    size_t count = 0;
    for (int first = 0; first < round_count_; first += kLanes) {
      const auto mask = hn::TestBit(hn::Load(kInts, &dimension_masks_[first]),
                                    hn::Set(kInts, 1 << dimension_index));
      hn::StoreU(hn::Add(find_set_lanes(mask), hn::Set(kInts, first)), kInts,
                 round_indices + count);
      count += hn::CountTrue(kInts, mask);
    }
    return count;
  }

  HWY_INLINE void process_dimension(int dimension_index) const {
    int32_t round_indices[kMaxRoundCount];
    const size_t round_count = find_rounds(dimension_index, round_indices);
    for (size_t i = 0; i < round_count;) {
      VectorGroups<kFieldCount> groups;
      int size = 0;
      for (; i < round_count && size <= (kMaxGroupCount - 2) * kLanes; ++i) {
        const Fields& fields = *rounds_[round_indices[i]];
        const VectorKey<IntLanes> keys{fields[0]};
        const auto mask =
            hn::Eq(to_highway(keys.get_pulse_count() > 0 ? keys.get_dimension_index() : -1),
                   hn::Set(kInts, dimension_index));
        const auto lanes = hn::IndicesFromVec(kInts, find_set_lanes(mask));
        for (int field = 0; field < kFieldCount; ++field) {
          hn::StoreU(hn::TableLookupLanes(to_highway(fields[field]), lanes), kInts,
                     reinterpret_cast<int32_t*>(groups[field]) + size);
        }
        size += static_cast<int>(hn::CountTrue(kInts, mask));
      }
      for (IntLanes* words : groups) {
        int32_t* end = reinterpret_cast<int32_t*>(words) + size;
        hn::StoreU(hn::Set(kInts, end[-1]), kInts, end);
      }
      processor_.process_groups(tables_.dimensions[dimension_index], size, groups);
    }
  }

  /// For each call of add_vectors(), a bit for each dimension index that it has.
  HWY_ALIGN int32_t dimension_masks_[kMaxRoundCount + kLanes];
  const Fields* rounds_[kMaxRoundCount];
  const Tables& tables_;
  Processor processor_;
  int round_count_ = 0;
  unsigned used_dimension_mask_ = 0;
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
