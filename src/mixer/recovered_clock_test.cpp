#include "mixer/recovered_clock.h"

#include <gtest/gtest.h>

#include "mixer/commands/room_record.h"

namespace cuckoo::mixer {
namespace {

constexpr WallTime kTrueOrigin{20'000 * 24h};

TEST(RecoveredClockTest, NoSingleWrongValueMovesTheClock) {
  constexpr Duration kAge = 100s;
  for (const Duration error : {Duration(-25s), Duration(100 * 24h)}) {
    for (size_t wrong_index = 0; wrong_index < 5; ++wrong_index) {
      std::array<Duration, 5> errors{};
      errors[wrong_index] = error;
      pb::RoomRecord record = make_room_record(1, {}, {}, kTrueOrigin + errors[0]);
      record.set_coordinator_clock_origin_unix_ms(to_unix_ms(kTrueOrigin + errors[1]));
      pb::RecoverRoomRequest request;
      request.set_coordinator_unix_ms(to_unix_ms(kTrueOrigin + kAge + errors[2]));
      request.set_room_time_ns((kAge + errors[3]).count());
      EXPECT_EQ(recover_room_time(record, request, kTrueOrigin + kAge + errors[4]), RoomTime(kAge))
          << wrong_index;
    }
  }
}

TEST(RecoveredClockTest, OriginStillDatesNewTakesAfterAnOutageOfYears) {
  pb::RoomRecord record = make_room_record(1, {}, {}, kTrueOrigin);
  const WallTime now = kTrueOrigin + 2000 * 24h;
  const RoomTime room_time = recover_room_time(record, {}, now);
  EXPECT_LT(room_time, RoomTime(31 * 24h));
  EXPECT_EQ(record.clock_origin_unix_ms(), to_unix_ms(now - room_time.time_since_epoch()));
}

}  // namespace
}  // namespace cuckoo::mixer
