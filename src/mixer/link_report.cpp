#include "mixer/link_report.h"

#include <algorithm>

namespace cuckoo::mixer {

pb::LinkReport make_link_report(const RoomSnapshot::Seat& seat, const SeatStatistics& statistics) {
  const auto to_microseconds = [](Duration duration) {
    return static_cast<uint32_t>(std::max(Duration(), duration) / 1us);
  };
  pb::LinkReport link;
  link.set_round_trip_us(to_microseconds(seat.report.round_trip));
  link.set_uplink_delay_us(to_microseconds(seat.uplink_delay));
  link.set_playout_delay_us(to_microseconds(seat.report.playout_delay));
  link.set_drift_ppm(seat.report.drift_ppm);
  link.set_playout_concealed_frames(seat.report.concealed_frame_count);
  link.set_mixed_frames(statistics.mixed_frames);
  link.set_concealed_frames(statistics.concealed_frames);
  link.set_late_frames(statistics.late_frames);
  link.set_longest_gap_ms(statistics.longest_gap_frames * (kFrameDuration / 1ms));
  return link;
}

}  // namespace cuckoo::mixer
