#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/client/room_sequence.pb.h"
#include "store/replica/replica.h"

namespace cuckoo::store {

/// Keeps in memory the highest sequence number that mixers have reported of each room.
class RoomSequences {
 public:
  explicit RoomSequences(Replica& replica);

 private:
  struct Entry {
    uint32_t sequence = 0;
    Time request_time;
    /// `sequence` is at least any that this store has forgotten.
    bool is_verified = false;
  };

  Future<Result<pb::RoomSequence>> exchange_sequence(pb::RoomSequenceRequest request);
  Detached remove_expired_entries();

  Replica& replica_;
  const Time start_time_ = replica_.environment.scheduler.now();
  boost::unordered_flat_map<RoomId, Entry> entries_;
};

}  // namespace cuckoo::store
