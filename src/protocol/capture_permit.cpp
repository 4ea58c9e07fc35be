#include "protocol/capture_permit.h"

#include <algorithm>

#include "protocol/capture.h"
#include "protocol/window_runs.h"

namespace cuckoo::protocol {

CapturePermit::CapturePermit(const pb::TakeDescription& take, const pb::Participant& participant,
                             uint64_t instance_id)
    : take_number_(take.number()),
      song_end_(get_song_end(take.song())),
      fence_number_(participant.fence_number()),
      instance_id_(instance_id) {
  for (const pb::Segment& segment : take.segments()) {
    if (segment.take_number() != take_number_) continue;
    const int64_t tick_offset = int64_t{segment.start_tick()} - segment.start_frame_index();
    segments_.push_back({segment.sequence(), segment.start_frame_index(), tick_offset});
  }
  for (const pb::CaptureWindow& window : participant.windows()) {
    if (window.instance_id() != instance_id && window.instance_id() != 0) continue;
    for (const WindowRun& run : list_allowed_runs(window)) {
      const bool is_shared = window.instance_id() == 0 && run.tag == kUnknownRunTag;
      if (is_shared || run.tag == get_run_tag(instance_id))
        windows_.push_back({run.first_tick, run.end_tick, is_shared});
    }
  }
}

std::optional<int64_t> CapturePermit::find_capture_tick(Stamp stamp) const {
  const auto segment = std::ranges::lower_bound(segments_, stamp.segment, {}, &Segment::sequence);
  if (segment == segments_.end() || segment->sequence != stamp.segment ||
      stamp.frame_index < segment->first_frame_index || stamp.frame_index >= kMaxCapturedFrameIndex)
    return std::nullopt;
  return segment->tick_offset + stamp.frame_index;
}

const CapturePermit::Window* CapturePermit::find_window(int64_t tick) const {
  const auto window = std::ranges::upper_bound(windows_, tick, {}, &Window::end_tick);
  return window != windows_.end() && tick >= window->first_tick ? &*window : nullptr;
}

bool CapturePermit::allows_tick(int64_t tick) const { return find_window(tick) != nullptr; }

uint32_t CapturePermit::count_allowed_frames(Stamp stamp, int64_t tick) const {
  const Window* window = find_window(tick);
  if (window == nullptr || !is_in_song(stamp)) return 0;
  return std::min<int64_t>(window->end_tick - tick,
                           std::min(song_end_, kMaxCapturedFrameIndex) - stamp.frame_index);
}

bool CapturePermit::owns_tick(int64_t tick) const {
  const Window* window = find_window(tick);
  return window != nullptr && !window->is_shared;
}

}  // namespace cuckoo::protocol
