#pragma once

#include "protocol/records.pb.h"

// What a room remembers of the runs of its users' apps that no longer have a seat.

namespace cuckoo::mixer {

/// Call before `event` is applied to the record's state.
void update_former_instances(pb::RoomRecord& record, const pb::RoomEvent& event);

/// Returns the user's newest run if it lost its seat and may resume, and otherwise null.
const pb::RoomRecord::TimedOutInstance* find_timed_out_instance(const pb::RoomRecord& record,
                                                                const std::string& user_id);

/// True if the run has left, or was replaced or removed.
bool has_instance_ended(const pb::RoomRecord& record, const std::string& user_id,
                        uint64_t instance_id);

/// has_instance_ended() may be false for a run of the user that ended by the returned sequence.
uint32_t get_dropped_instance_sequence(const pb::RoomRecord& record, const std::string& user_id);

/// The command id of a RoomCommandRequest with cancels_join.
uint64_t get_cancellation_id(const std::string& user_id, uint64_t instance_id);

/// False once the record has its maximum of cancellations. It never drops one.
bool can_record_cancellation(const pb::RoomRecord& record);

/// Does nothing unless can_record_cancellation().
void record_cancellation(pb::RoomRecord& record, uint64_t cancellation_id);

/// True if no join or resumption of the run can commit after `record`.
bool is_join_cancelled(const pb::RoomRecord& record, const std::string& user_id,
                       uint64_t instance_id);

/// Returns the id of the user's run that has a seat or may resume, or 0.
uint64_t get_current_instance_id(const pb::RoomRecord& record, const std::string& user_id);

}  // namespace cuckoo::mixer
