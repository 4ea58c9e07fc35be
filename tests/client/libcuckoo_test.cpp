#include <cuckoo/cuckoo.h>
#include <gmock/gmock.h>

#include "tests/client/room_fixture.h"

namespace cuckoo {
namespace {

class RealProcessLibraryTest : public RealProcessRoomTest {
 protected:
  void TearDown() override {
    device = {};
    cuckoo_destroy_client(client);
  }

  void start_client(const std::string& ticket) {
    const char* origin = cluster.get_client_config().coordinators[0].c_str();
    const CuckooConfig config{
        .coordinators = &origin, .coordinator_count = 1, .ticket = ticket.c_str()};
    ASSERT_EQ(cuckoo_create_client(&config, &client), CUCKOO_OK);
    device = std::jthread([this](const std::stop_token& stop) {
      for (auto time = std::chrono::steady_clock::now(); !stop.stop_requested(); time += 10ms) {
        std::this_thread::sleep_until(time);
        std::array<float, 480> samples{NAN, 0.5F};
        cuckoo_process_audio(client, samples.data(), samples.data(), samples.size());
      }
    });
  }

  CuckooEvent wait_for_event(CuckooEventType type, CuckooCommand command = CUCKOO_COMMAND_NONE) {
    CuckooEvent event{};
    while (cuckoo_wait_for_event(client, &event, 60'000)) {
      if (event.type == type && event.command == command) return event;
    }
    ADD_FAILURE() << "no event of type " << type << " and command " << command;
    return event;
  }

  CuckooStatus get_status() {
    CuckooStatus status;
    cuckoo_get_status(client, &status);
    return status;
  }

  CuckooClient* client = nullptr;
  std::jthread device;
};

TEST_F(RealProcessLibraryTest, FollowsCommandsAndSavesNothingWhileMuted) {
  start_client(create_ticket("ana"));
  cuckoo_set_muted(client, true);
  wait_for_event(CUCKOO_EVENT_JOINED);
  EXPECT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_PAUSE, 0), CUCKOO_CONFLICT);
  EXPECT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_SEEK, -1), CUCKOO_INVALID_ARGUMENT);
  EXPECT_EQ(cuckoo_set_device_latency(client, NAN, 0), CUCKOO_INVALID_ARGUMENT);
  EXPECT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_SET_READY, 1), CUCKOO_OK);
  EXPECT_STREQ(wait_for_event(CUCKOO_EVENT_COMMAND, CUCKOO_COMMAND_SET_READY).user_id, "ana");
  EXPECT_TRUE(get_status().members[0].is_ready);

  constexpr int64_t kPosition = 600 * CUCKOO_SAMPLE_RATE;
  ASSERT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_PLAY, 0), CUCKOO_OK);
  ASSERT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_SEEK, kPosition), CUCKOO_OK);
  EXPECT_EQ(wait_for_event(CUCKOO_EVENT_COMMAND, CUCKOO_COMMAND_SEEK).position_entered, kPosition);
  ASSERT_TRUE(wait_until(
      [&] { return cuckoo_get_backing_position(client) > kPosition + CUCKOO_SAMPLE_RATE; }));
  const CuckooStatus muted = get_status();
  EXPECT_TRUE(muted.is_playing);
  EXPECT_GT(muted.round_trip_ms, 0);
  EXPECT_EQ(muted.saved_frame_count + muted.unsaved_frame_count, 0);

  cuckoo_set_muted(client, false);
  ASSERT_TRUE(wait_until([&] { return get_status().saved_frame_count > 10; }));
  cuckoo_leave_room(client);
  EXPECT_EQ(wait_for_event(CUCKOO_EVENT_ENDED).result, CUCKOO_OK);
  EXPECT_EQ(get_status().abandoned_frame_count, 0);
}

TEST_F(RealProcessLibraryTest, ReportsAnInvalidTicket) {
  start_client("invalid");
  EXPECT_EQ(wait_for_event(CUCKOO_EVENT_ENDED).result, CUCKOO_UNAUTHENTICATED);
  EXPECT_THAT(cuckoo_get_error_message(), testing::HasSubstr("ticket"));
}

TEST_F(RealProcessLibraryTest, TheExampleRecordsATake) {
  local_cluster::ManagedProcess example{"sing_tone", *directory / "example"};
  ASSERT_TRUE(
      example.start({"env", "CUCKOO_SPOOL_DIR=" + state_directory.string(),
                     "CUCKOO_TICKET=" + create_ticket("ana"), program.parent_path() / "sing_tone",
                     cluster.get_client_config().coordinators[0]}));
  const Outcome outcome = wait_for_outcome(example);
  ASSERT_EQ(outcome.exit_status, 0) << outcome.output;
  EXPECT_GE(std::stoi(outcome.output), 100);
  wait_for_finished_take();
}

TEST(LibraryConfigTest, NamesTheInvalidField) {
  const char* origin = "127.0.0.1:1";
  CuckooClient* client = nullptr;
  for (const auto& [config, field] : {std::pair(CuckooConfig{}, "ticket"),
                                      {{.ticket = "a"}, "coordinators is empty"},
                                      {{&origin, 1, "a"}, "coordinators[0]"}}) {
    EXPECT_EQ(cuckoo_create_client(&config, &client), CUCKOO_INVALID_ARGUMENT);
    EXPECT_THAT(cuckoo_get_error_message(), testing::HasSubstr(field));
  }
}

TEST(LibraryConfigTest, RefusesAnUnusableSpoolDirectory) {
  const char* origin = "http://127.0.0.1:1";
  const CuckooConfig config{&origin, 1, "a"};
  CuckooClient* client = nullptr;
  for (const auto& [path, cause] :
       {std::pair("", "spool_directory"), {"/dev/null/spool", "/dev/null/spool"}}) {
    EXPECT_EQ(cuckoo_create_spooled_client(&config, path, &client), CUCKOO_INVALID_ARGUMENT);
    EXPECT_THAT(cuckoo_get_error_message(), testing::HasSubstr(cause));
    EXPECT_EQ(cuckoo_upload_spool(&config, path, 0, nullptr), CUCKOO_INVALID_ARGUMENT);
  }
}

// Apps built against release 0.1.0 allocate these sizes.
static_assert(sizeof(void*) != 8 || (sizeof(CuckooConfig) == 56 && sizeof(CuckooEvent) == 168 &&
                                     sizeof(CuckooStatus) == 2520));

}  // namespace
}  // namespace cuckoo
