#include "tests/client/room_fixture.h"

namespace cuckoo {

void RealProcessRoomTest::SetUp() {
  setenv("XDG_STATE_HOME", state_directory.c_str(), 1);
  ASSERT_TRUE(cluster.plan_nodes() && cluster.start_nodes() && cluster.wait_until_ready());
  ASSERT_TRUE(config::save_client_config(config_file, cluster.get_client_config()));
  room_id = run_json_command({"room", "create", "--seats", "4"}).at("room_id");
}

nlohmann::json RealProcessRoomTest::run_json_command(std::vector<std::string> arguments) {
  arguments.insert(arguments.end(), {"--json", "--config", config_file});
  const Outcome outcome = run_command(arguments);
  EXPECT_EQ(outcome.exit_status, 0) << outcome.output;
  return nlohmann::json::parse(outcome.output, nullptr, false);
}

std::string RealProcessRoomTest::create_ticket(const std::string& user_id) {
  return run_json_command({"room", "ticket", room_id, user_id}).at("ticket");
}

std::string RealProcessRoomTest::wait_for_finished_take() {
  nlohmann::json takes;
  EXPECT_TRUE(wait_until([&] {
    takes = run_json_command({"take", "list", room_id});
    return takes[0]["state"] == "finished";
  }));
  return takes[0]["take_id"];
}

}  // namespace cuckoo
