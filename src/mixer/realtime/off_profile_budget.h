#pragma once

#include "base/bytes.h"
#include "base/frame.h"
#include "protocol/room_state.h"

namespace cuckoo::mixer {

/// True for a frame of the standard codec profile: fullband mono CELT of at most 64 kbit/s, without
/// prediction or the post-filter. Any other frame costs more than its seat's price.
[[nodiscard]] bool is_standard_frame(ByteSpan packet);

/// Decides which senders outside the standard profile a mix thread has time for. Each takes a
/// fraction of a seat that no member is using, so they never make a room late.
class OffProfileBudget {
 public:
  struct Sender {
    /// 0 unless the sender counts against the budget.
    Tick expiry_tick = 0;
  };

  /// Returns whether `packet` may be mixed. `unused_seat_count` is the thread's seat limit minus
  /// the members that it mixes. `is_prepaid`: the room's price covers that fraction.
  bool admit_frame(Sender& sender, Tick tick, ByteSpan packet, int64_t unused_seat_count,
                   bool is_prepaid);
  void release_sender(Sender& sender);
  /// Returns how many of `unused_seat_count` seats the admitted senders leave.
  [[nodiscard]] size_t count_remaining_seats(int64_t unused_seat_count) const;

 private:
  int64_t sender_count_ = 0;
};

}  // namespace cuckoo::mixer
