#pragma once

#include "mixer/realtime/room_context.h"

namespace cuckoo::mixer {

/// Decides which of one room's Hellos the control thread gets.
class HelloFilter {
 public:
  /// True if `datagram` is an authentic Hello of a member, within that member's rate limit.
  bool admit_hello(const RoomContext& room, Time arrival_time, ByteSpan datagram);

 private:
  /// For the members whose join is not in the view yet.
  TokenBucket early_hello_limit_{100, 100};
};

}  // namespace cuckoo::mixer
