#if defined(CUCKOO_CELT_VECTOR_QUEUES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_VECTOR_QUEUES_INL_H
#undef CUCKOO_CELT_VECTOR_QUEUES_INL_H
#else
#define CUCKOO_CELT_VECTOR_QUEUES_INL_H
#endif

#include "celt/lanes-inl.h"
#include "celt/tables.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

/// Identifies one PVQ vector of a batch in each lane. A lane without pulses has no codeword.
template <typename Bits>
struct VectorKey {
  Bits bits;

  /// frame_index is below 256. The fields of two keys can be combined with |.
  static HWY_INLINE Bits pack_frame_index(Bits frame_index) { return frame_index << 23; }
  static HWY_INLINE Bits pack_fields(Bits first_bin, Bits dimension_index, Bits pulse_count) {
    return first_bin << 13 | dimension_index << 8 | pulse_count;
  }
  [[nodiscard]] HWY_INLINE Bits get_frame_index() const { return bits >> 23; }
  [[nodiscard]] HWY_INLINE Bits get_first_bin() const { return bits >> 13 & 0x3FF; }
  /// An index into Tables::dimensions.
  [[nodiscard]] HWY_INLINE Bits get_dimension_index() const { return bits >> 8 & 0x1F; }
  [[nodiscard]] HWY_INLINE Bits get_pulse_count() const { return bits & 0xFF; }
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

/// Groups the PVQ vectors of a batch by dimension, so that a group can fill all lanes. A vector has
/// kFieldCount words, of which the first is its VectorKey. For each group, the queues call
///   processor.process_group(int dimension, int lane_count, const Fields&);
/// Lanes from lane_count up have fields of 0.
template <int kFieldCount, typename Processor>
class VectorQueues {
 public:
  using Fields = std::array<IntLanes, kFieldCount>;

  VectorQueues(const Tables& tables, const Processor& processor)
      : tables_(tables), processor_(processor) {}

  /// Adds the lanes that have pulses.
  HWY_INLINE void add_vectors(const Fields& fields) {
    const VectorKey<IntLanes> keys{fields[0]};
    const IntLanes dimension_indices =
        keys.get_pulse_count() > 0 ? keys.get_dimension_index() : kDimensionCount;
    uint32_t full_mask = 0;
    for (uint32_t pending = combine_bits(1 << dimension_indices) & ~(1U << kDimensionCount);
         pending != 0; pending &= pending - 1) {
      const int index = std::countr_zero(pending);
      const auto mask = hn::Eq(to_highway(dimension_indices), hn::Set(kInts, index));
      const auto lanes = hn::IndicesFromVec(kInts, find_set_lanes(mask));
      const int size = sizes_[index];
      sizes_[index] = size + static_cast<int>(hn::CountTrue(kInts, mask));
      for (int i = 0; i < kFieldCount; ++i)
        hn::StoreU(hn::TableLookupLanes(to_highway(fields[i]), lanes), kInts,
                   &words_[index][i][size]);
      full_mask |= uint32_t{sizes_[index] >= kLanes} << index;
    }
    for (; full_mask != 0; full_mask &= full_mask - 1) process_queue(std::countr_zero(full_mask));
  }

  void finish_batch() {
    for (int index = 0; index < kDimensionCount; ++index) {
      if (sizes_[index] > 0) process_queue(index);
    }
  }

 private:
  static HWY_INLINE uint32_t combine_bits(IntLanes lanes) {
    HWY_ALIGN int32_t words[kLanes];
    hn::Store(to_highway(lanes), kInts, words);
    uint32_t bits = 0;
#pragma GCC unroll 1
    for (const int32_t word : words) bits |= word;
    return bits;
  }

  HWY_INLINE void process_queue(int index) {
    const int lane_count = std::min(sizes_[index], kLanes);
    Fields fields;
    for (int i = 0; i < kFieldCount; ++i) {
      int32_t* words = words_[index][i];
      fields[i] = as_ints(hn::Load(kInts, words)) & (get_lane_indices() < lane_count);
      hn::Store(hn::Load(kInts, words + kLanes), kInts, words);
    }
    sizes_[index] -= lane_count;
    processor_.process_group(tables_.dimensions[index], lane_count, fields);
  }

  HWY_ALIGN int32_t words_[kDimensionCount][kFieldCount][2 * kLanes];
  const Tables& tables_;
  Processor processor_;
  std::array<int, kDimensionCount> sizes_{};
};

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
