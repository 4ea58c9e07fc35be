#pragma once

#include "harness/history/records.h"

namespace cuckoo::checker {

/// Maps a room's clock to true time, from the least delayed clock samples within a second. The two
/// clocks drift by at most 200 ppm.
class RoomClockMap {
 public:
  static constexpr uint32_t kAnyMixer = 0;

  explicit RoomClockMap(const history::Table<history::ClockRecord>& samples);

  [[nodiscard]] bool has_samples() const { return !offsets_.empty(); }
  /// Uses the samples of all mixers if `mixer_id` gave none.
  [[nodiscard]] Duration get_true_time(RoomTime time, uint32_t mixer_id = kAnyMixer) const;

 private:
  struct Offset {
    Duration room_time;
    Duration true_minus_room;
  };

  /// By mixer id, in order of room time.
  std::map<uint32_t, std::vector<Offset>> offsets_;
};

}  // namespace cuckoo::checker
