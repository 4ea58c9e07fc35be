#pragma once

#include "mixer/room_table.h"

namespace cuckoo::mixer {

/// Every 250 ms, sends the rooms' TakeLinks to their other mixers, in one request per mixer, and
/// receives theirs. A crash loses what was counted since.
Detached exchange_link_shares(MixerContext& context, const RoomTable& rooms);

}  // namespace cuckoo::mixer
