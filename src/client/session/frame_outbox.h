#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "client/session/session.h"
#include "protocol/media_packets.h"

namespace cuckoo::session {

/// Holds a client's frames: the recorded ones until they are saved, and the newest few of any kind.
class FrameOutbox {
 public:
  static constexpr size_t kRecentFrameCount = 3;

  /// `handler` is called once for each frame or declaration that a mixer has saved.
  void set_save_handler(std::function<void(Stamp)> handler) { save_handler_ = std::move(handler); }

  /// A frame that has only a reduced payload is never saved.
  void add_frame(Time now, const CapturedFrame& frame);
  /// It is sent and saved like a frame that the mixer lacks.
  void add_declaration(uint32_t take_number, ByteSpan declaration);

  /// Appends the newest `count` frames, newest first, as far as `byte_budget` allows.
  void append_recent_frames(size_t count, protocol::UplinkPacket& packet,
                            size_t& byte_budget) const;

  /// Appends the oldest frames that `progress` lacks although they were sent before `sent_before`.
  /// Returns true if it repeated a frame that was lost lately.
  bool append_missing_frames(Time now, Time sent_before, const protocol::SaveProgress& progress,
                             protocol::UplinkPacket& packet, size_t& byte_budget);

  void confirm_saved(const protocol::SaveProgress& progress);
  /// True while it holds a frame that a mixer has refused and that is not marked as muted.
  [[nodiscard]] bool has_refused_frame() const;
  /// Stops resending the frames that it holds from `first_tick` on.
  void mark_muted_frames(Tick first_tick);
  /// Drops the oldest frame and returns its stamp, if it is marked as muted.
  std::optional<Stamp> pop_muted_frame();
  /// Drops the oldest frames as long as `state` does not list their take as writable.
  void drop_unwritable(const pb::RoomState& state);
  /// Drops the oldest frames as long as they belong to the take with `take_number`.
  void drop_take(uint32_t take_number);

  /// Keeps the mixers from sealing the take with the number `sequence`, and later ones.
  void set_max_settled_sequence(uint32_t sequence) { max_settled_sequence_ = sequence; }
  [[nodiscard]] uint32_t get_max_settled_sequence() const { return max_settled_sequence_; }

  [[nodiscard]] uint32_t get_first_unsaved_serial() const { return next_serial_ - unsaved_.size(); }
  /// True if the newest frame belongs to a take.
  [[nodiscard]] bool is_recording() const { return recent_.front().stamp.is_recorded(); }
  /// True if the unsaved frames are more than a live stream has in flight.
  [[nodiscard]] bool has_backlog() const { return unsaved_.size() > kMaxLiveUnsavedFrames; }
  /// Adds what the next frame will touch outside this object.
  void list_working_set(WorkingSet& working_set) const;

 private:
  static constexpr size_t kMaxLiveUnsavedFrames = 25;

  struct StoredFrame {
    uint32_t serial = 0;
    Tick tick = 0;
    Stamp stamp;
    Time last_sent;
    /// Reported as saved, but kept until all earlier frames are.
    bool is_saved = false;
    bool is_reduced = false;
    bool is_muted = false;
    std::vector<uint8_t> payload;
  };

  static bool append_frame(const StoredFrame& frame, protocol::UplinkPacket& packet,
                           size_t& byte_budget);
  void mark_saved(uint32_t begin_serial, uint32_t end_serial);
  void drop_saved_frames();

  std::function<void(Stamp)> save_handler_;
  uint32_t max_settled_sequence_ = UINT32_MAX;
  uint32_t next_serial_ = 0;
  std::optional<uint32_t> refused_serial_;
  std::deque<StoredFrame> unsaved_;
  /// Newest first.
  std::array<StoredFrame, kRecentFrameCount> recent_;
};

}  // namespace cuckoo::session
