#include "coordinator/export/export.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <sndfile.hh>

#include <atomic>
#include <cmath>
#include <csignal>
#include <fstream>
#include <numbers>
#include <random>
#include <sstream>

#include "audio/file/audio_file.h"
#include "audio/opus_codec.h"
#include "coordinator/export/lookahead_limiter.h"
#include "coordinator/export/stem_packets.h"
#include "coordinator/export/true_peak.h"

namespace cuckoo::exporting {
namespace {

namespace fs = std::filesystem;
using Samples = std::vector<float>;
using testing::HasSubstr;

/// If set, receives the path of each fsync() on this thread.
thread_local std::vector<fs::path>* fsync_paths = nullptr;

struct Tone {
  double frequency = 440;
  double amplitude = 0.2;

  [[nodiscard]] float get_sample(int64_t position) const {
    return amplitude * std::sin(2 * std::numbers::pi * frequency * position / kSampleRate);
  }
};

/// Compares the frames [first_frame, end_frame) of `actual` with `get_expected(position)`.
double compute_snr_db(const Samples& actual, int first_frame, int end_frame,
                      const std::function<float(int64_t)>& get_expected) {
  double signal = 0;
  double noise = 1e-20;
  for (int index = first_frame * kFrameSamples; index < end_frame * kFrameSamples; ++index) {
    const double expected = get_expected(index);
    signal += expected * expected;
    noise += std::pow(actual.at(index) - expected, 2);
  }
  return 10 * std::log10(signal / noise);
}

double compute_snr_db(const Samples& actual, int first_frame, int end_frame, Tone tone) {
  return compute_snr_db(actual, first_frame, end_frame,
                        [&](int64_t position) { return tone.get_sample(position); });
}

float find_frames_peak(const Samples& samples, int first_frame, int end_frame) {
  return find_peak(
      std::span(samples).first(end_frame * kFrameSamples).subspan(first_frame * kFrameSamples));
}

std::string read_bytes(const fs::path& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

class ExportTest : public testing::Test {
 protected:
  ExportTest() {
    take.read_frames = [this](const FrameRange& range) {
      requested_frame_count += range.frame_count;
      std::vector<StoredPacket> packets;
      for (uint32_t offset = 0; offset < range.frame_count; ++offset) {
        const uint32_t index = range.first_frame_index + offset;
        const auto frame = frames.find({range.member_id, range.segment, index});
        if (frame != frames.end()) packets.push_back({index, frame->second});
      }
      return packets;
    };
    take.description.add_segments()->set_start_tick(1000);
    fs::create_directories(directory);
  }
  ~ExportTest() override { fs::remove_all(directory); }

  MemberId add_singer(const std::string& name) {
    pb::Participant& participant = *take.description.add_participants();
    participant.set_member_id(take.description.participants_size());
    participant.set_name(name);
    return participant.member_id();
  }

  /// Turns the final stop segment into a played one, and returns its sequence number.
  uint32_t add_segment(uint32_t first_frame, uint32_t end_frame) {
    pb::Segment& segment = *take.description.mutable_segments()->rbegin();
    segment.set_sequence(take.description.segments_size());
    segment.set_take_number(1);
    segment.set_start_frame_index(first_frame);
    take.description.add_segments()->set_start_tick(segment.start_tick() + end_frame - first_frame);
    return segment.sequence();
  }

  void add_stored_range(MemberId member_id, uint32_t segment, uint32_t first_frame,
                        uint32_t end_frame) {
    api::Stem& stem = *view.add_stems();
    stem.set_member_id(member_id);
    api::FrameRun& run = *stem.add_ranges();
    run.set_segment(segment);
    run.set_first_frame_index(first_frame);
    run.set_frame_count(end_frame - first_frame);
    take.passes.stored = list_passes(view);
  }

  /// Like a client, feeds the encoder early by its look-ahead.
  void record_tone(MemberId member_id, uint32_t segment, int first_frame, int end_frame,
                   Tone tone) {
    add_stored_range(member_id, segment, first_frame, end_frame);
    Samples samples((end_frame - first_frame) * kFrameSamples);
    int64_t position = first_frame * kFrameSamples + audio::kCodecDelaySamples;
    for (float& sample : samples) sample = tone.get_sample(position++);
    for (const auto& packet : audio::encode_stream(samples, {})) {
      frames[{member_id, segment, first_frame++}] = as_string_view(packet);
    }
  }

  void record_duet(int frame_count) {
    const uint32_t segment = add_segment(0, frame_count);
    record_tone(add_singer("ann"), segment, 0, frame_count, kLowTone);
    record_tone(add_singer("bo"), segment, 0, frame_count, kHighTone);
  }

  void run_export(ExportOptions options = {}) {
    options.overwrites = true;
    const auto paths = export_take(take, directory, options);
    ASSERT_TRUE(paths) << paths.error().message;
  }

  Samples read_samples(const std::string& name) {
    SndfileHandle file(directory / name);
    EXPECT_EQ(file.samplerate(), kSampleRate) << name;
    Samples samples(file.frames());
    EXPECT_EQ(file.read(samples.data(), file.frames()), file.frames());
    return samples;
  }

  std::string run_tool(const std::string& command, const std::string& name) {
    const auto line = fmt::format("cd '{}' && {} {} >log 2>&1", directory.native(), command, name);
    EXPECT_EQ(std::system(line.c_str()), 0) << line;
    return read_bytes(directory / "log");
  }

  // An error of one sample in either tone would give less than kAlignedSnrDb.
  static constexpr Tone kLowTone = {733};
  static constexpr Tone kHighTone = {1171};
  static constexpr Tone kRoomNoise = {100, 0.005};
  static constexpr double kAlignedSnrDb = 25;

  const fs::path directory = testing::TempDir() + fmt::format("export_test_{}", getpid());
  std::map<std::tuple<MemberId, uint32_t, uint32_t>, std::string> frames;
  std::atomic<uint64_t> requested_frame_count = 0;
  api::Take view;
  Take take;
};

using ThreadedExportTest = ExportTest;

TEST_F(ExportTest, EveryFormatIsSampleAligned) {
  record_duet(300);
  for (const AudioFormat format : {AudioFormat::kWav, AudioFormat::kFlac, AudioFormat::kOggOpus}) {
    const std::string extension(get_extension(format));
    SCOPED_TRACE(extension);
    run_export({.stem_format = format, .mix_format = format});
    EXPECT_GT(compute_snr_db(read_samples("ann." + extension), 1, 300, kLowTone), kAlignedSnrDb);
    EXPECT_GT(compute_snr_db(read_samples("bo." + extension), 1, 300, kHighTone), kAlignedSnrDb);
    const Samples mix = read_samples("mix." + extension);
    EXPECT_EQ(mix.size(), 300 * kFrameSamples);
    const auto get_sum = [](int64_t position) {
      return kLowTone.get_sample(position) + kHighTone.get_sample(position);
    };
    EXPECT_GT(compute_snr_db(mix, 1, 300, get_sum), kAlignedSnrDb);
    for (const std::string& name : {"ann." + extension, "mix." + extension}) {
      EXPECT_EQ(run_tool("ffprobe -v warning -count_frames", name), "");
      if (format != AudioFormat::kOggOpus) continue;
      EXPECT_THAT(run_tool("opusinfo", name),
                  AllOf(HasSubstr("Playback length: 0m:06.000s"), Not(HasSubstr("WARNING"))));
    }
  }
}

TEST_F(ExportTest, OpusStemHoldsOriginalPacketsAndDecodesLikeTheWavStem) {
  record_duet(300);
  run_export();
  run_export({.stem_format = AudioFormat::kOggOpus});
  const std::string file = read_bytes(directory / "ann.opus");
  for (int index = 0; index < 300; ++index) {
    ASSERT_NE(file.find(frames.at({1, 1, index})), std::string::npos) << index;
  }
  // libsndfile decodes in one run, whereas the WAV stem starts a new decoder at frame 250.
  const Samples expected = read_samples("ann.opus");
  EXPECT_GT(compute_snr_db(read_samples("ann.wav"), 250, 251,
                           [&](int64_t position) { return expected[position]; }),
            75);
}

TEST_F(ExportTest, RendersEachSingersLastPassAlsoPastASegmentEnd) {
  const MemberId ann = add_singer("ann");
  const MemberId bo = add_singer("bo");
  const uint32_t first_pass = add_segment(0, 100);
  const uint32_t second_pass = add_segment(30, 60);
  const uint32_t after_forward_seek = add_segment(900, 950);
  record_tone(ann, first_pass, 0, 120, kLowTone);
  record_tone(ann, second_pass, 30, 90, kHighTone);
  record_tone(ann, after_forward_seek, 900, 960, kLowTone);
  record_tone(bo, first_pass, 0, 100, kLowTone);
  run_export();

  const Samples stem = read_samples("ann.wav");
  ASSERT_EQ(stem.size(), 960 * kFrameSamples);
  EXPECT_GT(compute_snr_db(stem, 1, 30, kLowTone), kAlignedSnrDb);
  EXPECT_GT(compute_snr_db(stem, 40, 90, kHighTone), kAlignedSnrDb);
  EXPECT_GT(compute_snr_db(stem, 100, 120, kLowTone), kAlignedSnrDb);
  EXPECT_EQ(find_frames_peak(stem, 122, 900), 0);
  EXPECT_GT(compute_snr_db(stem, 910, 960, kLowTone), kAlignedSnrDb);
  EXPECT_GT(compute_snr_db(read_samples("bo.wav"), 1, 100, kLowTone), kAlignedSnrDb);
}

TEST_F(ExportTest, ASilentPassDoesNotReplaceASungOne) {
  record_duet(600);
  const MemberId quiet_singer = add_singer("cy");
  record_tone(quiet_singer, 1, 0, 600, {kLowTone.frequency, 0.01});
  const uint32_t second_pass = add_segment(100, 600);
  record_tone(1, second_pass, 100, 600, kHighTone);
  record_tone(2, second_pass, 100, 600, kRoomNoise);
  record_tone(2, second_pass, 300, 302, {3000, 0.9});  // A click.
  record_tone(quiet_singer, second_pass, 100, 600, {kHighTone.frequency, 0.005});
  run_export();
  run_export({.stem_format = AudioFormat::kOggOpus});
  for (const std::string extension : {".wav", ".opus"}) {
    EXPECT_GT(compute_snr_db(read_samples("ann" + extension), 110, 600, kHighTone), kAlignedSnrDb);
    EXPECT_GT(compute_snr_db(read_samples("bo" + extension), 1, 600, kHighTone), kAlignedSnrDb);
    EXPECT_GT(
        compute_snr_db(read_samples("cy" + extension), 110, 600, {kHighTone.frequency, 0.005}),
        kAlignedSnrDb);
  }
}

TEST_F(ExportTest, ACoughDoesNotReplaceTheEarlierPass) {
  record_duet(300);
  const uint32_t second_pass = add_segment(0, 300);
  record_tone(1, second_pass, 0, 300, kRoomNoise);
  std::minstd_rand random(1);
  Samples cough(15 * kFrameSamples);
  for (float& sample : cough) sample = std::uniform_real_distribution(-0.3F, 0.3F)(random);
  uint32_t frame_index = 150;
  for (const auto& packet : audio::encode_stream(cough, {}))
    frames[{1, second_pass, frame_index++}] = as_string_view(packet);
  run_export();
  EXPECT_GT(compute_snr_db(read_samples("ann.wav"), 1, 300, kLowTone), kAlignedSnrDb);
}

TEST_F(ExportTest, ALaterPassReplacesOnlyThePhrasesThatWereSungAgain) {
  record_duet(800);
  const uint32_t second_pass = add_segment(0, 800);
  record_tone(1, second_pass, 0, 800, kRoomNoise);
  // The breath between these spans two blocks.
  record_tone(1, second_pass, 150, 220, kHighTone);
  record_tone(1, second_pass, 290, 400, kHighTone);
  run_export();
  const Samples stem = read_samples("ann.wav");
  EXPECT_GT(compute_snr_db(stem, 1, 135, kLowTone), kAlignedSnrDb);
  EXPECT_GT(compute_snr_db(stem, 155, 219, kHighTone), kAlignedSnrDb);
  EXPECT_LT(find_frames_peak(stem, 225, 289), 2 * kRoomNoise.amplitude);
  EXPECT_GT(compute_snr_db(stem, 295, 399, kHighTone), kAlignedSnrDb);
  EXPECT_GT(compute_snr_db(stem, 420, 800, kLowTone), kAlignedSnrDb);
}

TEST_F(ExportTest, AChosenPassIsRenderedInItsRangeForItsSinger) {
  record_duet(300);
  const uint32_t second_pass = add_segment(0, 300);
  record_tone(1, second_pass, 0, 300, kHighTone);
  record_tone(2, second_pass, 100, 300, kRoomNoise);
  ASSERT_TRUE(choose_pass(take.passes, 1, "1:1-3.5"));
  ASSERT_TRUE(choose_pass(take.passes, 2, "2"));
  run_export();
  const Samples ann = read_samples("ann.wav");
  EXPECT_GT(compute_snr_db(ann, 1, 50, kHighTone), kAlignedSnrDb);
  EXPECT_GT(compute_snr_db(ann, 60, 175, kLowTone), kAlignedSnrDb);
  EXPECT_GT(compute_snr_db(ann, 185, 300, kHighTone), kAlignedSnrDb);
  const Samples bo = read_samples("bo.wav");
  EXPECT_GT(compute_snr_db(bo, 1, 100, kHighTone), kAlignedSnrDb);
  EXPECT_LT(find_frames_peak(bo, 105, 300), 2 * kRoomNoise.amplitude);

  EXPECT_THAT(choose_pass(take.passes, 2, "2:0-2").error().message,
              HasSubstr("no frames in pass 2:0-2"));
  for (const char* choice : {"", "3", "x", "1:", "1:2", "1:2-1", "1:-1-2", "1:nan-2", "1:1-2:3"}) {
    EXPECT_TRUE(choose_pass(take.passes, 1, choice).has_error(ErrorCode::kInvalidArgument))
        << choice;
  }
}

TEST_F(ExportTest, ReplacesNoFileUnlessAsked) {
  record_duet(10);
  std::ofstream(directory / "bo.wav") << "edited";
  EXPECT_THAT(export_take(take, directory, {}).error().message, HasSubstr("bo.wav exists"));
  EXPECT_EQ(read_bytes(directory / "bo.wav"), "edited");
  EXPECT_EQ(std::distance(fs::directory_iterator(directory), {}), 1);
  EXPECT_TRUE(export_take(take, directory, {.overwrites = true}));
  EXPECT_EQ(read_samples("bo.wav").size(), 10 * kFrameSamples);
}

TEST_F(ExportTest, InvalidPayloadsAreSilentAndShiftNothing) {
  record_duet(100);
  const std::array<std::string, 3> payloads = {"", "\xF0 10 ms frame", "\xFB\x41\xFF\xFF"};
  for (int index = 40; index < 52; ++index) frames[{1, 1, index}] = payloads[index % 3];
  run_export();
  run_export({.stem_format = AudioFormat::kOggOpus});
  for (const char* name : {"ann.wav", "ann.opus"}) {
    const Samples stem = read_samples(name);
    EXPECT_LT(find_frames_peak(stem, 42, 52), 1e-4) << name;
    EXPECT_GT(compute_snr_db(stem, 70, 100, kLowTone), kAlignedSnrDb) << name;
  }
}

TEST_F(ExportTest, PacketsWithoutAudioDataAreSilent) {
  record_tone(add_singer("ann"), add_segment(0, 500), 0, 500, {733, 0.9});
  for (const char* payload : {"\xF8", "\xF8\x01", "\xF1"}) {
    for (int index = 200; index < 400; ++index) frames[{1, 1, index}] = payload;
    run_export();
    run_export({.stem_format = AudioFormat::kOggOpus});
    EXPECT_LT(find_frames_peak(read_samples("ann.wav"), 225, 400), 1e-4);
    for (const char* name : {"ann.wav", "ann.opus"})
      EXPECT_GT(compute_snr_db(read_samples(name), 420, 500, {733, 0.9}), kAlignedSnrDb) << name;
    EXPECT_THAT(*read_stem_packets(take, 1, 200, 400), testing::Each(payload));
  }
}

TEST_F(ExportTest, TheLargestFiniteBackingSamplesAreLimited) {
  record_duet(200);
  Samples backing(kSampleRate);
  backing[1000] = 3e38F;
  backing[9000] = -3e38F;
  SndfileHandle(directory / "backing.wav", SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_FLOAT, 1,
                kSampleRate)
      .write(backing.data(), std::ssize(backing));
  for (const double gain_db : {0, 24}) {
    run_export({.mix = {.backing_path = directory / "backing.wav", .backing_gain_db = gain_db}});
    const Samples mix = read_samples("mix.wav");
    EXPECT_LE(find_peak(mix), kMixCeiling + 1e-4) << gain_db;
    EXPECT_NEAR(mix[1000], kMixCeiling, 1e-3) << gain_db;
    EXPECT_GT(find_frames_peak(mix, 100, 200), 0.3) << gain_db;
  }
}

TEST_F(ExportTest, TheTruePeakOfALoudMixIsLimitedInEveryFormat) {
  record_duet(300);
  // Clipped noise has peaks between its samples, and more after lossy coding.
  std::minstd_rand random(1);
  Samples backing(6 * kSampleRate);
  float level = 0;
  for (float& sample : backing) {
    level = 0.7F * level + std::uniform_real_distribution(-1.0F, 1.0F)(random);
    sample = std::clamp(level, -1.0F, 1.0F);
  }
  ASSERT_TRUE(audio::write_wav_file(directory / "backing.wav", backing));
  for (const AudioFormat format : {AudioFormat::kWav, AudioFormat::kFlac, AudioFormat::kOggOpus}) {
    run_export({.mix_format = format, .mix = {.backing_path = directory / "backing.wav"}});
    const std::string name = fmt::format("mix.{}", get_extension(format));
    EXPECT_EQ(read_samples(name).size(), backing.size());
    const std::string log = run_tool("ffmpeg -nostdin -af ebur128=peak=true -f null - -i", name);
    const double true_peak_db = std::stod(log.substr(log.rfind("Peak:") + 5));
    EXPECT_LE(true_peak_db, -0.9) << name;
    EXPECT_GT(true_peak_db, -2.5) << name;
  }
}

TEST_F(ExportTest, AGuessAtTheBackingFilesDelayIsReportedAndCanBeCorrected) {
  record_duet(250);
  constexpr Tone kBackingTone = {997, 0.3};
  Samples backing(7 * kSampleRate);
  for (size_t index = 0; index < backing.size(); ++index)
    backing[index] = kBackingTone.get_sample(index);
  ASSERT_TRUE(audio::write_wav_file(directory / "backing.wav", backing));
  run_tool("ffmpeg -nostdin -i backing.wav -write_xing 0", "backing.mp3");
  std::vector<std::string> warnings;
  for (const int offset_ms : {-700, 300}) {
    run_export({.mix = {.adjustments = {{1, {.gain_db = -120}}, {2, {.gain_db = -120}}},
                        .backing_path = directory / "backing.mp3",
                        .backing_offset_ms = 1.0 * offset_ms,
                        .report_timing_warning = [&](const std::string& text) {
                          warnings.push_back(text);
                        }}});
    const auto get_expected = [&](int64_t position) {
      return kBackingTone.get_sample(position - 48 * offset_ms);
    };
    EXPECT_GT(compute_snr_db(read_samples("mix.wav"), 20, 250, get_expected), 20) << offset_ms;
  }
  EXPECT_THAT(warnings, testing::ElementsAre(HasSubstr("23 ms is assumed"), HasSubstr("23 ms")));
}

TEST_F(ExportTest, SyncsTheParentOfEachDirectoryThatItCreates) {
  record_duet(10);
  std::vector<fs::path> paths;
  fsync_paths = &paths;
  EXPECT_TRUE(export_take(take, directory / "a/b/c/", {}));
  fsync_paths = nullptr;
  const fs::path root = fs::canonical(directory);
  EXPECT_THAT(paths, testing::IsSupersetOf({root, root / "a", root / "a/b"}));
  EXPECT_THAT(paths, testing::Not(testing::Contains(root.parent_path())));
}

TEST_F(ExportTest, EightLoudSingersInUnisonAreLimitedWithoutDistortion) {
  const uint32_t segment = add_segment(0, 400);
  for (int index = 0; index < 8; ++index) {
    record_tone(add_singer("singer"), segment, 230, index == 0 ? 400 : 270, {733, 0.7});
  }
  run_export();
  const Samples mix = read_samples("mix.wav");
  EXPECT_LE(find_peak(mix), kMixCeiling + 1e-4);
  EXPECT_GT(compute_snr_db(mix, 245, 265, {733, kMixCeiling}), 20);
  EXPECT_GT(compute_snr_db(mix, 330, 400, {733, 0.7}), kAlignedSnrDb);
}

TEST_F(ExportTest, MixAppliesGainOffsetAndResampledBacking) {
  record_duet(300);
  constexpr int kBackingRate = 44100;
  constexpr Tone kBackingTone = {997, 0.4};
  Samples backing;
  for (int index = 0; index < 7 * kBackingRate; ++index) {
    const Tone tone = {kBackingTone.frequency * kSampleRate / kBackingRate, kBackingTone.amplitude};
    backing.insert(backing.end(), 2, tone.get_sample(index));
  }
  SndfileHandle(directory / "backing.flac", SFM_WRITE, SF_FORMAT_FLAC | SF_FORMAT_PCM_24, 2,
                kBackingRate)
      .write(backing.data(), std::ssize(backing));
  run_export({.mix = {.adjustments = {{1, {.gain_db = -6.02, .offset_ms = 250.5}},
                                      {2, {.offset_ms = -500.25}}},
                      .backing_path = directory / "backing.flac",
                      .backing_gain_db = -6.02}});
  const auto get_expected = [&](int64_t position) {
    return kLowTone.get_sample(position - 12024) / 2 + kHighTone.get_sample(position + 24012) +
           kBackingTone.get_sample(position) / 2;
  };
  EXPECT_GT(compute_snr_db(read_samples("mix.wav"), 15, 274, get_expected), kAlignedSnrDb);
  EXPECT_GT(compute_snr_db(read_samples("ann.wav"), 1, 300, kLowTone), kAlignedSnrDb);
}

TEST_F(ThreadedExportTest, ByteRangesEqualTheExportedFile) {
  record_duet(520);
  const MixOptions options = {.adjustments = {{1, {.gain_db = 20, .offset_ms = 1000}}}};
  for (const AudioFormat format : {AudioFormat::kWav, AudioFormat::kFlac, AudioFormat::kOggOpus}) {
    take.thread_count = 4;
    run_export({.stem_format = format, .mix_format = format, .mix = options});
    take.thread_count = 1;
    for (const auto& [name, member_id] :
         std::map<std::string, std::optional<MemberId>>{{"mix", std::nullopt}, {"bo", 2}}) {
      const auto expected =
          read_bytes(directory / fmt::format("{}.{}", name, get_extension(format)));
      const auto file = *render_whole_file(take, member_id, format, options);
      EXPECT_TRUE(*file->read_range(0, SIZE_MAX) == expected)
          << name << " " << get_extension(format);
      EXPECT_EQ(*file->read_range(UINT64_MAX, SIZE_MAX), "");
      if (format != AudioFormat::kWav) continue;
      const auto renderer = *open_wav_renderer(take, member_id, options);
      const std::vector<uint64_t> ends = renderer->get_layout().chunk_ends;
      ASSERT_EQ(ends.back(), expected.size());
      for (const uint32_t chunk : {2, 0, 1}) {
        const uint64_t start = chunk == 0 ? 0 : ends[chunk - 1];
        EXPECT_TRUE(*renderer->render_chunk(chunk) == expected.substr(start, ends[chunk] - start))
            << name << " at " << start;
      }
    }
  }
}

TEST_F(ExportTest, WavRangeOfALongTakeReadsOnlyNearbyFrames) {
  add_stored_range(add_singer("ann"), add_segment(0, 10h / kFrameDuration), 0,
                   10h / kFrameDuration);
  const auto renderer = *open_wav_renderer(take, std::nullopt);
  EXPECT_TRUE(renderer->render_chunk(renderer->get_layout().chunk_count / 2));
  EXPECT_LT(requested_frame_count, 1200);
}

size_t get_heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

// Sanitizers replace the allocator that mallinfo2 reports on.
using SlowExportTest = ExportTest;
TEST_F(SlowExportTest, MemoryDoesNotGrowWithTheTake) {
  record_duet(5min / kFrameDuration);
  const size_t initial_bytes = get_heap_bytes();
  size_t peak_bytes = 0;
  run_export(
      {.report_progress = [&](double) { peak_bytes = std::max(peak_bytes, get_heap_bytes()); }});
  EXPECT_GT(peak_bytes, initial_bytes);
  EXPECT_LT(peak_bytes, initial_bytes + 13'000'000);  // The decoded take is 115 MB.
}

TEST_F(SlowExportTest, AWavRendererReleasesItsDecodedStems) {
  record_duet(1000);
  const size_t initial_bytes = get_heap_bytes();
  const auto renderer = *open_wav_renderer(take, std::nullopt);
  ASSERT_TRUE(renderer->render_chunk(1));
  EXPECT_GT(get_heap_bytes(), initial_bytes + 2'000'000);
  renderer->release_buffers();
  EXPECT_LT(get_heap_bytes(), initial_bytes + 100'000);
}

TEST_F(ThreadedExportTest, PeaksFollowEachStem) {
  const uint32_t segment = add_segment(0, 600);
  record_tone(add_singer("ann"), segment, 220, 380, {733, 0.5});
  record_tone(add_singer("bo"), segment, 420, 500, {733, 0.2});
  take.thread_count = 2;
  const auto peaks = *compute_peaks(take, 3);
  EXPECT_THAT(peaks.at(1), testing::ElementsAre(0, testing::FloatNear(0.5, 0.1), 0));
  EXPECT_THAT(peaks.at(2), testing::ElementsAre(0, 0, testing::FloatNear(0.2, 0.05)));
}

TEST_F(ThreadedExportTest, ReadFailureLeavesNoFile) {
  add_stored_range(add_singer("ann"), add_segment(0, 3000), 0, 3000);
  take.thread_count = 4;
  take.read_frames = [](const FrameRange& range) -> Result<std::vector<StoredPacket>> {
    if (range.first_frame_index > 2000) return Error{ErrorCode::kDataLoss, "no intact replica"};
    return {};
  };
  EXPECT_TRUE(export_take(take, directory, {}).has_error(ErrorCode::kDataLoss));
  EXPECT_TRUE(fs::is_empty(directory));
  EXPECT_TRUE(render_whole_file(take, 1, AudioFormat::kOggOpus).has_error(ErrorCode::kDataLoss));
  EXPECT_TRUE(compute_peaks(take, 10).has_error(ErrorCode::kDataLoss));
  const auto renderer = *open_wav_renderer(take, 1);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(renderer->render_chunk(renderer->get_layout().chunk_count - 1)
                    .has_error(ErrorCode::kDataLoss));
  }
}

TEST_F(ExportTest, BadRequestsNameTheCause) {
  record_duet(10);
  const auto get_message = [&](const MixOptions& options) {
    return export_take(take, directory, {.mix = options}).error().message;
  };
  EXPECT_THAT(get_message({.adjustments = {{1, {.gain_db = NAN}}}}), HasSubstr("gain_db is nan"));
  EXPECT_THAT(get_message({.adjustments = {{1, {.offset_ms = 1001}}}}), HasSubstr("offset_ms"));
  EXPECT_THAT(get_message({.adjustments = {{9, {}}}}), HasSubstr("member id 9"));
  EXPECT_THAT(get_message({.backing_path = "missing.wav"}), HasSubstr("missing.wav"));
  EXPECT_TRUE(open_wav_renderer(take, 9).has_error(ErrorCode::kNotFound));
}

TEST_F(ExportTest, ALateStopDoesNotLengthenTheFilesPastTheSong) {
  record_tone(add_singer("ann"), add_segment(0, 13h / kFrameDuration), 0, 100, kLowTone);
  take.description.mutable_song()->set_frame_count(500);
  run_export();
  const Samples stem = read_samples("ann.wav");
  ASSERT_EQ(stem.size(), 500 * kFrameSamples);
  EXPECT_GT(compute_snr_db(stem, 1, 100, kLowTone), kAlignedSnrDb);

  record_tone(1, 1, 490, 520, kHighTone);
  run_export();
  EXPECT_GT(compute_snr_db(read_samples("ann.wav"), 500, 520, kHighTone), kAlignedSnrDb);
}

TEST_F(ExportTest, ATakeWithoutASongEndsAtThePositionLimit) {
  add_singer("ann");
  add_segment(2000, 2001);
  // The second tick makes the position overflow 32 bits.
  for (const Tick stop_tick : {Tick{13h / kFrameDuration}, Tick{UINT32_MAX}}) {
    take.description.mutable_segments(1)->set_start_tick(stop_tick);
    EXPECT_EQ(get_frame_count(take.description, {}), 4h / kFrameDuration);
    EXPECT_TRUE(open_wav_renderer(take, 1));
  }
}

TEST_F(ExportTest, ALaterChoiceWinsOnlyWhereItsPassHasFrames) {
  const MemberId ann = add_singer("ann");
  constexpr Tone kLastTone = {997};
  record_tone(ann, add_segment(0, 150), 0, 150, kLowTone);
  record_tone(ann, add_segment(100, 300), 100, 300, kHighTone);
  record_tone(ann, add_segment(0, 400), 0, 400, kLastTone);
  for (const bool is_first_pass_last : {false, true}) {
    take.passes.chosen.clear();
    ASSERT_TRUE(choose_pass(take.passes, ann, is_first_pass_last ? "2" : "1"));
    ASSERT_TRUE(choose_pass(take.passes, ann, is_first_pass_last ? "1" : "2"));
    run_export();
    const Samples stem = read_samples("ann.wav");
    EXPECT_GT(compute_snr_db(stem, 1, 100, kLowTone), kAlignedSnrDb);
    EXPECT_GT(compute_snr_db(stem, 110, 150, is_first_pass_last ? kLowTone : kHighTone),
              kAlignedSnrDb);
    EXPECT_GT(compute_snr_db(stem, 160, 300, kHighTone), kAlignedSnrDb);
    EXPECT_GT(compute_snr_db(stem, 310, 400, kLastTone), kAlignedSnrDb);
  }
}

TEST_F(ExportTest, AFailedWriteOfTheLastBytesLeavesNoFile) {
  record_duet(30);
  rlimit initial_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &initial_limit), 0);
  const auto initial_handler = std::signal(SIGXFSZ, SIG_IGN);
  for (const AudioFormat format : {AudioFormat::kWav, AudioFormat::kFlac, AudioFormat::kOggOpus}) {
    const ExportOptions options{.stem_format = format, .mix_format = format};
    const auto paths = export_take(take, directory, options);
    rlimit limit{0, initial_limit.rlim_max};
    for (const fs::path& path : *paths)
      limit.rlim_cur = std::max<rlim_t>(limit.rlim_cur, fs::file_size(path) - 1);
    fs::remove_all(directory);
    setrlimit(RLIMIT_FSIZE, &limit);
    const auto result = export_take(take, directory, options);
    setrlimit(RLIMIT_FSIZE, &initial_limit);
    ASSERT_FALSE(result) << get_extension(format);
    EXPECT_THAT(result.error().message, HasSubstr("File too large"));
    EXPECT_TRUE(fs::is_empty(directory));
  }
  std::signal(SIGXFSZ, initial_handler);
}

TEST_F(ExportTest, AnyMemberNameGivesADistinctFileInTheOutputDirectory) {
  std::string long_name;
  for (int index = 0; index < 100; ++index) long_name += "歌";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"mix", "mix-1-1"},
      {"mix-1", "mix-1"},
      {"../x", "_._x"},
      {"Ann", "Ann"},
      {"ann", "ann-5"},
      {"", "singer"},
      {"NUL", "NUL-7"},
      {"<b>\"a\"\n\\", "_b__a___"},
      {"-rf", "_rf"},
      {"Zoë 山田 مريم", "Zoë 山田 مريم"},
      {{'a', '\xE2', '\x80', '\xAE', 'b', '\0'}, "a_b_"},
      {long_name, long_name.substr(0, 201)},
      {"Con.x", "Con_x"},
      {"mix.x", "mix.x"}};
  std::vector<std::string> expected_names = {"mix.wav"};
  for (const auto& [member_name, stem_name] : cases) {
    add_singer(member_name);
    expected_names.push_back(stem_name + ".wav");
  }
  run_export();
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(directory))
    names.push_back(entry.path().filename());
  EXPECT_THAT(names, testing::UnorderedElementsAreArray(expected_names));
}

}  // namespace
}  // namespace cuckoo::exporting

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  if (auto* paths = cuckoo::exporting::fsync_paths)
    paths->push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor)));
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}
