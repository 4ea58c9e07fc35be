#include "coordinator/export/backing_track.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <numbers>
#include <sndfile.hh>

#include "audio/file/audio_file.h"
#include "base/frame.h"

namespace cuckoo::exporting {
namespace {

class BackingTrackTest : public testing::Test {
 protected:
  /// Of the time in seconds.
  using Wave = std::function<double(double)>;

  ~BackingTrackTest() override { std::filesystem::remove(path); }

  static Wave make_sine(double frequency_hz, double amplitude) {
    return [=](double time_s) {
      return amplitude * std::sin(2 * std::numbers::pi * frequency_hz * time_s);
    };
  }

  void write_source(const std::string& expressions, const std::string& flags) const {
    const std::string command =
        fmt::format("ffmpeg -nostdin -y -v error -f lavfi -i 'aevalsrc={}:s=48000:d=4' {} {}",
                    expressions, flags, path);
    ASSERT_EQ(std::system(command.c_str()), 0) << command;
  }

  /// Replaces the source with its track.
  void expect_track(const Wave& left, const Wave& right, double tolerance = 1e-4) const {
    const Result<BackingTrack> track = convert_backing_track(path);
    ASSERT_TRUE(track);
    EXPECT_EQ(track->timing_warning, "");
    std::ofstream(path) << track->flac_bytes;
    std::vector<float> samples(2 * track->sample_count);
    SndfileHandle(path).read(samples.data(), std::ssize(samples));
    for (size_t index = 0; index < samples.size(); ++index) {
      const double time_s = std::floor(index / 2.0) / kSampleRate;
      ASSERT_NEAR(samples[index], (index % 2 == 0 ? left : right)(time_s), tolerance) << index;
    }
  }

  void expect_mono_music(const Wave& expected) const {
    const std::vector<float> samples = *audio::read_audio_file(path, audio::Signal::kMusic);
    for (size_t index = 0; index < samples.size(); ++index)
      ASSERT_NEAR(samples[index], expected(1.0 * index / kSampleRate), 1e-4) << index;
  }

  const std::string path = testing::TempDir() + fmt::format("backing_track_{}", getpid());
};

TEST_F(BackingTrackTest, ChannelsThatDriftInPhaseKeepTheirPolarity) {
  write_source("0.4*sin(2*PI*110*t)|0.4*sin(2*PI*110.2*t)", "-f wav");
  expect_mono_music(
      [](double time_s) { return make_sine(110, 0.2)(time_s) + make_sine(110.2, 0.2)(time_s); });
  expect_track(make_sine(110, 0.4), make_sine(110.2, 0.4));
}

TEST_F(BackingTrackTest, AnInvertedChannelIsStoredAsItIsAndDoesNotCancelInMono) {
  write_source("0.4*sin(2*PI*110*t)|-0.4*sin(2*PI*110*t)", "-f wav");
  expect_mono_music(make_sine(110, 0.4));
  expect_track(make_sine(110, 0.4), make_sine(110, -0.4));
}

TEST_F(BackingTrackTest, AFileAboveFullScaleIsLoweredInsteadOfClipped) {
  write_source("2*sin(2*PI*100*t)|sin(2*PI*300*t)", "-c:a pcm_f32le -f wav");
  expect_track(make_sine(100, 1), make_sine(300, 0.5));
}

TEST_F(BackingTrackTest, SurroundChannelsStayOnTheirSides) {
  for (const char* flags : {"-f flac", "-f wav", "-c:a alac -f ipod"}) {
    SCOPED_TRACE(flags);
    write_source("0.5*sin(2*PI*100*t)|0|0.2*sin(2*PI*200*t)|0|0|0.2*sin(2*PI*300*t):c=5.1", flags);
    const Wave center = make_sine(200, 0.1414);
    expect_track([&](double time_s) { return make_sine(100, 0.5)(time_s) + center(time_s); },
                 [&](double time_s) { return make_sine(300, 0.1414)(time_s) + center(time_s); },
                 1e-3);
  }
}

TEST_F(BackingTrackTest, AGuessedTimingIsReported) {
  write_source("0.4*sin(2*PI*110*t)",
               R"(-c:a aac -bsf:a 'noise=drop=between(n\,1\,5)' -f matroska)");
  EXPECT_THAT(convert_backing_track(path)->timing_warning, testing::HasSubstr("gap"));
}

}  // namespace
}  // namespace cuckoo::exporting
