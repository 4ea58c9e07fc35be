#include "mixer/commands/stored_record.h"

#include "cluster/closed_room.h"
#include "cluster/keys.h"
#include "mixer/commands/command_history.h"

namespace cuckoo::mixer {

StoredRecord::StoredRecord(RoomId room_id) : key_(cluster::get_room_key(room_id)) {}

void StoredRecord::record_revision(cluster::Revision revision, const pb::RoomState& state) {
  revision_ = revision;
  position_ = cluster::get_feed_position(state);
}

RecordWrite StoredRecord::prepare_write(const pb::RoomRecord& draft, WallTime time) {
  RecordWrite write{.key = key_,
                    .expected_revision = *std::exchange(revision_, std::nullopt),
                    .value = draft.SerializeAsString(),
                    .attachment = std::exchange(attachment_, {})};
  cluster::add_room_events(write.expected_revision, position_, draft, time, write.attachment);
  return write;
}

cluster::Transaction StoredRecord::make_deletion(const pb::RoomRecord& record,
                                                 cluster::LeaseId lease_id, WallTime time) const {
  cluster::Transaction transaction{
      .conditions = {{key_, *revision_}},
      .puts = {cluster::make_closed_room_put(record.state().room_id(), extract_results(record),
                                             lease_id)},
      .deletes = {key_}};
  cluster::add_room_deletion_events(*revision_, record, time, transaction);
  return transaction;
}

}  // namespace cuckoo::mixer
