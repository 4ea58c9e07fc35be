#include "mixer/failover/room_health.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

void observe_for(RoomHealth& health, Duration duration, bool is_reachable, Duration lateness = {}) {
  for (; duration > 0s; duration -= 250ms)
    health.record_observation({250ms, lateness, is_reachable, is_reachable});
}

TEST(RoomHealth, APrimaryReportsARecoveryBeforeAStandby) {
  RoomHealth health;
  observe_for(health, 500ms, false);
  EXPECT_EQ(health.get_primary_health(), protocol::kFullHealth - 1) << "only etcd is reported yet";
  observe_for(health, 750ms, false);
  EXPECT_EQ(health.get_primary_health(), RoomHealth::kMinHealth);
  observe_for(health, 500ms, true);
  EXPECT_EQ(health.get_primary_health(), protocol::kFullHealth);
  EXPECT_EQ(health.get_standby_health(), RoomHealth::kMinHealth);
  observe_for(health, 3s, true);
  EXPECT_EQ(health.get_standby_health(), protocol::kFullHealth);
}

TEST(RoomHealth, AStandbyReportsTheLossOfEtcdBeforeAPrimaryWithAPendingWrite) {
  RoomHealth health;
  RoomHealth::Observation observation{.interval = 250ms,
                                      .is_etcd_reachable = true,
                                      .is_store_writable = true,
                                      .is_renewal_overdue = true};
  health.record_observation(observation);
  EXPECT_EQ(health.get_primary_health(true), protocol::kFullHealth);
  EXPECT_EQ(health.get_standby_health(), protocol::kFullHealth - 1);
  observation.is_etcd_reachable = false;
  health.record_observation(observation);
  EXPECT_EQ(health.get_primary_health(true), protocol::kFullHealth - 1);
  EXPECT_EQ(health.get_primary_health(false), protocol::kFullHealth);
}

TEST(RoomHealth, AStalledMixerTakesNoRoomAndReportsOnlyALongOutage) {
  RoomHealth health;
  observe_for(health, 1s, true, 200ms);
  EXPECT_EQ(health.get_standby_health(), RoomHealth::kMinHealth);
  observe_for(health, 4s, false, 200ms);
  EXPECT_EQ(health.get_primary_health(), protocol::kFullHealth);
  observe_for(health, 2s, false, 200ms);
  EXPECT_EQ(health.get_primary_health(), RoomHealth::kMinHealth);
}

}  // namespace
}  // namespace cuckoo::mixer
