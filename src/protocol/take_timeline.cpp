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

void clamp_segments_to_song(pb::TakeDescription& take) {
  const uint32_t song_end = get_song_end(take.song());
  for (int index = 1; index < take.segments_size(); ++index) {
    const pb::Segment& previous = take.segments(index - 1);
    pb::Segment& segment = *take.mutable_segments(index);
    segment.set_left_frame_index(std::min(segment.left_frame_index(), song_end));
    segment.set_start_frame_index(std::min(segment.start_frame_index(), song_end));
    // The start of a seek's segment dates its frames, so it cannot move.
    if (previous.take_number() == 0 || segment.take_number() != 0) continue;
    const int64_t song_end_tick = int64_t{previous.start_tick()} + song_end -
                                  std::min(previous.start_frame_index(), song_end);
    if (segment.start_tick() <= song_end_tick) continue;
    if (index + 1 == take.segments_size() && take.stop_sequence() != 0)
      take.set_stop_tick(get_stop_tick(take));
    segment.set_start_tick(song_end_tick);
  }
}

Tick get_stop_tick(const pb::TakeDescription& take) {
  return std::max(take.stop_tick(), take.segments().rbegin()->start_tick());
}

}  // namespace cuckoo::protocol
