#pragma once

#include <deque>
#include <vector>

#include "client/session/session.h"
#include "protocol/media_packets.h"

namespace cuckoo::session {

/// Holds a client's frames: the recorded ones until they are saved, and the newest few of any kind.
class FrameOutbox {
 public:
  static constexpr size_t kRecentFrameCount = 3;

  explicit FrameOutbox(SessionObserver& observer) : observer_(observer) {}

  void add_frame(Time now, const CapturedFrame& frame);

  /// Appends the newest `count` frames, newest first, as far as `byte_budget` allows.
  void append_recent_frames(size_t count, protocol::UplinkPacket& packet,
                            size_t& byte_budget) const;

  /// Appends the oldest frames that `progress` lacks although they were sent before `sent_before`.
  void append_missing_frames(Time now, Time sent_before, const protocol::SaveProgress& progress,
                             protocol::UplinkPacket& packet, size_t& byte_budget);

  void confirm_saved(const protocol::SaveProgress& progress);
  /// Drops the oldest frames as long as `state` does not list their take as writable.
  void abandon_unwritable(const pb::RoomState& state);

  [[nodiscard]] size_t get_unsaved_count() const { return unsaved_.size(); }
  [[nodiscard]] uint32_t get_first_unsaved_serial() const { return next_serial_ - unsaved_.size(); }
  [[nodiscard]] std::optional<Stamp> get_first_unsaved_stamp() const;
  /// Adds what the next frame will touch outside this object.
  void list_working_set(WorkingSet& working_set) const;

 private:
  struct StoredFrame {
    uint32_t serial = 0;
    Tick tick = 0;
    Stamp stamp;
    Time last_sent;
    /// Reported as saved, but kept until all earlier frames are.
    bool is_saved = false;
    std::vector<uint8_t> payload;
  };

  static bool append_frame(const StoredFrame& frame, protocol::UplinkPacket& packet,
                           size_t& byte_budget);
  void mark_saved(uint32_t begin_serial, uint32_t end_serial);

  SessionObserver& observer_;
  uint32_t next_serial_ = 0;
  std::deque<StoredFrame> unsaved_;
  /// Newest first.
  std::array<StoredFrame, kRecentFrameCount> recent_;
};

}  // namespace cuckoo::session
