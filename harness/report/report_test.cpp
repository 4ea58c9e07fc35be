#include "harness/report/report.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "harness/checker/test_workload.h"
#include "harness/history/codec.h"
#include "harness/history/history_file.h"

namespace cuckoo::report {
namespace {

using testing::HasSubstr;
using testing::Not;

class Report : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directories(directory); }
  void TearDown() override { std::filesystem::remove_all(directory); }

  history::History history = *simulator::simulate_workload(checker::make_test_workload());
  const std::filesystem::path directory = testing::TempDir() + "report-" + std::to_string(getpid());
};

TEST_F(Report, HasTheFieldsOfTheInterface) {
  history.run.cpu_seconds = {{"mixer", 4}, {"store", 4}, {"etcd", 1.6}};
  const auto report =
      nlohmann::json::parse(format_json(*check_and_write_run(history, directory, 1)));
  EXPECT_EQ(report.at("valid"), true);
  EXPECT_EQ(report.at("mode"), "simulated");
  EXPECT_EQ(report.at("checks").size(), 16);
  EXPECT_GT(report.at("checks").at("lag").at("cases"), 0);
  EXPECT_EQ(report.at("checks").at("lag").at("violations"), 0);
  EXPECT_EQ(report.at("checks").at("drift").at("status"), "not exercised");
  for (const nlohmann::json& figures : {report, report.at("groups").at("friends")}) {
    EXPECT_EQ(figures.at("rooms_admitted"), 3);
    EXPECT_EQ(figures.at("rooms_refused"), 0);
    EXPECT_EQ(figures.at("peak_singers"), 9);
    EXPECT_EQ(figures.at("frames_saved"), figures.at("frames_captured"));
    // 3% of the packets are lost on each of two links with 10 ms of delay.
    EXPECT_NEAR(figures.at("concealed_percent"), 6, 3);
    EXPECT_GT(figures.at("mix_lag_ms").at("p50"), 40);
    for (const char* key : {"alignment_error_ms", "failover_gap_ms", "save_latency_ms"}) {
      EXPECT_LE(figures.at(key).at("p99"), figures.at(key).at("max"));
    }
  }
  EXPECT_EQ(report.at("cpu_seconds").at("coordinator"), 0);
  EXPECT_EQ(report.at("singers_per_mixer_core"), 3);
  // The stores and etcd keep 0.7 of a core busy, and so need one.
  EXPECT_EQ(report.at("singers_per_server_core"), 2.25);
}

TEST_F(Report, CountsUnreadFramesAndKeepsTheHistoryOfTheirRoom) {
  const std::filesystem::path rooms_directory = directory / "violating-rooms";
  history::RoomHistory& room = history.rooms.at(1);
  const size_t frame_count = room.takes.at(0).content.frames.size();
  auto takes = std::exchange(room.takes, {});
  checker::Verdict verdict = *check_and_write_run(history, directory, 2);
  EXPECT_EQ(nlohmann::json::parse(format_json(verdict)).at("frames_unread"), frame_count);
  EXPECT_THAT(format_text(verdict),
              HasSubstr(std::to_string(frame_count) + " saved frames were never read back"));
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(rooms_directory), {}), 1);
  const auto kept = history::read_history(rooms_directory / "room-1/history.bin", 1);
  ASSERT_TRUE(kept);
  EXPECT_EQ(history::encode_value(kept->rooms.at(0)), history::encode_value(room));

  room.takes = std::move(takes);
  verdict = *check_and_write_run(history, directory, 2);
  EXPECT_THAT(format_text(verdict), Not(HasSubstr("never read back")));
  EXPECT_FALSE(std::filesystem::exists(rooms_directory));
}

TEST_F(Report, EscapesUserText) {
  const std::string text = "<script>\x1b[2J\xff";
  history.run.workload_name = history.rooms.front().group_name = text;
  history.run.harness_errors.push_back(text);
  history.run.faults.push_back({text, text, history::NodeRole::kStore, {text}, {5s}, true});
  history.rooms.front().takes.at(0).read_errors.push_back(text);
  const checker::Verdict verdict = *check_and_write_run(history, directory, 1);
  EXPECT_THAT(format_html(verdict), Not(HasSubstr("<script")));
  EXPECT_THAT(format_html(verdict), HasSubstr("&#60;script&#62;"));
  EXPECT_THAT(format_text(verdict), Not(HasSubstr("\x1b")));
  EXPECT_EQ(nlohmann::json::parse(format_json(verdict)).at("valid"), false);
}

TEST_F(Report, IsTheSameFromTheHistoryAndFromTheSummary) {
  const std::string expected = format_json(*check_and_write_run(history, directory, 2));
  EXPECT_EQ(format_json(*check_directories(std::array{directory}, 2)), expected);
  std::filesystem::remove(directory / "history.bin");
  EXPECT_EQ(format_json(*check_directories(std::array{directory}, 2)), expected);
  EXPECT_THAT(check_directories(std::array{directory, directory}, 2).error().message,
              HasSubstr("shard 0 was given twice"));
  EXPECT_THAT(check_directories(std::array{directory / "absent"}, 2).error().message,
              HasSubstr("No such file"));
}

}  // namespace
}  // namespace cuckoo::report
