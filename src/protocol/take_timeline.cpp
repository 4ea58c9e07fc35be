#include "protocol/take_timeline.h"

#include <algorithm>

#include "protocol/room_state.h"

namespace cuckoo::protocol {

uint32_t get_played_end(const pb::TakeDescription& take, int index) {
  const pb::Segment& segment = take.segments(index);
  int64_t end_tick = take.segments(index + 1).start_tick();
  if (take.has_abandoned_tick()) end_tick = std::min<int64_t>(end_tick, take.abandoned_tick());
  const int64_t end_index = std::min<int64_t>(
      segment.start_frame_index() + end_tick - segment.start_tick(), get_song_end(take.song()));
  return std::max<int64_t>(end_index, segment.start_frame_index());
}

Tick get_stop_tick(const pb::TakeDescription& take) {
  return std::max(take.stop_tick(), take.segments().rbegin()->start_tick());
}

}  // namespace cuckoo::protocol
