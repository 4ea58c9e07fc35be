#pragma once

#include "base/frame.h"

// What senders outside the standard codec profile cost a mixer, in further seats.

namespace cuckoo::protocol {

/// This many senders of CELT with prediction cost one seat.
inline constexpr int kOffProfileSendersPerSeat = 4;
/// A libopus decoder takes up to 125 us per frame, and a seat is priced at 20 to 30 us.
inline constexpr int kSeatsPerFallbackDecoder = 6;
/// Of a full room that accepts any Opus.
inline constexpr int kMaxSeatPrice = kMaxSeats * (1 + kSeatsPerFallbackDecoder);

}  // namespace cuckoo::protocol
