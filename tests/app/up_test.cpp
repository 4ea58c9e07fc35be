#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "app/local_cluster/port_allocator.h"
#include "tests/app/command_fixture.h"

namespace cuckoo {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class RealProcessUpTest : public RealProcessCommandTest {
 public:
  void start_cluster(std::vector<std::string> flags = {}) {
    flags.insert(flags.begin(), {"up", "--base-port", "0", "--data-dir", data_directory});
    up = start_command(flags);
    ASSERT_TRUE(wait_until([&] { return exists(client_file) || !up.is_running(); }));
    ASSERT_TRUE(up.is_running()) << up.describe_exit();
  }

  void stop_cluster(int signal_number) {
    up.send_signal(signal_number);
    EXPECT_EQ(wait_for_outcome(up).exit_status, 0);
    EXPECT_FALSE(exists(client_file));
  }

  /// Beside restarted peers, an empty store waits for the operator.
  void accept_store_loss(const std::string& node_id) {
    up = start_command({"up", "--base-port", "0", "--data-dir", data_directory});
    const std::filesystem::path store_directory = data_directory / node_id / "data";
    ASSERT_TRUE(wait_until([&] {
      return exists(store_directory / "loss-id") &&
             platform::read_file(up.get_log_file())->find("rename loss-id") != std::string::npos;
    }));
    EXPECT_FALSE(exists(client_file));
    stop_cluster(SIGINT);
    rename(store_directory / "loss-id", store_directory / "accept-data-loss");
  }

  json run_client_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--json", "--config", client_file});
    return json::parse(run_command(arguments).output, nullptr, false);
  }

  std::map<std::string, pid_t> list_pids() {
    const json status = run_client_command({"status"});
    std::map<std::string, pid_t> pids;
    for (const json& node : status.at("nodes")) pids[node.at("id")] = node.at("pid");
    return pids;
  }

  std::filesystem::path data_directory = *directory / "data é 'x'";
  std::filesystem::path client_file = data_directory / "client.toml";
  local_cluster::ManagedProcess up;
};

TEST_F(RealProcessUpTest, OutlivesAKilledNodeAndRestartsWithItsRooms) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({"--stores", "4"}));
  using std::filesystem::perms;
  EXPECT_EQ(status(client_file).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_THAT(run_command({"up", "--base-port", "0", "--data-dir", data_directory}).output,
              HasSubstr("another cluster is running"));
  const std::map<std::string, pid_t> pids = list_pids();
  EXPECT_EQ(pids.size(), 10);
  kill(pids.at("coordinator-0"), SIGKILL);
  ASSERT_TRUE(wait_until([&] { return kill(pids.at("coordinator-0"), 0) != 0; }));
  const std::string room_id = run_client_command({"room", "create"}).at("room_id");
  stop_cluster(SIGTERM);
  for (const auto& [id, pid] : pids) EXPECT_NE(kill(pid, 0), 0) << id << " still runs";

  remove_all(data_directory / "etcd-1");
  EXPECT_THAT(run_command({"up", "--data-dir", data_directory, "--stores", "3"}).output,
              HasSubstr("holds the takes of 4 stores"));
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  EXPECT_TRUE(list_pids().contains("store-3"));
  EXPECT_TRUE(wait_until(
      [&] { return run_client_command({"room", "show", room_id}).contains("primary"); }));
  stop_cluster(SIGINT);
}

TEST_F(RealProcessUpTest, NamesTheStoresThatARestartOrAGroupWouldWaitFor) {
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  const auto check_restart = [&](const std::string& node_id) {
    return run_command({"node", "check-restart", node_id, "--config", client_file});
  };
  ASSERT_TRUE(wait_until([&] { return check_restart("store-0").exit_status == 0; }));
  EXPECT_THAT(check_restart("store-9").output, HasSubstr("no node has the id store-9"));
  const std::map<std::string, pid_t> pids = list_pids();
  kill(pids.at("store-2"), SIGKILL);
  ASSERT_TRUE(wait_until([&] { return kill(pids.at("store-2"), 0) != 0; }));
  EXPECT_THAT(check_restart("store-0").output, HasSubstr("store-2 is "));
  EXPECT_EQ(check_restart("store-0").exit_status, 1);
  EXPECT_EQ(check_restart("store-2").exit_status, 0);
  kill(pids.at("store-1"), SIGKILL);
  EXPECT_TRUE(wait_until([&] {
    return run_command({"status", "--config", client_file})
               .output.find("256 placement groups wait for store-2") != std::string::npos;
  }));
  stop_cluster(SIGTERM);
}

TEST_F(RealProcessUpTest, StopsOnHangup) {
  // The test itself can run under nohup.
  const auto previous_handler = std::signal(SIGHUP, SIG_DFL);
  start_cluster({"--coordinators", "1"});
  std::signal(SIGHUP, previous_handler);
  ASSERT_FALSE(HasFatalFailure());
  stop_cluster(SIGHUP);
}

TEST_F(RealProcessCommandTest, RefusesATildeInADirectoryFlag) {
  for (const std::vector<std::string>& arguments : std::vector<std::vector<std::string>>{
           {"store", "--data-dir=~/x"}, {"upload", "--spool-dir=~/x"}}) {
    const Outcome outcome = run_command(arguments);
    EXPECT_EQ(outcome.exit_status, 2);
    EXPECT_THAT(outcome.output, HasSubstr("is not expanded"));
  }
}

TEST_F(RealProcessUpTest, FormsNoNewClusterWithoutEtcdAndTheStoresData) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({"--coordinators", "1"}));
  stop_cluster(SIGINT);
  for (const char* node_id : {"etcd-0", "store-0", "store-1", "store-2"})
    remove_all(data_directory / node_id);
  up = start_command({"up", "--base-port", "0", "--data-dir", data_directory});
  EXPECT_TRUE(wait_until([&] {
    const Result<std::string> log = platform::read_file(data_directory / "store-0/log");
    return log && log->find("etcd has no cluster") != std::string::npos;
  }));
  EXPECT_FALSE(exists(client_file));
  stop_cluster(SIGINT);
}

TEST_F(RealProcessUpTest, KeepsItsNodeCountsWhenDirectoriesAreLost) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({"--stores", "5", "--coordinators", "1"}));
  stop_cluster(SIGINT);
  for (const char* node_id : {"store-1", "mixer-2"}) remove_all(data_directory / node_id);
  ASSERT_NO_FATAL_FAILURE(accept_store_loss("store-1"));
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  EXPECT_THAT(*platform::read_file(up.get_log_file()), HasSubstr("starting 10 processes"));
  stop_cluster(SIGINT);
}

TEST_F(RealProcessUpTest, StartsTheLastStoreWhenItsDirectoryIsLost) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({"--stores", "4", "--coordinators", "1"}));
  stop_cluster(SIGINT);
  remove_all(data_directory / "store-3");
  ASSERT_NO_FATAL_FAILURE(accept_store_loss("store-3"));
  ASSERT_NO_FATAL_FAILURE(start_cluster());
  EXPECT_THAT(*platform::read_file(up.get_log_file()), HasSubstr("starting 9 processes"));
}

TEST_F(RealProcessUpTest, KeepsALoweredNodeCount) {
  for (const std::vector<std::string>& flags : std::vector<std::vector<std::string>>{
           {"--coordinators=1", "--mixers=4"}, {"--mixers=3"}, {}}) {
    ASSERT_NO_FATAL_FAILURE(start_cluster(flags));
    stop_cluster(SIGINT);
  }
  EXPECT_THAT(*platform::read_file(up.get_log_file()), HasSubstr("starting 8 processes"));
}

TEST_F(RealProcessUpTest, ReplacesAndRemovesOnlyItsOwnClientFile) {
  ASSERT_NO_FATAL_FAILURE(start_cluster({"--coordinators", "1"}));
  const std::string own_text = *platform::read_file(client_file);
  const std::string edited_text = own_text + "# Edited.\n";
  ASSERT_TRUE(platform::write_private_file(client_file, edited_text));
  up.send_signal(SIGINT);
  EXPECT_EQ(wait_for_outcome(up).exit_status, 0);
  ASSERT_TRUE(exists(client_file));

  const std::vector<std::string> failing_start{"up", "--base-port=0", "--engine=x", "--data-dir",
                                               data_directory};
  EXPECT_THAT(run_command(failing_start).output, HasSubstr("was not written by `cuckoo up`"));
  EXPECT_EQ(*platform::read_file(client_file), edited_text);
  // A killed `cuckoo up` leaves its file.
  ASSERT_TRUE(platform::write_private_file(client_file, own_text));
  EXPECT_THAT(run_command(failing_start).output, HasSubstr("unknown engine"));
  EXPECT_FALSE(exists(client_file));
}

TEST_F(RealProcessUpTest, LanClusterRestartsAfterAKillWithTheCertificateThatDevicesTrust) {
  const std::vector<std::string> flags = {"--lan-ip", "127.0.0.1", "--coordinators", "1"};
  const std::filesystem::path authority_file = data_directory / "secrets/lan-127.0.0.1/ca.pem";
  ASSERT_NO_FATAL_FAILURE(start_cluster(flags));
  const std::string client_text = *platform::read_file(client_file);
  const std::string authority = *platform::read_file(authority_file);
  EXPECT_THAT(client_text, HasSubstr("https://127.0.0.1:"));
  stop_cluster(SIGTERM);
  ASSERT_TRUE(platform::write_private_file(client_file, client_text));
  // The file exists from the start, so only an answer shows that the cluster is ready.
  ASSERT_NO_FATAL_FAILURE(start_cluster(flags));
  EXPECT_TRUE(wait_until(
      [&] { return !up.is_running() || run_client_command({"status"}).contains("nodes"); }));
  ASSERT_TRUE(up.is_running()) << up.describe_exit();
  EXPECT_EQ(*platform::read_file(authority_file), authority);
}

TEST_F(RealProcessUpTest, IntegerFlagsWithLeadingZerosAreDecimal) {
  for (int index = 0; index < 11; ++index)
    create_directories(data_directory / ("store-" + std::to_string(index)));
  EXPECT_THAT(run_command({"up", "--data-dir", data_directory, "--stores", "010"}).output,
              HasSubstr("--stores is 10,"));
  for (const char* flag : {"--retention-days=090", "--retention-days=0", "--retention-days=00"})
    EXPECT_THAT(run_command({"store", flag}).output, HasSubstr("cluster_secret_file")) << flag;
}

TEST_F(RealProcessUpTest, ReportsWhyItCannotStart) {
  local_cluster::PortAllocator ports(*parse_socket_address("127.0.0.1:0"));
  const std::string port = std::to_string(ports.allocate_ports(1)->port);
  EXPECT_THAT(run_command({"up", "--data-dir", data_directory, "--base-port", port}).output,
              HasSubstr(port + "; choose another --base-port"));
  const Outcome outcome =
      run_command({"up", "--data-dir", data_directory, "--base-port", "0", "--engine", "x"});
  EXPECT_EQ(outcome.exit_status, 1);
  EXPECT_THAT(outcome.output, HasSubstr("unknown engine"));
}

TEST_F(RealProcessCommandTest, StoreThatFailsToStartKeepsItsAcceptDataLossFile) {
  ASSERT_EQ(
      run_command({"secrets", "generate", "--output-dir", *directory / "secrets"}).exit_status, 0);
  const std::filesystem::path path = *directory / "accept-data-loss";
  ASSERT_TRUE(platform::write_private_file(path, ""));
  const Outcome outcome = run_command(
      {"store", "--data-dir", *directory, "--cluster-secret-file",
       *directory / "secrets/cluster-secret", "--listen=127.0.0.1:0",
       "--etcd-endpoints=http://" +
           format_socket_address(*local_cluster::PortAllocator(*parse_socket_address("127.0.0.1:0"))
                                      .allocate_ports(1)),
       "--metrics-listen=0.0.0.0:0"});
  EXPECT_THAT(outcome.output, testing::HasSubstr("metrics_token_file"));
  EXPECT_TRUE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace cuckoo
