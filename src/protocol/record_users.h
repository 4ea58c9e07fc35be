#pragma once

#include <algorithm>

#include "protocol/instance_hash.h"
#include "protocol/records.pb.h"

// Where a room's record names a user.

namespace cuckoo::protocol {

/// True if the user has a seat or is in an open take, and so cannot be erased yet.
bool is_user_active(const pb::RoomRecord& record, const std::string& user_id);
const pb::RoomEvent* find_last_user_event(const pb::RoomRecord& record, const std::string& user_id);
/// True if any part of the record holds `user_id`.
bool has_user_id(const pb::RoomRecord& record, const std::string& user_id);
/// True if an erasure has removed the event's user, so that it no longer applies as it did.
bool is_user_erased(const pb::RoomEvent& event);

inline uint64_t hash_room_user(const pb::RoomRecord& record, std::string_view user_id) {
  return hash_instance(user_id, record.state().room_id());
}

/// `entries` are the revocations or the restrictions of `record`.
auto find_user_entry(const pb::RoomRecord& record, auto& entries, const std::string& user_id) {
  return std::find_if(entries.begin(), entries.end(),
                      [&user_id, hash = hash_room_user(record, user_id)](const auto& entry) {
                        return entry.user_id().empty() ? entry.user_hash() == hash
                                                       : entry.user_id() == user_id;
                      });
}

}  // namespace cuckoo::protocol
