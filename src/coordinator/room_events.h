#pragma once

#include <vector>

#include "api/api.pb.h"

namespace cuckoo::coordinator {

/// Returns the feed's events for one write of a room's record. `previous` is null for the room's
/// creation, and `current` for its deletion. Every coordinator derives the same events.
std::vector<api::Event> derive_events(const pb::RoomRecord* previous,
                                      const pb::RoomRecord* current);

}  // namespace cuckoo::coordinator
