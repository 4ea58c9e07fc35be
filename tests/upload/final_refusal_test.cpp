// A client deletes a frame that an upload refuses, so only a final fact may refuse one.
#include <gtest/gtest.h>

#include "tests/upload/uploading_member_fixture.h"

namespace cuckoo::test {
namespace {

class FinalRefusalTest : public UploadPermissionTest {
 protected:
  void cut_mixers_from_stores() {
    simulation.network.add_partition({"mixer-0", "mixer-1", "mixer-2"},
                                     {"store-0", "store-1", "store-2"});
  }

  void lose_mixers_and_etcd() {
    std::vector<load::NodeRef> mixers = load::list_nodes({});
    std::erase_if(mixers, [](const auto& node) { return node.role != load::Role::kMixer; });
    ASSERT_TRUE(cluster.apply_fault({}, mixers));
    simulation.etcd.lose_all_data();
    cluster.recover_cluster();
    world.run_for(90s);
  }

  /// Begins a take of which the stores hear nothing, and returns an upload of its first second.
  pb::UploadRequest start_unheard_take() {
    finish_take_after(1s);
    cut_mixers_from_stores();
    const pb::Segment first_segment = start_take();
    world.run_for(3s);
    pb::UploadRequest upload = make_upload(0, 50);
    upload.mutable_runs(0)->set_segment(first_segment.sequence());
    return upload;
  }

  static UploadingMember remove_proof(UploadingMember member) {
    member.capture_proof.clear();
    return member;
  }

  static auto has_status(int status) { return testing::StartsWith(fmt::format("{}:", status)); }
};

TEST_F(FinalRefusalTest, MuteRefusesNoFrameByATickThatThenMoves) {
  world.run_for(3s);
  const uint32_t first_index = get_frame_index(apply_command(pb::COMMAND_SET_READY, "ana").tick());
  simulation.etcd.set_commit_delay(1s);
  pb::Command command;
  command.set_kind(pb::COMMAND_SET_MUTED);
  command.set_user_id("ana");
  command.set_flag(true);
  auto mute = backend.send_command(take_id.room_id, command);
  world.run_for(1100ms);
  const pb::UploadRequest upload = make_upload(first_index, first_index + 50);
  EXPECT_THAT(send_upload(ana, upload), testing::AnyOf("", has_status(503)));
  simulation.etcd.set_commit_delay(0s);
  const uint32_t end_index = get_frame_index(world.wait_for(std::move(mute))->tick()) + kSkewFrames;
  ASSERT_GT(end_index, first_index + 50);
  world.run_for(2s);
  EXPECT_EQ(send_upload(ana, make_upload(first_index, end_index + 10)),
            fmt::format("{}-{}", end_index, end_index + 10));
}

TEST_F(FinalRefusalTest, SingerWhoseJoinNoStoreKnowsIsAcceptedWithAProofAndWaitsWithout) {
  world.run_for(2s);
  cut_mixers_from_stores();
  const UploadingMember ben = join_room("ben");
  world.run_for(4s);
  lose_mixers_and_etcd();
  EXPECT_THAT(send_upload(remove_proof(ben), make_upload(100, 200)), has_status(503));
  EXPECT_EQ(send_upload(ben, make_upload(100, 200)), "");
  EXPECT_EQ(get_participant(read_finished_take(), "ben").name(), "ben");
  EXPECT_EQ(send_upload(ben, make_upload(0, 20)), "0-20");
  EXPECT_EQ(read_stem("ben").size(), 100);
}

TEST_F(FinalRefusalTest, TakeWithoutADescriptionRefusesNothingUntilTheUploadPeriodEnds) {
  const pb::UploadRequest upload = start_unheard_take();
  ASSERT_EQ(send_upload(ana, upload), "");
  lose_mixers_and_etcd();
  read_finished_take();
  for (int count = 0; count < 2; ++count) {
    EXPECT_THAT(send_upload(ana, upload), has_status(503));
    world.run_for(5min);
  }
  jump_wall_clocks(7 * 24h + 1h);
  EXPECT_THAT(send_upload(ana, upload), has_status(404));
}

TEST_F(FinalRefusalTest, ProofDescribesATakeThatTheStoresKnowOnlyFromUploads) {
  pb::UploadRequest upload = start_unheard_take();
  const UploadingMember resumed = send_join(ana, true);
  ASSERT_EQ(send_upload(resumed, upload), "");
  lose_mixers_and_etcd();
  read_finished_take();
  upload.mutable_runs(0)->set_first_frame_index(50);
  EXPECT_EQ(send_upload(resumed, upload), "");
  EXPECT_NE(read_finished_take().description().started_unix_ms(), 0);
  EXPECT_EQ(read_stem("ana").size(), 100);
}

TEST_F(FinalRefusalTest, OnlyTheRunsOwnUnalteredProofCreatesItsTake) {
  UploadingMember listener = join_room("ben", pb::ROLE_LISTENER);
  pb::UploadRequest upload = start_unheard_take();
  const UploadingMember resumed = send_join(ana, true);
  lose_mixers_and_etcd();
  listener.capture_proof = resumed.capture_proof;
  EXPECT_THAT(send_upload(listener, upload), has_status(404));
  UploadingMember forger = resumed;
  forger.capture_proof.back() ^= 2;
  EXPECT_THAT(send_upload(forger, upload), has_status(404));
  upload.set_take_number(take_id.number + 1);
  EXPECT_THAT(send_upload(resumed, upload), has_status(404));
  upload.set_take_number(take_id.number);
  EXPECT_EQ(send_upload(resumed, upload), "");
}

TEST_F(FinalRefusalTest, ProofFromBeforeAMuteSavesNoMutedFrame) {
  const UploadingMember resumed = send_join(ana, true);
  world.run_for(2s);
  const uint32_t end_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick()) + kSkewFrames;
  world.run_for(2s);
  std::vector<load::NodeRef> mixers = load::list_nodes({});
  std::erase_if(mixers, [](const auto& node) { return node.role != load::Role::kMixer; });
  ASSERT_TRUE(cluster.apply_fault({}, mixers));
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  // Before and after the stores' seal.
  for (int count = 0; count < 10; ++count) {
    world.run_for(10s);
    EXPECT_THAT(send_upload(resumed, make_upload(0, 200)),
                testing::AnyOf(has_status(503), has_status(504)));
  }
  EXPECT_EQ(read_stem("ana").size(), end_index);
}

TEST_F(FinalRefusalTest, RetriesOfUndecidedFramesDoNotPreventTheSeal) {
  world.run_for(2s);
  const uint32_t end_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick()) + kSkewFrames;
  const UploadingMember resumed = send_join(ana, true);
  world.run_for(2s);
  std::vector<load::NodeRef> mixers = load::list_nodes({});
  std::erase_if(mixers, [](const auto& node) { return node.role != load::Role::kMixer; });
  ASSERT_TRUE(cluster.apply_fault({}, mixers));
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  for (int count = 0; count < 30; ++count, world.run_for(4s))
    EXPECT_NE(send_upload(resumed, make_upload(0, 200)), "");
  ASSERT_TRUE(world.wait_for(backend.get_take(take_id)));
  EXPECT_EQ(read_stem("ana").size(), end_index);
}

TEST_F(FinalRefusalTest, ProofRestoresNoUserWhoWasErasedWhileNoStoreKnewTheTake) {
  const pb::UploadRequest upload = start_unheard_take();
  const UploadingMember resumed = send_join(ana, true);
  lose_mixers_and_etcd();
  ASSERT_TRUE(world.wait_for(backend.erase_user("ana")));
  EXPECT_THAT(send_upload(resumed, upload), has_status(403));
}

TEST_F(FinalRefusalTest, FramesOfARunWithoutASeatAreRefusedWhereItsSuccessorHasSaved) {
  finish_take_after(1s);
  const UploadingMember successor = join_room("ana");
  const pb::Segment first_segment = start_take();
  world.run_for(3s);
  pb::UploadRequest upload = make_upload(0, 25);
  upload.mutable_runs(0)->set_segment(first_segment.sequence());
  ASSERT_EQ(send_upload(successor, upload), "");
  finish_take_after(1s);
  EXPECT_EQ(send_upload(ana, upload), "0-25");
}

TEST_F(FinalRefusalTest, MuteJustAfterASecondJoinEndsTheFirstRunsCaptureToo) {
  world.run_for(3s);
  join_room("ana");
  const uint32_t end_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick()) + kSkewFrames;
  finish_take_after(3s);
  EXPECT_EQ(send_upload(ana, make_upload(0, 250)), fmt::format("{}-250", end_index));
}

TEST_F(FinalRefusalTest, ParticipantOfAnOpenTakeIsNotComplete) {
  world.run_for(1s);
  EXPECT_FALSE(get_participant(*world.wait_for(backend.get_take(take_id)), "ana").is_complete());
  apply_command(pb::COMMAND_STOP);
  EXPECT_FALSE(get_participant(*world.wait_for(backend.get_take(take_id)), "ana").is_complete());
}

}  // namespace
}  // namespace cuckoo::test
