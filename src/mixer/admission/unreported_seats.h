#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

namespace cuckoo::mixer {

/// Counts the seats that this mixer has just given to its peers' threads, until their statuses
/// include them. A status is requested in each poll round, and arrives before the next.
class UnreportedSeats {
 public:
  void add_seats(uint32_t endpoint_id, int seat_count, size_t poll_round) {
    std::erase_if(seat_counts_,
                  [=](const auto& entry) { return entry.first.second + 1 < poll_round; });
    seat_counts_[{endpoint_id, poll_round}] += seat_count;
  }

  [[nodiscard]] int count_seats(uint32_t endpoint_id, size_t poll_round) const {
    int seat_count = 0;
    for (const size_t round : {poll_round - 1, poll_round}) {
      const auto entry = seat_counts_.find({endpoint_id, round});
      if (entry != seat_counts_.end()) seat_count += entry->second;
    }
    return seat_count;
  }

 private:
  std::map<std::pair<uint32_t, size_t>, int> seat_counts_;
};

}  // namespace cuckoo::mixer
