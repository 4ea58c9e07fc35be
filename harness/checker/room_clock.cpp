#include "harness/checker/room_clock.h"

#include <algorithm>
#include <ranges>

namespace cuckoo::checker {

namespace {

/// A mixer that sends every packet late for some seconds must not pass for a step of its clock.
template <typename Offsets>
void limit_drift(Offsets&& offsets) {
  constexpr int kMinTimePerDrift = 5000;  // 200 ppm.
  for (auto next = offsets.begin(), previous = next++; next != offsets.end(); previous = next++) {
    next->true_minus_room =
        std::min(next->true_minus_room,
                 previous->true_minus_room +
                     std::chrono::abs(next->room_time - previous->room_time) / kMinTimePerDrift);
  }
}

}  // namespace

RoomClockMap::RoomClockMap(const history::Table<history::ClockRecord>& samples) {
  for (const history::ClockRecord& sample : samples) {
    const Duration room_time = std::clamp<Duration>(Duration(sample.room_time_ns), 0s, 24000h);
    for (const uint32_t mixer_id : {sample.mixer_id, kAnyMixer}) {
      offsets_[mixer_id].push_back({room_time, sample.departure_time - room_time});
    }
  }
  for (auto& [mixer_id, offsets] : offsets_) {
    std::ranges::stable_sort(offsets, {}, &Offset::room_time);
    const std::vector<Offset> raw = offsets;
    for (Offset& offset : offsets) {
      const auto first =
          std::ranges::lower_bound(raw, offset.room_time - 1s, {}, &Offset::room_time);
      const auto last =
          std::ranges::upper_bound(raw, offset.room_time + 1s, {}, &Offset::room_time);
      offset.true_minus_room =
          std::ranges::min_element(first, last, {}, &Offset::true_minus_room)->true_minus_room;
    }
    limit_drift(offsets);
    limit_drift(offsets | std::views::reverse);
  }
}

Duration RoomClockMap::get_true_time(RoomTime time, uint32_t mixer_id) const {
  const Duration room_time = time.time_since_epoch();
  if (!has_samples()) return room_time;
  const auto entry = offsets_.find(mixer_id);
  const std::vector<Offset>& offsets = (entry == offsets_.end() ? offsets_.begin() : entry)->second;
  const auto offset = std::ranges::lower_bound(offsets.begin(), offsets.end() - 1, room_time, {},
                                               &Offset::room_time);
  if (offset == offsets.begin() || offset->room_time <= room_time)
    return room_time + offset->true_minus_room;
  // There are no samples while all members are offline, and the mixer's clock drifts meanwhile.
  const Offset& previous = *std::prev(offset);
  const double fraction = to_seconds(room_time - previous.room_time) /
                          to_seconds(offset->room_time - previous.room_time);
  return room_time + previous.true_minus_room +
         from_seconds(fraction * to_seconds(offset->true_minus_room - previous.true_minus_room));
}

}  // namespace cuckoo::checker
