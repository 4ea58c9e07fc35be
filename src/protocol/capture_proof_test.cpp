#include "protocol/capture_proof.h"

#include <gtest/gtest.h>

#include "protocol/announcement_log.h"
#include "protocol/media_packets.h"
#include "protocol/room_state.h"

namespace cuckoo::protocol {
namespace {

constexpr Key kProofSecret{7};

/// Every field has its longest encoding. A new standby announces the play from such a record.
pb::RoomRecord make_record_with_full_take() {
  pb::RoomRecord record;
  pb::TakeDescription& take = *record.add_open_takes();
  take.set_room_id(9);
  take.set_number(UINT32_MAX - 1);
  take.set_started_unix_ms(INT64_MAX);
  take.mutable_origin()->set_cluster_id(1);
  take.mutable_origin()->set_incarnation(UINT32_MAX);
  take.mutable_song()->set_id(std::string(kMaxSongFieldBytes, 'i'));
  take.mutable_song()->set_track_hash(std::string(kMaxSongFieldBytes, 'h'));
  take.mutable_song()->set_frame_count(kMaxFrameIndex);
  for (const uint32_t sequence : {take.number(), take.number() + 1}) {
    pb::Segment& segment = *take.add_segments();
    segment.set_sequence(sequence);
    segment.set_take_number(take.number());
    segment.set_start_tick(UINT32_MAX);
    segment.set_start_frame_index(kMaxFrameIndex);
    segment.set_left_frame_index(kMaxFrameIndex);
  }
  for (size_t index = 0; index < 64; ++index) {
    pb::Participant& participant = *take.add_participants();
    participant.set_member_id(UINT32_MAX - index);
    participant.set_user_id(std::string(kMaxUserIdBytes, static_cast<char>('a' + index)));
    participant.set_fence_number(1);
    pb::CaptureWindow& window = *participant.add_windows();
    window.set_instance_id(index + 1);
    window.set_first_tick(index < kMaxSeats ? 0 : UINT32_MAX - 1);
    window.set_end_tick(UINT32_MAX);
  }
  return record;
}

pb::RoomEvent make_proven_play(const pb::RoomRecord& record) {
  const pb::TakeDescription& take = record.open_takes(0);
  pb::RoomEvent play;
  play.set_sequence(take.number());
  play.set_tick(UINT32_MAX);
  play.mutable_command()->set_id(1);
  play.mutable_command()->set_kind(pb::COMMAND_PLAY);
  *play.mutable_segment() = take.segments(0);
  attach_capture_proof(kProofSecret, record, play);
  return play;
}

TEST(CaptureProofTest, LongestAnnouncementFitsBesideTheLongestMix) {
  const pb::RoomRecord record = make_record_with_full_take();
  pb::RoomEvent unmute = make_proven_play(record);
  unmute.clear_segment();
  unmute.clear_capture_proof();
  unmute.mutable_command()->set_kind(pb::COMMAND_SET_MUTED);
  unmute.mutable_command()->set_user_id(record.open_takes(0).participants(0).user_id());
  attach_capture_proof(kProofSecret, record, unmute);
  for (const pb::RoomEvent& event : {make_proven_play(record), unmute}) {
    ASSERT_TRUE(event.has_capture_proof());
    EXPECT_LE(
        write_announcement(kProofSecret, 9, event).size(),
        kMaxDatagramBytes - kMaxPacketOverheadBytes - kMaxFrameOverheadBytes - kMaxPayloadBytes);
  }
}

TEST(CaptureProofTest, IsValidOnlyForItsSecretTakeAndRuns) {
  const pb::RoomRecord record = make_record_with_full_take();
  const pb::TakeDescription& take = record.open_takes(0);
  const std::string signed_proof = make_proven_play(record).capture_proof();
  const std::array<Key, 2> secrets{Key{1}, kProofSecret};
  EXPECT_FALSE(verify_capture_proof(std::span(secrets).first(1), {9, take.number()}, signed_proof));
  EXPECT_FALSE(verify_capture_proof(secrets, {8, take.number()}, signed_proof));
  EXPECT_FALSE(verify_capture_proof(secrets, {9, 3}, signed_proof));
  const auto proof = verify_capture_proof(secrets, {9, take.number()}, signed_proof);
  ASSERT_TRUE(proof);
  EXPECT_NE(find_proven_singer(*proof, take.participants(1).user_id(), 2), nullptr);
  EXPECT_EQ(find_proven_singer(*proof, take.participants(1).user_id(), 1), nullptr);
}

}  // namespace
}  // namespace cuckoo::protocol
