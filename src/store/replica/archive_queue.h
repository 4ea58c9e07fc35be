#pragma once

#include "store/replica/change_feed.h"

namespace cuckoo::store {

/// Includes every such readable take of the group, even without an archive, and no tombstone.
std::vector<TakeId> list_takes_finished_before(DiskReader& reader, uint32_t group_index,
                                               int64_t end_unix_ms);

/// Tells the coordinators' archivers which takes wait for them, and removes the states that the
/// archive has made redundant.
class ArchiveQueueService {
 public:
  ArchiveQueueService(Replica& replica, ChangeFeed& change_feed);

 private:
  Future<Result<pb::ListArchiveQueueResponse>> list_queue(pb::ListArchiveQueueRequest request);
  Detached expire_states();
  /// Removes the states up to the group's expired_unix_ms, and raises that for the next pass.
  Future<Status> expire_group_states(uint32_t group_index, int64_t end_unix_ms);

  Replica& replica_;
  ChangeFeed& change_feed_;
};

// These run in disk jobs.

/// Appends the keys of the queue entries that follow from `state`.
void add_archive_queue_keys(const pb::TakeState& state, std::vector<std::string>& keys);
void set_late_chunk_mark(DiskTransaction& transaction, TakeId take_id, bool is_marked);
bool has_late_chunk_marks(DiskReader& reader);
/// Like list_sort_keys().
std::vector<std::string> list_unarchived_removals(DiskReader& reader,
                                                  const pb::ListTakesRequest& request);
int64_t read_expired_unix_ms(DiskReader& reader, RoomId room_id);
/// True if this store lacks the take, and would remove a peer's `state` of it again.
bool has_expired_here(DiskReader& reader, const pb::TakeState& state);

}  // namespace cuckoo::store
