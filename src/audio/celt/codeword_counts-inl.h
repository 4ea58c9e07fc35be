#if defined(CUCKOO_CELT_CODEWORD_COUNTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef CUCKOO_CELT_CODEWORD_COUNTS_INL_H
#undef CUCKOO_CELT_CODEWORD_COUNTS_INL_H
#else
#define CUCKOO_CELT_CODEWORD_COUNTS_INL_H
#endif

#include "audio/celt/lanes-inl.h"
#include "audio/celt/tables.h"

HWY_BEFORE_NAMESPACE();
namespace cuckoo::celt::HWY_NAMESPACE {

// The rows of codeword counts U(n, k), as defined at CountRow. Each kind of row provides
//   UintLanes get_count(IntLanes k);       // U(n, k)
//   UintLanes get_next_count(IntLanes k);  // U(n, k + 1)
//   // For each of several vectors of indices, the largest k with U(n, k) <= index.
//   void find_pulses(const UintLanes (&indices)[], IntLanes (&k)[]);

template <int kPulseLimit>
struct TabulatedCounts {
  const CountRow<kPulseLimit>& row;

  [[nodiscard]] HWY_INLINE UintLanes get_count(IntLanes pulses) const {
    return as_uints(look_up_entries<kPulseLimit>(&row.counts[0], pulses));
  }
  [[nodiscard]] HWY_INLINE UintLanes get_next_count(IntLanes pulses) const {
    return as_uints(look_up_entries<kPulseLimit>(&row.counts[1], pulses));
  }
  template <int kCount>
  HWY_INLINE void find_pulses(const UintLanes (&indices)[kCount],
                              IntLanes (&pulses)[kCount]) const {
    for (IntLanes& nodes : pulses) nodes = kZeroLanes;
    descend_tree<1>(indices, pulses);
  }

  /// `nodes` index the tree's level of kNodeCount nodes.
  template <int kNodeCount, int kCount>
  HWY_INLINE void descend_tree(const UintLanes (&indices)[kCount],
                               IntLanes (&nodes)[kCount]) const {
    for (int i = 0; i < kCount; ++i) {
      const IntLanes limits =
          look_up_entries<kNodeCount>(&row.search_tree[kNodeCount - 1], nodes[i]);
      nodes[i] = increment_if_greater(nodes[i] + nodes[i], as_ints(indices[i] ^ kSignBit), limits);
    }
    if constexpr (2 * kNodeCount < kPulseLimit) descend_tree<2 * kNodeCount>(indices, nodes);
  }
};

/// Up to three dimensions, the counts are polynomials with simple inverses.
template <int kDimension>
struct PolynomialCounts {
  [[nodiscard]] HWY_INLINE UintLanes get_count(IntLanes pulses) const {
    if constexpr (kDimension == 1) return as_uints(get_min(pulses, 1));
    if constexpr (kDimension == 2) return as_uints(get_max(pulses + pulses - 1, 0));
    return as_uints(multiply_shorts(pulses + pulses, pulses - 1) + get_min(pulses, 1));
  }
  [[nodiscard]] HWY_INLINE UintLanes get_next_count(IntLanes pulses) const {
    if constexpr (kDimension == 1) return UintLanes{} + 1;
    if constexpr (kDimension == 2) return as_uints(pulses + pulses + 1);
    return as_uints(multiply_shorts(pulses + pulses, pulses + 1) + 1);
  }
  template <int kCount>
  HWY_INLINE void find_pulses(const UintLanes (&indices)[kCount],
                              IntLanes (&pulses)[kCount]) const {
    for (int i = 0; i < kCount; ++i) {
      // U(2, k) = 2k - 1, and 2 U(3, k) = (2k - 1)^2 + 1. The last element leaves no pulses.
      const IntLanes index = as_ints(indices[i]);
      const IntLanes odd =
          kDimension == 2 ? index : to_ints(compute_square_root(to_floats(index + index)));
      pulses[i] = kDimension == 1 ? kZeroLanes : (odd + 1) >> 1;
    }
  }
};
inline constexpr int kMaxPolynomialDimension = 3;

/// Calls `visitor.visit_counts(rows)` with the narrowest CountRows that cover max_pulses.
template <size_t kIndex = 0, typename Visitor>
HWY_INLINE void select_count_rows(const Tables& tables, int max_pulses, Visitor& visitor) {
  const auto& rows = std::get<kIndex>(tables.count_rows);
  if constexpr (kIndex + 1 < std::tuple_size_v<decltype(tables.count_rows)>) {
    if (max_pulses >= rows[0].kLimit)
      return select_count_rows<kIndex + 1>(tables, max_pulses, visitor);
  }
  visitor.visit_counts(rows.data());
}

}  // namespace cuckoo::celt::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
