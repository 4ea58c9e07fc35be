#include "mixer/realtime/off_profile_budget.h"

#include <algorithm>

#include "audio/celt/mode.h"
#include "audio/celt/range_decoder.h"

namespace cuckoo::mixer {
namespace {
/// A sender that alternates between profiles keeps its share, so that its voice is not chopped.
constexpr Tick kRetentionTicks = 50;
}  // namespace

bool is_standard_frame(ByteSpan packet) {
  // A packet of up to two bytes asks for concealment.
  if (packet.size() <= 2) return true;
  if (packet.size() > kNominalPayloadBytes || packet[0] != celt::kTocByte) return false;
  // The flags of RFC 6716, table 56: silence, post-filter, transient, intra.
  celt::RangeDecoder decoder(packet.subspan(1));
  if (decoder.read_flag(15)) return true;
  if (decoder.read_flag(1)) return false;
  decoder.read_flag(3);
  return decoder.read_flag(3);
}

bool OffProfileBudget::admit_frame(Sender& sender, Tick tick, ByteSpan packet,
                                   int64_t unused_seat_count, bool is_prepaid) {
  if (is_standard_frame(packet)) {
    if (tick >= sender.expiry_tick) release_sender(sender);
    return true;
  }
  release_sender(sender);
  if (!is_prepaid && sender_count_ >= unused_seat_count * protocol::kOffProfileSendersPerSeat)
    return false;
  ++sender_count_;
  sender.expiry_tick = tick + kRetentionTicks;
  return true;
}

size_t OffProfileBudget::count_remaining_seats(int64_t unused_seat_count) const {
  return std::max<int64_t>(unused_seat_count - sender_count_ / protocol::kOffProfileSendersPerSeat,
                           0);
}

void OffProfileBudget::release_sender(Sender& sender) {
  sender_count_ -= std::exchange(sender.expiry_tick, 0) != 0;
}

}  // namespace cuckoo::mixer
