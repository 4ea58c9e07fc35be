#include "mixer/commands/former_clock.h"

#include "mixer/commands/test_record.h"

namespace cuckoo::mixer {
namespace {

/// Ana is offline from the play on, and misses the stop of a song that ends at tick 3,000.
class FormerClockTest : public RecordTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(join_room("ana", 1));
    record.mutable_state()->mutable_song()->set_frame_count(2000);
    take_number = send_command(pb::COMMAND_PLAY)->sequence();
    tick = 1500;
    ASSERT_TRUE(send_command(pb::COMMAND_STOP));
  }

  bool is_mute_refused_at(Tick current_tick, bool flag = true) {
    const auto decision = decide_command(record, make_request(pb::COMMAND_SET_MUTED, "ana", flag));
    return FormerClockGuard()
        .check_decision(record, {}, current_tick, decision)
        .has_error(ErrorCode::kUnavailable);
  }

  uint32_t take_number = 0;
};

TEST_F(FormerClockTest, MuteWaitsForASingerWhoMissedTheSeal) {
  for (const auto kind : {pb::COMMAND_SEAL_TAKE, pb::COMMAND_FINISH_TAKE}) {
    pb::RoomEvent event = make_mixer_event(kind);
    event.mutable_command()->set_take_number(take_number);
    event.set_unsettled_participant_mask(1);
    ASSERT_TRUE(apply_decision(event));
  }
  time_out_seat("ana");
  record_clock_skip(record, 2000, 1'000'000);
  EXPECT_TRUE(is_mute_refused_at(1'000'999));
  EXPECT_FALSE(is_mute_refused_at(1'001'000));
}

TEST_F(FormerClockTest, UnmuteWaitsForASingerWhoMayHaveMissedTheMute) {
  ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", true));
  record_clock_skip(record, 2000, 1'000'000);
  EXPECT_TRUE(is_mute_refused_at(1'000'000, false));
}

TEST_F(FormerClockTest, SecondSkipKeepsTheRestOfTheWait) {
  record_clock_skip(record, 2000, 1'000'000);
  record_clock_skip(record, 1'000'400, 2'000'000);
  EXPECT_TRUE(is_mute_refused_at(2'000'599));
  EXPECT_FALSE(is_mute_refused_at(2'000'600));
}

}  // namespace
}  // namespace cuckoo::mixer
