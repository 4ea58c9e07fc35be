#pragma once

#include <array>

#include "store/client/placement_map.h"

namespace cuckoo::store {

/// How much of a group a store has copied from a quorum.
enum class Comparison {
  kStates,  ///< The take states, which reads need.
  kBlobs,   ///< Also the blobs that no manifest lists, which seals and moves need.
};

/// How far one incarnation of a store counts in each placement group. It starts as TRUST_EMPTY. Its
/// report in etcd can make it TRUST_RECOVERING, and only a comparison with a quorum TRUST_VERIFIED.
class TrustState {
 public:
  /// The trust in every group but those of get_verified_groups().
  [[nodiscard]] pb::Trust get_trust() const { return trust_; }
  [[nodiscard]] pb::Trust get_group_trust(uint32_t group_index, Comparison comparison) const {
    return get_verified_groups(comparison)[group_index] ? pb::TRUST_VERIFIED : trust_;
  }
  /// The groups in which the store is verified already. Empty once the whole store is.
  [[nodiscard]] const GroupSet& get_verified_groups(Comparison comparison) const {
    return verified_groups_[static_cast<size_t>(comparison)];
  }
  /// True if the store has made `comparison` with a quorum of the replicas of `epoch`.
  [[nodiscard]] bool has_compared(uint32_t group_index, uint64_t epoch,
                                  Comparison comparison) const {
    return compared_epochs_[static_cast<size_t>(comparison)][group_index] == epoch;
  }
  /// True if an answer or an acknowledgement of this incarnation may have counted.
  [[nodiscard]] bool has_counted() const { return has_counted_; }

  void mark_compared(uint32_t group_index, uint64_t epoch, Comparison comparison) {
    compared_epochs_[static_cast<size_t>(comparison)][group_index] = epoch;
    has_counted_ = true;
  }
  void mark_group_verified(uint32_t group_index, Comparison comparison) {
    verified_groups_[static_cast<size_t>(comparison)].set(group_index);
    has_counted_ = true;
  }
  void mark_recovering() { trust_ = pb::TRUST_RECOVERING; }
  void mark_verified() {
    trust_ = pb::TRUST_VERIFIED;
    verified_groups_ = {};
    has_counted_ = true;
  }

 private:
  pb::Trust trust_ = pb::TRUST_EMPTY;
  bool has_counted_ = false;
  /// These two are indexed by Comparison.
  std::array<GroupSet, 2> verified_groups_;
  std::array<std::array<uint64_t, kGroupCount>, 2> compared_epochs_{};
};

}  // namespace cuckoo::store
