#pragma once

#include <optional>
#include <vector>

#include "base/frame.h"
#include "protocol/records.pb.h"

namespace cuckoo::protocol {

/// Under which version of the capture windows, and for which run, a mixer has admitted a frame.
struct CaptureClaim {
  uint64_t instance_id = 0;
  /// That of the participant.
  uint32_t fence_number = 0;

  bool operator==(const CaptureClaim&) const = default;
};

/// The frames that one run of a singer's app may add to one take, by a mixer or by an upload.
class CapturePermit {
 public:
  CapturePermit(const pb::TakeDescription& take, const pb::Participant& participant,
                uint64_t instance_id);

  [[nodiscard]] uint32_t get_take_number() const { return take_number_; }
  [[nodiscard]] CaptureClaim get_claim() const { return {instance_id_, fence_number_}; }

  /// Returns the tick at which `stamp` is captured, if the take has that position. A client that
  /// missed a segment's end counts on, so the tick can lie in a later segment.
  [[nodiscard]] std::optional<int64_t> find_capture_tick(Stamp stamp) const;

  /// False for a position past the end of the take's song, which no run may add.
  [[nodiscard]] bool is_in_song(Stamp stamp) const { return stamp.frame_index < song_end_; }
  /// True if the run had a singer's seat at `tick`, unmuted.
  [[nodiscard]] bool allows_tick(int64_t tick) const;
  /// The number of consecutive frames from `stamp` on that are in the song and have an allowed
  /// tick. It stops at the end of a capture window. `tick` is find_capture_tick(stamp).
  [[nodiscard]] uint32_t count_allowed_frames(Stamp stamp, int64_t tick) const;
  /// True if `tick` is allowed to this run and to no other.
  [[nodiscard]] bool owns_tick(int64_t tick) const;

 private:
  struct Segment {
    uint32_t sequence = 0;
    int64_t first_frame_index = 0;
    /// A frame's tick minus its frame index.
    int64_t tick_offset = 0;
  };
  struct Window {
    int64_t first_tick = 0;
    int64_t end_tick = 0;
    /// The record does not say which run had these ticks.
    bool is_shared = false;
  };

  [[nodiscard]] const Window* find_window(int64_t tick) const;

  uint32_t take_number_;
  uint32_t song_end_;
  uint32_t fence_number_;
  uint64_t instance_id_;
  std::vector<Segment> segments_;
  std::vector<Window> windows_;
};

}  // namespace cuckoo::protocol
