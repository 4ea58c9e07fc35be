#include <gtest/gtest.h>

#include "mixer/realtime/mix_thread.h"
#include "protocol/capture.h"

namespace cuckoo::mixer {
namespace {

/// A primary's room with two connected singers, 10 ms before the deadline of kTick.
class MixRoomTest : public testing::Test, public DatagramSender {
 protected:
  static constexpr uint32_t kMixerId = 1;
  static constexpr Tick kTick = 100;

  MixRoomTest() {
    view.epoch = protocol::make_epoch(1, kMixerId);
    view.codec_profile = pb::CODEC_PROFILE_CELT;
    for (uint32_t index = 0; index < sessions.size(); ++index)
      view.seats[index] = {.member_id = index + 1, .join_sequence = index + 1, .may_sing = true};
    post_view();
    for (uint32_t index = 0; index < sessions.size(); ++index) {
      auto session = std::make_shared<MemberSession>(MemberLink(index + 1, {}, {}, {}));
      sessions[index] = session.get();
      room.swap_session(index, session);
      room.receive_uplink(start_time, *sessions[index], {}, true);
    }
    room.prepare_mix(start_time, jobs);
  }

  void send_datagram(const SocketAddress& /*destination*/, ByteSpan /*datagram*/) override {}

  void post_view() {
    auto posted_view = std::make_shared<const RoomView>(view);
    MixRoom::RetiredSessions retired_sessions;
    room.swap_view(start_time, posted_view, retired_sessions);
  }

  void receive_frame(size_t seat_index, Tick tick) {
    protocol::UplinkPacket packet{.is_capturing = true};
    protocol::UplinkFrame& frame = packet.frames[packet.frame_count++];
    frame.tick = tick;
    frame.stamp = view.timeline.get_stamp(tick);
    frame.payload = payload;
    room.receive_uplink(start_time, *sessions[seat_index], packet, true);
  }

  const Time deadline_time{get_tick_end(kTick).time_since_epoch()};
  const Time start_time = deadline_time - 10ms;
  const std::array<protocol::Key, 1> secrets{};
  const std::array<uint8_t, kNominalPayloadBytes> payload{};
  MixThread thread{kMixerId, secrets, 1, *this, create_mix_engine(engine::kDefaultEngineKind, 2),
                   2,        8};
  MixRoom room{thread.get_context(), 1, Time(), {}};
  RoomView view;
  std::array<MemberSession*, 2> sessions{};
  std::array<engine::MemberJob, kMaxSeats> jobs{};
};

TEST_F(MixRoomTest, MixesACompleteTickBeforeItsDeadline) {
  receive_frame(0, kTick);
  receive_frame(1, kTick);
  const Time earliest_time = deadline_time - MixRoom::kMaxMixEarliness;
  EXPECT_EQ(room.get_due_time(), deadline_time - MixRoom::kDueEarliness);
  EXPECT_EQ(room.prepare_mix(earliest_time - 1us, jobs), 0);
  EXPECT_EQ(room.prepare_mix(earliest_time, jobs), 2);
}

TEST_F(MixRoomTest, WaitsUntilTheDeadlineForASingerWhoIsNotYetCapturing) {
  receive_frame(0, kTick);
  EXPECT_EQ(room.prepare_mix(deadline_time - 1us, jobs), 0);
  EXPECT_EQ(room.prepare_mix(deadline_time, jobs), 2);
}

TEST_F(MixRoomTest, FullThreadMixesAnOffProfileFrameOnlyIfTheRoomPaysForIt) {
  ASSERT_FALSE(is_standard_frame(payload));
  // The first mix opens the channels, which fills the thread.
  room.finish_mix(deadline_time, {std::span(jobs).first(room.prepare_mix(deadline_time, jobs))});
  Tick tick = kTick + 1;
  for (const auto profile :
       {pb::CODEC_PROFILE_STANDARD, pb::CODEC_PROFILE_CELT, pb::CODEC_PROFILE_ANY}) {
    view.codec_profile = profile;
    post_view();
    receive_frame(0, tick);
    const Time time = Time(get_tick_end(tick++).time_since_epoch()) + 15ms;
    ASSERT_EQ(room.prepare_mix(time, jobs), 2);
    EXPECT_EQ(jobs[0].input_state == engine::InputState::kPresent,
              profile != pb::CODEC_PROFILE_STANDARD);
    EXPECT_EQ(jobs[0].has_reserved_decoder, profile == pb::CODEC_PROFILE_ANY);
    room.finish_mix(time, {std::span(jobs).first(2)});
  }
  EXPECT_EQ(thread.get_context().counters.concealed_frames, 1);
  EXPECT_EQ(thread.get_context().counters.refused_frames, 1);
}

TEST_F(MixRoomTest, ReservedDecodersLeaveNoSeatsToOtherRooms) {
  view.codec_profile = pb::CODEC_PROFILE_ANY;
  post_view();
  const OverloadDetector& overload = thread.get_context().overload;
  ASSERT_EQ(room.prepare_mix(deadline_time, jobs), 2);
  EXPECT_EQ(overload.get_free_channel_count(), -2 * protocol::kSeatsPerFallbackDecoder);
  view = {};
  post_view();
  EXPECT_EQ(overload.get_free_channel_count(), 2);
}

TEST_F(MixRoomTest, MixerThatResumesMixingForgetsABestEffortMembersFormerDelay) {
  ASSERT_FALSE(sessions[0]->detect_held_frame(10ms));
  for (const bool is_fenced : {true, false}) {
    room.get_ownership().set_fenced(is_fenced);
    room.prepare_mix(start_time, jobs);
  }
  EXPECT_FALSE(sessions[0]->detect_held_frame(85ms));
}

TEST_F(MixRoomTest, WaitsForAReorderedFrame) {
  receive_frame(0, kTick);
  receive_frame(1, kTick + 1);
  EXPECT_EQ(room.get_due_time(), deadline_time);
}

TEST_F(MixRoomTest, WaitsForASingerOnlyWhileUnmuted) {
  receive_frame(0, kTick);
  for (const bool is_muted : {true, false}) {
    view.seats[1].is_muted = is_muted;
    post_view();
    EXPECT_EQ(room.get_due_time() < deadline_time, is_muted);
  }
}

TEST_F(MixRoomTest, SavesADeclarationButNoFutureOrUnpermittedPosition) {
  view.sequence = 6;
  pb::TakeDescription take;
  take.set_number(5);
  pb::Segment& segment = *take.add_segments();
  segment.set_sequence(5);
  segment.set_take_number(5);
  segment.set_start_frame_index(500);
  pb::Participant participant;
  participant.add_windows()->set_first_tick(30);
  view.seats[0].permits.emplace_back(take, participant, 1);
  post_view();
  auto& frames_to_save = thread.get_context().frames_to_save;
  protocol::UplinkPacket packet{.frame_count = 1};
  const auto is_queued = [&](Stamp stamp) {
    packet.frames[0] = {.serial = packet.frames[0].serial + 1, .stamp = stamp, .payload = payload};
    room.receive_uplink(start_time, *sessions[0], packet, true);
    if (frames_to_save.get_front() == nullptr) return false;
    frames_to_save.pop();
    return true;
  };
  EXPECT_TRUE(is_queued({5, kTick + 514, 5}));
  EXPECT_FALSE(is_queued({5, kTick + 515, 5}));
  EXPECT_FALSE(is_queued({5, 529, 5}));
  EXPECT_TRUE(is_queued({5, 530, 5}));
  EXPECT_FALSE(is_queued({6, 530, 5})) << "no segment has this sequence";
  EXPECT_TRUE(is_queued(protocol::make_declaration_stamp(5)));
  EXPECT_FALSE(is_queued(protocol::make_declaration_stamp(4)));
}

TEST_F(MixRoomTest, RefusesFramesPastTheSkewOfAMuteAndPastTheSongsEnd) {
  constexpr Tick kEndTick = kTick - 10;
  view.sequence = 6;
  uint32_t serial = 0;
  for (const bool is_muted : {true, false}) {
    pb::TakeDescription take;
    take.set_number(5);
    take.add_segments()->set_sequence(5);
    take.mutable_segments(0)->set_take_number(5);
    pb::Participant participant;
    pb::CaptureWindow& window = *participant.add_windows();
    is_muted ? window.set_end_tick(kEndTick) : take.mutable_song()->set_frame_count(kEndTick);
    view.seats[0].permits = {{take, participant, 1}};
    post_view();
    for (const Tick tick : {kEndTick - 1, kEndTick}) {
      protocol::UplinkPacket packet{.frame_count = 1};
      packet.frames[0] = {.serial = ++serial, .stamp = {5, tick, 5}, .payload = payload};
      room.receive_uplink(start_time, *sessions[0], packet, true);
      EXPECT_EQ(sessions[0]->save_window.is_pending(serial), tick < kEndTick);
      EXPECT_EQ(sessions[0]->save_window.get_progress().refused_serial == serial, tick == kEndTick);
    }
  }
  sessions[0]->save_window.skip_to(serial + 1);
  EXPECT_FALSE(sessions[0]->save_window.get_progress().refused_serial);
}

TEST_F(MixRoomTest, SavesEachFrameByTheNewestPermit) {
  view.sequence = 6;
  pb::TakeDescription take;
  take.set_number(5);
  take.add_segments()->set_sequence(5);
  take.mutable_segments(0)->set_take_number(5);
  pb::Participant participant;
  participant.add_windows()->set_first_tick(50);
  auto& frames_to_save = thread.get_context().frames_to_save;
  uint32_t serial = 0;
  const auto find_saved_fence_number = [&](Stamp stamp) -> std::optional<uint32_t> {
    protocol::UplinkPacket packet{.frame_count = 1};
    packet.frames[0] = {.serial = ++serial, .stamp = stamp, .payload = payload};
    room.receive_uplink(start_time, *sessions[1], packet, true);
    if (frames_to_save.get_front() == nullptr) return std::nullopt;
    const FrameToSave frame = *frames_to_save.get_front();
    frames_to_save.pop();
    EXPECT_EQ(frame.member_id, 2);
    return frame.claim.fence_number;
  };
  view.seats[1].permits = {{take, participant, 1}};
  post_view();
  for (const Stamp refused_stamp : {Stamp{5, 49, 5}, {6, 61, 5}, {5, 61, 4}, {5, kTick + 15, 5}}) {
    EXPECT_EQ(find_saved_fence_number({5, 60, 5}), 0);
    EXPECT_FALSE(find_saved_fence_number(refused_stamp));
  }
  EXPECT_EQ(find_saved_fence_number({5, 60, 5}), 0);

  participant.set_fence_number(1);
  participant.mutable_windows(0)->set_end_tick(62);
  view.seats[1].permits = {{take, participant, 1}};
  post_view();
  EXPECT_EQ(find_saved_fence_number({5, 61, 5}), 1);
  EXPECT_FALSE(find_saved_fence_number({5, 62, 5}));
}

TEST_F(MixRoomTest, RoomWithoutMembersSkipsTicksButMixesTheFirstFrameOfOneWhoReturns) {
  const auto run_until = [&](Time end_time) {
    int call_count = 0;
    for (; room.get_due_time() < end_time; ++call_count) {
      const Time now = room.get_due_time();
      if (const size_t job_count = room.prepare_mix(now, jobs))
        room.finish_mix(now, {std::span(jobs).first(job_count)});
    }
    return call_count;
  };
  constexpr Duration kAbsence = 40500ms;
  run_until(deadline_time + kAbsence - 20s);
  EXPECT_EQ(run_until(deadline_time + kAbsence), 20);

  constexpr Tick kReturnTick = kTick + kAbsence / kFrameDuration;
  const uint64_t late_mix_count = thread.get_context().counters.late_mixes;
  protocol::UplinkPacket packet{.is_capturing = true, .frame_count = 1};
  packet.frames[0] = {.tick = kReturnTick, .payload = payload};
  room.receive_uplink(start_time + kAbsence, *sessions[0], packet, true);
  ASSERT_EQ(room.get_due_time(), deadline_time + kAbsence);
  ASSERT_EQ(room.prepare_mix(room.get_due_time(), jobs), 1);
  EXPECT_EQ(jobs[0].input_state, engine::InputState::kPresent);
  EXPECT_EQ(thread.get_context().counters.late_mixes, late_mix_count);
}

TEST_F(MixRoomTest, SendsNoMixOfASegmentThatAMemberHasLeft) {
  constexpr uint32_t kMissedSegment = 5;
  protocol::UplinkPacket packet{
      .is_capturing = true, .applied_sequence = kMissedSegment, .frame_count = 1};
  packet.frames[0] = {.tick = kTick, .stamp = {.segment = kMissedSegment}, .payload = payload};
  room.receive_uplink(start_time, *sessions[0], packet, true);
  ASSERT_EQ(room.prepare_mix(deadline_time, jobs), 2);
  room.finish_mix(deadline_time, {std::span(jobs).first(2)});
  EXPECT_EQ(thread.get_context().counters.sent_mixes, 1);
}

TEST_F(MixRoomTest, KeepsAnEarlyFrameWhileOtherSessionsFillThePayloadRing) {
  constexpr Tick kLastTick = kTick + 12;
  PayloadRing& payloads = thread.get_context().payloads;
  receive_frame(0, kLastTick);
  const PayloadRing::Reference later_reference = payloads.append_payload(payload);
  for (Tick tick = kTick; tick <= kLastTick; ++tick) {
    for (int count = 0; count < 1000; ++count) payloads.append_payload(payload);
    ASSERT_EQ(room.prepare_mix(room.get_due_time(), jobs), 2);
    room.finish_mix(room.get_due_time(), {std::span(jobs).first(2)});
  }
  EXPECT_TRUE(payloads.get_payload(later_reference).empty());
  EXPECT_EQ(jobs[0].input_state, engine::InputState::kPresent);
}

}  // namespace
}  // namespace cuckoo::mixer
