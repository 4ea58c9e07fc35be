#include "client/session/mix_receiver.h"

#include <algorithm>

namespace cuckoo::session {
namespace {

/// A longer run of missing mixes is an outage, which repeats do not repair.
constexpr Tick kMaxLossBurstTicks = 3;

}  // namespace

bool MixReceiver::record_primary_mix(const protocol::DownlinkPacket& packet) {
  if (packet.mix_count == 0) return false;
  const Tick tick = packet.mixes.front().tick;
  const bool follows_loss = tick > last_tick_ + 1 && tick - last_tick_ <= kMaxLossBurstTicks + 1;
  last_tick_ = std::max(last_tick_, tick);
  return follows_loss;
}

void MixReceiver::deliver_mixes(const protocol::DownlinkPacket& packet, uint32_t sender_id,
                                protocol::Epoch epoch) {
  for (const protocol::DownlinkMix& mix : std::span(packet.mixes).first(packet.mix_count)) {
    if (packet.epoch == epoch && epoch_ != epoch) {
      epoch_ = epoch;
      epoch_first_tick_ = mix.tick;
    }
    // A replaced primary fills in only until the first tick of its successor.
    if (packet.epoch < epoch_ && mix.tick >= epoch_first_tick_) continue;
    observer_.on_mix_frame(make_mix_frame(mix, packet, sender_id));
  }
}

MixFrame MixReceiver::make_mix_frame(const protocol::DownlinkMix& mix,
                                     const protocol::DownlinkPacket& packet,
                                     uint32_t sender_id) const {
  const uint32_t primary_id = protocol::get_primary_id(packet.epoch);
  const uint32_t mixer_id = packet.is_relayed ? primary_id : sender_id;
  return {.tick = mix.tick,
          .stamp = mix.stamp,
          .payload = mix.payload,
          .delay_samples = mix.delay_samples,
          .mixed_seats = static_cast<uint8_t>(mix.mixed_seats & ~own_seat_mask_),
          .concealed_seats = static_cast<uint8_t>(mix.concealed_seats & ~own_seat_mask_),
          .is_own_frame_mixed = (mix.mixed_seats & own_seat_mask_) != 0,
          .deadline = mix.deadline,
          .next_deadline = mix.next_deadline,
          .earliness = get_tick_end(mix.tick) + mix.deadline - packet.room_time,
          .suggested_lead = mix.suggested_lead,
          .epoch = protocol::make_epoch(protocol::get_epoch_counter(packet.epoch), mixer_id),
          .is_repair = mix.is_repair,
          .is_backup = mixer_id != primary_id,
          .is_relayed = packet.is_relayed};
}

}  // namespace cuckoo::session
