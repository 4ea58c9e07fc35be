#pragma once

#include "base/ids.h"
#include "cluster/key_value_store.h"
#include "protocol/records.pb.h"

// An event of the feed commits in the same transaction as the change that causes it. So it is
// stored exactly once, and never depends on etcd's history or on a coordinator that saw the change.

namespace cuckoo::cluster {

/// The part of a room's state that the feed's next events depend on.
struct FeedPosition {
  uint32_t sequence = 0;
  uint32_t take_number = 0;
  bool is_closed = false;
};

inline FeedPosition get_feed_position(const pb::RoomState& state) {
  return {state.sequence(), state.take_number(), state.is_closed()};
}

/// `transaction` must write `record` on the condition that the room's key is at `stored_revision`,
/// which is 0 for the room's creation. `stored_position` is that of the record in that revision.
void add_room_events(Revision stored_revision, FeedPosition stored_position,
                     const pb::RoomRecord& record, WallTime time, Transaction& transaction);

/// `transaction` must delete `stored_record` on the condition that it is at `stored_revision`.
void add_room_deletion_events(Revision stored_revision, const pb::RoomRecord& stored_record,
                              WallTime time, Transaction& transaction);

/// Adds the event `history_unverified`. `id` must be random, because a cursor names it.
void add_unverified_history_event(uint64_t id, WallTime time, Transaction& transaction);

/// Adds the event `take_revised`. No other event of the take may have had `unique_number`.
void add_revision_batch(TakeId take_id, uint32_t revision, Revision unique_number, WallTime time,
                        Transaction& transaction);

/// If the key of the take's `revision` exists, adds its deletion and the event `take_revised`.
/// `transaction` must outlive the call.
Future<Status> add_revision_event(KeyValueStore& store, TakeId take_id, uint32_t revision,
                                  WallTime time, Transaction& transaction);

/// True if `put` of `transaction` is one that the functions above have added.
bool is_new_event_batch(const Transaction& transaction, const Transaction::Put& put);

/// The id of the batch that was added under `key`.
uint64_t get_event_batch_id(std::string_view key);

/// Puts the event batches of transactions that commit together under one key.
class EventBatchMerger {
 public:
  /// `put` must be a new event batch. Returns false if its value is malformed.
  bool try_add(const Transaction::Put& put);
  /// Adds nothing to `transaction` if there is no batch.
  void add_put(Transaction& transaction);

 private:
  Transaction::Put put_;
};

}  // namespace cuckoo::cluster
