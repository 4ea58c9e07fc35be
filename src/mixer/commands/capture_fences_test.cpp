#include "mixer/commands/capture_fences.h"

#include "mixer/commands/capture_windows.h"
#include "mixer/commands/test_record.h"

namespace cuckoo::mixer {
namespace {

/// Ana had not settled at the seal of the first take.
class UnsettledCaptureTest : public RecordTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(join_room("ana", 1));
    first_take_number = record_take();
    seal_take(first_take_number, false);
  }

  uint32_t record_take() {
    const uint32_t take_number = send_command(pb::COMMAND_PLAY)->sequence();
    tick += 100;
    EXPECT_TRUE(send_command(pb::COMMAND_STOP));
    return take_number;
  }

  /// Returns the fences that the seal_take event needed.
  std::vector<TakeFence> seal_take(uint32_t take_number, bool is_settled) {
    pb::RoomEvent event = make_mixer_event(pb::COMMAND_SEAL_TAKE);
    event.mutable_command()->set_take_number(take_number);
    event.set_unsettled_participant_mask(is_settled ? 0 : 1);
    std::vector<TakeFence> fences = list_required_fences(record, event);
    EXPECT_TRUE(apply_decision(event));
    event.mutable_command()->set_kind(pb::COMMAND_FINISH_TAKE);
    EXPECT_TRUE(apply_decision(event));
    return fences;
  }

  std::vector<TakeFence> list_fences_of_mute() {
    return list_required_fences(
        record, *decide_command(record, make_request(pb::COMMAND_SET_MUTED, "ana", true)));
  }

  uint32_t first_take_number = 0;
};

TEST_F(UnsettledCaptureTest, EndsWithAFenceWhenTheRunSettlesInALaterTake) {
  const std::vector<TakeFence> fences = seal_take(record_take(), true);
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences[0].take_number, first_take_number);
  ASSERT_EQ(record.unsettled_captures_size(), 1);
  EXPECT_TRUE(record.unsettled_captures(0).windows(0).has_end_tick());
  EXPECT_TRUE(seal_take(record_take(), true).empty());
}

TEST_F(UnsettledCaptureTest, OutlastsTheSealOfAnEarlierTake) {
  const uint32_t second_take_number = record_take();
  const uint32_t third_take_number = record_take();
  EXPECT_TRUE(seal_take(third_take_number, false).empty());
  seal_take(second_take_number, true);
  const std::vector<TakeFence> fences = list_fences_of_mute();
  ASSERT_EQ(fences.size(), 1);
  EXPECT_EQ(fences[0].take_number, third_take_number);
}

TEST_F(UnsettledCaptureTest, SealThatNeedsAFenceDelaysNoSeatTimeout) {
  std::vector events{make_mixer_event(pb::COMMAND_SEAL_TAKE)};
  events[0].mutable_command()->set_take_number(record_take());
  EXPECT_EQ(choose_due_event(record, events).command().kind(), pb::COMMAND_SEAL_TAKE);
  events.emplace_back(make_mixer_event(pb::COMMAND_LEAVE)).mutable_command()->set_user_id("ana");
  EXPECT_EQ(choose_due_event(record, events).command().kind(), pb::COMMAND_LEAVE);
}

TEST_F(UnsettledCaptureTest, OutlastsAResumption) {
  time_out_seat("ana");
  ASSERT_TRUE(resume_instance("ana", 1));
  EXPECT_EQ(list_fences_of_mute().size(), 1);
}

TEST_F(UnsettledCaptureTest, IsNeverDroppedWhileAMuteCanChangeIt) {
  for (int count = 1; count < 64; ++count) seal_take(record_take(), false);
  EXPECT_TRUE(send_command(pb::COMMAND_PLAY).has_error(ErrorCode::kConflict));
  EXPECT_EQ(list_fences_of_mute().size(), 64);
  tick = record.unsettled_captures(0).song_end_tick() + 50;
  seal_take(record_take(), false);
  EXPECT_EQ(record.unsettled_captures_size(), 64);
  EXPECT_NE(record.unsettled_captures(0).take_number(), first_take_number);
}

TEST_F(UnsettledCaptureTest, IsNeverDroppedBeforeTheStoresHaveItsEnd) {
  for (int count = 1; count < 64; ++count) seal_take(record_take(), false);
  ASSERT_TRUE(send_command(pb::COMMAND_REMOVE, "ana"));
  are_windows_saved = false;
  EXPECT_TRUE(send_command(pb::COMMAND_PLAY).has_error(ErrorCode::kUnavailable));
  are_windows_saved = true;
  EXPECT_TRUE(send_command(pb::COMMAND_PLAY));
  EXPECT_EQ(record.unsettled_captures_size(), 0);
}

TEST_F(UnsettledCaptureTest, KeepsEveryMuteOrRefusesTheUnmute) {
  int unmute_count = 0;
  for (; unmute_count < 3000; ++unmute_count) {
    ASSERT_TRUE(send_command(pb::COMMAND_SET_MUTED, "ana", true));
    tick += 100;
    if (!send_command(pb::COMMAND_SET_MUTED, "ana", false)) break;
    tick += 100;
  }
  EXPECT_EQ(unmute_count, kMaxCaptureGaps + kMaxCaptureGapsAfterStop);
  EXPECT_EQ(count_capture_gaps(describe_windows(1, record.unsettled_captures(0)).participants(0)),
            unmute_count);
}

}  // namespace
}  // namespace cuckoo::mixer
