#include "mixer/failover/room_health.h"

#include <gtest/gtest.h>

namespace cuckoo::mixer {
namespace {

constexpr protocol::Health kFullHealth;
constexpr protocol::Health kWithoutEtcd{.has_lost_etcd = true};
constexpr protocol::Health kWithoutBoth{.has_lost_etcd = true, .has_lost_stores = true};

void observe_for(RoomHealth& health, Duration duration, bool is_reachable, Duration lateness = {}) {
  for (; duration > 0s; duration -= 250ms)
    health.record_observation({250ms, lateness, is_reachable, is_reachable});
}

TEST(RoomHealth, APrimaryReportsARecoveryBeforeAStandby) {
  RoomHealth health;
  observe_for(health, 500ms, false);
  EXPECT_EQ(health.get_primary_health(), kWithoutEtcd) << "only etcd is reported yet";
  observe_for(health, 750ms, false);
  EXPECT_EQ(health.get_primary_health(), kWithoutBoth);
  observe_for(health, 500ms, true);
  EXPECT_EQ(health.get_primary_health(), kFullHealth);
  EXPECT_EQ(health.get_standby_health(), kWithoutBoth);
  observe_for(health, 3s, true);
  EXPECT_EQ(health.get_standby_health(), kFullHealth);
}

TEST(RoomHealth, AStandbyReportsTheLossOfEtcdBeforeAPrimaryWithAPendingWrite) {
  RoomHealth health;
  RoomHealth::Observation observation{.interval = 250ms,
                                      .is_etcd_reachable = true,
                                      .is_store_writable = true,
                                      .is_renewal_overdue = true};
  health.record_observation(observation);
  EXPECT_EQ(health.get_primary_health(true), kFullHealth);
  EXPECT_EQ(health.get_standby_health(), kWithoutEtcd);
  observation.is_etcd_reachable = false;
  health.record_observation(observation);
  EXPECT_EQ(health.get_primary_health(true), kWithoutEtcd);
  EXPECT_EQ(health.get_primary_health(false), kFullHealth);
}

TEST(RoomHealth, AStandbyWithAWaitingCommandReportsARecoveryOfTheStoresSooner) {
  RoomHealth health;
  observe_for(health, 750ms, false);
  observe_for(health, 1250ms, true);
  EXPECT_TRUE(health.get_standby_health(false).has_lost_stores);
  EXPECT_EQ(health.get_standby_health(true), kFullHealth);
}

TEST(RoomHealth, AStalledMixerTakesNoRoomAndReportsOnlyALongOutage) {
  RoomHealth health;
  observe_for(health, 1s, true, 200ms);
  EXPECT_TRUE(health.get_standby_health().refuses_rooms);
  observe_for(health, 4s, false, 200ms);
  EXPECT_EQ(health.get_primary_health(), kFullHealth);
  observe_for(health, 2s, false, 200ms);
  EXPECT_EQ(health.get_primary_health(), kWithoutBoth);
}

}  // namespace
}  // namespace cuckoo::mixer
