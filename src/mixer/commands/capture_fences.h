#pragma once

#include <vector>

#include "protocol/records.pb.h"

// Which capture fences an event needs, and how the room's record counts them.

namespace cuckoo::mixer {

struct TakeFence {
  uint32_t take_number = 0;
  uint32_t member_id = 0;
  uint32_t number = 0;

  auto operator<=>(const TakeFence&) const = default;
};

/// Returns the next fence of each capture that `event` would end if it followed `record`. The
/// stores' seal writes those of the captures that a seal_take event ends in its own take.
std::vector<TakeFence> list_required_fences(const pb::RoomRecord& record,
                                            const pb::RoomEvent& event);

/// Returns the first of `events` that needs no fence, or else the first, so that none waits for
/// the stores behind another. Requires an event.
const pb::RoomEvent& choose_due_event(const pb::RoomRecord& record,
                                      const std::vector<pb::RoomEvent>& events);

/// Call before `event` is applied to the record's capture windows.
void update_fence_numbers(pb::RoomRecord& record, const pb::RoomEvent& event);

/// Returns null unless the take admits frames and has that participant.
const pb::Participant* find_admitted_participant(const pb::RoomRecord& record, uint32_t take_number,
                                                 uint32_t member_id);

}  // namespace cuckoo::mixer
