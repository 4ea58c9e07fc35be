#include "audio/analysis.h"
#include "tests/singing/singing_fixture.h"

namespace cuckoo::test {
namespace {

using MembershipTest = SingingFixture;

TEST_F(MembershipTest, AReusedSeatCarriesNoAudioOfItsPreviousMember) {
  const auto tone = audio::synthesize_tone(300, 10 * kSampleRate, 0.5F);
  const RecordingMember& listener = add_member(
      {.role = pb::ROLE_LISTENER, .performer = std::make_shared<emulation::Performer>()});
  session::Session& first =
      add_member({.performer = std::make_shared<emulation::RecordedPerformer>(tone, tone)})
          .member->get_session();
  start_song();
  cluster.run_for(2s);
  first.leave_room();
  cluster.run_for(1s);
  const int64_t join_position = listener.mix.get_sample_count();
  const RecordingMember& second = add_member({.link = {.loss_percent = 20}});
  EXPECT_LT(measure_pair(second, listener, 3s).concealed_percent, 60);

  EXPECT_EQ(second.member->get_session().get_member().seat_index(),
            first.get_member().seat_index());
  std::vector<float> heard(listener.mix.get_sample_count());
  listener.mix.add_to_samples(0, heard);
  EXPECT_GT(std::ranges::max(heard), 0.4);
  EXPECT_LT(std::ranges::max(std::span(heard).subspan(join_position)), 1e-4);
}

TEST_F(MembershipTest, MuteAfterAClockSkipWaitsForTheSingerAndFollowsAllItsFrames) {
  RecordingMember& singer = add_member({});
  start_song();
  cluster.run_for(2s);
  simulator::Network& network = cluster.simulation.network;
  const auto partition = network.add_partition({singer.process.get_host()}, {"mixer-4"});
  for (MixerHost& host : cluster.mixers) host.node.process.kill();
  cluster.mixers.emplace_back(cluster, "mixer-4");
  cluster.run_for(8s);
  pb::RecoverRoomRequest request = cluster.make_recovery_request(kRoomId);
  request.clear_room_time_ns();
  request.set_clock_fallback(pb::CLOCK_FALLBACK_INTERRUPT_SONG);
  ASSERT_TRUE(cluster.simulation.world.wait_for(
      cluster.get_backend().transport.call<pb::RoomState>("mixer-4", request, 1s)));
  pb::Command command = make_command(pb::COMMAND_SET_MUTED);
  command.set_user_id("member-0");
  command.set_flag(true);
  const auto mute = cluster.send_command(kRoomId, command);
  cluster.run_for(20s);
  ASSERT_FALSE(mute.is_ready());

  network.heal_partition(partition);
  ASSERT_TRUE(cluster.simulation.world.wait_for(mute));
  cluster.run_for(1s);
  const size_t frame_count = singer.recorded_frame_count;
  EXPECT_GT(frame_count, 29s / kFrameDuration);
  cluster.run_for(20s);
  EXPECT_EQ(singer.recorded_frame_count, frame_count);
  EXPECT_EQ(singer.saved_frame_count, frame_count);
  command.set_flag(false);
  EXPECT_FALSE(cluster.apply_command(kRoomId, command)->is_capture_position_unknown());
  // The playout skips with the clock, which TearDown() would report.
  singer.playouts.resize(1);
}

TEST_F(MembershipTest, OnlyAMemberWhoAsksReceivesEachSeatsLevel) {
  const auto tone = audio::synthesize_tone(440, 10 * kSampleRate, 0.25F);
  const RecordingMember& singer =
      add_member({.performer = std::make_shared<emulation::RecordedPerformer>(tone, tone)});
  const RecordingMember& listener =
      add_member({.role = pb::ROLE_LISTENER, .client = {.session = {.requests_levels = true}}});
  start_song();
  cluster.run_for(2s);
  EXPECT_FALSE(singer.seat_levels);
  ASSERT_TRUE(listener.seat_levels);
  const size_t singer_index = singer.member->get_session().get_member().seat_index();
  for (size_t index = 0; index < kMaxSeats; ++index)
    EXPECT_NEAR((*listener.seat_levels)[index], index == singer_index ? 15 : 127, 6) << index;
}

TEST_F(MembershipTest, MembersBehindOneNatCanExchangePorts) {
  RecordingMember& first = add_member({});
  RecordingMember& second = add_member({});
  start_song();
  cluster.run_for(2s);
  first.use_socket(second.own_socket);
  second.use_socket(first.own_socket);
  EXPECT_LT(measure_pair(first, second, 5s).concealed_percent, 5);
  EXPECT_LT(measure_pair(second, first, 5s).concealed_percent, 1);
  apply_command(pb::COMMAND_STOP);
  cluster.run_for(3s);
  for (const RecordingMember& member : members)
    EXPECT_EQ(member.saved_frame_count, member.recorded_frame_count);
}

TEST_F(MembershipTest, TheRoomStatusIdentifiesEachBadLink) {
  add_member({.sound_card = {.skew_ppm = 300}});
  add_member({.link = {.delay_ms = 10, .stall_every_s = 5, .stall_ms = 500}});
  add_member({.link = {.delay_ms = 80, .loss_percent = 10, .loss_burst_frames = 5}});
  add_member({.link = {.delay_ms = 10, .loss_percent = 28, .loss_burst_frames = 3}});
  start_song();
  cluster.run_for(60s);
  pb::RoomStatusRequest request;
  request.set_room_id(kRoomId);
  const auto status = cluster.simulation.world.wait_for(
      cluster.call_primary<pb::RoomStatus>(members[0].node, request));
  const auto get_link = [&](size_t index) {
    const MemberId id = members[index].member->get_session().get_member().id();
    return std::ranges::find(status->members(), id, &pb::RoomStatus::MemberStatus::member_id)
        ->link();
  };
  EXPECT_NEAR(get_link(0).drift_ppm() - get_link(1).drift_ppm(), 300, 30);
  EXPECT_LT(get_link(0).concealed_frames(), 30);
  EXPECT_GT(get_link(1).late_frames(), 200);
  EXPECT_GT(get_link(2).concealed_frames() - get_link(2).late_frames(), 100);
  EXPECT_NEAR(get_link(2).round_trip_us(), 160'000, 5000);
  EXPECT_GT(get_link(3).concealed_frames(), 30);
  EXPECT_LT(get_link(3).late_frames(), get_link(3).concealed_frames() / 10);
}

}  // namespace
}  // namespace cuckoo::test
