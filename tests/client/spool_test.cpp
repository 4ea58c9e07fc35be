#include <cuckoo/cuckoo.h>
#include <gmock/gmock.h>

#include <csignal>

#include "audio/file/audio_file.h"
#include "audio/synthetic_voice.h"
#include "tests/client/room_fixture.h"

namespace cuckoo {
namespace {

using testing::HasSubstr;

class RealProcessSpoolTest : public RealProcessRoomTest {
 protected:
  local_cluster::ManagedProcess start_singer(std::vector<std::string> arguments = {}) {
    arguments.insert(arguments.begin(), {"sing", room_id, "--config", config_file, "--name", "ana",
                                         "--input", voice_file});
    auto singer = start_command(arguments);
    EXPECT_TRUE(wait_until([&] {
      return platform::read_file(singer.get_log_file())->find("joined room") != std::string::npos;
    }));
    return singer;
  }

  /// Sings until the spool holds 2 s of frames that the paused stores cannot save, then is killed.
  void kill_singer_with_backlog() {
    ASSERT_TRUE(audio::write_wav_file(voice_file, audio::synthesize_voice(0, 500, 0.2F)));
    local_cluster::ManagedProcess singer = start_singer();
    for (const auto& node :
         run_json_command({"status"}).at("nodes").get<nlohmann::json::array_t>()) {
      if (node.at("role") == "store") store_pids.push_back(node.at("pid"));
    }
    signal_stores(SIGSTOP);
    run_json_command({"room", "play", room_id});
    ASSERT_TRUE(wait_until([&] { return count_spooled_bytes() > 25'000; }));
    singer.kill();
  }

  /// A second run with another spool replaces the killed one, for which the take would wait.
  std::string finish_take() {
    const local_cluster::ManagedProcess singer =
        start_singer({"--spool-dir", *directory / "other"});
    run_json_command({"room", "stop", room_id});
    EXPECT_EQ(wait_for_outcome(singer).exit_status, 0);
    return wait_for_finished_take();
  }

  void signal_stores(int signal_number) const {
    for (const pid_t pid : store_pids) kill(pid, signal_number);
  }

  [[nodiscard]] size_t count_spooled_bytes() const {
    size_t byte_count = 0;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(state_directory)) {
      // It fails for a directory, and for a file that a running singer has just removed.
      std::error_code error;
      const size_t size = entry.file_size(error);
      byte_count += error ? 0 : size;
    }
    return byte_count;
  }

  std::string voice_file = *directory / "voice.wav";
  std::vector<pid_t> store_pids;
};

TEST_F(RealProcessSpoolTest, TheUploadCommandSavesWhatAKilledSingerLeft) {
  ASSERT_NO_FATAL_FAILURE(kill_singer_with_backlog());
  const Outcome unsaved = run_command({"upload", "--config", config_file, "--timeout-s", "1"});
  EXPECT_EQ(unsaved.exit_status, 1);
  EXPECT_THAT(unsaved.output, HasSubstr("still in the spool"));
  signal_stores(SIGCONT);
  EXPECT_GE(run_json_command({"upload"}).at("frames_saved"), 100);
  EXPECT_LT(count_spooled_bytes(), 10'000);

  // The take is complete only if both runs have declared, and it has what they declared.
  const nlohmann::json take = run_json_command({"take", "show", finish_take()});
  EXPECT_EQ(take["description"]["participants"][0]["is_complete"], true) << take;

  // The killed run's log without frames stays until that run has lost its seat.
  EXPECT_EQ(run_json_command({"upload"}).at("frames_saved"), 0);
  EXPECT_EQ(count_spooled_bytes(), 0);
}

TEST_F(RealProcessSpoolTest, SingSucceedsAlthoughAnEarlierRunsTakeIsDeleted) {
  ASSERT_NO_FATAL_FAILURE(kill_singer_with_backlog());
  signal_stores(SIGCONT);
  run_json_command({"take", "delete", finish_take()});
  const local_cluster::ManagedProcess singer = start_singer();
  ASSERT_TRUE(wait_until([&] { return count_spooled_bytes() < 10'000; }));
  for (const char* command : {"play", "stop"}) run_json_command({"room", command, room_id});
  const Outcome outcome = wait_for_outcome(singer);
  EXPECT_EQ(outcome.exit_status, 0);
  EXPECT_THAT(outcome.output, HasSubstr("frames could not be saved"));
}

TEST_F(RealProcessSpoolTest, TheLibraryReportsTheFramesOfADeletedTakeAsLost) {
  ASSERT_NO_FATAL_FAILURE(kill_singer_with_backlog());
  signal_stores(SIGCONT);
  run_json_command({"take", "delete", finish_take()});
  const char* origin = cluster.get_client_config().coordinators[0].c_str();
  const CuckooConfig config{.coordinators = &origin, .coordinator_count = 1};
  const std::string spool_directory =
      std::filesystem::directory_iterator(state_directory / "cuckoo")->path();
  CuckooUploadStatus status;
  EXPECT_EQ(cuckoo_upload_spool(&config, spool_directory.c_str(), 0, &status), CUCKOO_UNAVAILABLE);
  const uint64_t frame_count = status.unsaved_frame_count;
  EXPECT_GE(frame_count, 100);
  EXPECT_EQ(cuckoo_upload_spool(&config, spool_directory.c_str(), 60'000, &status),
            CUCKOO_DATA_LOSS);
  EXPECT_THAT(status, testing::FieldsAre(0, 0, frame_count));
  EXPECT_EQ(count_spooled_bytes(), 0);
}

}  // namespace
}  // namespace cuckoo
