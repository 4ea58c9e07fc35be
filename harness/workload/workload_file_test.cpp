#include "harness/workload/workload_file.h"

#include <gmock/gmock.h>

namespace cuckoo::workload {
namespace {

using testing::HasSubstr;

const std::string kMinimal = "name = 'a'\nseed = 1\nduration_s = 60\n[[rooms]]\ncount = 2\n";

std::string get_parse_error(const std::string& text) {
  const Result<Workload> workload = parse_workload(text);
  return workload ? "" : workload.error().message;
}

TEST(WorkloadFileTest, DefaultsToThreeOfEachRole) {
  const ClusterSpec cluster = parse_workload(kMinimal)->cluster;
  EXPECT_THAT((std::array{cluster.mixers, cluster.stores, cluster.coordinators}), testing::Each(3));
  EXPECT_EQ(cluster.mixers_per_rack, 1);
  EXPECT_EQ(parse_workload(kMinimal + "[cluster]\nmixers = 30")->cluster.mixers_per_rack, 5);
}

TEST(WorkloadFileTest, AcceptsByteOrderMarkAndCrlf) {
  const auto workload = parse_workload(
      "\xEF\xBB\xBFname = 'a'\r\nseed = 1\r\nduration_s = 6\r\n[[rooms]]\r\ncount = 2\r\n");
  EXPECT_EQ(workload->rooms.at(0).count, 2);
}

TEST(WorkloadFileTest, ErrorsNameTheKey) {
  const std::string fault = "[[faults]]\nat_s = 1\n";
  const std::map<std::string, std::string> expected_errors{
      {"singer = 3", "workload:6: rooms[0].singer is an unknown key"},
      {"singers = { 9 = 1 }", "singers.9 is not a room size"},
      {"links = { home = 1 }", "has no table [links.home]"},
      {"skew_ppm = [5, -5]", "skew_ppm must be [low, high]"},
      {"voice_activity = nan", "voice_activity must be a number from 0 to 1"},
      {"capacity_fraction = 1", "not both"},
      {"[links.a]\ntrace = 'missing.txt'", "missing.txt"},
      {fault + "action = 'kill'", "target is required"},
      {fault + "action = 'stop'", "action must be one of kill"},
      {fault + "action = 'kill'\ntarget = 'mixer:3'", "index from 0 to 2"},
      {fault + "action = 'full_disk'\ntarget = 'mixer:0'", "does not support"},
      {"[[client_events]]\nat_s = 1\naction = 'crash'\nrooms = 'b'", "rooms is not the name"}};
  for (const auto& [text, expected] : expected_errors) {
    EXPECT_THAT(get_parse_error(kMinimal + text), HasSubstr(expected));
  }
  EXPECT_THAT(get_parse_error("name = 'a'\nseed = 1\nduration = 5"),
              HasSubstr("duration is an unknown key"));
}

TEST(WorkloadFileTest, OverridesReplaceAndAddKeys) {
  const auto workload = parse_workload(
      kMinimal, "a.toml", {"rooms[0].count=7", "rooms[0].preset=smooth", "cluster.mixers=5"});
  EXPECT_EQ(workload->rooms.at(0).count, 7);
  EXPECT_EQ(workload->rooms.at(0).preset, pb::PRESET_SMOOTH);
  EXPECT_EQ(workload->cluster.mixers, 5);
  EXPECT_FALSE(parse_workload(kMinimal, "a.toml", {"rooms[1].count=7"}));
}

TEST(WorkloadFileTest, LoadsEveryFileInTheRepository) {
  size_t file_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator("workloads")) {
    if (entry.path().extension() != ".toml") continue;
    const Result<Workload> workload = load_workload(entry.path());
    EXPECT_TRUE(workload) << workload.error().message;
    ++file_count;
  }
  EXPECT_GE(file_count, 5);
}

}  // namespace
}  // namespace cuckoo::workload
