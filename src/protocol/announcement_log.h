#pragma once

#include <vector>

#include "base/ids.h"
#include "base/timeline.h"
#include "protocol/crypto.h"

namespace cuckoo::pb {
class RoomEvent;
}

namespace cuckoo::protocol {

/// A client of protocol revision 0 ignores a mixer's refusal, and uploads its backlog only if that
/// reaches 1 s past a mute's tick. For a mute, this subtracts 700 ms from the tick, modulo 2^32, so
/// that such a client uploads exactly when a frame is refused.
void backdate_mute(pb::RoomEvent& event);

/// A committed pb::RoomEvent as it travels in media packets: a uint16 length, a 16-byte code that
/// lets a mixer trust a copy relayed by a client, and the serialized event after backdate_mute().
std::vector<uint8_t> write_announcement(const Key& cluster_secret, RoomId room_id,
                                        pb::RoomEvent event);

/// Parses the first announcement of `bytes` into `event` and removes it from `bytes`. Returns its
/// encoded form, or an empty span at the end or on malformed input. Does not check the code.
ByteSpan read_announcement(ByteSpan& bytes, pb::RoomEvent& event);

/// `announcement` is a result of read_announcement().
bool verify_announcement(const Key& cluster_secret, RoomId room_id, ByteSpan announcement);

/// Appends the segments of the announcements in `bytes` that follow event `sequence` consecutively
/// and are signed with one of `secrets`. Returns the last event's sequence number. Does not
/// allocate.
uint32_t extend_timeline(Timeline& timeline, uint32_t sequence, std::span<const Key> secrets,
                         RoomId room_id, ByteSpan bytes);

/// The newest kRecentEventCount consecutive announcements of a room.
class AnnouncementLog {
 public:
  /// Starts the log afresh if `sequence` does not follow the newest entry.
  void append(uint32_t sequence, ByteSpan announcement);

  /// Returns as many announcements after `sequence` as fit in `byte_limit`; none if the log does
  /// not hold the next one. Does not allocate.
  [[nodiscard]] ByteSpan get_after(uint32_t sequence, size_t byte_limit) const;

  /// The sequence number of the last announcement that get_after() returns, or else `sequence`.
  [[nodiscard]] uint32_t find_last_fitting(uint32_t sequence, size_t byte_limit) const;

  [[nodiscard]] uint32_t get_last_sequence() const { return last_sequence_; }

 private:
  uint32_t last_sequence_ = 0;
  std::vector<uint16_t> sizes_;
  std::vector<uint8_t> bytes_;
};

}  // namespace cuckoo::protocol
