#pragma once

#include "base/random.h"
#include "store/client/quorum.h"

namespace cuckoo::store {

/// The highest process number that this store has seen of each store, itself included.
///
/// A process counts only after the other replicas have registered its number, and their answers
/// list it from then on. So no quorum has both one of them and an earlier process of that store.
class ProcessRegistry {
 public:
  ProcessRegistry(std::string node_id, Random& random)
      : node_id_(std::move(node_id)), random_(random) {}

  [[nodiscard]] const ProcessNumbers& get_numbers() const { return numbers_; }
  /// Returns 0 for an unknown store.
  [[nodiscard]] uint64_t get_number(const std::string& node_id) const {
    return get_process_number(numbers_, node_id);
  }
  /// Those of the stores that hold one of `groups`, and this store's.
  [[nodiscard]] ProcessNumbers list_numbers(const pb::PlacementMap& map,
                                            const GroupSet& groups) const;

  /// Returns true if a number has risen. If that is this store's own, another process has run under
  /// its id, and the caller must call renew_own_number() at once.
  bool merge_numbers(const ProcessNumbers& numbers);
  /// Gives this store a number above all that it knows of its id.
  void renew_own_number();

 private:
  std::string node_id_;
  Random& random_;
  ProcessNumbers numbers_;
};

}  // namespace cuckoo::store
