#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <random>

#include "mixer/engine/fallback_decoders.h"
#include "mixer/engine/test_room.h"

namespace cuckoo::engine {
namespace {

constexpr audio::EncoderSettings kSilkSettings{
    .bitrate = 32'000, .application = OPUS_APPLICATION_VOIP, .bandwidth = OPUS_BANDWIDTH_WIDEBAND};

TEST(MdctEngine, ForwardsTheOnlyAudibleVoiceUnchanged) {
  std::vector<Samples> voices = synthesize_voices(3);
  std::ranges::fill(voices[2], 0);
  TestRoom room(EngineKind::kMdct, voices);
  EXPECT_EQ(room.mix_until(kTestFrames).mixed_mask, 0b111);
  EXPECT_TRUE(room.get_downlink(0) == room.get_uplink(1));
  EXPECT_TRUE(room.get_downlink(1) == room.get_uplink(0));
  EXPECT_GT(room.measure_snr_db(2), 17);
}

TEST(MdctEngine, SwitchingBetweenForwardingAndEncodingIsSeamless) {
  TestRoom room(EngineKind::kMdct, synthesize_tones(2));
  for (size_t frame = 0; frame < kTestFrames; ++frame) {
    const bool is_forwarded = frame % 3 == 0;
    // The frame in which the gain returns to 1 is encoded too, with its ramp.
    room.get_member(1).gain = frame % 3 == 1 ? 0.9999F : 1;
    room.mix_until(frame + 1);
    EXPECT_EQ(room.get_downlink(0)[frame] == room.get_uplink(1)[frame], is_forwarded);
  }
  EXPECT_GT(room.measure_snr_db(0, 2, 70), 24);
  EXPECT_LT(audio::measure_discontinuity(get_frames(room.decode_output(0), 2, 70)),
            kClickThreshold / 10);
}

TEST(MdctEngine, ListenersShareOneEncodedMix) {
  TestRoom room(EngineKind::kMdct, synthesize_voices(6));
  for (const size_t i : {0, 3, 5}) room.get_member(i).input_state = InputState::kAbsent;
  room.mix_until(kTestFrames);
  EXPECT_TRUE(room.get_downlink(0) == room.get_downlink(3));
  EXPECT_TRUE(room.get_downlink(0) == room.get_downlink(5));
  for (size_t i = 0; i < 6; ++i) EXPECT_GT(room.measure_snr_db(i), 17) << i;
}

TEST(MdctEngine, KeepsDefaultLibopusSendersAligned) {
  for (const size_t size : {2, 4}) {
    TestRoom room(EngineKind::kMdct, synthesize_voices(size),
                  {.complexity = 10, .variable_bitrate = true});
    room.mix_until(kTestFrames);
    EXPECT_GT(room.measure_snr_db(0), 20) << size;
  }
}

TEST(MdctEngine, MixesHighTonalVoicesAsAccuratelyAsLibopus) {
  std::mt19937 random(1);
  std::vector<Samples> voices;
  for (const double frequency_hz : {440, 523, 880}) {
    voices.push_back(
        audio::synthesize_tone(frequency_hz, kTestFrames * kFrameSamples, kToneAmplitude));
    for (float& sample : voices.back()) sample += random() % 2 == 0 ? 0.0005F : -0.0005F;
  }
  const auto measure_snr_db = [&](EngineKind kind) {
    TestRoom room(kind, voices);
    room.mix_until(kTestFrames);
    return room.measure_snr_db(0, 5, 70);
  };
  EXPECT_GT(measure_snr_db(EngineKind::kMdct), measure_snr_db(EngineKind::kLibopus));
}

TEST(MdctEngine, LimitsPostFilteredVoicesLikeOthers) {
  TestRoom plain_room(EngineKind::kMdct, synthesize_voices(4, 0.9F));
  TestRoom filtered_room(EngineKind::kMdct, synthesize_voices(4, 0.9F), {.complexity = 10});
  for (TestRoom* room : {&plain_room, &filtered_room}) {
    room->get_member(0).gain = 2;
    room->mix_until(kTestFrames);
  }
  for (size_t i = 0; i < 4; ++i) {
    const Samples output = filtered_room.decode_output(i);
    EXPECT_LT(std::ranges::max(output), 1) << i;
    EXPECT_NEAR(measure_rms(output) / measure_rms(plain_room.decode_output(i)), 1, 0.05) << i;
  }
}

TEST(MdctEngine, MixesSilkSendersOneOverlapLate) {
  TestRoom room(EngineKind::kMdct, synthesize_voices(2), kSilkSettings);
  ASSERT_LT(room.get_uplink(1).back()[0], 0x60) << "the TOC byte is not SILK's";
  EXPECT_EQ(room.mix_until(kTestFrames).mixed_mask, 0b11);
  const Samples heard = audio::decode_stream(room.get_downlink(0));
  EXPECT_GT(audio::measure_snr_db(audio::decode_stream(room.get_uplink(1)),
                                  std::span(heard).subspan(celt::kOverlapSamples)),
            20);
}

TEST(MdctEngine, MovesSustainedHighBitratesToAFallbackDecoder) {
  TestRoom room(EngineKind::kMdct, synthesize_voices(2),
                {.prediction_disabled = true, .bitrate = 128'000});
  EXPECT_EQ(room.mix_until(kTestFrames).mixed_mask, 0b11);
  const Samples voice = synthesize_voices(2)[1];
  const Samples heard = room.decode_output(0);
  const auto find_offset = [&](size_t frame) {
    return audio::find_best_match(get_frames(voice, frame, 6), get_frames(heard, frame, 6), 130)
        .offset_samples;
  };
  EXPECT_EQ(find_offset(2), 0);
  EXPECT_EQ(find_offset(20), celt::kOverlapSamples);
}

TEST(MdctEngine, SenderReturnsToExactAlignmentAfterForeignFrames) {
  TestRoom room(EngineKind::kMdct, synthesize_tones(2));
  // The same frame in a code 3 packet.
  audio::Packet& packet = room.get_uplink(1)[10];
  packet[0] |= 3;
  packet.insert(packet.begin() + 1, 1);
  EXPECT_EQ(room.mix_until(11).mixed_mask, 0b11);
  room.mix_until(kTestFrames);
  EXPECT_LT(audio::measure_discontinuity(get_frames(room.decode_output(0), 2, 70)),
            kClickThreshold);
  EXPECT_GT(room.measure_snr_db(0, 65, 10), 20);
}

TEST(MdctEngine, ConcealsForeignSendersBeyondTheBudgetUntilDecodersAreFree) {
  const audio::Packet packet = audio::encode_stream(synthesize_voices(1)[0], kSilkSettings).back();
  const auto engine = create_mix_engine(EngineKind::kMdct, 10 * kMaxSeats);
  std::vector<OfflineRoom> rooms;
  std::vector<int> mixed_counts;
  for (int i = 0; i < 6; ++i) {
    OfflineRoom& room = rooms.emplace_back(*engine, kMaxSeats);
    for (size_t member = 0; member < kMaxSeats; ++member) room.set_input(member, packet);
    const RoomJob job = room.mix_frame();
    EXPECT_EQ(job.mixed_mask ^ job.concealed_mask, 0xFF);
    mixed_counts.push_back(std::popcount(job.mixed_mask));
  }
  EXPECT_EQ(mixed_counts, std::vector({8, 4, 2, 1, 1, 0}));
  OfflineRoom last_room = std::move(rooms.back());
  rooms.clear();
  EXPECT_EQ(last_room.mix_frame().mixed_mask, 0xFF);
}

/// Six full rooms of SILK senders.
class FallbackLimitTest : public testing::Test {
 protected:
  static constexpr int kSenderCount = 6 * kMaxSeats;

  FallbackLimitTest() {
    while (rooms_.size() * kMaxSeats < kSenderCount) {
      OfflineRoom& room = rooms_.emplace_back(*engine_, kMaxSeats);
      for (size_t member = 0; member < kMaxSeats; ++member) room.set_input(member, packet_);
    }
  }

  void reserve_decoders(size_t room_count) {
    for (OfflineRoom& room : std::span(rooms_).first(room_count)) {
      for (MemberJob& member : room.get_members()) member.has_reserved_decoder = true;
    }
  }

  int count_mixed_senders(size_t unused_seat_count) {
    engine_->set_unused_seat_count(unused_seat_count);
    int mixed_count = 0;
    for (OfflineRoom& room : rooms_) mixed_count += std::popcount(room.mix_frame().mixed_mask);
    return mixed_count;
  }

 private:
  audio::Packet packet_ = audio::encode_stream(synthesize_voices(1)[0], kSilkSettings).back();
  std::unique_ptr<MixEngine> engine_ = create_mix_engine(EngineKind::kMdct, 400);
  std::vector<OfflineRoom> rooms_;
};

TEST_F(FallbackLimitTest, LimitFollowsTheUnusedSeatCount) {
  EXPECT_EQ(count_mixed_senders(340), kSenderCount);
  EXPECT_EQ(count_mixed_senders(60), 26);
  EXPECT_EQ(count_mixed_senders(0), 16);
  EXPECT_EQ(count_mixed_senders(340), kSenderCount);
}

TEST_F(FallbackLimitTest, FullThreadMixesEverySenderWithAReservedDecoder) {
  reserve_decoders(6);
  EXPECT_EQ(count_mixed_senders(0), kSenderCount);
}

TEST_F(FallbackLimitTest, ReservedAndUnreservedSendersDoNotDisplaceEachOther) {
  reserve_decoders(2);
  EXPECT_EQ(count_mixed_senders(340), kSenderCount);
  EXPECT_EQ(count_mixed_senders(0), 2 * kMaxSeats + 16);
}

TEST(MdctEngine, ClampsFramesFarAboveFullScale) {
  TestRoom room(EngineKind::kMdct, {synthesize_voices(1)[0], synthesize_voices(1, 100)[0]});
  EXPECT_EQ(room.mix_until(10).mixed_mask, 0b11);
  EXPECT_LT(std::ranges::max(room.decode_output(0)), 3);
}

}  // namespace
}  // namespace cuckoo::engine
