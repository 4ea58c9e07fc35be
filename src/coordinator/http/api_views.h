#pragma once

#include "protocol/api/api.pb.h"
#include "store/client/manifest.pb.h"

// Converts internal records to the API's bodies.

namespace cuckoo::coordinator {

api::Room make_room_view(const pb::RoomState& state);
api::Room make_room_view(const pb::RoomStatus& status);

api::TakeState get_open_take_state(const pb::TakeDescription& description);
api::TakeSummary make_take_summary(const pb::TakeDescription& description, api::TakeState state);
api::Take make_open_take_view(const pb::TakeDescription& description);
api::Take make_finished_take_view(const pb::Manifest& manifest);

}  // namespace cuckoo::coordinator
