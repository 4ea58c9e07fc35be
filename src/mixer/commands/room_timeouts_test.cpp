#include "mixer/commands/room_timeouts.h"

#include "mixer/commands/former_clock.h"
#include "mixer/commands/test_record.h"
#include "tests/known_issue.h"

namespace cuckoo::mixer {
namespace {

/// A stopped take whose only singer stays connected and never settles.
class UnsettledSingerTest : public RecordTest {
 protected:
  void SetUp() override {
    seat = {.join_sequence = join_room("ana", 1)->sequence(), .silence = 0s};
    take_number = send_command(pb::COMMAND_PLAY)->sequence();
    ASSERT_TRUE(send_command(pb::COMMAND_STOP));
  }

  int measure_seal_delay_s() {
    RoomTimeouts timeouts{{}};
    int delay_s = 0;
    for (; timeouts.list_due_events(record, tick).empty(); ++delay_s, tick += 1s / kFrameDuration)
      timeouts.record_observation(record, snapshot, {1s, true, true, get_tick_start(tick)});
    return delay_s;
  }

  RoomSnapshot snapshot;
  RoomSnapshot::Seat& seat = snapshot.seats[0];
  uint32_t take_number = 0;
};

TEST_F(UnsettledSingerTest, DelaysTheSealOnlyWhileItMayHaveABacklogOfThatTake) {
  EXPECT_EQ(measure_seal_delay_s(), 20);
  seat.saving_take_number = take_number + 2;
  EXPECT_EQ(measure_seal_delay_s(), 20);
  seat.saving_take_number = take_number;
  EXPECT_EQ(measure_seal_delay_s(), 901);
  seat.saving_take_number.reset();
  seat.is_congested = true;
  EXPECT_EQ(measure_seal_delay_s(), 901);
}

TEST_F(UnsettledSingerTest, ClaimOfCongestionWithoutProgressShouldNotDelayTheSeal) {
  seat.is_congested = true;
  EXPECT_KNOWN_ISSUE("HANG-289", EXPECT_LE(measure_seal_delay_s(), 30));
}

TEST_F(UnsettledSingerTest, StoreOutageExtendsTheGracePeriodInFullOnlyForAConnectedSinger) {
  for (const bool is_connected : {false, true}) {
    RoomTimeouts timeouts{{}};
    seat.silence = is_connected ? 0s : 10s;
    int time_s = 0;
    for (; timeouts.list_due_events(record, tick).empty(); ++time_s, tick += 1s / kFrameDuration)
      timeouts.record_observation(record, snapshot, {1s, true, time_s >= 18, get_tick_start(tick)});
    EXPECT_EQ(time_s, 18 + (is_connected ? 20 : 5));
  }
}

TEST_F(UnsettledSingerTest, BriefReturnDoesNotRestartTheGracePeriod) {
  RoomTimeouts timeouts{{}};
  for (int time_s = 0; time_s < 20; ++time_s, tick += 1s / kFrameDuration) {
    seat.silence = time_s == 14 ? 0s : 10s;
    seat.saving_take_number = time_s == 14 ? std::optional(take_number) : std::nullopt;
    timeouts.record_observation(record, snapshot, {1s, true, true, get_tick_start(tick)});
  }
  EXPECT_FALSE(timeouts.list_due_events(record, tick).empty());
}

TEST_F(UnsettledSingerTest, FrequentHandoversDoNotPreventTheSeal) {
  RoomTimeouts timeouts{{}};
  for (int time_s = 0; time_s <= 27; ++time_s, tick += 1s / kFrameDuration)
    timeouts.record_observation(record, snapshot,
                                {1s, time_s % 3 == 0, true, get_tick_start(tick)});
  EXPECT_FALSE(timeouts.list_due_events(record, tick).empty());
}

TEST_F(RecordTest, RelaunchedAppThatSavesFramesContinuesARecoveredTake) {
  ASSERT_TRUE(join_room("ana", 1) && send_command(pb::COMMAND_PLAY));
  RoomTimeouts timeouts{{}};
  timeouts.record_recovery(record);
  ASSERT_TRUE(join_room("ana", 2));
  RoomSnapshot snapshot;
  snapshot.seats[0].join_sequence = record.state().sequence();
  snapshot.seats[0].silence = 0s;
  for (const bool is_saving : {false, true}) {
    if (is_saving) snapshot.seats[0].saving_take_number = record.state().take_number();
    timeouts.record_observation(record, snapshot, {1s, true, true, get_tick_start(tick)});
    EXPECT_EQ(timeouts.describe_take(record.open_takes(0)).abandoned_tick() == 0, is_saving);
  }
}

TEST_F(RecordTest, StandbyOfARecoveredRoomDoesNotAddTheOutageToTheTake) {
  ASSERT_TRUE(join_room("ana", 1));
  const Tick start_tick = send_command(pb::COMMAND_PLAY)->segment().start_tick();
  RoomTimeouts primary{{}};
  primary.record_recovery(record);
  RoomTimeouts standby{{}};
  standby.import_timers(primary.export_timers());
  EXPECT_EQ(standby.describe_take(record.open_takes(0)).abandoned_tick(), start_tick);
}

TEST_F(RecordTest, SkipsOfTheRoomClockDoNotEndAPausedTake) {
  ASSERT_TRUE(join_room("ana", 1) && send_command(pb::COMMAND_PLAY) &&
              send_command(pb::COMMAND_PAUSE));
  for (int count = 0; count < 3; ++count, tick += protocol::kMaxFrameIndex)
    record_clock_skip(record, tick, tick + protocol::kMaxFrameIndex);
  const RoomTimeouts timeouts{{}};
  EXPECT_TRUE(timeouts.list_due_events(record, tick).empty());
  EXPECT_FALSE(timeouts.list_due_events(record, tick + 9h / kFrameDuration).empty());
}

TEST_F(RecordTest, SecondRecoveryDoesNotAddTheFirstOutageToTheTake) {
  ASSERT_TRUE(join_room("ana", 1));
  const Tick start_tick = send_command(pb::COMMAND_PLAY)->segment().start_tick();
  tick += 1h / kFrameDuration;
  pb::RoomEvent stop = make_mixer_event(pb::COMMAND_STOP);
  stop.mutable_command()->set_flag(true);
  for (const pb::RoomEvent& event : {make_mixer_event(pb::COMMAND_PLACE), stop}) {
    ASSERT_TRUE(apply_decision(event));
    RoomTimeouts timeouts{{}};
    timeouts.record_recovery(record);
    EXPECT_EQ(timeouts.describe_take(record.open_takes(0)).abandoned_tick(), start_tick);
  }
}

}  // namespace
}  // namespace cuckoo::mixer
