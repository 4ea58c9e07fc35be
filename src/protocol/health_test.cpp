#include "protocol/health.h"

#include <gtest/gtest.h>

#include "protocol/media_packets.h"

namespace cuckoo::protocol {
namespace {

int get_wire_rank(Health health) { return static_cast<int>(health.get_rank()); }

TEST(HealthTest, RanksHaveTheDocumentedValues) {
  EXPECT_EQ(get_wire_rank({}), 4);
  EXPECT_EQ(get_wire_rank({.is_overloaded = true}), 3);
  EXPECT_EQ(get_wire_rank({.has_lost_etcd = true}), 3);
  EXPECT_EQ(get_wire_rank({.is_overloaded = true, .has_lost_stores = true}), 2);
  EXPECT_EQ(get_wire_rank({.has_lost_etcd = true, .has_lost_stores = true}), 1);
  EXPECT_EQ(get_wire_rank({.refuses_rooms = true}), 1);
  EXPECT_EQ(get_wire_rank({.is_draining = true}), 0);
}

TEST(HealthTest, ADownlinkReportsTheLossOfEtcdWhateverTheRank) {
  PacketCipher cipher(Key{});
  for (const Health health : {Health{.is_overloaded = true}, Health{.has_lost_etcd = true},
                              Health{.is_draining = true, .has_lost_etcd = true}}) {
    DownlinkPacket packet;
    packet.set_health(health);
    DatagramBuffer datagram;
    DatagramBuffer buffer;
    const auto received =
        read_downlink(write_downlink({1, 1}, packet, cipher, datagram), cipher, buffer);
    ASSERT_TRUE(received);
    EXPECT_EQ(received->health_rank, health.get_rank());
    EXPECT_EQ(received->has_lost_etcd, health.has_lost_etcd);
  }
}

}  // namespace
}  // namespace cuckoo::protocol
