#include "mixer/engine/mix_engine.h"

#include <gtest/gtest.h>

#include "mixer/engine/test_room.h"
#include "tests/allocation_counter/allocation_counter.h"

namespace cuckoo::engine {
namespace {

class MixEngineTest : public testing::TestWithParam<EngineKind> {};

INSTANTIATE_TEST_SUITE_P(Engines, MixEngineTest,
                         testing::Values(EngineKind::kLibopus, EngineKind::kMdct),
                         [](const auto& info) { return std::string(get_engine_name(info.param)); });

float measure_largest_magnitude(std::span<const float> samples) {
  return std::max(std::ranges::max(samples), -std::ranges::min(samples));
}

TEST_P(MixEngineTest, NameParses) {
  EXPECT_EQ(parse_engine_kind(get_engine_name(GetParam())), GetParam());
  EXPECT_EQ(parse_engine_kind("opus"), std::nullopt);
}

TEST_P(MixEngineTest, ChannelsAreLimitedAndReusable) {
  const auto engine = create_mix_engine(GetParam(), 2);
  const auto first = engine->open_channel();
  EXPECT_NE(engine->open_channel().value(), first.value());
  EXPECT_EQ(engine->open_channel(), std::nullopt);
  engine->close_channel(*first);
  EXPECT_EQ(engine->open_channel(), first);
}

TEST_P(MixEngineTest, EachMemberHearsExactlyTheOthersAligned) {
  for (const size_t size : {2, 3, 8}) {
    TestRoom room(GetParam(), synthesize_voices(size));
    const RoomJob job = room.mix_until(kTestFrames);
    EXPECT_EQ(job.mixed_mask, (1 << size) - 1);
    EXPECT_EQ(job.concealed_mask, 0);
    for (size_t i = 0; i < size; ++i) EXPECT_GT(room.measure_snr_db(i), 17) << size << " " << i;
  }
}

TEST_P(MixEngineTest, ReportsEachInputsLevelBeforeItsGain) {
  for (const int bitrate : {kBitrate, 112'000}) {
    std::vector<Samples> voices;
    for (const float amplitude : {0.5F, 0.02F, 0.0F, 0.5F})
      voices.push_back(audio::synthesize_tone(440, kTestFrames * kFrameSamples, amplitude));
    audio::EncoderSettings settings = audio::kUplinkEncoderSettings;
    settings.bitrate = bitrate;
    TestRoom room(GetParam(), voices, settings);
    room.get_member(0).gain = 0.1F;
    room.mix_until(kTestFrames - 10);
    room.get_member(3).input_state = InputState::kAbsent;
    room.mix_until(kTestFrames - 5);
    EXPECT_NEAR(room.get_level_db(0), -9, 6) << bitrate;
    EXPECT_NEAR(room.get_level_db(1), -37, 6) << bitrate;
    EXPECT_LT(room.get_level_db(2), -100) << bitrate;
    EXPECT_LT(room.get_level_db(3), -100) << bitrate;
  }
}

TEST_P(MixEngineTest, OutputSizeLimitReducesOnlyThatMembersMix) {
  for (const size_t size : {2, 3}) {
    TestRoom room(GetParam(), synthesize_voices(size));
    room.get_member(0).output_size_limit = 48;
    room.mix_until(kTestFrames);
    for (const audio::Packet& packet : room.get_downlink(0)) EXPECT_LE(packet.size(), 48);
    EXPECT_GT(room.measure_snr_db(0), 6) << size;
    EXPECT_GT(room.measure_snr_db(1), 17) << size;
  }
}

TEST_P(MixEngineTest, SmallestMixStaysAligned) {
  for (const size_t size : {2, 4}) {
    TestRoom room(GetParam(), synthesize_voices(size));
    room.get_member(0).output_size_limit = 32;
    room.mix_until(kTestFrames);
    std::cout << size << " members: " << room.measure_snr_db(0) << " dB\n";
    // An uncorrelated signal of the same level has -3 dB.
    EXPECT_GT(room.measure_snr_db(0), 2) << size;
  }
}

TEST_P(MixEngineTest, SoleMemberHearsSilence) {
  TestRoom room(GetParam(), synthesize_voices(1));
  EXPECT_EQ(room.mix_until(10).mixed_mask, 1);
  EXPECT_LT(measure_rms(room.decode_output(0)), 1e-5);
}

TEST_P(MixEngineTest, RoomsInOneCallDoNotHearEachOther) {
  const auto engine = create_mix_engine(GetParam(), kMaxRoomsPerCall * kMaxSeats);
  std::vector<OfflineRoom> rooms;
  std::vector<RoomJob> jobs;
  std::vector<Samples> voices = synthesize_voices(kMaxRoomsPerCall, 0.05F, 6);
  std::vector<Stream> uplinks;
  for (size_t i = 0; i < kMaxRoomsPerCall; ++i) {
    jobs.push_back({.members = rooms.emplace_back(*engine, 2 + i % 7).get_members()});
    uplinks.push_back(audio::encode_stream(voices[i], audio::kUplinkEncoderSettings));
  }
  std::vector<Stream> downlinks(rooms.size());
  for (size_t frame = 0; frame < uplinks[0].size(); ++frame) {
    for (size_t i = 0; i < rooms.size(); ++i) {
      for (size_t member = 0; member < jobs[i].members.size(); ++member)
        rooms[i].set_input(member, uplinks[i][frame]);
    }
    engine->mix_rooms(jobs);
    for (size_t i = 0; i < rooms.size(); ++i) downlinks[i].push_back(rooms[i].get_output(1));
  }
  for (size_t i = 0; i < rooms.size(); ++i) {
    for (float& sample : voices[i]) sample *= static_cast<float>(jobs[i].members.size() - 1);
    const Samples heard = audio::decode_stream(downlinks[i]);
    const int delay = audio::kCodecDelaySamples + engine->get_delay_samples();
    EXPECT_GT(audio::measure_snr_db(voices[i], std::span(heard).subspan(delay)), 15) << i;
  }
}

TEST_P(MixEngineTest, AppliesEachMembersGain) {
  for (const size_t size : {2, 4}) {
    TestRoom room(GetParam(), synthesize_voices(size));
    room.get_member(0).gain = 2;
    room.get_member(1).gain = size == 2 ? 0.25F : 0;
    room.mix_until(kTestFrames);
    for (size_t i = 0; i < size; ++i) EXPECT_GT(room.measure_snr_db(i), 17) << size << " " << i;
  }
}

TEST_P(MixEngineTest, EightLoudSingersInUnisonDoNotClip) {
  Samples voice = synthesize_voices(1, 0.9F)[0];
  std::fill_n(voice.begin(), 10 * kFrameSamples + 300, 0);
  TestRoom room(GetParam(), std::vector(kMaxSeats, voice));
  room.mix_until(kTestFrames);
  const Samples heard = room.decode_output(0);
  EXPECT_LT(measure_largest_magnitude(heard), 1);
  EXPECT_GT(measure_largest_magnitude(heard), 0.6);
  EXPECT_GT(
      audio::find_best_match(get_frames(voice, 20, 10), get_frames(heard, 20, 10), 0).correlation,
      0.98);
}

TEST_P(MixEngineTest, ConcealsLostAndCorruptFramesWithoutClicks) {
  for (const auto& settings :
       {audio::kUplinkEncoderSettings, audio::EncoderSettings{.complexity = 10}}) {
    for (const size_t size : {2, 3}) {
      TestRoom room(GetParam(), synthesize_tones(size), settings);
      room.get_uplink(1)[10].clear();
      room.get_uplink(1)[20] = {0xFB, 0x3F, 1};  // Claims 63 frames.
      for (const size_t frame : {10, 20}) {
        const RoomJob job = room.mix_until(frame + 1);
        EXPECT_EQ(job.concealed_mask, 0b10);
        EXPECT_EQ(job.mixed_mask & 0b11, 0b01);
      }
      room.mix_until(30);
      EXPECT_GT(room.measure_snr_db(0, 10, 1), 12);
      EXPECT_GT(room.measure_snr_db(0, 20, 1), 12);
      EXPECT_GT(room.measure_snr_db(0, 25, 4), 20);
      EXPECT_LT(audio::measure_discontinuity(get_frames(room.decode_output(0), 5, 24)),
                kClickThreshold);
    }
  }
}

TEST_P(MixEngineTest, LongLossDecaysToSilence) {
  TestRoom room(GetParam(), synthesize_voices(2));
  for (size_t frame = 10; frame < kTestFrames; ++frame) room.get_uplink(1)[frame].clear();
  EXPECT_EQ(room.mix_until(kTestFrames).concealed_mask, 0b10);
  const Samples heard = room.decode_output(0);
  const float level = measure_rms(get_frames(heard, 9, 1));
  EXPECT_GT(measure_rms(get_frames(heard, 12, 1)), level / 10);
  EXPECT_LT(measure_rms(get_frames(heard, 50, 5)), level / 4);
}

TEST_P(MixEngineTest, ConcealmentOfALongNoteIsSilentWithinHalfASecond) {
  // libopus takes a level that lasts for seconds as background noise, which it continues.
  constexpr size_t kLossStart = 500;
  constexpr size_t kLossEnd = kLossStart + 50;
  const Samples tone = audio::synthesize_tone(443, (kLossEnd + 30) * kFrameSamples, kToneAmplitude);
  for (const auto& settings :
       {audio::kUplinkEncoderSettings, audio::EncoderSettings{.complexity = 10}}) {
    TestRoom room(GetParam(), {Samples(tone.size()), tone}, settings);
    for (size_t frame = kLossStart; frame < kLossEnd; ++frame) room.get_uplink(1)[frame].clear();
    EXPECT_EQ(room.mix_until(kLossEnd).concealed_mask, 0b10);
    room.mix_until(kLossEnd + 25);
    const Samples heard = room.decode_output(0);
    EXPECT_GT(measure_rms(get_frames(heard, kLossStart + 1, 2)), kToneAmplitude / 10);
    EXPECT_LT(measure_rms(get_frames(heard, kLossStart + 25, 20)), 0.001);
    EXPECT_GT(room.measure_snr_db(0, kLossEnd + 15, 5), 20);
  }
}

TEST_P(MixEngineTest, MutedSingerFadesOutAndReturnsWithoutClicks) {
  TestRoom room(GetParam(), synthesize_tones(2));
  room.mix_until(10);
  room.get_member(1).input_state = InputState::kAbsent;
  const RoomJob job = room.mix_until(20);
  EXPECT_EQ(job.mixed_mask | job.concealed_mask, 0b01);
  room.get_member(1).input_state = InputState::kPresent;
  room.mix_until(30);
  const Samples heard = room.decode_output(0);
  EXPECT_LT(measure_rms(get_frames(heard, 13, 5)), 0.002);
  EXPECT_GT(room.measure_snr_db(0, 22, 5), 20);
  EXPECT_LT(audio::measure_discontinuity(get_frames(heard, 5, 24)), kClickThreshold);
}

TEST_P(MixEngineTest, UnmutingAndGainChangesFollowARamp) {
  const Samples tone = audio::synthesize_tone(443, kTestFrames * kFrameSamples, kToneAmplitude);
  TestRoom room(GetParam(), {Samples(tone.size()), tone});
  size_t frame_count = 10;
  for (const float gain : {0.1F, 1.0F, 0.0F, 2.0F, 1.0F}) {
    room.mix_until(frame_count += 5);
    room.get_member(1).gain = gain;
  }
  for (const InputState state : {InputState::kAbsent, InputState::kPresent}) {
    room.mix_until(frame_count += 5);
    room.get_member(1).input_state = state;
  }
  room.mix_until(frame_count + 10);
  const Samples heard = room.decode_output(0);
  // Without a ramp, the overlap of two frames changes the level by all of the step in 2.5 ms.
  EXPECT_LT(audio::measure_envelope_step(get_frames(heard, 5, frame_count), 443),
            0.4 * kToneAmplitude);
  EXPECT_GT(room.measure_snr_db(0, frame_count + 2, 5), 20);
}

TEST_P(MixEngineTest, DoesNotAllocateAfterConstruction) {
  const Samples voice = synthesize_voices(1, 0.9F)[0];
  std::vector<Stream> uplinks = {
      audio::encode_stream(voice, audio::kUplinkEncoderSettings),
      audio::encode_stream(voice, {.complexity = 10}),
      audio::encode_stream(voice, {.bandwidth = OPUS_BANDWIDTH_WIDEBAND})};
  for (Stream& uplink : uplinks) uplink[10].clear();
  const auto engine = create_mix_engine(GetParam(), uplinks.size() + 1);
  OfflineRoom room(*engine, uplinks.size());
  const auto allocation_count = test::get_allocation_count();
  for (size_t frame = 0; frame < kTestFrames; ++frame) {
    for (size_t i = 0; i < uplinks.size(); ++i) room.set_input(i, uplinks[i][frame]);
    room.mix_frame();
    engine->close_channel(engine->open_channel().value());
  }
  EXPECT_EQ(test::get_allocation_count(), allocation_count);
}

TEST_P(MixEngineTest, FailoverCausesNoClickOrBurst) {
  for (const auto& settings :
       {audio::kUplinkEncoderSettings, audio::EncoderSettings{.complexity = 10}}) {
    TestRoom room(GetParam(), synthesize_tones(3), settings);
    room.mix_until(20);
    room.reopen_channels();
    room.mix_until(40);
    const Samples heard = room.decode_output(0);
    EXPECT_LT(measure_largest_magnitude(heard), 2.4 * kToneAmplitude);
    EXPECT_LT(audio::measure_discontinuity(get_frames(heard, 5, 30)), kClickThreshold);
    EXPECT_GT(room.measure_snr_db(0, 30, 5), 20);
  }
}

}  // namespace
}  // namespace cuckoo::engine
