#include "mixer/recovered_clock.h"

#include <gtest/gtest.h>

#include "mixer/commands/room_record.h"

namespace cuckoo::mixer {
namespace {

constexpr WallTime kTrueOrigin{20'000 * 24h};
constexpr Duration kTrueAge = 100s;

/// The errors of the mixers' and coordinators' wall clocks at the creation and at the recovery.
using WallErrors = std::array<Duration, 4>;

Result<RecoveredClock> recover_playing_room(const WallErrors& errors, Duration member_time,
                                            pb::ClockFallback fallback = {}) {
  pb::RoomRecord record = make_room_record(1, {}, {}, kTrueOrigin + errors[0]);
  record.mutable_state()->set_playback(pb::PLAYBACK_PLAYING);
  record.set_coordinator_clock_origin_unix_ms(to_unix_ms(kTrueOrigin + errors[1]));
  pb::RecoverRoomRequest request;
  request.set_coordinator_unix_ms(to_unix_ms(kTrueOrigin + kTrueAge + errors[2]));
  request.set_room_time_ns(member_time.count());
  request.set_clock_fallback(fallback);
  return recover_room_clock(record, request, kTrueOrigin + kTrueAge + errors[3]);
}

void for_each_wall_error(const auto& function) {
  for (const Duration error : {Duration(-25s), Duration(25s), Duration(-100 * 24h)}) {
    for (unsigned wrong_mask = 0; wrong_mask < 16; ++wrong_mask) {
      WallErrors errors{};
      for (size_t index = 0; index < errors.size(); ++index)
        errors[index] = (wrong_mask >> index & 1) * error;
      SCOPED_TRACE(wrong_mask);
      function(errors, std::popcount(wrong_mask));
    }
  }
}

TEST(RecoveredClockTest, NoSetOfWrongWallClocksMovesAMembersClock) {
  for_each_wall_error([](const WallErrors& errors, int wrong_count) {
    const Result<RecoveredClock> clock = recover_playing_room(errors, kTrueAge);
    if (clock.has_error(ErrorCode::kInvalidArgument) && wrong_count > 1) return;
    ASSERT_TRUE(clock);
    EXPECT_EQ(clock->room_time, RoomTime(kTrueAge));
    EXPECT_FALSE(clock->interrupts_song);
  });
}

TEST(RecoveredClockTest, WallClocksAloneNeverContinueASongNorSetTheClockBack) {
  for_each_wall_error([](const WallErrors& errors, int) {
    EXPECT_TRUE(recover_playing_room(errors, {}).has_error(ErrorCode::kInvalidArgument));
    for (const auto fallback : {pb::CLOCK_FALLBACK_INTERRUPT_SONG, pb::CLOCK_FALLBACK_SONG_ENDED}) {
      const Result<RecoveredClock> clock = recover_playing_room(errors, {}, fallback);
      ASSERT_TRUE(clock);
      EXPECT_GT(clock->room_time, get_tick_start(protocol::kMaxFrameIndex));
      EXPECT_EQ(clock->interrupts_song, fallback == pb::CLOCK_FALLBACK_INTERRUPT_SONG);
    }
  });
}

TEST(RecoveredClockTest, StaleOrFalseEstimateIsRefused) {
  EXPECT_FALSE(recover_playing_room({}, kTrueAge - 25s));
  EXPECT_FALSE(recover_playing_room({}, kTrueAge + 25s));
}

TEST(RecoveredClockTest, StepOfAllWallClocksDoesNotMoveAMembersClock) {
  for (const Duration step : {-1500ms, -100ms, 100ms, 1500ms})
    EXPECT_EQ(recover_playing_room({0s, 0s, step, step}, kTrueAge)->room_time, RoomTime(kTrueAge));
}

TEST(RecoveredClockTest, OriginStillDatesNewTakesAfterAnOutageOfYears) {
  pb::RoomRecord record = make_room_record(1, {}, {}, kTrueOrigin);
  const WallTime now = kTrueOrigin + 2000 * 24h;
  const RoomTime room_time = recover_room_clock(record, {}, now)->room_time;
  EXPECT_LT(room_time, RoomTime(31 * 24h));
  EXPECT_EQ(record.clock_origin_unix_ms(), to_unix_ms(now - room_time.time_since_epoch()));
}

}  // namespace
}  // namespace cuckoo::mixer
