#pragma once

#include "cluster/node_directory.h"
#include "coordinator/rooms/room_index.h"

namespace cuckoo::coordinator {

/// Asks the indexers that have outlived a restore of etcd what became of the backup's rooms.
class RestoredRooms {
 public:
  RestoredRooms(Environment environment, const cluster::NodeDirectory& directory,
                const RoomIndex& index);

  /// Resolves with the answer of the indexer that had read furthest, if any has one.
  Future<std::optional<pb::RoomBeforeRestore>> find_room(RoomId room_id,
                                                         cluster::Revision restore_revision);

 private:
  Environment environment_;
  const cluster::NodeDirectory& directory_;
};

/// Advances the record's sequence past those that the room may have used since. Take numbers and
/// member ids are sequences, so they would otherwise repeat.
void skip_used_sequences(pb::RoomRecord& record, WallTime now);

}  // namespace cuckoo::coordinator
