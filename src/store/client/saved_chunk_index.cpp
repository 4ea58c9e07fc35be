#include "store/client/saved_chunk_index.h"

#include <algorithm>

namespace cuckoo::store {

BlobKeys SavedChunkIndex::list_chunks(TakeId take_id) const {
  BlobKeys keys;
  const auto room = names_.find(take_id.room_id);
  if (room == names_.end()) return keys;
  for (const ChunkName& name : room->second) {
    if (name.take_number == take_id.number) keys.push_back(name.key);
  }
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

void SavedChunkIndex::forget_take(TakeId take_id) {
  const auto room = names_.find(take_id.room_id);
  if (room == names_.end()) return;
  std::erase_if(room->second,
                [&](const ChunkName& name) { return name.take_number == take_id.number; });
  if (room->second.empty()) names_.erase(room);
}

}  // namespace cuckoo::store
