#include "harness/load/room_plan.h"

#include <gtest/gtest.h>

#include <set>

#include "harness/load/voice_library.h"
#include "harness/workload/workload_file.h"

namespace cuckoo::load {
namespace {

double sum_field(const std::vector<RoomPlan>& rooms, size_t RoomPlan::* field) {
  double total = 0;
  for (const RoomPlan& room : rooms) total += static_cast<double>(room.*field);
  return total;
}

TEST(RoomPlanTest, ReferenceFillsTheAdvertisedSeats) {
  const workload::Workload workload = *workload::load_workload("workloads/reference.toml");
  const std::vector<RoomPlan> rooms = plan_rooms(workload, 40'000, 10);
  EXPECT_NEAR(sum_field(rooms, &RoomPlan::seat_count), 39'992, 8);
  EXPECT_NEAR(sum_field(rooms, &RoomPlan::singer_count) / static_cast<double>(rooms.size()), 3.75,
              0.05);
  EXPECT_EQ(std::ranges::count_if(rooms, &RoomPlan::has_audio_path), 11);
}

TEST(RoomPlanTest, JoinsAndLeavesStayWithinTheSeats) {
  const auto workload = workload::load_workload("workloads/lossy.toml", {"rooms[0].count=200"});
  for (const RoomPlan& room : plan_rooms(*workload, 0, 0)) {
    size_t singer_count = room.singer_count;
    size_t peak_count = singer_count;
    for (const SongPlan& song : room.songs) {
      for (const auto& [time, kind] : song.steps) {
        if (kind == StepKind::kJoin) peak_count = std::max(peak_count, ++singer_count);
        if (kind == StepKind::kLeave) --singer_count;
        ASSERT_GE(singer_count, 2);
      }
    }
    EXPECT_EQ(room.seat_count, peak_count + room.listener_count);
    EXPECT_LE(room.seat_count, kMaxSeats);
  }
}

TEST(RoomPlanTest, ScalingKeepsTheProportionsOfGroups) {
  const auto workload =
      scale_workload(*workload::load_workload("workloads/steady.toml"), 20'000, 0.5);
  EXPECT_NEAR(sum_field(plan_rooms(workload, 20'000, 0), &RoomPlan::seat_count), 9'992, 8);
  EXPECT_NEAR(workload.rooms.at(1).capacity_fraction, 0.5 * 0.025, 0.005);
}

TEST(VoiceLibraryTest, SingersSendDistinctFullSizeFrames) {
  constexpr size_t kSingerCount = 500;
  VoiceLibrary voices(1, kSingerCount);
  std::set<audio::Packet> payloads;
  double voiced_count = 0;
  for (size_t index = 0; index < kSingerCount; ++index) {
    const VoiceLibrary::Frame& frame = voices.get_track(index, 0.7).get_frame(1234);
    EXPECT_EQ(frame.payload.size(), kNominalPayloadBytes);
    payloads.insert(frame.payload);
    voiced_count += frame.is_voiced ? 1 : 0;
  }
  EXPECT_EQ(payloads.size(), kSingerCount);
  EXPECT_NEAR(voiced_count / kSingerCount, 0.7, 0.1);
}

}  // namespace
}  // namespace cuckoo::load
