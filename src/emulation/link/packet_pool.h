#pragma once

#include <memory>
#include <vector>

#include "base/path_sender.h"
#include "emulation/link/link_model.h"

namespace cuckoo::emulation {

/// One datagram's passage through a link.
struct Transit {
  Direction direction = Direction::kUplink;
  uint64_t serial = 0;  ///< Unique within the link. A duplicate has that of its original.
  Time entry_time;
  PacketOutcome outcome;
  bool is_duplicate = false;
};

/// The buffers of delayed datagrams. The newest free one is reused first, so links that share a
/// pool copy their datagrams into memory that is still cached.
class PacketPool {
 public:
  struct Packet {
    Transit transit;
    Path path;
    uint16_t size = 0;
    std::array<uint8_t, kMaxDatagramBytes> bytes{};
  };

  Packet& acquire_packet() {
    if (free_packets_.empty()) return *packets_.emplace_back(std::make_unique<Packet>());
    Packet& packet = *free_packets_.back();
    free_packets_.pop_back();
    return packet;
  }
  void release_packet(Packet& packet) { free_packets_.push_back(&packet); }

 private:
  std::vector<Packet*> free_packets_;
  std::vector<std::unique_ptr<Packet>> packets_;
};

}  // namespace cuckoo::emulation
