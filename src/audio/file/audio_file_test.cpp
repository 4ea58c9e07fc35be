#include "audio/file/audio_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <sndfile.hh>

#include "audio/analysis.h"
#include "base/frame.h"

namespace cuckoo::audio {
namespace {

using testing::HasSubstr;

class AudioFileTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path); }

  void write_file(int format, int channel_count, int rate,
                  const std::vector<float>& samples) const {
    SndfileHandle file(path, SFM_WRITE, format, channel_count, rate);
    for (const float sample : samples) file.writef(std::vector(channel_count, sample).data(), 1);
  }

  const std::string path = testing::TempDir() + "audio_file_" + std::to_string(getpid());
};

TEST_F(AudioFileTest, ConvertsRateAndChannelsWithoutShifting) {
  const auto expected = audio::synthesize_tone(100, kSampleRate / 4, 0.5F);
  for (const int rate : {8000, 44100, 48000, 96000}) {
    const auto tone = audio::synthesize_tone(100.0 * kSampleRate / rate, rate / 4, 0.5F);
    write_file(SF_FORMAT_FLAC | SF_FORMAT_PCM_24, 2, rate, tone);
    const auto samples = read_audio_file(path);
    ASSERT_TRUE(samples);
    EXPECT_NEAR(samples->size(), expected.size(), 1);
    const audio::Match match = audio::find_best_match(expected, *samples, 100);
    EXPECT_NEAR(match.offset_samples, 0, 1);
    EXPECT_GT(match.correlation, 0.999);
  }
}

TEST_F(AudioFileTest, ClipsInsteadOfWrapping) {
  ASSERT_TRUE(write_wav_file(path, std::vector{0.25F, 3.0F, -3.0F}));
  EXPECT_THAT(*read_audio_file(path),
              testing::Pointwise(testing::FloatNear(1e-4F), {0.25F, 1.0F, -1.0F}));
}

TEST_F(AudioFileTest, NamesTheCauseOfAFailure) {
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("No such file"));
  EXPECT_THAT(write_wav_file(path + "/a.wav", {}).error().message, HasSubstr("No such file"));
  std::ofstream(path) << "This text is not an audio file.";
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("not recognised"));
  write_file(SF_FORMAT_WAV | SF_FORMAT_FLOAT, 1, kSampleRate, {});
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("no samples"));
  write_file(SF_FORMAT_WAV | SF_FORMAT_FLOAT, 1, kSampleRate, {0, NAN});
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("not a finite"));
  write_file(SF_FORMAT_WAV | SF_FORMAT_FLOAT, 1, 1, {0});
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("rate of 1 Hz"));
  write_file(SF_FORMAT_FLAC | SF_FORMAT_PCM_16, 1, 200, std::vector<float>(3601 * 200));
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("limit of 3600 s"));
}

}  // namespace
}  // namespace cuckoo::audio
