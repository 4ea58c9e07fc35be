#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/client/frame_writer.h"

namespace cuckoo::store {

/// A chunk within its room.
struct ChunkName {
  uint32_t take_number = 0;
  BlobKey key;
};

/// The chunks that a writer has saved, by room, which a seal must find.
class SavedChunkIndex {
 public:
  void add_chunk(RoomId room_id, const ChunkName& name) { names_[room_id].push_back(name); }
  /// Returns the chunks that were added since the room or the take was last forgotten.
  [[nodiscard]] BlobKeys list_chunks(TakeId take_id) const;
  void forget_take(TakeId take_id);
  void forget_room(RoomId room_id) { names_.erase(room_id); }

 private:
  boost::unordered_flat_map<RoomId, std::vector<ChunkName>> names_;
};

}  // namespace cuckoo::store
