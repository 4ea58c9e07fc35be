#pragma once

#include "client/session/session.h"
#include "protocol/media_packets.h"

namespace cuckoo::session {

/// Passes the mixes of downlink packets to the observer, except those that a new primary replaces.
class MixReceiver {
 public:
  explicit MixReceiver(SessionObserver& observer) : observer_(observer) {}

  void set_seat_index(uint32_t seat_index) { own_seat_mask_ = 1U << seat_index % kMaxSeats; }
  /// For a packet of the primary. Returns true if it follows a loss that repeats would repair.
  bool record_primary_mix(const protocol::DownlinkPacket& packet);
  /// `epoch` is the one that the client follows.
  void deliver_mixes(const protocol::DownlinkPacket& packet, uint32_t sender_id,
                     protocol::Epoch epoch);

  [[nodiscard]] MixFrame make_mix_frame(const protocol::DownlinkMix& mix,
                                        const protocol::DownlinkPacket& packet,
                                        uint32_t sender_id) const;
  /// Of the newest mix of a primary.
  [[nodiscard]] Tick get_last_tick() const { return last_tick_; }

 private:
  SessionObserver& observer_;
  /// That of the newest mix delivered, and its first tick.
  protocol::Epoch epoch_ = 0;
  Tick epoch_first_tick_ = 0;
  Tick last_tick_ = 0;
  uint8_t own_seat_mask_ = 0;
};

}  // namespace cuckoo::session
