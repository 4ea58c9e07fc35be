#include "audio/file/audio_file.h"

#include <FLAC/stream_encoder.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <random>
#include <sndfile.hh>

#include "audio/analysis.h"
#include "audio/synthetic_voice.h"
#include "base/frame.h"
#include "platform/files.h"

namespace cuckoo::audio {
namespace {

using testing::HasSubstr;

class AudioFileTest : public testing::Test {
 protected:
  void TearDown() override {
    for (const std::string& name : {path, source_path}) std::filesystem::remove(name);
  }

  /// Encodes `voice` to `path`. Through a pipe, ffmpeg cannot go back to complete a header.
  void encode_voice(const std::string& arguments, bool uses_pipe = false) const {
    ASSERT_TRUE(write_wav_file(source_path, voice));
    const std::string command = fmt::format("ffmpeg -nostdin -y -v error -i {} {} {}{}",
                                            source_path, arguments, uses_pipe ? "- >" : "", path);
    ASSERT_EQ(std::system(command.c_str()), 0) << command;
  }

  [[nodiscard]] std::string read_content() const { return *platform::read_file(path, 1 << 24); }
  void write_content(const std::string& content) const { std::ofstream(path) << content; }

  /// Returns how late the file has the voice's position 3 s.
  [[nodiscard]] double measure_delay_ms(int expected_ms = 0) const {
    const auto samples = read_audio_file(path);
    if (!samples) return NAN;
    const Match match =
        find_best_match(std::span(voice).subspan(3 * kSampleRate, kSampleRate / 4),
                        std::span(*samples).subspan((3000 + expected_ms) * 48), 4000);
    return match.correlation > 0.9 ? expected_ms + match.offset_samples / 48.0 : NAN;
  }

  void expect_voice() const {
    const auto samples = read_audio_file(path);
    ASSERT_TRUE(samples) << samples.error().message;
    ASSERT_GE(samples->size(), voice.size() - 48);
    EXPECT_LT(samples->size(), voice.size() + kSampleRate / 10);
    for (const size_t start : {kSampleRate / 2, 3 * kSampleRate}) {
      const Match match = find_best_match(std::span(voice).subspan(start, kSampleRate / 4),
                                          std::span(*samples).subspan(start), 1500);
      EXPECT_NEAR(match.offset_samples, 0, 1);
      EXPECT_GT(match.correlation, 0.9);
    }
  }

  [[nodiscard]] std::string get_failure() const {
    const auto samples = read_audio_file(path);
    return samples ? "" : samples.error().message;
  }

  [[nodiscard]] std::string get_warning() const { return cache_audio_file(path)->timing_warning; }

  void write_file(int format, int channel_count, int rate,
                  const std::vector<float>& samples) const {
    SndfileHandle file(path, SFM_WRITE, format, channel_count, rate);
    for (const float sample : samples) file.writef(std::vector(channel_count, sample).data(), 1);
  }

  const std::string path = testing::TempDir() + "audio_file_" + std::to_string(getpid());
  const std::string source_path = path + ".wav";
  std::vector<float> voice = synthesize_voice(1, 200, 0.5F);
};

struct Encoding {
  std::string name;
  std::string arguments;
  bool uses_pipe = false;
};

class AudioFormatTest : public AudioFileTest, public testing::WithParamInterface<Encoding> {};

INSTANTIATE_TEST_SUITE_P(
    Formats, AudioFormatTest,
    testing::ValuesIn(std::vector<Encoding>{
        {"Mp3", "-ar 44100 -ac 2 -f mp3"},
        {"Mp3WithoutHeader", "-ar 44100 -q:a 2 -write_xing 0 -write_id3v1 1 -f mp3"},
        {"M4a", "-ar 44100 -f ipod"},
        {"FragmentedMp4", "-movflags frag_keyframe+empty_moov -f mp4", true},
        {"VideoMp4", "-f lavfi -i color=s=16x16:d=6 -c:v mpeg4 -f mp4"},
        {"Adts", "-f adts"},
        {"Alac", "-c:a alac -f ipod"},
        {"WebmOpus", "-c:a libopus -f webm"},
        {"StreamedWebmOpus", "-c:a libopus -f webm", true},
        {"OggOpus", "-c:a libopus -f ogg"},
        {"OggVorbis", "-ar 44100 -c:a libvorbis -f ogg"},
        {"Flac", "-ar 96000 -f flac"},
        {"StreamedFlac", "-f flac", true},
        {"Caf", "-f caf"},
        {"Aiff", "-c:a pcm_s24be -f aiff"},
        {"StreamedAiff", "-f aiff", true},
        {"StreamedWav", "-f wav", true},
        {"StreamedRf64", "-rf64 always -f wav", true},
        {"Rf64", "-rf64 always -c:a pcm_f64le -f wav"},
        {"SurroundWav", "-af 'pan=5.1|c0=c0|c1=c0|c2=c0|c3=c0|c4=c0|c5=c0' -f wav"},
        {"MuLawWav", "-ar 22050 -c:a pcm_mulaw -f wav"},
        {"AdpcmWav", "-c:a adpcm_ms -f wav"}}),
    [](const auto& info) { return info.param.name; });

TEST_P(AudioFormatTest, IsWholeAndAlignedLikeWav) {
  encode_voice(GetParam().arguments, GetParam().uses_pipe);
  expect_voice();
}

TEST_F(AudioFileTest, IgnoresBytesAfterTheLastMp3Frame) {
  encode_voice("-f mp3");
  std::ofstream(path, std::ios::app) << "LYRICSBEGIN" << std::string(900, 'a');
  expect_voice();
}

TEST_F(AudioFileTest, AGapInAWebmRecordingShiftsNothing) {
  encode_voice("-af \"aselect='not(between(t,1,2))'\" -c:a pcm_s16le -f matroska");
  expect_voice();
}

TEST_F(AudioFileTest, RefusesATruncatedFile) {
  for (const char* arguments :
       {"-f wav", "-f aiff", "-f flac", "-f mp3", "-f ipod", "-f webm", "-f caf", "-f ogg",
        "-movflags faststart -f ipod", "-f w64", "-c:a adpcm_ima_qt -f caf",
        "-f lavfi -i color=s=16x16:d=4 -c:v libvpx -f webm", "-ar 32000 -c:a wmav2 -f asf"}) {
    encode_voice(arguments);
    std::filesystem::resize_file(path, std::filesystem::file_size(path) / 2);
    EXPECT_THAT(get_failure(), HasSubstr("truncated")) << arguments;
  }
}

TEST_F(AudioFileTest, RefusesACorruptFile) {
  for (const char* arguments : {"-f flac", "-f mp3", "-c:a libopus -f ogg", "-f ipod", "-f adts"}) {
    encode_voice(arguments);
    std::fstream file(path);
    file.seekp(static_cast<int64_t>(std::filesystem::file_size(path) / 2));
    file << std::string(2000, 'U') << std::flush;
    EXPECT_THAT(get_failure(), HasSubstr("corrupt")) << arguments;
  }
}

TEST_F(AudioFileTest, RefusesADamagedContainer) {
  for (const char* arguments :
       {"-cluster_time_limit 500 -f webm", "-cluster_time_limit 500 -live 1 -f webm",
        "-c:a wmav2 -f asf", "-movflags empty_moov -frag_duration 500000 -f mp4",
        "-c:a libopus -f mp4"}) {
    encode_voice(arguments);
    EXPECT_EQ(get_failure(), "") << arguments;
    std::string content = read_content();
    const size_t fragment_offset = content.find("moof", content.size() / 3);
    const size_t offset = std::min(fragment_offset, content.size() / 2) - 100;
    write_content(content.replace(offset, 4096, 4096, '\0'));
    EXPECT_THAT(get_failure(), HasSubstr("corrupt")) << arguments;
  }
}

TEST_F(AudioFileTest, ShortGapsInAWebmRecordingDoNotAddUp) {
  for (const int gap_packet_count : {1, 5}) {
    for (const bool uses_pipe : {false, true}) {
      encode_voice(
          fmt::format(
              R"(-c:a libopus -bsf:a 'noise=drop=between(n\,20\,130)*lt(mod(n\,20)\,{})' -f webm)",
              gap_packet_count),
          uses_pipe);
      EXPECT_NEAR(measure_delay_ms(), 0, 1) << gap_packet_count;
    }
  }
}

TEST_F(AudioFileTest, WmaIsAlignedAtEveryFrameSize) {
  for (const char* arguments : {"wmav2 -ar 16000", "wmav2 -ar 22050", "wmav2 -ar 44100", "wmav1"}) {
    encode_voice(fmt::format("-c:a {} -f asf", arguments));
    EXPECT_NEAR(measure_delay_ms(), 0, 0.1) << arguments;
  }
}

TEST_F(AudioFileTest, ATrackThatStartsLateKeepsItsPosition) {
  for (const std::string video : {"", "-f lavfi -i color=s=16x16:d=6 -c:v mpeg4 "}) {
    for (const char* arguments : {"-f mp4", "-c:a libopus -f matroska"}) {
      encode_voice(video + "-af asetpts=PTS+0.5/TB " + arguments);
      EXPECT_NEAR(measure_delay_ms(500), 500, 7) << video << arguments;
    }
  }
  encode_voice("-output_ts_offset 1000 -f webm", true);
  EXPECT_NEAR(measure_delay_ms(), 0, 7) << "an excerpt of a stream starts at its first packet";
}

TEST_F(AudioFileTest, AVideosReorderDelayShiftsNothing) {
  for (const char* arguments :
       {"-movflags frag_keyframe+empty_moov -f mp4", "-use_editlist 0 -f mp4",
        "-avoid_negative_ts make_zero -f mp4", "-avoid_negative_ts make_zero -f matroska"}) {
    encode_voice(std::string("-f lavfi -i testsrc=d=6:s=64x64 -c:v libx264 -bf 3 -c:a aac ") +
                 arguments);
    EXPECT_NEAR(measure_delay_ms(), 0, 7) << arguments;
  }
}

/// Replaces the voice, in which a search can be off by a pitch period, by low-pass noise.
class AudioTimelineTest : public AudioFileTest {
 protected:
  AudioTimelineTest() {
    std::minstd_rand random(1);
    float level = 0;
    for (float& sample : voice) {
      level = 0.98F * level + std::uniform_real_distribution(-0.03F, 0.03F)(random);
      sample = level;
    }
  }
};

TEST_F(AudioTimelineTest, AFragmentedVideoIsAlignedAtEveryAudioPacketLength) {
  for (const char* arguments : {"-c:a aac -ar 32000 -f mp4", "-c:a libmp3lame -ar 44100 -f mp4",
                                "-c:a alac -f mp4", "-c:a pcm_s16le -f mov"}) {
    for (const int start_ms : {0, 500}) {
      encode_voice(fmt::format(
          "-f lavfi -i testsrc=d=6:s=64x64 -c:v libx264 -bf 3 -af asetpts=PTS+{}/1000/TB "
          "-movflags frag_keyframe+empty_moov {}",
          start_ms, arguments));
      EXPECT_NEAR(measure_delay_ms(start_ms), start_ms, 2) << arguments;
    }
  }
}

TEST_F(AudioTimelineTest, AFragmentedVideoCopiedToMatroskaIsAligned) {
  for (const char* codec : {"aac", "libmp3lame", "alac"}) {
    encode_voice(
        fmt::format("-f lavfi -i testsrc=d=6:s=64x64 -c:v libx264 -bf 3 -c:a {} "
                    "-movflags frag_keyframe+empty_moov -f mp4 - | "
                    "ffmpeg -y -v error -i - -c copy -f matroska",
                    codec));
    EXPECT_NEAR(measure_delay_ms(), 0, 2) << codec;
  }
}

TEST_F(AudioTimelineTest, AFragmentedVideoCopiedWithATimestampOffsetIsAligned) {
  for (const char* codec : {"aac", "libmp3lame", "alac"}) {
    for (const char* arguments : {"1000 -f mp4", "1234.5678 -f mp4", "1000 -f matroska"}) {
      encode_voice(
          fmt::format("-f lavfi -i testsrc=d=6:s=64x64 -c:v libx264 -bf 3 -c:a {} "
                      "-movflags frag_keyframe+empty_moov -f mp4 - | "
                      "ffmpeg -y -v error -i - -c copy -output_ts_offset {}",
                      codec, arguments));
      EXPECT_NEAR(measure_delay_ms(), 0, 2) << codec << ", " << arguments;
    }
  }
}

TEST_F(AudioTimelineTest, ACopiedVideoIsAlignedAtEveryFrameRate) {
  for (const int frame_rate : {15, 24, 25, 30}) {
    // From a pipe, the copy gets an edit list that cuts off its first, long audio packet.
    for (const char* arguments : {"", "-avoid_negative_ts make_zero"}) {
      encode_voice(
          fmt::format("-f lavfi -i testsrc=d=6:s=64x64:r={} -c:v libx264 -bf 3 -c:a aac "
                      "-movflags frag_keyframe+empty_moov -f mp4 - | "
                      "ffmpeg -y -v error -i - -c copy {} -f mp4",
                      frame_rate, arguments));
      EXPECT_NEAR(measure_delay_ms(), 0, 2) << frame_rate << arguments;
    }
  }
}

TEST_F(AudioTimelineTest, CopiesOfAFragmentedVideoAreAlignedIfNoPictureComesFirst) {
  const std::string video_path = path + ".mp4";
  // In the second copy, the first picture is stored after the first audio packet.
  for (const char* arguments : {"-vn -f mp4", "-bsf:v setts=pts=PTS:dts=DTS+0.02/TB -f matroska"}) {
    encode_voice(
        fmt::format("-f lavfi -i testsrc=d=6:s=64x64 -c:v libx264 -bf 3 -c:a aac "
                    "-movflags frag_keyframe+empty_moov {0} && "
                    "ffmpeg -nostdin -y -v error -i {0} -c copy {1}",
                    video_path, arguments));
    EXPECT_NEAR(measure_delay_ms(), 0, 2) << arguments;
  }
  std::filesystem::remove(video_path);
}

TEST_F(AudioTimelineTest, AudioCopiedFromAFragmentedVideoIsAlignedWithACoverAndInMatroska) {
  const std::string video_path = path + ".mp4";
  for (const char* arguments :
       {"-f lavfi -i color=s=16x16:d=0.04 -map 0:a -map 1 -c:v mjpeg -disposition:v attached_pic "
        "-f mp4",
        "-vn -f matroska"}) {
    encode_voice(
        fmt::format("-f lavfi -i testsrc=d=6:s=64x64 -c:v libx264 -bf 3 -c:a aac "
                    "-movflags frag_keyframe+empty_moov {0} && "
                    "ffmpeg -nostdin -y -v error -i {0} {1} -c:a copy",
                    video_path, arguments));
    EXPECT_NEAR(measure_delay_ms(), 0, 2) << arguments;
  }
  std::filesystem::remove(video_path);
}

// The gap has the timestamps of a removed video's reorder delay.
TEST_F(AudioTimelineTest, AnIgnoredGapAfterTheFirstPacketIsReported) {
  const auto measure_error_ms = [&](int first_dropped_index) {
    encode_voice(fmt::format(R"(-c:a aac -bsf:a 'noise=drop=between(n\,{}\,{})' -f matroska)",
                             first_dropped_index, first_dropped_index + 4));
    return std::abs(measure_delay_ms(-50));
  };
  EXPECT_LE(measure_error_ms(10), 2);
  EXPECT_EQ(get_warning(), "");
  EXPECT_NEAR(measure_error_ms(1), 107, 2);
  EXPECT_THAT(get_warning(), testing::ContainsRegex("a gap of 10[678] ms after its first packet"));
}

TEST_F(AudioTimelineTest, TheDelayInAnItunesTagIsRemovedBesideOtherStreams) {
  using namespace std::string_literals;
  const auto make_box = [](const std::string& body) {
    return "\0\0\0"s + static_cast<char>(4 + body.size()) + body;
  };
  const std::string tag = make_box(
      "----" + make_box("mean\0\0\0\0com.apple.iTunes"s) + make_box("name\0\0\0\0iTunSMPB"s) +
      make_box("data\0\0\0\1\0\0\0\0 00000000 00000840 00000100 000000000002B110"s));
  constexpr size_t kTitleHeaderBytes = 24;
  const std::string title(tag.size() - kTitleHeaderBytes, 'x');
  for (const char* arguments :
       {"", "-f lavfi -i color=s=16x16:d=0.04 -c:v mjpeg -disposition:v attached_pic",
        "-f lavfi -i color=s=16x16:d=4 -c:v mpeg4"}) {
    encode_voice(
        fmt::format("-af aresample=44100,adelay=1088S -f adts - | ffmpeg -y -v error -i - {} "
                    "-c:a copy -use_editlist 0 -metadata title={} -f mp4",
                    arguments, title));
    std::string content = read_content();
    write_content(content.replace(content.find(title) - kTitleHeaderBytes, tag.size(), tag));
    EXPECT_NEAR(measure_delay_ms(), 0, 0.1) << arguments;
  }
}

TEST_F(AudioTimelineTest, TheLayoutsOfMkvmergeAreAligned) {
  for (const char* arguments :
       {// The first two packets are dropped, and the third keeps its time.
        "-c:a aac -bsf:a 'noise=drop=lt(n\\,2)'",
        // The first picture is at 67 ms, and is stored after the first audio packet.
        "-f lavfi -i testsrc=d=6:s=64x64:r=30 -c:v libx264 -bf 0 -c:a aac -output_ts_offset "
        "0.067"}) {
    encode_voice(fmt::format("{} -f matroska", arguments));
    EXPECT_NEAR(measure_delay_ms(), 0, 2) << arguments;
  }
  // The first frame is silent, and has the tag of a header.
  encode_voice("-af adelay=1152S -c:a libmp3lame -b:a 128k -f matroska");
  std::string content = read_content();
  write_content(content.replace(content.find("\xFF\xFB\x94") + 21, 4, "Info"));
  EXPECT_NEAR(measure_delay_ms(), 0, 2);
}

TEST_F(AudioTimelineTest, AnAudioOnlyCopyByMkvmergeLosesOnlyTheReorderDelay) {
  const auto set_muxer_name = [&] {
    std::string content = read_content();
    // The muxing application, the writing application and the ENCODER tag.
    for (size_t offset = 0; (offset = content.find("Lavf")) != std::string::npos;)
      content.replace(offset, 7, "libebml");
    write_content(content);
  };
  for (const auto& [arguments, expected_ms] :
       {std::pair{"-c:a aac -output_ts_offset 0.033", 0},
        {"-c:a aac -output_ts_offset 0.133 -flags:a +bitexact", 0},
        {"-c:a libmp3lame -output_ts_offset 0.067", 0},
        {"-c:a aac -bsf:a 'noise=drop=lt(n\\,2)'", 0},
        {"-c:a aac -output_ts_offset 0.5", 500}}) {
    encode_voice(fmt::format("{} -f matroska", arguments));
    set_muxer_name();
    EXPECT_NEAR(measure_delay_ms(expected_ms), expected_ms, 2) << arguments;
  }
  encode_voice("-c:a aac -output_ts_offset 0.067 -f matroska");
  EXPECT_NEAR(measure_delay_ms(), 67, 2) << "FFmpeg writes a start time only on request";
  EXPECT_EQ(get_warning(), "");
  // `mkvmerge --sync` writes the same file.
  set_muxer_name();
  EXPECT_THAT(get_warning(), HasSubstr("left by a removed video, and is ignored"));
  // These can be the reorder delays at 10 frames a second, and at 60 with unnamed AAC.
  for (const auto& [arguments, start_ms] : {std::pair{"-output_ts_offset 0.2", 200},
                                            {"-output_ts_offset 0.033 -flags:a +bitexact", 33}}) {
    encode_voice(fmt::format("-c:a aac {} -f matroska", arguments));
    set_muxer_name();
    EXPECT_NEAR(measure_delay_ms(start_ms), start_ms, 2) << arguments;
    EXPECT_THAT(get_warning(), HasSubstr("left by a removed video, and is kept")) << arguments;
  }
}

TEST_F(AudioTimelineTest, AnotherTrackBeforeTheFirstPictureShiftsNothing) {
  encode_voice(
      "-f lavfi -i testsrc=d=6:s=64x64:r=30 -map 0 -map 0 -map 1 -c:v libx264 -bf 0 -c:a aac "
      "-output_ts_offset 0.067 -f matroska");
  EXPECT_NEAR(measure_delay_ms(), 0, 2);
}

TEST_F(AudioTimelineTest, ALateTrackKeepsItsDistanceFromH264InMatroska) {
  for (const char* arguments : {"", "-avoid_negative_ts make_zero"}) {
    for (const int frame_rate : {5, 25}) {
      encode_voice(
          fmt::format("-f lavfi -i testsrc=d=6:s=64x64:r={} -c:v libx264 -c:a aac "
                      "-af asetpts=PTS+0.5/TB {} -f matroska",
                      frame_rate, arguments));
      EXPECT_NEAR(measure_delay_ms(500), 500, 2) << frame_rate << arguments;
    }
  }
}

TEST_F(AudioTimelineTest, ALateFirstPictureShiftsNothing) {
  const std::string video = "-itsoffset 1 -f lavfi -i testsrc=d=3:s=64x64 -vsync passthrough ";
  for (const char* arguments : {"-c:v libvpx -c:a libopus -f webm", "-c:v libx264 -c:a aac -f mp4",
                                "-c:v libx264 -c:a aac -f matroska"}) {
    encode_voice(video + "-af \"aselect='not(between(t,0.3,0.7))'\" " + arguments);
    EXPECT_NEAR(measure_delay_ms(), 0, 7) << arguments;
    encode_voice(video + "-af asetpts=PTS+0.5/TB " + arguments);
    EXPECT_NEAR(measure_delay_ms(500), 500, 7) << arguments;
  }
}

TEST_F(AudioFileTest, RefusesATruncatedMp4WithALateTrack) {
  for (const char* arguments : {"-itsoffset 1.9 -f lavfi -i color=s=16x16:d=2 -vsync passthrough",
                                "-af asetpts=PTS+2/TB"}) {
    encode_voice(fmt::format("{} -movflags faststart -f mp4", arguments));
    EXPECT_EQ(get_failure(), "") << arguments;
    std::filesystem::resize_file(path, std::filesystem::file_size(path) * 8 / 10);
    EXPECT_THAT(get_failure(), HasSubstr("truncated")) << arguments;
  }
}

TEST_F(AudioFileTest, OtherBytesMayFollowOnlyTheEndOfAnOggStream) {
  for (const char* arguments : {"-c:a libvorbis -f ogg", "-c:a libopus -f ogg"}) {
    SCOPED_TRACE(arguments);
    encode_voice(arguments);
    const std::string content = read_content();
    const size_t last_page_offset = content.rfind("OggS");
    write_content(content + "TAG" + std::string(125, ' '));
    expect_voice();
    for (const size_t zero_count : {40'000, 200'000}) {
      for (const size_t size : {content.size() / 2, last_page_offset, content.size() - 100}) {
        write_content(content.substr(0, size) + std::string(zero_count, '\0'));
        EXPECT_THAT(get_failure(), HasSubstr("corrupt")) << size;
      }
    }
    write_content(content.substr(0, last_page_offset));
    EXPECT_EQ(get_failure(), "") << "a stream is read as far as it goes";
  }
}

TEST_F(AudioFileTest, ReadsTheDefaultAudioTrack) {
  for (const char* container : {"mp4", "matroska"}) {
    SCOPED_TRACE(container);
    encode_voice(
        fmt::format("-f lavfi -i anullsrc=d=4 -map 1 -map 0 -c:a aac -disposition:a:0 0 "
                    "-disposition:a:1 default -f {}",
                    container));
    expect_voice();
  }
}

TEST_F(AudioFileTest, ReadsFilesThatSoxWroteToAPipe) {
  encode_voice("-f aiff");
  std::string content = read_content();
  content.replace(4, 4, "\x7F\0\0\x50", 4);
  content.replace(content.find("COMM") + 10, 4, "\x3F\x80\0\0", 4);
  content.replace(content.find("SSND") + 4, 4, "\x7F\0\0\x08", 4);
  write_content(content);
  expect_voice();

  encode_voice("-c:a pcm_s24le -f wav");
  content = read_content();
  content.replace(4, 4, "\x48\xF0\xFF\x7F", 4);
  content.replace(content.find("data"), 8,
                  "fact\4\0\0\0\x55\xA5\xAA\x2A"
                  "data\xFF\xEF\xFF\x7F",
                  20);
  write_content(content);
  expect_voice();
}

TEST_F(AudioFileTest, ReadsAlacInCafAtLowRatesOnlyIfItIsIntact) {
  for (const int rate : {8000, 16000, 22050}) {
    // The last packet has 10 of 4,096 samples.
    encode_voice(
        fmt::format("-af aresample={},atrim=end_sample={} -c:a alac -f caf", rate, 6 * 4096 + 10));
    EXPECT_EQ(get_failure(), "") << rate;
    std::filesystem::resize_file(path, std::filesystem::file_size(path) - 500);
    EXPECT_THAT(get_failure(), HasSubstr("truncated")) << rate;
  }
}

class AacDelayTest : public AudioTimelineTest {
 protected:
  /// Imitates an encoder with a delay of `delay_samples`. With `bitexact`, FFmpeg omits its name.
  [[nodiscard]] double measure_error_ms(int rate, int delay_samples) const {
    encode_voice(fmt::format("-af aresample={},adelay={}S -flags +bitexact -f adts", rate,
                             delay_samples - 1024));
    // The packet of silence after the first ADTS header gets the global gain of Apple's encoder.
    if (std::string content = read_content(); content.substr(7, 4) == "\x01\x18\x20\x07")
      write_content(content.replace(7, 4, "\x00\xD0\x00\x07", 4));
    return std::abs(measure_delay_ms());
  }
};

TEST_F(AacDelayTest, RemovesTheDelayOfFfmpegAppleAndAndroid) {
  for (const int rate : {16000, 22050, 32000, 44100}) {
    encode_voice(fmt::format("-ar {} -f adts", rate));
    EXPECT_NEAR(measure_delay_ms(), 0, 0.1) << rate;
    for (const int delay_samples : {2048, 2112})
      EXPECT_LE(measure_error_ms(rate, delay_samples), 25) << rate << " Hz, " << delay_samples;
  }
}

TEST_F(AacDelayTest, AStreamThatStartsWithSoundLosesOnlyTheShortestDelay) {
  EXPECT_LE(measure_error_ms(16000, 1024), 0.1);
  // A cut removes the packet of the delay, and with it FFmpeg's signature.
  encode_voice("-bsf:a 'noise=drop=not(n)' -f adts");
  EXPECT_NEAR(measure_delay_ms(), 0, 25);
}

TEST_F(AacDelayTest, AnUnnamedEncoderWithTheShortestDelayIsWithinTheLimit) {
  std::fill_n(voice.begin(), kSampleRate / 2, 0.0F);
  for (const int rate : {22050, 32000, 44100}) EXPECT_LE(measure_error_ms(rate, 1024), 25) << rate;
}

TEST_F(AacDelayTest, RecognizesFfmpegWithoutItsNameAfterSilenceOrDither) {
  for (const float level : {0.0F, 0x1p-15F}) {
    std::fill_n(voice.begin(), kSampleRate / 2, level);
    for (const char* arguments : {"-ar 8000", "-ar 16000", "-ar 16000 -ac 2", "-ar 44100 -ac 2"}) {
      encode_voice(fmt::format("{} -flags +bitexact -f adts", arguments));
      EXPECT_NEAR(measure_delay_ms(), 0, 0.1) << arguments << ", " << level;
    }
  }
}

TEST_F(AacDelayTest, RecognizesFfmpegWithoutItsNameInEveryChannelLayout) {
  for (const int silent_sample_count : {0, kSampleRate / 2}) {
    std::fill_n(voice.begin(), silent_sample_count, 0.0F);
    for (const char* layout : {"stereo|FR", "2.1|FR", "4.0|FC", "5.1|FC", "7.1|FC"}) {
      for (const char* container : {"adts", "matroska"}) {
        encode_voice(fmt::format("-af 'pan={}=c0' -ar 16000 -c:a aac -flags +bitexact -f {}",
                                 layout, container));
        EXPECT_NEAR(measure_delay_ms(), 0, 1)
            << layout << ", " << container << ", " << silent_sample_count;
      }
    }
  }
}

// Apple's encoder writes the same bytes for a song with less leading silence.
TEST_F(AacDelayTest, TheDelayAssumedForAnUnnamedEncoderIsReported) {
  std::fill_n(voice.begin(), kSampleRate / 2, 0.0F);
  EXPECT_NEAR(measure_error_ms(16000, 1024), 68, 1);
  EXPECT_EQ(get_warning(), "it does not state its aac encoder's delay, so 132 ms is assumed");
}

/// Marks mono AAC at 24 kHz as having spectral band replication to 48 kHz.
std::string signal_band_replication(std::string content) {
  return content.replace(content.find("\x13\x08\x56\xE5"), 5, "\x13\x08\x56\xE5\x98");
}

TEST_F(AudioFileTest, RemovesTheUnstatedDelayOfHeAac) {
  // FFmpeg cannot encode HE-AAC. This is its core at half the rate, with a delay of 2,112 samples
  // and without FFmpeg's signature.
  encode_voice("-af aresample=24000,adelay=1088S -c:a aac -flags +bitexact -f matroska");
  write_content(signal_band_replication(read_content()));
  EXPECT_NEAR(measure_delay_ms(), 0, 0.1);
}

TEST_F(AacDelayTest, FfmpegsStreamKeepsItsDelayIfAMuxerMarksItAsHeAac) {
  encode_voice("-ar 24000 -c:a aac -f matroska");
  write_content(signal_band_replication(read_content()));
  EXPECT_NEAR(measure_delay_ms(), 0, 0.1);
}

TEST_F(AudioFileTest, SkipsATagWithALargeCover) {
  const std::string tag = std::string("ID3\3\0\0\1\0\0\0", 10) + std::string(1 << 21, '\0');
  for (const char* arguments : {"-f adts", "-f flac", "-f mp3"}) {
    SCOPED_TRACE(arguments);
    encode_voice(arguments);
    write_content(tag + read_content());
    expect_voice();
  }
}

TEST_F(AudioFileTest, Reads32BitFlacOnlyIfItIsIntact) {
  std::vector<int32_t> samples;
  for (const float sample : voice)
    samples.insert(samples.end(), 2, static_cast<int32_t>(sample * 0x1p30F));
  FLAC__StreamEncoder* encoder = FLAC__stream_encoder_new();
  FLAC__stream_encoder_set_bits_per_sample(encoder, 32);
  FLAC__stream_encoder_set_sample_rate(encoder, kSampleRate);
  ASSERT_EQ(FLAC__stream_encoder_init_file(encoder, path.c_str(), nullptr, nullptr), 0);
  EXPECT_TRUE(FLAC__stream_encoder_process_interleaved(encoder, samples.data(), voice.size()));
  EXPECT_TRUE(FLAC__stream_encoder_finish(encoder));
  FLAC__stream_encoder_delete(encoder);
  std::string content = read_content();
  write_content(content + "TAG" + std::string(125, ' '));
  expect_voice();
  write_content(content.substr(0, content.size() / 2));
  EXPECT_THAT(get_failure(), HasSubstr("truncated"));
  write_content(content.replace(content.size() / 2, 8, "corrupt!"));
  EXPECT_THAT(get_failure(), HasSubstr("corrupt"));
}

TEST_F(AudioFileTest, ReadsBigEndianAndWideWav) {
  for (const int format : {SF_FORMAT_PCM_U8, SF_FORMAT_PCM_16, SF_FORMAT_PCM_24, SF_FORMAT_FLOAT}) {
    SCOPED_TRACE(format);
    write_file(SF_FORMAT_WAV | SF_ENDIAN_BIG | format, 2, kSampleRate, voice);
    expect_voice();
  }
  write_file(SF_FORMAT_WAV | SF_ENDIAN_BIG | SF_FORMAT_PCM_32, 1, kSampleRate, voice);
  std::string content = read_content();
  content.replace(19, 3, "\x28\xFF\xFE");
  write_content(
      content.insert(36, "\0\x16\0\x20\0\0\0\4\0\0\0\1\0\0\0\x10\x80\0\0\xAA\0\x38\x9B\x71", 24));
  expect_voice();

  // Two channels of 24 bits become one of 45 bits, whose high bytes are the second channel.
  write_file(SF_FORMAT_WAV | SF_FORMAT_PCM_24, 2, kSampleRate, voice);
  content = read_content();
  content[22] = 1;
  content[34] = 45;
  write_content(content);
  expect_voice();
}

TEST_F(AudioFileTest, ReadsAFileThatIsShorterThanTheResamplingFilter) {
  for (const int rate : {8000, 96000}) {
    write_file(SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, rate, std::vector(10, 0.5F));
    const auto samples = read_audio_file(path);
    ASSERT_TRUE(samples) << samples.error().message;
    ASSERT_EQ(samples->size(), 10 * kSampleRate / rate);
    EXPECT_NEAR((*samples)[samples->size() / 2], 0.5, 0.05);
  }
}

TEST_F(AudioFileTest, DoesNotFollowAPlaylist) {
  ASSERT_TRUE(write_wav_file(source_path, voice));
  const std::string name = std::filesystem::path(source_path).filename();
  for (const std::string& playlist :
       {"ffconcat version 1.0\nfile " + name + "\n",
        "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n" + source_path + "\n#EXT-X-ENDLIST\n"}) {
    std::ofstream(path) << playlist;
    EXPECT_THAT(get_failure(), HasSubstr("not recognized"));
  }
}

TEST_F(AudioFileTest, ACachedFileEqualsTheFileAndIsSilentAfterIt) {
  ASSERT_TRUE(write_wav_file(path, voice));
  std::vector<float> expected = *read_audio_file(path);
  expected.resize(expected.size() + 100);
  expected.erase(expected.begin(), expected.begin() + 777);
  std::vector<float> samples(expected.size());
  cache_audio_file(path)->source(777, samples);
  EXPECT_EQ(samples, expected);
  samples.assign(expected.size(), 0);
  cache_audio_file(path, -777)->source(0, samples);
  EXPECT_EQ(samples, expected);
  samples.assign(expected.size() + 800, 0);
  cache_audio_file(path, 23)->source(0, samples);
  EXPECT_EQ(samples[22], 0);
  EXPECT_EQ(std::vector(samples.begin() + 800, samples.end()), expected);
}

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
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("not recognized"));
  write_file(SF_FORMAT_WAV | SF_FORMAT_FLOAT, 1, kSampleRate, {});
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("no samples"));
  write_file(SF_FORMAT_WAV | SF_FORMAT_FLOAT, 1, kSampleRate, {0, NAN});
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("not a finite"));
  write_file(SF_FORMAT_WAV | SF_FORMAT_FLOAT, 1, 1, {0});
  EXPECT_THAT(read_audio_file(path).error().message, HasSubstr("rate of 1 Hz"));
  write_file(SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1000, kSampleRate, {0, 0});
  EXPECT_THAT(get_failure(), HasSubstr("1000 channels"));
  write_file(SF_FORMAT_WAV | SF_FORMAT_PCM_16, 65, kSampleRate, {0, 0});
  EXPECT_THAT(get_failure(), HasSubstr("65 channels"));
}

using SlowAudioFileTest = AudioFileTest;
TEST_F(SlowAudioFileTest, RefusesMoreThanAnHour) {
  write_file(SF_FORMAT_FLAC | SF_FORMAT_PCM_16, 1, 1000, std::vector<float>(3601 * 1000));
  EXPECT_THAT(get_failure(), HasSubstr("limit of 3600 s"));
}

}  // namespace
}  // namespace cuckoo::audio
