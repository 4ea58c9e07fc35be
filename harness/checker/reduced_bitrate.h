#pragma once

#include "harness/checker/room_view.h"

namespace cuckoo::checker {

/// Whether `mix` is below 64 kbit/s during a scripted bottleneck on `listener`'s downlink, or
/// forwards a frame that was reduced during one on its singer's uplink.
bool is_reduced_by_bottleneck(const RoomView& room, const ClientView& listener,
                              const history::MixRecord& mix);

}  // namespace cuckoo::checker
