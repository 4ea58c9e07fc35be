#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <random>
#include <set>
#include <sstream>

#include "audio/analysis.h"
#include "audio/opus_codec.h"
#include "audio/signal.h"
#include "audio/synthetic_voice.h"
#include "coordinator/export/flac_writer.h"
#include "coordinator/export/mix_settings.h"
#include "coordinator/export/packet_decoder.h"
#include "coordinator/export/true_peak.h"
#include "coordinator/renditions/lossy_encoder.h"
#include "coordinator/renditions/loudness.h"
#include "coordinator/renditions/rendition_files.h"
#include "protocol/api/json.h"

namespace cuckoo::renditions {
namespace {

namespace fs = std::filesystem;
using Samples = std::vector<float>;
using testing::HasSubstr;

constexpr int kFramesPerSecond = 50;
const std::array<std::string, 5> kExtensions = {"m4a", "mp3", "opus", "flac", "wav"};

std::span<const float> get_seconds(const Samples& samples, double start_s, double end_s) {
  return std::span(samples).first(end_s * kSampleRate).subspan(start_s * kSampleRate);
}

/// Noise that falls by 6 dB an octave above `corner_hz`.
Samples make_noise(double duration_s, double level_db, double corner_hz, uint32_t seed = 1) {
  std::mt19937 generator(seed);
  Samples samples(duration_s * kSampleRate);
  const auto pole = static_cast<float>(std::exp(-2 * std::numbers::pi * corner_hz / kSampleRate));
  float state = 0;
  for (float& sample : samples)
    sample = state = pole * state + static_cast<float>(generator() % 2001) - 1000;
  const float gain = to_gain(level_db - audio::compute_level_db(samples));
  for (float& sample : samples) sample *= gain;
  return samples;
}

Samples make_voice(double duration_s, double level_db, uint32_t seed = 1) {
  Samples samples =
      audio::synthesize_voice(seed, static_cast<int>(duration_s * kFramesPerSecond), 1.0F);
  const float gain = to_gain(level_db - audio::compute_level_db(samples));
  for (float& sample : samples) sample *= gain;
  return samples;
}

/// Adds `sound` to `samples` from `start_s` on.
Samples add_sound(Samples samples, double start_s, const Samples& sound) {
  const auto first = static_cast<size_t>(start_s * kSampleRate);
  samples.resize(std::max(samples.size(), first + sound.size()));
  for (size_t index = 0; index < sound.size(); ++index) samples[first + index] += sound[index];
  return samples;
}

api::Mix parse_mix(const std::string& json) {
  api::Mix mix;
  EXPECT_TRUE(api::parse_json(json, api::UnknownFields::kReject, mix)) << json;
  return mix;
}

class RenditionTest : public testing::Test {
 protected:
  RenditionTest() {
    take.read_frames = [this](const exporting::FrameRange& range) {
      read_frame_count += range.frame_count;
      const auto& [first_index, packets] = passes.at({range.member_id, range.segment});
      std::vector<exporting::StoredPacket> frames;
      for (uint32_t offset = 0; offset < range.frame_count; ++offset) {
        const uint32_t index = range.first_frame_index + offset;
        frames.push_back(
            {index, std::string(as_string_view(packets[(index - first_index) % packets.size()]))});
      }
      return frames;
    };
    fs::create_directories(directory);
  }
  ~RenditionTest() override { fs::remove_all(directory); }

  /// Records `samples`, `repeat_count` times over, from the song position `start_s`.
  void add_pass(MemberId member_id, Samples samples, int start_s = 0, int repeat_count = 1) {
    // Like a client, feeds the encoder early by its look-ahead.
    std::shift_left(samples.begin(), samples.end(), audio::kCodecDelaySamples);
    const uint32_t first_index = start_s * kFramesPerSecond;
    const uint32_t segment = passes.size() + 1;
    const auto packets =
        audio::encode_stream(samples, {.complexity = 2, .prediction_disabled = true});
    passes[{member_id, segment}] = {first_index, packets};
    take.passes.stored.push_back(
        {member_id, segment, first_index,
         static_cast<uint32_t>(first_index + repeat_count * packets.size())});
  }

  void add_singer(Samples samples, float live_gain_db = 0, int start_s = 0, int repeat_count = 1) {
    pb::Participant& participant = *take.description.add_participants();
    participant.set_member_id(take.description.participants_size());
    participant.set_gain_db(live_gain_db);
    add_pass(participant.member_id(), std::move(samples), start_s, repeat_count);
  }

  void set_backing(Samples left, Samples right) {
    Stereo samples;
    samples.left = std::move(left);
    samples.right = std::move(right);
    const auto file = *exporting::OutputFile::create_unnamed();
    exporting::FlacWriter writer(file, 2);
    ASSERT_TRUE(writer.write_samples(samples.interleave_channels()) && writer.finish_file());
    track_bytes = *file->read_range(0, file->get_size());
    backing = {*index_track(track_bytes),
               [this](uint64_t offset, uint64_t size) { return track_bytes.substr(offset, size); }};
  }

  std::shared_ptr<const Rendition> plan(const std::string& saved_mix = "{}") {
    return std::make_shared<Rendition>(*plan_rendition(take, parse_mix(saved_mix), backing));
  }

  Stereo mix_all(const std::string& saved_mix = "{}") {
    const auto rendition = plan(saved_mix);
    return *rendition->mix_samples(0, rendition->plan.sample_count);
  }

  /// Renders the chunks backward where the format allows it, and checks their sizes.
  fs::path write_file(const std::shared_ptr<const Rendition>& rendition,
                      const std::string& extension) {
    const RendererPointer renderer =
        *open_rendition_file(rendition, **find_audio_format(extension));
    const exporting::FileLayout layout = renderer->get_layout();
    std::vector<std::string> chunks(layout.chunk_count);
    for (uint32_t step = 0; step < layout.chunk_count; ++step) {
      const uint32_t chunk = layout.chunk_ends.empty() ? step : layout.chunk_count - 1 - step;
      chunks[chunk] = *renderer->render_chunk(chunk);
    }
    const fs::path path = directory / ("rendition." + extension);
    std::ofstream file(path);
    for (size_t chunk = 0; chunk < chunks.size(); ++chunk) {
      file << chunks[chunk];
      if (!layout.chunk_ends.empty()) {
        EXPECT_EQ(file.tellp(), layout.chunk_ends[chunk]) << extension;
      }
    }
    return path;
  }

  std::string run_ffmpeg(const fs::path& input, const std::string& arguments) {
    const fs::path log = directory / "log";
    const auto command = fmt::format("ffmpeg -y -nostats -xerror -i {} {} >{} 2>&1", input.native(),
                                     arguments, log.native());
    EXPECT_EQ(std::system(command.c_str()), 0) << command;
    return (std::ostringstream() << std::ifstream(log).rdbuf()).str();
  }

  /// Returns the integrated loudness and the true peak, by FFmpeg.
  std::pair<double, double> measure_file(const fs::path& path, const std::string& trim = "0") {
    const std::string log = run_ffmpeg(path, "-af atrim=" + trim + ",ebur128=peak=true -f null -");
    return {std::stod(log.substr(log.rfind(" I:") + 3)),
            std::stod(log.substr(log.rfind("Peak:") + 5))};
  }

  Samples decode_left_channel(const fs::path& path) {
    const fs::path raw = directory / "raw";
    run_ffmpeg(path, "-af 'pan=mono|c0=c0' -f f32le " + raw.native());
    Samples samples(fs::file_size(raw) / sizeof(float));
    std::ifstream(raw).read(reinterpret_cast<char*>(samples.data()), fs::file_size(raw));
    return samples;
  }

  const fs::path directory = testing::TempDir() + fmt::format("renditions_test_{}", getpid());
  std::map<std::pair<MemberId, uint32_t>, std::pair<uint32_t, std::vector<audio::Packet>>> passes;
  std::atomic<uint64_t> read_frame_count = 0;
  exporting::Take take;
  std::string track_bytes;
  std::optional<Track> backing;
};

TEST(PacketDecoderTest, AgreesWithLibopusWithAndWithoutPrediction) {
  for (const bool is_independent : {true, false}) {
    const auto packets = audio::encode_stream(
        make_voice(2, -20), {.complexity = 10, .prediction_disabled = is_independent});
    std::vector<std::string> texts;
    texts.reserve(packets.size());
    for (const audio::Packet& packet : packets) texts.emplace_back(as_string_view(packet));
    EXPECT_GT(
        audio::measure_snr_db(audio::decode_stream(packets), exporting::decode_packets(texts)), 40);
  }
}

TEST(PacketDecoderTest, RandomPacketsGiveFiniteSamples) {
  std::mt19937 generator(1);
  for (int round = 0; round < 2000; ++round) {
    std::string packet(generator() % 330, '\0');
    for (char& byte : packet) byte = static_cast<char>(generator());
    if (round % 8 != 0) packet.insert(0, "\xF8");
    EXPECT_LT(exporting::find_peak(exporting::decode_packets({&packet, 1})), 1e4) << round;
  }
}

TEST_F(RenditionTest, BalancesVoicesAboveTheBackingAtTheTargetLoudness) {
  for (int singer = 0; singer < 4; ++singer) {
    add_singer(add_sound(make_noise(20, -70, 500, singer), 4 * singer,
                         make_voice(4, -14 - 8 * singer, singer)));
  }
  set_backing(make_noise(20, -14, 300, 10), make_noise(20, -14, 300, 11));
  const fs::path path = write_file(plan(), "wav");
  EXPECT_NEAR(measure_file(path).first, kTargetLufs, 0.5);
  const double backing_power = to_power(measure_file(path, "17:20").first);
  std::vector<double> levels;
  for (int singer = 0; singer < 4; ++singer) {
    const double power =
        to_power(measure_file(path, fmt::format("{}:{}", 4 * singer, 4 * singer + 4)).first);
    levels.push_back(to_lufs(power - backing_power));
  }
  EXPECT_LT(std::ranges::max(levels) - std::ranges::min(levels), 1.5);
  EXPECT_GT(std::ranges::min(levels), to_lufs(backing_power) + 2);
}

TEST_F(RenditionTest, VoicesInUnisonReachTheTargetLoudness) {
  for (int singer = 0; singer < 8; ++singer) add_singer(make_voice(4, -20 - singer));
  EXPECT_NEAR(measure_file(write_file(plan(), "wav")).first, kTargetLufs, 0.5);
}

TEST_F(RenditionTest, AQuietPassageCountsIfTheRoomNoiseOfALongPauseLowersTheGate) {
  const Samples stem = add_sound(make_noise(40, -56, 500), 0, make_voice(5, -20));
  add_singer(add_sound(stem, 5, make_voice(4, -35)));
  EXPECT_NEAR(measure_file(write_file(plan(), "wav")).first, kTargetLufs, 1);
}

TEST_F(RenditionTest, BreathRoomNoiseAndAStemOfNoiseAreNotRaised) {
  Samples stem = add_sound(make_noise(12, -54, 5000), 0, make_voice(3, -38));
  stem = add_sound(add_sound(stem, 5, make_noise(0.5, -50, 3000)), 8, make_voice(3, -38));
  add_singer(stem);
  const Stereo alone = mix_all();
  const auto get_gain_db = [&](double start_s, double end_s) {
    // A centred voice has half of its power in each channel.
    return audio::compute_level_db(get_seconds(alone.left, start_s, end_s)) + 3 -
           audio::compute_level_db(get_seconds(stem, start_s, end_s));
  };
  EXPECT_GT(get_gain_db(0, 3), 20);
  EXPECT_NEAR(get_gain_db(8, 8.1), get_gain_db(0, 3), 1) << "the onset of a phrase";
  EXPECT_LT(get_gain_db(3.5, 5), 0);
  EXPECT_LT(get_gain_db(5, 5.5), 0);

  add_singer(make_noise(12, -45, 100, 2));
  EXPECT_LT(audio::compute_level_db(get_seconds(mix_all().left, 3.5, 5)) + 3, -45);
}

TEST_F(RenditionTest, EveryFormatIsAlignedSeamlessAndUnderTheTruePeakLimit) {
  add_singer(make_voice(11, -20));
  Samples drums = make_noise(11, -40, 300);
  for (int beat = 0; beat < 22; ++beat)
    drums = add_sound(drums, 0.48 * beat, make_noise(0.01, -10, 8000, beat));
  set_backing(drums, make_noise(11, -30, 300, 2));
  const std::string saved_mix = R"({"backing_gain_db": 12, "trim_end_ms": 10987})";
  const Samples expected = mix_all(saved_mix).left;
  ASSERT_GT(exporting::find_peak(expected), 0.6) << "the limiter must be active";
  for (const std::string& extension : kExtensions) {
    SCOPED_TRACE(extension);
    const fs::path path = write_file(plan(saved_mix), extension);
    const auto [lufs, peak_db] = measure_file(path);
    EXPECT_NEAR(lufs, kTargetLufs, 1);
    EXPECT_LT(peak_db, -1);
    const Samples actual = decode_left_channel(path);
    // FFmpeg does not cut the last packet of a fragmented MP4.
    ASSERT_GE(actual.size(), expected.size());
    EXPECT_LE(actual.size(), expected.size() + (extension == "m4a" ? 1023 : 0));
    const double min_snr_db = extension == "wav" || extension == "flac" ? 40 : 5;
    for (double start_s = 0.02; start_s < 10.9; start_s += 0.02) {
      ASSERT_GT(audio::measure_snr_db(get_seconds(expected, start_s, start_s + 0.04),
                                      get_seconds(actual, start_s, start_s + 0.04)),
                min_snr_db)
          << "at " << start_s;
    }
  }
}

TEST_F(RenditionTest, CodingNoiseDoesNotRaiseLimitedDrumsAboveTheTruePeakLimit) {
  Samples drums;
  for (int beat = 0; beat < 40; ++beat)
    drums = add_sound(drums, 0.25 * beat, make_noise(0.01, -15, 20'000, beat));
  add_singer(Samples(drums.size()));
  set_backing(drums, Samples(drums.rbegin(), drums.rend()));
  const auto rendition = plan();
  for (const char* extension : {"m4a", "mp3", "opus"})
    EXPECT_LT(measure_file(write_file(rendition, extension)).second, -1.1) << extension;
}

// With chunks of 6 packets, many beats fall on a joint.
TEST(SlowLossyEncoderTest, SnareDrumsOfAnyLevelStayUnderTheTruePeakLimitAlsoAtJoints) {
  for (const auto& [name, codec] :
       {std::pair("aac", &kAacCodec), {"mp3", &kMp3Codec}, {"opus", &kOpusCodec}}) {
    for (const float peak : {0.45F, 0.55F, 0.7F}) {
      const auto read_samples = [&](int64_t first, int64_t count) -> Result<Stereo> {
        Stereo samples(count);
        for (int64_t index = 0; index < count; ++index) {
          const int64_t position = first + index + 10L * kSampleRate;
          std::minstd_rand generator(std::hash<std::string>()(std::to_string(position)));
          const float envelope = 3 * std::exp(-static_cast<float>(position % 12'000) / 960);
          for (float* sample : {&samples.left[index], &samples.right[index]})
            *sample = peak / 1.5F *
                      std::tanh(envelope * std::uniform_real_distribution(-1.0F, 1.0F)(generator));
        }
        return samples;
      };
      std::vector<std::string> packets;
      for (const int64_t count :
           {225, 225, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6}) {
        const auto chunk = encode_packets(*codec, read_samples, std::ssize(packets), count);
        ASSERT_TRUE(chunk);
        packets.insert(packets.end(), chunk->begin(), chunk->end());
      }
      const Stereo decoded = *codec->decode_packets(packets);
      for (const Samples* channel : {&decoded.left, &decoded.right})
        EXPECT_LT(exporting::find_true_peak(*channel, 0, std::ssize(*channel), 0.5F, 3), 0.89)
            << name << " " << peak;
    }
  }
}

TEST_F(RenditionTest, ACompressedFileHasTheTitleAndAnM4aFileItsLength) {
  add_singer(make_voice(1, -20));
  const auto rendition = std::make_shared<Rendition>(*plan());
  rendition->title = "Été " + std::string(200, 'a');
  for (const char* extension : {"m4a", "mp3", "opus", "flac"})
    EXPECT_THAT(run_ffmpeg(write_file(rendition, extension), "-f null -"),
                HasSubstr(": " + rendition->title))
        << extension;
  const std::string bytes =
      (std::ostringstream() << std::ifstream(directory / "rendition.m4a").rdbuf()).str();
  EXPECT_EQ(bytes.substr(bytes.find("mvhd") + 16, 8),
            encode_big_endian(4, {kSampleRate, kSampleRate}));
}

TEST_F(RenditionTest, ATakeWithoutSingersOrWithOneFrameIsAValidSilentFile) {
  for (const std::string& extension : kExtensions)
    EXPECT_LT(exporting::find_peak(decode_left_channel(write_file(plan(), extension))), 1e-4)
        << extension;
}

TEST_F(RenditionTest, CutsTheSilenceBeforeAClipAndKeepsTheIntroductionOfASong) {
  const Samples stem = add_sound(make_noise(8, -60, 500), 5, make_voice(3, -30));
  add_singer(stem);
  EXPECT_NEAR(plan()->description.mix().trim_start_ms(), 4500, 100);
  set_backing(make_noise(30, -20, 300), make_noise(30, -20, 300, 2));
  EXPECT_EQ(plan()->description.mix().trim_start_ms(), 0);

  take.description.clear_participants();
  take.passes = {};
  add_singer(stem, 0, 20);
  const api::RenditionDescription description = plan()->description;
  EXPECT_NEAR(description.mix().trim_start_ms(), 24'000, 100);
  EXPECT_EQ(description.duration_ms(), 28'000 - description.mix().trim_start_ms());
  const Samples left = mix_all().left;
  EXPECT_LT(exporting::find_peak(std::span(left).first(480)), 0.01);
  EXPECT_LT(exporting::find_peak(std::span(left).last(480)), 0.01);
}

TEST_F(RenditionTest, ALiveGainAppliesExceptWhereItOnlyBalanced) {
  add_singer(make_voice(2, -20));
  add_singer(make_voice(2, -20), -10);
  add_singer(make_voice(2, -32), 12);
  add_singer(make_voice(2, -24), 10);
  const api::Mix mix = plan()->description.mix();
  const auto get_level_db = [&](int index, double stem_db) {
    return stem_db + mix.singers(index).gain_db() - (-20 + mix.singers(0).gain_db());
  };
  EXPECT_NEAR(get_level_db(1, -20), -10, 0.5);
  EXPECT_NEAR(get_level_db(2, -32), 0, 0.5);
  EXPECT_NEAR(get_level_db(3, -24), 6, 0.5);
}

TEST_F(RenditionTest, AChangeThatAllGainsShareHasNoEffect) {
  add_singer(make_voice(4, -30));
  const MixPlan expected = plan()->plan;
  for (const int gain_db : {-119, -60, 40}) {
    SCOPED_TRACE(gain_db);
    const MixPlan edited =
        plan(fmt::format(R"({{"singers": [{{"member_id": 1, "gain_db": {}}}]}})", gain_db))->plan;
    EXPECT_NEAR(edited.voices[0].gain * edited.master_gain,
                expected.voices[0].gain * expected.master_gain, 0.01);
    EXPECT_NEAR(edited.get_rest_gain(edited.voices[0]), expected.get_rest_gain(expected.voices[0]),
                0.01);
  }
}

TEST_F(RenditionTest, AppliesTheSavedPanOffsetPassAndTrim) {
  const Samples first_pass = make_voice(4, -25, 1);
  const Samples other_voice = make_voice(4, -25, 3);
  add_singer(first_pass);
  add_pass(1, make_voice(4, -25, 2));
  add_singer(other_voice);
  add_singer(make_voice(4, -25, 4));
  const Stereo mix = mix_all(R"({"trim_start_ms": 1000, "trim_end_ms": 3500, "singers": [
      {"member_id": 1, "pan": -1, "offset_ms": 10, "passes": [{"segment": 1}]},
      {"member_id": 2, "pan": 1}, {"member_id": 3, "gain_db": -120}, {"member_id": 9}]})");
  ASSERT_EQ(mix.left.size(), 2.5 * kSampleRate);
  for (const auto& [stem, channel, offset] :
       {std::tuple(&first_pass, &mix.left, 480), {&other_voice, &mix.right, 0}}) {
    const audio::Match match =
        audio::find_best_match(get_seconds(*stem, 1.5, 2.5), get_seconds(*channel, 0.5, 1.5), 500);
    EXPECT_EQ(match.offset_samples, offset);
    EXPECT_GT(match.correlation, 0.97);
  }
}

TEST_F(RenditionTest, ALongTakeIsSampledAndAShortPartIsStillBalanced) {
  add_singer(make_voice(7, -20), 0, 0, 2000);
  add_singer(make_voice(7, -38), 0, 9001);
  const auto rendition = plan();
  EXPECT_LT(read_frame_count, 16'000);
  const api::Mix& mix = rendition->description.mix();
  EXPECT_NEAR(mix.singers(1).gain_db() - mix.singers(0).gain_db(), 18, 1);
  read_frame_count = 0;
  const RendererPointer renderer = *open_rendition_file(rendition, **find_audio_format("m4a"));
  for (const uint32_t chunk : {2U, renderer->get_layout().chunk_count - 3})
    EXPECT_TRUE(renderer->render_chunk(chunk));
  EXPECT_LT(read_frame_count, 2 * 400);
  ASSERT_TRUE(rendition->middle_plan->get_plan());
  read_frame_count = 0;
  EXPECT_TRUE(renderer->render_chunk(2000));
  EXPECT_LT(read_frame_count, 400);
}

/// Seven minutes, in which the first singer is 6 dB louder outside the sample, and the second is
/// silent inside it.
class SlowUnevenRenditionTest : public RenditionTest {
 protected:
  static constexpr uint32_t kCellFrames = 5 * kFramesPerSecond;
  static constexpr uint32_t kCellCount = 84;

  SlowUnevenRenditionTest() {
    add_singer(make_voice(5, -26), 0, 0, kCellCount);
    add_singer(make_noise(5, -70, 500), 0, 0, kCellCount);
    std::set<uint32_t> sampled_cells;
    exporting::Take observed_take = take;
    observed_take.read_frames = [&](const exporting::FrameRange& range) {
      for (uint32_t offset = 0; offset < range.frame_count; offset += kCellFrames)
        sampled_cells.insert((range.first_frame_index + offset) / kCellFrames);
      return take.read_frames(range);
    };
    EXPECT_TRUE(plan_rendition(observed_take, {}, std::nullopt));
    for (const auto& [member_id, level_db] : {std::pair(1U, -20), {2U, -38}}) {
      const auto unsampled = audio::encode_stream(make_voice(5, level_db, member_id),
                                                  {.complexity = 2, .prediction_disabled = true});
      std::vector<audio::Packet>& packets = passes.at({member_id, member_id}).second;
      const std::vector<audio::Packet> sampled = std::exchange(packets, {});
      for (uint32_t cell = 0; cell < kCellCount; ++cell)
        std::ranges::copy(sampled_cells.contains(cell) ? sampled : unsampled,
                          std::back_inserter(packets));
    }
  }
};

TEST_F(SlowUnevenRenditionTest, ReachesTheTargetLoudnessAndRaisesASingerOutsideTheSample) {
  const auto rendition = plan();
  const auto [lufs, peak_db] = measure_file(write_file(rendition, "wav"));
  EXPECT_NEAR(lufs, kTargetLufs, 0.5);
  EXPECT_LT(peak_db, -1);
  const MixPlan middle_plan = *rendition->middle_plan->get_plan();
  EXPECT_GT(middle_plan.voices[1].gain / middle_plan.voices[0].gain, to_gain(14));
}

TEST_F(SlowUnevenRenditionTest, AGainAboveTheDescribedOneRaisesTheSingerByThatMuch) {
  const auto get_balance_db = [](const std::shared_ptr<const Rendition>& rendition) {
    const MixPlan exact = *rendition->middle_plan->get_plan();
    return 20 * std::log10(exact.voices[1].gain / exact.voices[0].gain);
  };
  const auto automatic = plan();
  const double balance_db = get_balance_db(automatic);
  const float gain_db =
      automatic->middle_plan->get_description().automatic_mix().singers(1).gain_db();
  const auto edited =
      plan(fmt::format(R"({{"singers": [{{"member_id": 2, "gain_db": {}}}]}})", gain_db + 3));
  EXPECT_NEAR(get_balance_db(edited), balance_db + 3, 0.01);
  EXPECT_TRUE(edited->mix_samples(0, kSampleRate)->left ==
              mix_range(edited->sources, *edited->middle_plan->get_plan(), 0, kSampleRate)->left);
}

TEST_F(RenditionTest, ALongTakeStartsJustBeforeItsFirstNoteWhereverThatIs) {
  for (int start_s = 50; start_s < 80; start_s += 5) {
    take.description.clear_participants();
    take.passes = {};
    add_singer(make_noise(1, -70, 500), 0, 0, 600);
    add_singer(make_noise(1, -70, 500), 0, 0, 600);
    add_pass(1, make_voice(1, -20), 100, 500);
    add_pass(2, make_voice(2, -30), start_s);
    EXPECT_NEAR(plan()->description.mix().trim_start_ms(), 1000 * start_s - 500, 100);
  }
}

TEST_F(SlowUnevenRenditionTest, TheSamplesDependOnNeitherTheRangeNorAFailedRead) {
  bool is_down = false;
  take.read_frames = [&, read_frames = take.read_frames](const exporting::FrameRange& range) {
    const bool fails = is_down && range.first_frame_index > kCellCount * kCellFrames / 2;
    return fails ? Error{ErrorCode::kUnavailable, "the stores are down"} : read_frames(range);
  };
  const auto rendition = plan();
  is_down = true;
  EXPECT_TRUE(
      rendition->mix_samples(int64_t{30} * kSampleRate, 1).has_error(ErrorCode::kUnavailable));
  is_down = false;
  for (const int64_t start_s : {17, 392}) {
    const Samples expected = plan()->mix_samples(start_s * kSampleRate, 11L * kSampleRate)->left;
    for (int offset_s = 0; offset_s < 11; ++offset_s) {
      EXPECT_TRUE(std::ranges::equal(
          rendition->mix_samples((start_s + offset_s) * kSampleRate, kSampleRate)->left,
          get_seconds(expected, offset_s, offset_s + 1)))
          << "at " << start_s + offset_s;
    }
  }
}

TEST_F(RenditionTest, ShortBurstsAreAsLoudAsTheTruePeakLimitAllows) {
  Samples bursts;
  for (int beat = 0; beat < 40; ++beat)
    bursts = add_sound(bursts, 0.25 * beat, make_noise(0.01, -15, 20'000, beat));
  add_singer(Samples(bursts.size()));
  set_backing(bursts, bursts);
  const auto rendition = std::make_shared<Rendition>(*plan());
  const auto [lufs, peak_db] = measure_file(write_file(rendition, "wav"));
  EXPECT_LT(lufs, kTargetLufs - 1);
  EXPECT_NEAR(peak_db, -3, 0.5);
  rendition->plan.master_gain *= 10;
  EXPECT_NEAR(measure_file(write_file(rendition, "wav")).first, lufs, 0.5);
}

TEST_F(RenditionTest, ADamagedTrackIsAnErrorAndNeverOtherAudio) {
  set_backing(make_noise(1, -20, 300), make_noise(1, -20, 300, 2));
  const std::string intact_bytes = track_bytes;
  const Samples expected = read_track(*backing, 5000, 40'000)->left;
  std::mt19937 generator(1);
  int error_count = 0;
  for (int round = 0; round < 200; ++round) {
    track_bytes = intact_bytes;
    track_bytes[generator() % track_bytes.size()] ^= static_cast<char>(1 << generator() % 8);
    static_cast<void>(index_track(track_bytes));
    const Result<Stereo> samples = read_track(*backing, 5000, 40'000);
    error_count += samples ? 0 : 1;
    EXPECT_TRUE(!samples || samples->left == expected);
  }
  EXPECT_GT(error_count, 100);
}

TEST(MixSettingsTest, AnErrorNamesTheField) {
  api::Take take;
  ASSERT_TRUE(
      api::parse_json(R"({"frame_count": 500, "description": {"participants": [{"member_id": 2}]},
      "stems": [{"member_id": 2, "ranges": [{"segment": 3, "frame_count": 100}]}]})",
                      api::UnknownFields::kReject, take));
  EXPECT_TRUE(exporting::validate_mix(
      parse_mix(R"({"singers": [{"member_id": 2, "passes": [{"segment": 3}]}]})"), take));
  for (const auto& [json, cause] : std::map<std::string, std::string>{
           {R"({"backing_gain_db": 41})", "backing_gain_db is 41"},
           {R"({"trim_end_ms": 10001})", "trim_end_ms is 10001"},
           {R"({"trim_start_ms": 5000, "trim_end_ms": 5000})", "trim_start_ms is 5000"},
           {R"({"fade_out_ms": 30001})", "fade_out_ms"},
           {R"({"singers": [{"member_id": 1}]})", "singers[0].member_id"},
           {R"({"singers": [{"member_id": 2}, {"member_id": 2}]})", "listed twice"},
           {R"({"singers": [{"member_id": 2, "pan": 1.5}]})", "singers[0].pan is 1.5"},
           {R"({"singers": [{"member_id": 2, "passes": [{"segment": 3, "start_ms": 2000}]}]})",
            "segment 3"}}) {
    const Status status = exporting::validate_mix(parse_mix(json), take);
    ASSERT_FALSE(status) << json;
    EXPECT_THAT(status.error().message, HasSubstr(cause));
  }
}

}  // namespace
}  // namespace cuckoo::renditions
