#include <cuckoo/cuckoo.h>
#include <gmock/gmock.h>

#include <numbers>

#include "tests/allocation_counter/allocation_counter.h"
#include "tests/client/room_fixture.h"

namespace cuckoo {
namespace {

class RealProcessLibraryTest : public RealProcessRoomTest {
 protected:
  void TearDown() override {
    device = {};
    cuckoo_destroy_client(client);
  }

  std::string create_role_ticket(const std::string& user_id, const std::string& role) {
    return run_json_command({"room", "ticket", room_id, user_id, "--role", role}).at("ticket");
  }

  void create_client(const std::string& ticket) {
    const char* origin = cluster.get_client_config().coordinators[0].c_str();
    const CuckooConfig config{
        .coordinators = &origin, .coordinator_count = 1, .ticket = ticket.c_str()};
    ASSERT_EQ(cuckoo_create_client(&config, &client), CUCKOO_OK);
  }

  void start_client(const std::string& ticket) {
    ASSERT_NO_FATAL_FAILURE(create_client(ticket));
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

TEST_F(RealProcessLibraryTest, ReportsADeviceThatStopsInASong) {
  start_client(create_ticket("ana"));
  wait_for_event(CUCKOO_EVENT_JOINED);
  ASSERT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_PLAY, 0), CUCKOO_OK);
  ASSERT_TRUE(wait_until([&] { return get_status().saved_frame_count > 10; }));
  device = {};
  EXPECT_EQ(wait_for_event(CUCKOO_EVENT_DEVICE_ERROR).result, CUCKOO_DATA_LOSS);
  EXPECT_GE(cuckoo_get_backing_position(client), 0);
  ASSERT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_STOP, 0), CUCKOO_OK);
  EXPECT_TRUE(wait_until([&] { return cuckoo_get_backing_position(client) == -1; }));
  cuckoo_leave_room(client);
  EXPECT_EQ(wait_for_event(CUCKOO_EVENT_ENDED).result, CUCKOO_DATA_LOSS);
}

TEST_F(RealProcessLibraryTest, LevelsFollowTheMicrophone) {
  start_client(create_ticket("ana"));
  std::array<CuckooLevel, 8> levels{};
  EXPECT_EQ(cuckoo_get_levels(client, levels.data()), 0);
  const auto wait_for_level = [&](float min_db, float max_db) {
    return wait_until([&] {
      return cuckoo_get_levels(client, levels.data()) == 1 && levels[0].level_db >= min_db &&
             levels[0].level_db <= max_db;
    });
  };
  // One sample of 0.5 in 480 is -33 dB.
  ASSERT_TRUE(wait_for_level(-45, -20));
  EXPECT_STREQ(levels[0].user_id, "ana");
  cuckoo_set_muted(client, true);
  EXPECT_TRUE(wait_for_level(-127, -90));
}

TEST_F(RealProcessLibraryTest, ReportsTheSlipOfADeviceThatRunsAhead) {
  ASSERT_NO_FATAL_FAILURE(create_client(create_ticket("ana")));
  const auto start_time = std::chrono::steady_clock::now();
  for (int block = 0; block <= 1000; ++block) {
    std::array<float, 480> samples{};
    cuckoo_process_audio(client, nullptr, samples.data(), samples.size());
  }
  const Duration elapsed = std::chrono::steady_clock::now() - start_time;
  CuckooDeviceStatus status;
  cuckoo_get_device_status(client, &status);
  // The callback clock can put the first callback no earlier, and the last no later.
  EXPECT_GE(status.slip_ms, to_milliseconds(10s - elapsed));
  EXPECT_LE(status.slip_ms, 10'000);
  EXPECT_EQ(status.unplayed_frame_count, 0);
}

TEST_F(RealProcessLibraryTest, SendsSongAndMemberCommands) {
  start_client(create_ticket("ben"));
  wait_for_event(CUCKOO_EVENT_JOINED);
  EXPECT_EQ(cuckoo_set_member_gain(client, nullptr, -6), CUCKOO_OK);
  wait_for_event(CUCKOO_EVENT_COMMAND, CUCKOO_COMMAND_SET_GAIN);
  EXPECT_EQ(get_status().members[0].gain_db, -6);
  EXPECT_EQ(cuckoo_remove_member(client, "ana"), CUCKOO_PERMISSION_DENIED);
  device = {};
  const std::unique_ptr<CuckooClient, decltype(&cuckoo_destroy_client)> singer(
      std::exchange(client, nullptr), cuckoo_destroy_client);

  start_client(create_role_ticket("ana", "host"));
  wait_for_event(CUCKOO_EVENT_JOINED);
  EXPECT_EQ(cuckoo_set_song(client, "song", "hash", -1), CUCKOO_INVALID_ARGUMENT);
  EXPECT_EQ(cuckoo_set_song(client, "\xff", "hash", 0), CUCKOO_INVALID_ARGUMENT);
  EXPECT_EQ(cuckoo_set_member_gain(client, "ben", 13), CUCKOO_INVALID_ARGUMENT);
  EXPECT_EQ(cuckoo_set_member_gain(client, "ben", NAN), CUCKOO_INVALID_ARGUMENT);
  EXPECT_EQ(cuckoo_remove_member(client, ""), CUCKOO_INVALID_ARGUMENT);
  EXPECT_EQ(cuckoo_remove_member(client, "\xff"), CUCKOO_INVALID_ARGUMENT);
  ASSERT_EQ(cuckoo_set_song(client, "song", "hash", 1), CUCKOO_OK);
  ASSERT_EQ(cuckoo_set_member_muted(client, "ben", true), CUCKOO_OK);
  EXPECT_STREQ(wait_for_event(CUCKOO_EVENT_COMMAND, CUCKOO_COMMAND_SET_MUTED).user_id, "ben");
  const CuckooStatus status = get_status();
  EXPECT_STREQ(status.song_id, "song");
  EXPECT_STREQ(status.track_hash, "hash");
  EXPECT_TRUE(status.members[0].is_muted);

  ASSERT_EQ(cuckoo_remove_member(client, "ben"), CUCKOO_OK);
  EXPECT_STREQ(wait_for_event(CUCKOO_EVENT_COMMAND, CUCKOO_COMMAND_REMOVE).user_id, "ben");
  EXPECT_EQ(get_status().member_count, 1);
  // The song's length of one frame stops the take.
  ASSERT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_PLAY, 0), CUCKOO_OK);
  wait_for_event(CUCKOO_EVENT_COMMAND, CUCKOO_COMMAND_STOP);
}

void read_left_tone(void* /*user_data*/, int64_t position, float* samples, size_t sample_count) {
  for (size_t i = 0; i < sample_count; ++i, ++position) {
    const double seconds = static_cast<double>(position) / CUCKOO_SAMPLE_RATE;
    samples[2 * i] = static_cast<float>(0.5 * std::sin(2 * std::numbers::pi * 440 * seconds));
  }
}

class RealProcessStereoTest : public RealProcessLibraryTest,
                              public testing::WithParamInterface<const char*> {};

// The right channel is silent only if the mid and side channels stay aligned to the sample.
TEST_P(RealProcessStereoTest, PlaysALeftOnlyTrackAt44100HzWithoutAllocating) {
  create_client(create_role_ticket("ana", GetParam()));
  cuckoo_set_stereo_backing(client, read_left_tone);
  wait_for_event(CUCKOO_EVENT_JOINED);
  run_json_command({"room", "play", room_id});
  std::array<float, 882> output{};
  EXPECT_EQ(cuckoo_process_device_audio(client, 44100, 3, nullptr, output.data(), 1),
            CUCKOO_INVALID_ARGUMENT);
  std::array<float, 2> peaks{};
  const size_t allocation_count = test::get_allocation_count();
  auto time = std::chrono::steady_clock::now();
  const auto deadline = time + 60s;
  for (; cuckoo_get_backing_position(client) < CUCKOO_SAMPLE_RATE && time < deadline;
       time += 10ms) {
    std::this_thread::sleep_until(time);
    cuckoo_process_device_audio(client, 44100, 2, nullptr, output.data(), output.size() / 2);
    for (size_t i = 0; i < output.size(); ++i)
      peaks[i % 2] = std::max(peaks[i % 2], std::abs(output[i]));
  }
  EXPECT_EQ(test::get_allocation_count(), allocation_count);
  EXPECT_GT(peaks[0], 0.45);
  EXPECT_LT(peaks[1], 0.001);
}

INSTANTIATE_TEST_SUITE_P(RealProcessRoles, RealProcessStereoTest,
                         testing::Values("singer", "listener"));

TEST_F(RealProcessLibraryTest, ReportsAnInvalidTicket) {
  start_client("invalid");
  EXPECT_EQ(wait_for_event(CUCKOO_EVENT_ENDED).result, CUCKOO_UNAUTHENTICATED);
  EXPECT_THAT(cuckoo_get_error_message(), testing::HasSubstr("ticket"));
}

TEST_F(RealProcessLibraryTest, ReportsARevokedTicket) {
  const std::string ticket = create_ticket("ben");
  create_client(create_role_ticket("ana", "host"));
  wait_for_event(CUCKOO_EVENT_JOINED);
  ASSERT_EQ(cuckoo_remove_member(client, "ben"), CUCKOO_OK);
  cuckoo_destroy_client(client);
  create_client(ticket);
  EXPECT_EQ(wait_for_event(CUCKOO_EVENT_ENDED).result, CUCKOO_UNAUTHENTICATED);
  EXPECT_EQ(cuckoo_send_command(client, CUCKOO_COMMAND_PLAY, 0), CUCKOO_UNAUTHENTICATED);
}

TEST_F(RealProcessLibraryTest, DestructionDuringTheJoinFreesTheSeat) {
  for (const int delay_us : {250, 500, 1000, 2000, 4000, 8000}) {
    create_client(create_ticket("user-" + std::to_string(delay_us)));
    std::this_thread::sleep_for(delay_us * 1us);
    cuckoo_destroy_client(std::exchange(client, nullptr));
  }
  create_client(create_ticket("ana"));
  wait_for_event(CUCKOO_EVENT_JOINED);
  EXPECT_EQ(get_status().member_count, 1);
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
