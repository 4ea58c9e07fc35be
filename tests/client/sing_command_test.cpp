#include <gmock/gmock.h>

#include "audio/analysis.h"
#include "audio/file/audio_file.h"
#include "audio/synthetic_voice.h"
#include "base/frame.h"
#include "tests/client/room_fixture.h"

namespace cuckoo {
namespace {

using testing::HasSubstr;

constexpr int kSongSeconds = 5;

/// A synthetic voice, or a part of the recording named by CUCKOO_VOICE_FILE.
std::vector<float> load_voice(int singer_index) {
  const char* path = std::getenv("CUCKOO_VOICE_FILE");
  if (path == nullptr) return audio::synthesize_voice(singer_index, kSongSeconds * 50, 0.2F);
  std::vector<float> voice = *audio::read_audio_file(path);
  std::ranges::rotate(voice, voice.begin() + std::ssize(voice) * singer_index / 3);
  voice.resize(kSongSeconds * kSampleRate);
  return voice;
}

audio::Match match_files(const std::filesystem::path& reference,
                         const std::filesystem::path& signal) {
  const audio::Match match = audio::find_best_match(*audio::read_audio_file(reference),
                                                    *audio::read_audio_file(signal), 4800);
  std::printf("%s in %s: offset %d samples, correlation %.3f\n", reference.filename().c_str(),
              signal.filename().c_str(), match.offset_samples, match.correlation);
  return match;
}

using RealProcessSingTest = RealProcessRoomTest;

TEST_F(RealProcessSingTest, ThreeSingersAlignInTheLiveMixAndInTheTake) {
  const std::array<std::pair<std::string, std::string>, 3> links{
      {{"10", "-100"}, {"40", "0"}, {"90", "100"}}};
  const std::filesystem::path heard = *directory / "heard.wav";
  std::vector<local_cluster::ManagedProcess> members;
  for (const auto& [delay_ms, skew_ppm] : links) {
    const std::filesystem::path input = *directory / ("voice" + delay_ms);
    ASSERT_TRUE(audio::write_wav_file(input, load_voice(members.size())));
    members.push_back(start_command(
        {"sing", room_id, "--config", config_file, "--name", delay_ms, "--input", input, "--output",
         *directory / ("heard" + delay_ms), "--delay-ms", delay_ms, "--skew-ppm", skew_ppm}));
  }
  members.push_back(start_command(
      {"listen", room_id, "--config", config_file, "--name", "listener", "--output", heard}));
  ASSERT_TRUE(wait_until(
      [&] { return run_json_command({"room", "show", room_id})["members"].size() == 4; }));
  run_json_command({"room", "play", room_id});
  std::this_thread::sleep_for(kSongSeconds * 1s);
  run_json_command({"room", "stop", room_id});
  for (const local_cluster::ManagedProcess& member : members) {
    const Outcome outcome = wait_for_outcome(member);
    ASSERT_EQ(outcome.exit_status, 0) << outcome.output;
  }
  run_json_command(
      {"take", "export", wait_for_finished_take(), "--output-dir", *directory / "take"});

  for (const auto& [delay_ms, skew_ppm] : links) {
    const std::filesystem::path input = *directory / ("voice" + delay_ms);
    const audio::Match live = match_files(input, heard);
    const audio::Match stem = match_files(input, *directory / "take" / (delay_ms + ".wav"));
    // The other voices in the mix can move the peak by a sample or two.
    EXPECT_NEAR(live.offset_samples, 0, 5);
    EXPECT_NEAR(stem.offset_samples, 0, 1);
    EXPECT_GT(live.correlation, 0.3);
    EXPECT_GT(stem.correlation, 0.9);
    EXPECT_LT(match_files(input, *directory / ("heard" + delay_ms)).correlation,
              live.correlation / 2);
  }
}

TEST_F(RealProcessSingTest, JoinsWithATicketFromAWindowsTextFile) {
  const std::string ticket = run_json_command({"room", "ticket", room_id, "ann"})["ticket"];
  const local_cluster::ManagedProcess listener =
      start_command({"listen", room_id, "--config", config_file, "--output",
                     *directory / "heard.wav", "--ticket", "\xEF\xBB\xBF" + ticket + " \r"});
  ASSERT_TRUE(wait_until([&] {
    return listener.child->wait_for_exit(0s) ||
           run_json_command({"room", "show", room_id})["members"].size() == 1;
  }));
  EXPECT_FALSE(listener.child->wait_for_exit(0s)) << *platform::read_file(listener.get_log_file());
}

TEST_F(RealProcessSingTest, BadInputIsRefusedWithItsCause) {
  const std::string voice = *directory / "voice.wav";
  ASSERT_TRUE(audio::write_wav_file(voice, load_voice(0)));
  const std::map<std::string, std::vector<std::string>> arguments_by_cause = {
      {"format is not recognized", {room_id, "--input", config_file}},
      {"exists; pass --overwrite", {room_id, "--input", voice, "--output", config_file}},
      {"is also an input", {room_id, "--input", voice, "--output", voice}},
      {"cannot write --output", {room_id, "--input", voice, "--output", voice + "/heard.wav"}},
      {"--delay-ms", {room_id, "--input", voice, "--delay-ms", "nan"}},
      {"ticket", {room_id, "--input", voice, "--ticket", "invalid"}},
      {"0000000000000001", {"0000000000000001", "--input", voice}}};
  for (auto [cause, arguments] : arguments_by_cause) {
    arguments.insert(arguments.begin(), {"sing", "--config", config_file, "--name", "singer"});
    const Outcome outcome = run_command(arguments);
    EXPECT_THAT(outcome.exit_status, testing::AnyOf(1, 2));
    EXPECT_THAT(outcome.output, HasSubstr(cause));
  }
}

}  // namespace
}  // namespace cuckoo
