#pragma once

#include <nlohmann/json.hpp>
#include <thread>

#include "app/local_cluster/local_cluster.h"
#include "tests/app/command_fixture.h"

namespace cuckoo {

/// One room on a local cluster of real processes.
class RealProcessRoomTest : public RealProcessCommandTest {
 protected:
  void SetUp() override;

  nlohmann::json run_json_command(std::vector<std::string> arguments);
  std::string create_ticket(const std::string& user_id);
  /// Returns the id of the room's first take.
  std::string wait_for_finished_take();

  local_cluster::LocalCluster cluster{
      {.data_directory = *directory / "data", .node_program = program, .coordinator_count = 1}};
  std::string config_file = *directory / "client.toml";
  /// Holds the default spool of the commands that a test runs.
  std::filesystem::path state_directory = *directory / "state";
  std::string room_id;
};

}  // namespace cuckoo
