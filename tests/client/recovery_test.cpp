#include <gmock/gmock.h>

#include "audio/file/audio_file.h"
#include "audio/synthetic_voice.h"
#include "tests/client/room_fixture.h"

namespace cuckoo {
namespace {

using testing::HasSubstr;

using RealProcessRecoveryTest = RealProcessRoomTest;

TEST_F(RealProcessRecoveryTest, SongOutlivesEtcdAndItsTakeIsFinishedByTheRecovery) {
  const std::string node_file = cluster.get_node("mixer-0").get_config_file();
  const auto run_cluster_command = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), "cluster");
    arguments.insert(arguments.end(), {"--config", node_file});
    return run_command(arguments);
  };
  const std::vector<std::string> recovery{"recover", "--stores", "store-0,store-1,store-2"};
  EXPECT_THAT(run_cluster_command({"init"}).output, HasSubstr("etcd has a cluster already"));
  EXPECT_THAT(run_cluster_command(recovery).output, HasSubstr("pass --force"));

  const std::filesystem::path input = *directory / "voice.wav";
  ASSERT_TRUE(audio::write_wav_file(input, audio::synthesize_voice(0, 3000, 0.2F)));
  const local_cluster::ManagedProcess singer =
      start_command({"sing", room_id, "--config", config_file, "--name", "ana", "--input", input});
  ASSERT_TRUE(wait_until(
      [&] { return run_json_command({"room", "show", room_id})["members"].size() == 1; }));
  run_json_command({"room", "play", room_id});
  std::this_thread::sleep_for(2s);

  local_cluster::ManagedProcess& etcd = cluster.get_etcd().get_members().front().process;
  etcd.kill();
  remove_all(etcd.get_data_directory());
  ASSERT_TRUE(cluster.get_etcd().start_members());
  ASSERT_TRUE(wait_until([&] { return run_json_command({"status"}).contains("required_action"); }));
  EXPECT_THAT(run_command({"room", "create", "--config", config_file}).output,
              HasSubstr("run `cuckoo cluster recover`"));
  EXPECT_THAT(run_cluster_command({"init"}).output, HasSubstr("run `cuckoo cluster recover`"));
  std::this_thread::sleep_for(3s);
  EXPECT_TRUE(singer.is_running());

  const Outcome outcome = run_cluster_command(recovery);
  ASSERT_EQ(outcome.exit_status, 0) << outcome.output;
  EXPECT_THAT(outcome.output, HasSubstr("incarnation 2 has begun"));
  ASSERT_TRUE(cluster.wait_until_ready());
  wait_for_outcome(singer);
  const nlohmann::json take = run_json_command({"take", "show", wait_for_finished_take()});
  EXPECT_GT(take["stems"][0]["frame_count"], 200) << take;
  EXPECT_THAT(take["stems"][0]["missing_ranges"], testing::IsEmpty()) << take;
  EXPECT_EQ(run_json_command({"status"})["incarnation"], 2);
  EXPECT_TRUE(run_json_command({"room", "create"}).contains("room_id"));
}

}  // namespace
}  // namespace cuckoo
