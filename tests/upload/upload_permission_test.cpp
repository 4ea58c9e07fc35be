#include <fmt/core.h>
#include <gtest/gtest.h>

#include "tests/known_issue.h"
#include "tests/upload/uploading_member_fixture.h"

namespace cuckoo::test {
namespace {

using testing::HasSubstr;

TEST_F(UploadPermissionTest, UploadCompletesAStemAfterTheRoomAndTheTicketAreGone) {
  EXPECT_FALSE(get_participant(finish_take_after(10s), "ana").is_complete());
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(2min);
  ASSERT_TRUE(world.wait_for(backend.get_room(take_id.room_id)).has_error(ErrorCode::kNotFound));

  EXPECT_EQ(send_upload(ana, make_declaration(ana, 900)), "");
  EXPECT_EQ(send_upload(ana, make_upload(0, 500)), "");
  EXPECT_FALSE(get_participant(read_finished_take(), "ana").is_complete());
  EXPECT_EQ(send_upload(ana, make_upload(400, 900)), "");
  const api::Take take = read_finished_take();
  EXPECT_TRUE(get_participant(take, "ana").is_complete());
  EXPECT_EQ(read_stem("ana").size(), 900);

  EXPECT_EQ(send_upload(ana, make_upload(0, 500, "other")), "");
  EXPECT_EQ(send_upload(ana, make_declaration(ana, 3)), "");
  EXPECT_EQ(read_finished_take().SerializeAsString(), take.SerializeAsString());
}

TEST_F(UploadPermissionTest, StemWithMoreGapsThanADeclarationListsIsCompleteOnlyWithEveryFrame) {
  constexpr uint32_t kEndIndex = 2 * (protocol::kMaxDeclaredRanges + 404);
  const UploadingMember ben = join_room("ben");
  apply_command(pb::COMMAND_STOP);
  set_song_length(kEndIndex);
  const uint32_t sequence = start_take().sequence();
  world.run_for(kEndIndex * kFrameDuration);
  pb::UploadRequest declaration = make_declaration(ben, 0);
  pb::UploadRequest upload;
  upload.set_take_number(take_id.number);
  for (uint32_t index = 0; index < kEndIndex; index += 2) {
    if (upload.runs_size() == protocol::kMaxUploadFrames || index + 2 == kEndIndex) {
      ASSERT_EQ(send_upload(ben, upload), "");
      upload.clear_runs();
    }
    (*upload.add_runs() = make_upload(index, index + 1).runs(0)).set_segment(sequence);
    protocol::add_declared_frame(*declaration.mutable_declaration(), {sequence, index},
                                 as_byte_span(std::string_view("voice")));
  }
  ASSERT_EQ(send_upload(ben, declaration), "");
  EXPECT_FALSE(get_participant(read_finished_take(), "ben").is_complete());
  ASSERT_EQ(send_upload(ben, upload), "");
  EXPECT_TRUE(get_participant(read_finished_take(), "ben").is_complete());
}

TEST_F(UploadPermissionTest, UploadToAnOpenTakeIsInItsFirstRevision) {
  world.run_for(10s);
  EXPECT_EQ(send_upload(ana, make_upload(0, 400)), "");
  EXPECT_EQ(send_upload(ana, make_declaration(ana, 400)), "");
  const api::Take take = finish_take_after(0s);
  EXPECT_TRUE(get_participant(take, "ana").is_complete());
  EXPECT_EQ(take.revision(), 1);
}

TEST_F(UploadPermissionTest, FramesOfAMutedPeriodAreRefused) {
  world.run_for(3s);
  const uint32_t mute_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick());
  world.run_for(3s);
  const uint32_t unmute_index = get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana").tick());
  finish_take_after(4s);
  EXPECT_EQ(send_upload(ana, make_upload(0, 450)),
            fmt::format("{}-{}", mute_index + kSkewFrames, unmute_index - kSkewFrames));
  read_finished_take();
  EXPECT_EQ(read_stem("ana").size(), 450 - (unmute_index - mute_index - 2 * kSkewFrames));
}

TEST_F(UploadPermissionTest, MuteAndUnmuteAfterTheSealApplyAtOnceAndOutlastTheRoom) {
  finish_take_after(1s);
  const uint32_t mute_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick());
  EXPECT_EQ(send_upload(ana, make_upload(mute_index, mute_index + 20)),
            fmt::format("{}-{}", mute_index + kSkewFrames, mute_index + 20));
  world.run_for(2s);
  const uint32_t unmute_index = get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana").tick());
  world.run_for(2s);
  const uint32_t removal_index = get_frame_index(apply_command(pb::COMMAND_REMOVE, "ana").tick());
  apply_command(pb::COMMAND_CLOSE);
  world.run_for(10s);
  ASSERT_TRUE(world.wait_for(backend.get_room(take_id.room_id)).has_error(ErrorCode::kNotFound));
  EXPECT_EQ(send_upload(ana, make_upload(mute_index, mute_index + 400)),
            fmt::format("{}-{} {}-{}", mute_index + kSkewFrames, unmute_index - kSkewFrames,
                        removal_index + kSkewFrames, mute_index + 400));
}

TEST_F(UploadPermissionTest, WithoutEtcdOnlyFramesUpToTheStopAreDecided) {
  finish_take_after(2s);
  const auto etcd_partition =
      simulation.network.add_partition({"coordinator-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  const uint32_t mute_index = get_frame_index(mute_without_saving_windows());
  world.run_for(4s);
  EXPECT_EQ(send_upload(ana, make_upload(0, 50)), "");
  const pb::UploadRequest upload = make_upload(mute_index, mute_index + 200);
  EXPECT_THAT(send_upload(ana, upload), HasSubstr("503"));
  simulation.network.heal_partition(etcd_partition);
  world.run_for(5s);
  EXPECT_EQ(send_upload(ana, upload),
            fmt::format("{}-{}", mute_index + kSkewFrames, mute_index + 200));
}

// Only etcd shows that no mute followed the seal.
TEST_F(UploadPermissionTest, FramesAfterTheStopShouldBeAcceptedWithoutEtcd) {
  finish_take_after(2s);
  const auto etcd_partition =
      simulation.network.add_partition({"coordinator-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  world.run_for(6s);
  const pb::UploadRequest upload = make_upload(0, 300);
  const std::string outcome = send_upload(ana, upload);
  EXPECT_KNOWN_ISSUE("MISS-71", EXPECT_EQ(outcome, ""));
  simulation.network.heal_partition(etcd_partition);
  world.run_for(5s);
  EXPECT_EQ(send_upload(ana, upload), "");
}

TEST_F(UploadPermissionTest, FramesAfterTheStopAreDecidedAfterAStallOfEtcd) {
  finish_take_after(2s);
  const uint32_t mute_index = get_frame_index(mute_without_saving_windows());
  world.run_for(4s);
  simulator::Process& fault = world.create_process("fault");
  for (size_t index = 0; index < 3; ++index) {
    simulator::Process& member = simulation.etcd.get_member(index);
    member.pause();
    fault.schedule_after(800ms, [&member] { member.resume(); });
  }
  EXPECT_EQ(send_upload(ana, make_upload(mute_index, mute_index + 200)),
            fmt::format("{}-{}", mute_index + kSkewFrames, mute_index + 200));
}

TEST_F(UploadPermissionTest, FramesUploadedAheadDoNotOutlastARemoval) {
  world.run_for(2s);
  auto response =
      post_request<pb::UploadResponse>(ana.upload_token, make_upload_request(make_upload(0, 150)));
  world.run_for(100ms);
  const uint32_t removal_index = get_frame_index(apply_command(pb::COMMAND_REMOVE, "ana").tick());
  EXPECT_TRUE(world.wait_for(response));
  finish_take_after(5s);
  EXPECT_EQ(read_stem("ana").size(), removal_index + kSkewFrames);
}

TEST_F(UploadPermissionTest, TakeThatTheStoresRecoveredAcceptsASegmentThatTheyMissed) {
  join_room("ben");
  const UploadingMember muted = join_room("cy");
  apply_command(pb::COMMAND_SET_MUTED, "cy", true);
  world.run_for(3s);
  for (const load::NodeRef& node : load::list_nodes({})) {
    if (node.role != load::Role::kMixer) continue;
    ASSERT_TRUE(cluster.apply_fault({}, {node}));
  }
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  world.run_for(90s);
  for (const uint32_t first_index : {1100, 1000}) {
    pb::UploadRequest upload = make_upload(first_index, first_index + 100);
    upload.mutable_runs(0)->set_segment(segment.sequence() + 4);
    EXPECT_EQ(send_upload(ana, upload), "");
    EXPECT_THAT(send_upload(muted, upload), HasSubstr("503"));
    read_finished_take();
  }
  EXPECT_TRUE(read_stem("cy").empty());
  EXPECT_EQ(read_stem("ana").size(), 200);
}

TEST_F(UploadPermissionTest, AcknowledgedMuteOutlivesEtcdTheMixersAndAPowerLossOfTheStores) {
  world.run_for(3s);
  std::vector<load::NodeRef> mixers;
  std::vector<load::NodeRef> stores;
  for (const load::NodeRef& node : load::list_nodes({})) {
    if (node.role == load::Role::kMixer) mixers.push_back(node);
    if (node.role == load::Role::kStore) stores.push_back(node);
  }
  const workload::Fault slow_disk{.action = workload::FaultAction::kSlowDisk, .fsync_delay_ms = 50};
  ASSERT_TRUE(cluster.apply_fault(slow_disk, stores));
  const uint32_t mute_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick());
  ASSERT_TRUE(cluster.apply_fault({}, mixers) && cluster.apply_fault({}, stores));
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  ASSERT_TRUE(cluster.undo_fault({}, stores));
  world.run_for(3min);
  EXPECT_THAT(send_upload(ana, make_upload(0, 450)), HasSubstr("504"));
  read_finished_take();
  EXPECT_EQ(read_stem("ana").size(), mute_index + kSkewFrames);
}

TEST_F(UploadPermissionTest, ManyMutesRefuseNoSungFrameAndKeepTheLongestMute) {
  world.run_for(1s);
  const uint32_t mute_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick());
  world.run_for(2s);
  const uint32_t unmute_index = get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana").tick());
  world.run_for(1s);
  for (int command_index = 0; command_index < 126; ++command_index) {
    apply_command(pb::COMMAND_SET_MUTED, "ana", command_index % 2 == 0);
    world.run_for(420ms);
  }
  EXPECT_EQ(get_participant(finish_take_after(1s), "ana").windows_size(), 64);
  EXPECT_EQ(send_upload(ana, make_upload(0, 150)),
            fmt::format("{}-{}", mute_index + kSkewFrames, unmute_index - kSkewFrames));
}

TEST_F(UploadPermissionTest, FramesBeforeTheJoinAndAfterARemovalOrLeaveAreRefused) {
  world.run_for(2s);
  const UploadingMember ben = join_room("ben");
  const uint32_t join_index =
      get_frame_index(apply_command(pb::COMMAND_SET_READY, "ben").tick()) - kSkewFrames;
  world.run_for(2s);
  const uint32_t removal_index = get_frame_index(apply_command(pb::COMMAND_REMOVE, "ben").tick());
  const uint32_t leave_index = get_frame_index(apply_command(pb::COMMAND_LEAVE, "ana").tick());
  finish_take_after(6s);
  EXPECT_EQ(send_upload(ben, make_upload(0, join_index - 5)), fmt::format("0-{}", join_index - 5));
  EXPECT_EQ(send_upload(ben, make_upload(join_index, 450)),
            fmt::format("{}-450", removal_index + kSkewFrames));
  EXPECT_EQ(send_upload(ana, make_upload(0, 450)),
            fmt::format("{}-450", leave_index + kSkewFrames));
}

TEST_F(UploadPermissionTest, EachRunOfAnAppUploadsAndDeclaresOnlyItsOwnPeriod) {
  world.run_for(4s);
  const UploadingMember relaunched = join_room("ana");
  const api::Take take = finish_take_after(6s);
  const uint32_t first_index =
      get_frame_index(get_participant(take, "ana").windows(1).first_tick());
  EXPECT_NEAR(first_index, 200, 10);
  EXPECT_EQ(send_upload(relaunched, make_upload(0, first_index)), fmt::format("0-{}", first_index));
  EXPECT_EQ(send_upload(ana, make_upload(0, 450)), fmt::format("{}-450", first_index));
  EXPECT_EQ(send_upload(ana, make_declaration(ana, first_index)), "");
  EXPECT_THAT(send_upload(ana, make_declaration(relaunched, 0)), HasSubstr("403"));
  EXPECT_FALSE(get_participant(read_finished_take(), "ana").is_complete());
  EXPECT_EQ(send_upload(relaunched, make_declaration(relaunched, 0)), "");
  EXPECT_TRUE(get_participant(read_finished_take(), "ana").is_complete());
}

TEST_F(UploadPermissionTest, FramesAtPositionsThatAnotherRunSavedAreRefused) {
  world.run_for(4s);
  const UploadingMember tablet = join_room("ana");
  const uint32_t first_index =
      get_frame_index(get_participant(finish_take_after(6s), "ana").windows(1).first_tick());
  ASSERT_EQ(send_upload(tablet, make_upload(first_index, 450, "tablet")), "");
  read_finished_take();
  EXPECT_EQ(send_upload(ana, make_upload(0, 450)), fmt::format("{}-450", first_index));
}

TEST_F(UploadPermissionTest, ListsAnOwedTakeAfterTakesWithoutASeat) {
  const uint32_t first_number = take_id.number;
  apply_command(pb::COMMAND_STOP);
  EXPECT_TRUE(list_undeclared_takes(ana, first_number).has_seat());
  world.run_for(protocol::kMemberTimeout + 5s);
  EXPECT_EQ(world.wait_for(backend.get_room(take_id.room_id))->members_size(), 0);
  for (int count = 0; count < 40; ++count) {
    start_take();
    apply_command(pb::COMMAND_STOP);
    world.run_for(2s);
  }
  send_join({ana.instance_id, create_ticket("ana")}, true);
  start_take();
  const uint32_t last_listed = list_undeclared_takes(ana, first_number).last_listed_take_number();
  ASSERT_GT(last_listed, first_number);
  EXPECT_THAT(list_undeclared_takes(ana, last_listed).undeclared_take_numbers(),
              testing::ElementsAre(take_id.number));
}

TEST_F(UploadPermissionTest, SealDoesNotWaitForARelaunchedSingerWhoHasLeft) {
  join_room("ana");
  apply_command(pb::COMMAND_LEAVE, "ana", true);
  apply_command(pb::COMMAND_STOP);
  world.run_for(3s);
  EXPECT_EQ(world.wait_for(backend.get_take(take_id))->state(), api::TAKE_STATE_FINISHED);
}

TEST_F(UploadPermissionTest, ExpiredTicketResumesOnlyASeatedRunWithItsOwnUploadToken) {
  const auto join_late = [&](const std::string& user_id) {
    return send_join({world.get_random()(), create_ticket(user_id, 2s)}, false);
  };
  const UploadingMember ben = join_late("ben");
  const UploadingMember cy = join_late("cy");
  world.run_for(3s);
  const auto resume_run = [&](const std::string& upload_token) {
    pb::JoinRequest join;
    join.set_is_resumption(true);
    join.set_instance_id(ben.instance_id);
    join.set_protocol_version(protocol::kProtocolVersion);
    http::Request request = api_client::make_post_request("/v1/member/join", join);
    request.headers["upload-token"] = upload_token;
    return world.wait_for(post_request<pb::JoinGrant>(ben.ticket, request));
  };
  EXPECT_TRUE(resume_run("").has_error(ErrorCode::kUnauthenticated));
  EXPECT_TRUE(resume_run(cy.upload_token).has_error(ErrorCode::kUnauthenticated));
  EXPECT_TRUE(resume_run(ben.upload_token));
  world.run_for(protocol::kMemberTimeout + 5s);
  EXPECT_TRUE(resume_run(ben.upload_token).has_error(ErrorCode::kUnauthenticated));
}

TEST_F(UploadPermissionTest, RevokedTicketDoesNotReadTheRoomOnceItsUserHasReturned) {
  apply_command(pb::COMMAND_REMOVE, "ana");
  const UploadingMember returned = join_room("ana");
  const auto read_room = [&](const std::string& ticket) {
    return world.wait_for(post_request<api::Room>(ticket, {.target = "/v1/member/room"}));
  };
  EXPECT_TRUE(read_room(returned.ticket));
  EXPECT_TRUE(read_room(ana.ticket).has_error(ErrorCode::kPermissionDenied));
}

TEST_F(UploadPermissionTest, OnlyASingersUploadTokenIsAccepted) {
  const UploadingMember listener = join_room("ben", pb::ROLE_LISTENER);
  world.run_for(5s);
  EXPECT_THAT(send_upload(listener, make_upload(100, 101)),
              HasSubstr("403: the user did not sing"));
  for (const std::string& token : {ana.ticket, access.api_key, ana.upload_token + "A"})
    EXPECT_THAT(send_upload({.upload_token = token}, make_upload(0, 1)), HasSubstr("401"));
}

TEST_F(UploadPermissionTest, PositionsThatNoClientCouldHaveReachedAreNotSaved) {
  world.run_for(2s);
  const pb::Segment later_segment = seek_to(1000).segment();
  const pb::Segment talk_segment = apply_command(pb::COMMAND_PAUSE).segment();
  finish_take_after(2s);
  EXPECT_THAT(send_upload(ana, make_upload(9000, 9001)), HasSubstr("409"));
  pb::UploadRequest upload = make_upload(990, 1010);
  upload.mutable_runs(0)->set_segment(later_segment.sequence());
  EXPECT_EQ(send_upload(ana, upload), "990-1000");
  upload.mutable_runs(0)->set_segment(talk_segment.sequence());
  EXPECT_EQ(send_upload(ana, upload), "990-1010");
  read_finished_take();
  EXPECT_EQ(read_stem("ana").size(), 10);
}

TEST_F(UploadPermissionTest, UploadRestoresNeitherAnErasedUserNorADeletedTake) {
  const UploadingMember ben = join_room("ben");
  finish_take_after(5s);
  ASSERT_TRUE(world.wait_for(backend.erase_user("ana")));
  EXPECT_THAT(send_upload(ana, make_upload(0, 100)), HasSubstr("403"));
  EXPECT_EQ(read_finished_take().stems_size(), 1);
  EXPECT_TRUE(world.wait_for(backend.list_user_takes("ana"))->empty());

  ASSERT_TRUE(world.wait_for(backend.delete_take(take_id)));
  EXPECT_THAT(send_upload(ben, make_upload(0, 100)), HasSubstr("is deleted"));
  world.run_for(30s);
  EXPECT_TRUE(world.wait_for(backend.get_take(take_id)).has_error(ErrorCode::kNotFound));
  take_id.number += 100;
  EXPECT_THAT(send_upload(ben, make_upload(0, 100)), HasSubstr("404"));
}

TEST_F(UploadPermissionTest, TakeKeepsItsCaptureWindowsWhenEtcdIsLost) {
  world.run_for(3s);
  const uint32_t mute_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick());
  ASSERT_EQ(send_upload(ana, make_upload(0, 50)), "");
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  world.run_for(90s);
  EXPECT_EQ(send_upload(ana, make_upload(50, 450)),
            fmt::format("{}-450", mute_index + kSkewFrames));
  const api::Take take = read_finished_take();
  EXPECT_FALSE(take.is_complete());
  ASSERT_EQ(take.stems_size(), 1);
  EXPECT_EQ(take.stems(0).frame_count(), mute_index + kSkewFrames);
}

TEST_F(UploadPermissionTest, TakeWithoutASavedFrameAcceptsUploadsAfterEtcdIsLost) {
  world.run_for(3s);
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  world.run_for(90s);
  ASSERT_EQ(send_upload(ana, make_upload(0, 450)), "");
  read_finished_take();
  EXPECT_EQ(read_stem("ana").size(), 450);
}

TEST_F(UploadPermissionTest, TakeThatOutlivesEtcdAndItsMixersAcceptsUploadsExceptMutedFrames) {
  const UploadingMember ben = join_room("ben");
  world.run_for(3s);
  const uint32_t mute_index =
      get_frame_index(apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick());
  const pb::Segment later_segment = seek_to(1000).segment();
  world.run_for(1s);
  for (const load::NodeRef& node : load::list_nodes({})) {
    if (node.role != load::Role::kMixer) continue;
    ASSERT_TRUE(cluster.apply_fault({}, {node}));
  }
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  world.run_for(60s);
  EXPECT_FALSE(read_finished_take().is_complete());
  // The stores can have missed an unmute, so the muted frames are neither saved nor refused.
  EXPECT_THAT(send_upload(ana, make_upload(0, 450)), HasSubstr("504"));
  pb::UploadRequest upload = make_upload(1000, 1400);
  upload.mutable_runs(0)->set_segment(later_segment.sequence());
  EXPECT_THAT(send_upload(ana, upload), HasSubstr("503"));
  EXPECT_EQ(send_upload(ben, upload), "");
  const api::Take take = read_finished_take();
  EXPECT_FALSE(take.is_complete());
  EXPECT_EQ(take.frame_count(), 1400);
  EXPECT_EQ(read_stem("ana").size(), mute_index + kSkewFrames);
  EXPECT_EQ(read_stem("ben").size(), 400);
}

TEST_F(UploadPermissionTest, SingerWithoutASavedFrameStaysErasedWhenEtcdIsLost) {
  const UploadingMember ben = join_room("ben");
  world.run_for(3s);
  simulation.etcd.lose_all_data();
  cluster.recover_cluster();
  const Time deadline = app.now() + 120s;
  while (true) {
    const Result<api::Erasure> erasure = world.wait_for(backend.erase_user("ana"));
    if (erasure && erasure->is_complete()) break;
    ASSERT_LT(app.now(), deadline);
    world.run_for(100ms);
  }
  world.run_for(90s);
  EXPECT_THAT(send_upload(ana, make_upload(0, 100)), HasSubstr("403"));
  EXPECT_EQ(send_upload(ben, make_upload(100, 200)), "");
  EXPECT_EQ(read_finished_take().description().participants_size(), 1);
}

TEST_F(UploadPermissionTest, UploadsAreAcceptedForSevenDays) {
  finish_take_after(5s);
  const auto advance_wall_clock = [&](Duration step) {
    ASSERT_TRUE(cluster.apply_fault(
        {.action = workload::FaultAction::kJumpClock, .jump_s = to_seconds(step)},
        {{load::Role::kCoordinator, 0}}));
  };
  advance_wall_clock(7 * 24h - 1min);
  EXPECT_EQ(send_upload(ana, make_upload(0, 100)), "");
  advance_wall_clock(1min);
  EXPECT_THAT(send_upload(ana, make_upload(100, 200)), testing::ContainsRegex("404.*7 days"));
}

TEST_F(UploadPermissionTest, WrongClocksThatDatedTheRoomDoNotEndTheUploadPeriod) {
  jump_wall_clocks(-240h);
  take_id.room_id = world.wait_for(backend.create_room({}))->room_id();
  const UploadingMember ben = join_room("ben");
  const pb::Segment first_segment = start_take();
  finish_take_after(5s);
  jump_wall_clocks(240h);
  pb::UploadRequest upload = make_upload(0, 100);
  upload.mutable_runs(0)->set_segment(first_segment.sequence());
  EXPECT_EQ(send_upload(ben, upload), "");
}

TEST_F(UploadPermissionTest, ClocksThatWereAheadDoNotBlockUploadsAfterTheirCorrection) {
  jump_wall_clocks(240h);
  world.run_for(10s);  // A mixer dates a room by its peers' clocks too.
  take_id.room_id = world.wait_for(backend.create_room({}))->room_id();
  const UploadingMember ben = join_room("ben");
  const pb::Segment first_segment = start_take();
  finish_take_after(10s);
  jump_wall_clocks(-240h);
  const auto upload_frames = [&](uint32_t first_index, uint32_t end_index) {
    pb::UploadRequest upload = make_upload(first_index, end_index);
    upload.mutable_runs(0)->set_segment(first_segment.sequence());
    return send_upload(ben, upload);
  };
  EXPECT_EQ(upload_frames(0, 500), "");
  // These are 20 s and 60 s after the stop.
  EXPECT_THAT(upload_frames(1500, 1510), HasSubstr("409"));
  world.run_for(20s);
  EXPECT_EQ(upload_frames(1500, 1510), "");
  EXPECT_THAT(upload_frames(3500, 3510), HasSubstr("409"));
}

TEST_F(UploadPermissionTest, TheRejectionOfATokenHasTheServerTimeInItsBody) {
  http::Request request = make_upload_request(make_upload(0, 1));
  request.headers["authorization"] = "Bearer retired";
  const auto response =
      world.wait_for(http_client.send_request(access.coordinator_addresses[0], request, 5s));
  api::ErrorResponse body;
  ASSERT_TRUE(api::parse_json(response->body, api::UnknownFields::kIgnore, body));
  EXPECT_EQ(response->status, 401);
  EXPECT_LT(std::abs(body.error().server_unix_ms() - to_unix_ms(app.get_wall_time())), 10'000);
}

TEST_F(UploadPermissionTest, OneMembersFloodIsLimitedAndLeavesOthersAlone) {
  const UploadingMember ben = join_room("ben");
  world.run_for(5s);
  http::Request request = make_upload_request(make_upload(0, 1));
  request.headers["authorization"] = "Bearer " + ana.upload_token;
  std::map<int, int> status_counts;
  for (int index = 0; index < 400; ++index) {
    http_client.send_request(access.coordinator_addresses[0], request, 5s)
        .then([&](const Result<http::Response>& response) { ++status_counts[response->status]; });
    world.run_for(5ms);
  }
  EXPECT_EQ(send_upload(ben, make_upload(100, 101)), "");
  world.run_for(1s);
  EXPECT_NEAR(status_counts[200], 40, 2);
  EXPECT_EQ(status_counts[200] + status_counts[429], 400);
}

TEST_F(UploadPermissionTest, UploadTokenFreesOnlyTheSeatOfItsOwnRun) {
  const UploadingMember tablet = join_room("ana");
  pb::UploadRequest leave;
  leave.set_take_number(take_id.number);
  leave.set_lists_undeclared_takes(true);
  leave.set_leave_command_id(1);
  EXPECT_EQ(send_upload(ana, leave), "");
  EXPECT_TRUE(list_undeclared_takes(tablet, take_id.number).has_seat());
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(send_upload(tablet, leave), "");
    EXPECT_FALSE(list_undeclared_takes(tablet, take_id.number).has_seat());
  }
}

TEST_F(UploadPermissionTest, AJoinThatArrivesAfterItsRunHasListedItsTakesIsRefused) {
  UploadingMember bo{world.get_random()(), create_ticket("bo")};
  pb::JoinRequest join;
  join.set_instance_id(bo.instance_id);
  join.set_protocol_version(protocol::kProtocolVersion);
  const auto request_grant = [&](bool requests_token_first) {
    join.set_requests_token_first(requests_token_first);
    return world.wait_for(post_request<pb::JoinGrant>(
        bo.ticket, api_client::make_post_request("/v1/member/join", join)));
  };
  bo.upload_token = request_grant(true)->upload_token();
  EXPECT_FALSE(list_undeclared_takes(bo, 1).has_seat());
  // These listings exceed every list in the room's record. Those past the limit keep their logs.
  int open_count = 0;
  for (int index = 0; index < 300; ++index) {
    pb::JoinRequest other_join = join;
    other_join.set_instance_id(world.get_random()());
    UploadingMember other{other_join.instance_id(), bo.ticket};
    other.upload_token =
        world
            .wait_for(post_request<pb::JoinGrant>(
                bo.ticket, api_client::make_post_request("/v1/member/join", other_join)))
            ->upload_token();
    world.run_for(500ms);
    if (index % 50 == 0) join_room("ana");  // An empty room would close.
    open_count += list_undeclared_takes(other, take_id.number).has_seat() ? 1 : 0;
  }
  EXPECT_EQ(open_count, 300 - 255);
  EXPECT_TRUE(request_grant(false).has_error(ErrorCode::kPermissionDenied));
  EXPECT_EQ(finish_take_after(1s).description().participants_size(), 1);
}

TEST_F(UploadPermissionTest, AListingCancelsAResumptionOnlyIfItsRunHasEnded) {
  for (const bool has_instance_ended : {false, true}) {
    const UploadingMember member = join_room(has_instance_ended ? "bo" : "cy");
    world.run_for(protocol::kMemberTimeout + 5s);
    pb::UploadRequest listing;
    listing.set_take_number(take_id.number);
    listing.set_lists_undeclared_takes(true);
    listing.set_has_instance_ended(has_instance_ended);
    const auto response = world.wait_for(
        post_request<pb::UploadResponse>(member.upload_token, make_upload_request(listing)));
    ASSERT_TRUE(response);
    // The library of 3f11dee7 never sets the flag, and keeps its log while has_seat is set.
    EXPECT_EQ(response->has_seat(), !has_instance_ended);
    pb::JoinRequest join;
    join.set_is_resumption(true);
    join.set_instance_id(member.instance_id);
    join.set_protocol_version(protocol::kProtocolVersion);
    const auto grant = world.wait_for(post_request<pb::JoinGrant>(
        member.ticket, api_client::make_post_request("/v1/member/join", join)));
    EXPECT_TRUE(has_instance_ended ? grant.has_error(ErrorCode::kPermissionDenied)
                                   : static_cast<bool>(grant));
  }
}

TEST_F(UploadPermissionTest, MissingFramesAreCountedOnceTheTakeIsFinished) {
  world.run_for(5s);
  for (const uint32_t first_index : {10, 40, 100})
    ASSERT_EQ(send_upload(ana, make_upload(first_index, first_index + 20)), "");
  pb::UploadRequest request;
  request.set_take_number(take_id.number);
  for (uint32_t index = 0; index < 110; ++index) {
    if (index < 45 || index >= 55)
      protocol::append_position(*request.mutable_counted_ranges(), segment.sequence(), index);
  }
  protocol::append_position(*request.mutable_counted_ranges(), segment.sequence() + 1, 15);
  EXPECT_THAT(send_upload(ana, request), HasSubstr("409"));
  finish_take_after(1s);
  const auto response = world.wait_for(
      post_request<pb::UploadResponse>(ana.upload_token, make_upload_request(request)));
  EXPECT_EQ(response->missing_frame_count(), 10 + 10 + 40 + 1);
}

TEST_F(UploadPermissionTest, MissingFramesAreCountedAfterTheUploadPeriod) {
  world.run_for(5s);
  ASSERT_EQ(send_upload(ana, make_upload(0, 90)), "");
  finish_take_after(1s);
  jump_wall_clocks(9 * 24h);
  EXPECT_EQ(count_missing_frames(0, 100), 10);
}

TEST_F(UploadPermissionTest, MissingFramesAreCountedPastTheRangesThatAManifestLists) {
  constexpr uint32_t kEndIndex = 21'000;
  finish_take_after(1s);
  jump_wall_clocks(10min);
  for (uint32_t frame_index = 0; frame_index < kEndIndex;) {
    pb::UploadRequest upload;
    for (int run_count = 0; run_count < 500; ++run_count, frame_index += 2)
      upload.MergeFrom(make_upload(frame_index, frame_index + 1));
    ASSERT_EQ(send_upload(ana, upload), "");
  }
  ASSERT_EQ(read_finished_take().stems(0).frame_count(), kEndIndex / 2);
  EXPECT_EQ(count_missing_frames(kEndIndex - 100, kEndIndex), 50);
}

TEST_F(UploadPermissionTest, FramesPastTheSongsLengthAreRefused) {
  finish_take_after(1s);
  set_song_length(100);
  start_take();
  world.run_for(5s);
  pb::UploadRequest upload = make_upload(0, 150);
  upload.mutable_runs(0)->set_segment(take_id.number);
  EXPECT_EQ(send_upload(ana, upload), "100-150");
  EXPECT_EQ(read_finished_take().frame_count(), 100);
  EXPECT_EQ(read_stem("ana").size(), 100);
}

TEST_F(UploadPermissionTest, WithoutALengthFramesPastTheMaximumOverrunAreRefused) {
  world.run_for(2s);
  const uint32_t end_index =
      get_frame_index(apply_command(pb::COMMAND_STOP).segment().start_tick()) + 1h / kFrameDuration;
  read_finished_take();
  jump_wall_clocks(2h);
  EXPECT_EQ(send_upload(ana, make_upload(end_index - 5, end_index + 5)),
            fmt::format("{}-{}", end_index, end_index + 5));
}

}  // namespace
}  // namespace cuckoo::test
