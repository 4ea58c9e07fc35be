#include "coordinator/http/api_views.h"

#include <gtest/gtest.h>

#include "mixer/commands/command_rules.h"
#include "mixer/commands/room_record.h"
#include "protocol/take_timeline.h"

namespace cuckoo::coordinator {
namespace {

/// A song of 250 frames that plays from tick 1000.
class TakeViewTest : public testing::Test {
 protected:
  TakeViewTest() {
    record_.mutable_state()->mutable_song()->set_frame_count(250);
    apply_command(pb::COMMAND_PLAY, 1000);
  }

  void apply_command(pb::CommandKind kind, Tick tick, uint32_t frame_index = 0) {
    pb::RoomEvent event = mixer::make_mixer_event(kind);
    event.mutable_command()->set_frame_index(frame_index);
    event.set_tick(tick);
    mixer::schedule_event(record_.state(), tick, event);
    mixer::append_event(record_, event);
  }

  [[nodiscard]] pb::TakeDescription get_description() const {
    pb::Manifest manifest;
    *manifest.mutable_description() = record_.open_takes(0);
    return make_finished_take_view(manifest).description();
  }

 private:
  pb::RoomRecord record_ = mixer::make_room_record(1, {}, {}, {});
};

TEST_F(TakeViewTest, DelayedStopIsListedAtTheSongsEnd) {
  apply_command(pb::COMMAND_STOP, 1500, 250);
  const pb::TakeDescription take = get_description();
  EXPECT_EQ(take.segments(1).start_tick(), 1250);
  EXPECT_EQ(take.segments(1).left_frame_index(), 250);
  EXPECT_EQ(protocol::get_stop_tick(take), 1500);
}

TEST(StemViewTest, ARunVerifiesOnlyTheFramesThatItDeclares) {
  const auto add_range = [](auto& ranges, uint32_t first_frame_index, uint32_t frame_count) {
    pb::FrameRange& range = *ranges.Add();
    range.set_segment(1);
    range.set_first_frame_index(first_frame_index);
    range.set_frame_count(frame_count);
  };
  pb::Manifest manifest;
  add_range(*manifest.add_stems()->mutable_ranges(), 0, 300);
  pb::Participant& participant = *manifest.mutable_description()->add_participants();
  pb::CaptureDeclaration& replaced_run = *participant.add_declarations();
  add_range(*replaced_run.mutable_ranges(), 0, 100);
  add_range(*replaced_run.mutable_verified_ranges(), 0, 250);
  add_range(*participant.add_declarations()->mutable_ranges(), 100, 200);
  for (auto& run : *participant.mutable_declarations()) run.set_needs_timing_verification(true);

  const api::Stem stem = make_finished_take_view(manifest).stems(0);
  ASSERT_EQ(stem.unverified_timing_ranges_size(), 1);
  EXPECT_EQ(stem.unverified_timing_ranges(0).first_frame_index(), 100);
  EXPECT_EQ(stem.unverified_timing_ranges(0).frame_count(), 200);
}

TEST_F(TakeViewTest, DelayedSeekAndPauseLeaveTheSongAtItsEnd) {
  apply_command(pb::COMMAND_SEEK, 1300, 200);
  apply_command(pb::COMMAND_PAUSE, 1400);
  apply_command(pb::COMMAND_STOP, 1450);
  const pb::TakeDescription take = get_description();
  EXPECT_EQ(take.segments(1).start_tick(), 1300);
  EXPECT_EQ(take.segments(1).left_frame_index(), 250);
  EXPECT_EQ(take.segments(2).start_tick(), 1350);
  EXPECT_EQ(take.segments(2).left_frame_index(), 250);
  EXPECT_EQ(protocol::get_stop_tick(take), 1450);
}

TEST_F(TakeViewTest, PlayAfterADelayedPauseResumesAtThePositionLeft) {
  apply_command(pb::COMMAND_PAUSE, 1272);
  apply_command(pb::COMMAND_PLAY, 1273);
  apply_command(pb::COMMAND_SEEK, 1274, 100);
  const pb::TakeDescription take = get_description();
  EXPECT_EQ(take.segments(1).left_frame_index(), 250);
  EXPECT_EQ(take.segments(2).start_frame_index(), 250);
  EXPECT_EQ(take.segments(3).start_frame_index(), 100);
}

TEST_F(TakeViewTest, TimelyStopIsUnchanged) {
  apply_command(pb::COMMAND_STOP, 1200, 250);
  const pb::TakeDescription take = get_description();
  EXPECT_EQ(take.segments(1).start_tick(), 1250);
  EXPECT_FALSE(take.has_stop_tick());
}

}  // namespace
}  // namespace cuckoo::coordinator
