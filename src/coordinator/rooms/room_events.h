#pragma once

#include <optional>
#include <vector>

#include "protocol/api/api.pb.h"

namespace cuckoo::coordinator {

/// The part of a room's state that the feed's next events depend on.
struct FeedPosition {
  uint32_t sequence = 0;
  uint32_t take_number = 0;
  bool is_closed = false;
};

inline FeedPosition get_feed_position(const pb::RoomState& state) {
  return {state.sequence(), state.take_number(), state.is_closed()};
}

/// Returns the feed's events for one write of a room's record. `previous` is empty for the room's
/// creation. Every coordinator derives the same events.
std::vector<api::Event> derive_events(std::optional<FeedPosition> previous,
                                      const pb::RoomRecord& record);
std::vector<api::Event> derive_deletion_events(const pb::RoomRecord& last_record);
/// `key` starts with cluster::kRevisionPrefix. Returns nothing if the rest is malformed.
std::optional<api::Event> derive_revision_event(std::string_view key);

}  // namespace cuckoo::coordinator
