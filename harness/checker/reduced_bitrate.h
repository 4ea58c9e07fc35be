#pragma once

#include "harness/checker/room_view.h"

namespace cuckoo::checker {

/// Whether audio was sent below 64 kbit/s. In rising order of severity.
enum class Reduction {
  kNone,
  kScripted,  ///< Behind a scripted bottleneck, during that bottleneck.
  kUnexplained,
};

/// Of `singer`'s live frame of `tick`.
Reduction find_uplink_reduction(const ClientView& singer, Tick tick);
/// Of the mix frame itself. One that forwards a reduced frame has that frame's reduction.
Reduction find_mix_reduction(const RoomView& room, const ClientView& listener,
                             const history::MixRecord& mix);
/// The most severe of what `listener` got for the ticks within two of `tick`: the mixes, and the
/// frames of the seats in `seat_mask`.
Reduction find_audio_reduction(const RoomView& room, const ClientView& listener, Tick tick,
                               uint8_t seat_mask);

}  // namespace cuckoo::checker
