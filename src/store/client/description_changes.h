#pragma once

#include <map>

#include "store/client/blob_format.h"

namespace cuckoo::store {

/// Encodes what changes in the descriptions of open takes. From these blobs the stores recover a
/// take's timeline and capture windows if no mixer seals it.
class DescriptionChanges {
 public:
  /// Returns a blob for each participant, and for the segments, that differ from the last call's.
  std::vector<pb::Chunk> encode_changes(const pb::TakeDescription& description);
  void remove_take(TakeId take_id) { descriptions_.erase(take_id); }
  void remove_room(RoomId room_id);

 private:
  std::map<TakeId, pb::TakeDescription> descriptions_;
};

}  // namespace cuckoo::store
