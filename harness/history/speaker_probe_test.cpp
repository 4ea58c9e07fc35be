#include <gtest/gtest.h>

#include "audio/time_stretcher.h"
#include "harness/history/recorder.h"
#include "harness/markers/voice.h"

namespace cuckoo::history {
namespace {

/// A listener hears one singer over the backing track, and stretches every third frame.
class StretchedOutput : public testing::Test {
 protected:
  static constexpr Tick kStretchPeriodTicks = 3;
  static constexpr uint8_t kSingerSeat = 3;

  /// Returns the markers of the stretched frames.
  std::vector<SpeakerMarkerRecord> play_frames(Tick frame_count) {
    RoomHistory room;
    ClientHistory& singer = room.clients.emplace_back();
    singer.description = {.is_singer = true, .has_audio_path = true, .voice_seed = 1};
    ClientRecorder recorder(room, {.is_singer = false, .has_audio_path = true, .voice_seed = 2},
                            0s);
    recorder.record_join(0s, {}, {});
    markers::Voice voice(1, kSingerSeat, 1);
    markers::Voice backing(2, 0, 1);
    audio::TimeStretcher stretcher;
    std::array<float, kFrameSamples> previous_mix{};
    int64_t output_index = 0;
    const auto get_time = [&] {
      return from_seconds(static_cast<double>(output_index) / kSampleRate);
    };
    const auto play_samples = [&](std::span<const float> samples) {
      recorder.record_speaker_output(get_time(), samples);
      output_index += std::ssize(samples);
    };
    for (Tick tick = 0; tick < frame_count; ++tick) {
      const Stamp stamp{.segment = 1, .frame_index = tick, .take_number = 1};
      singer.captures.push_back({.tick = tick,
                                 .stamp = stamp,
                                 .seat_index = kSingerSeat,
                                 .is_voiced = voice.is_voiced(tick)});
      const bool is_stretched = tick % kStretchPeriodTicks == 1;
      const int change = is_stretched ? stretch_samples : 0;
      std::array<float, kFrameSamples> mix{};
      std::array<float, kFrameSamples> track{};
      voice.render_samples(stamp.get_position_samples() - voice_delay_samples, mix);
      backing.render_samples(stamp.get_position_samples(), track);
      const bool is_concealed = is_next_frame_concealed && tick % kStretchPeriodTicks == 2;
      // A decoder conceals a frame by repeating a period of up to 720 samples.
      for (int i = 0; is_concealed && i < kFrameSamples; ++i)
        mix[i] = previous_mix[kFrameSamples - 720 + i % 720];
      previous_mix = mix;
      if (is_backing_stretched) std::ranges::transform(mix, track, mix.begin(), std::plus());
      const std::span<const float> stretched = stretcher.splice_frame(mix, change);
      std::vector<float> output(stretched.begin(), stretched.end());
      if (!is_backing_stretched) std::ranges::transform(output, track, output.begin(), std::plus());
      recorder.record_playout({tick, stamp, to_timestamp(get_time()),
                               static_cast<uint8_t>(is_concealed ? 0 : 1 << kSingerSeat)},
                              {.stretch_samples = change});
      play_samples(output);
      if (is_stretched && repeated_samples > 0)
        play_samples(stretcher.repeat_samples(repeated_samples));
    }
    std::vector<SpeakerMarkerRecord> records;
    std::ranges::copy_if(room.clients.back().speaker_markers, std::back_inserter(records),
                         [](const auto& record) { return record.tick % kStretchPeriodTicks == 1; });
    return records;
  }

  /// Expects that most stretched frames have the seat's marker, and that each one is at
  /// `offset_ms`.
  void expect_offset(uint8_t seat_index, double offset_ms) {
    size_t marker_count = 0;
    for (const SpeakerMarkerRecord& record : play_frames(100 * kStretchPeriodTicks)) {
      if (record.seat_index != seat_index) continue;
      ++marker_count;
      EXPECT_TRUE(record.is_found) << "tick " << record.tick;
      EXPECT_NEAR(to_milliseconds(record.offset), offset_ms, 1) << "tick " << record.tick;
    }
    EXPECT_GT(marker_count, 90) << "stretch_samples is " << stretch_samples;
  }

  void expect_no_misalignment(Tick stretch_count) {
    for (const SpeakerMarkerRecord& record : play_frames(stretch_count * kStretchPeriodTicks)) {
      EXPECT_TRUE(record.is_found) << "tick " << record.tick;
      EXPECT_LT(std::chrono::abs(record.offset), 1ms) << "tick " << record.tick;
    }
  }

  int stretch_samples = 0;
  int repeated_samples = 0;
  int voice_delay_samples = 0;
  bool is_backing_stretched = true;
  bool is_next_frame_concealed = false;
};

TEST_F(StretchedOutput, AlignedMarkersHaveNoOffset) {
  for (const int change : {600, 250, 48, -48, -150}) {
    stretch_samples = change;
    expect_offset(0, 0);
    expect_offset(kSingerSeat, 0);
  }
}

TEST_F(StretchedOutput, BackingTrackThatIsNotStretchedIsEarly) {
  stretch_samples = 600;
  is_backing_stretched = false;
  const std::vector<SpeakerMarkerRecord> records = play_frames(100 * kStretchPeriodTicks);
  const auto violation_count = std::ranges::count_if(records, [](const auto& record) {
    return record.seat_index == 0 && (!record.is_found || record.offset < -10ms);
  });
  EXPECT_GT(violation_count, 90);
}

TEST_F(StretchedOutput, LateVoiceIsFoundWhetherTheFrameIsLengthenedOrShortened) {
  voice_delay_samples = 17 * kSampleRate / 1000;
  for (const int change : {600, -600}) {
    stretch_samples = change;
    expect_offset(kSingerSeat, 17);
  }
}

TEST_F(StretchedOutput, NoiseDoesNotPassForARemovedMarker) {
  stretch_samples = -600;
  expect_no_misalignment(3000);
}

TEST_F(StretchedOutput, RepeatedPeriodDoesNotPassForARemovedMarker) {
  stretch_samples = -600;
  repeated_samples = 600;
  expect_no_misalignment(100);
}

TEST_F(StretchedOutput, ConcealmentDoesNotPassForARemovedMarker) {
  stretch_samples = -600;
  is_next_frame_concealed = true;
  expect_no_misalignment(100);
}

}  // namespace
}  // namespace cuckoo::history
