#include "store/replica/process_registry.h"

namespace cuckoo::store {
namespace {

/// The low bits of a process number are random, so two processes never have the same one.
constexpr int kRandomBitCount = 32;

}  // namespace

ProcessNumbers ProcessRegistry::list_numbers(const pb::PlacementMap& map,
                                             const GroupSet& groups) const {
  ProcessNumbers numbers;
  numbers[node_id_] = get_number(node_id_);
  for (const StoreIndex index : find_holders(map, groups))
    numbers[map.stores(index).node_id()] = get_number(map.stores(index).node_id());
  return numbers;
}

bool ProcessRegistry::merge_numbers(const ProcessNumbers& numbers) {
  bool has_risen = false;
  for (const auto& [node_id, number] : numbers) {
    if (number <= get_number(node_id)) continue;
    numbers_[node_id] = number;
    has_risen = true;
  }
  return has_risen;
}

void ProcessRegistry::renew_own_number() {
  const uint64_t start_count = (get_number(node_id_) >> kRandomBitCount) + 1;
  numbers_[node_id_] = start_count << kRandomBitCount | random_() >> kRandomBitCount;
}

}  // namespace cuckoo::store
