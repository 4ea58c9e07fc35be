#pragma once

#include "protocol/api/api.pb.h"
#include "store/client/manifest.pb.h"

// Converts internal records to the API's bodies.

namespace cuckoo::coordinator {

api::Room make_room_view(const pb::RoomState& state, bool is_reachable);
api::Room make_room_view(const pb::RoomStatus& status);

api::TakeState get_open_take_state(const pb::TakeDescription& description);
api::TakeSummary make_take_summary(const pb::TakeDescription& description, api::TakeState state);
api::TakeSummary make_take_summary(const pb::Manifest& manifest);
api::Take make_open_take_view(const pb::TakeDescription& description);
api::Take make_finished_take_view(const pb::Manifest& manifest);

/// Removes what a share link must not show: user ids, also where they are names, and link reports.
void redact_for_link(pb::TakeDescription& description);

}  // namespace cuckoo::coordinator
