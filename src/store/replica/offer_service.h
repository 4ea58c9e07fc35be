#pragma once

#include "store/replica/repairer.h"

namespace cuckoo::store {

/// Copies and verifies the takes that a former replica offers before it deletes them.
class OfferService {
 public:
  OfferService(Replica& replica, Repairer& repairer);

 private:
  Future<Result<pb::Empty>> accept_offer(pb::OfferTakeRequest request);

  Replica& replica_;
  Repairer& repairer_;
  /// The recent offers whose takes were verified, and the same by the time of that.
  std::set<std::string> verified_offers_;
  std::deque<std::pair<Time, std::string>> verification_times_;
};

}  // namespace cuckoo::store
