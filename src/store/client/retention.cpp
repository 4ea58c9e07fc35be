#include "store/client/retention.h"

#include <algorithm>
#include <map>
#include <vector>

namespace cuckoo::store {

int64_t find_agreed_cutoff(const pb::PlacementMap& map, std::span<const int64_t> cutoffs_unix_ms) {
  if (map.stores_size() < 2) return 0;
  std::map<std::string, int64_t> rack_cutoffs;
  for (int index = 0; index < map.stores_size(); ++index) {
    int64_t& cutoff_unix_ms = rack_cutoffs[map.stores(index).rack()];
    cutoff_unix_ms = std::max(cutoff_unix_ms, cutoffs_unix_ms[index]);
  }
  const bool has_one_rack = rack_cutoffs.size() == 1;
  std::vector<int64_t> votes;
  if (has_one_rack) {
    votes.assign(cutoffs_unix_ms.begin(), cutoffs_unix_ms.end());
  } else {
    for (const auto& [rack, cutoff_unix_ms] : rack_cutoffs) votes.push_back(cutoff_unix_ms);
  }
  std::ranges::sort(votes, std::greater());
  return votes[has_one_rack ? votes.size() / 2 : 1];
}

}  // namespace cuckoo::store
