#pragma once

#include "mixer/realtime/room_view.h"
#include "protocol/records.pb.h"

namespace cuckoo::mixer {

/// Converts a seat's statistics to the form in which room statuses and takes report them.
pb::LinkReport make_link_report(const RoomSnapshot::Seat& seat, const SeatStatistics& statistics);

}  // namespace cuckoo::mixer
