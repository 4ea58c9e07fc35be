#include "mixer/realtime/peer_table.h"

#include <gtest/gtest.h>

#include <set>

namespace cuckoo::mixer {
namespace {

/// The test delivers the datagrams from `sender` to `receiver`.
class PeerTableTest : public testing::Test, public DatagramSender {
 protected:
  using Datagrams = std::vector<std::vector<uint8_t>>;

  PeerTableTest() {
    sender.acquire_peer(Time(), 2, {});
    receiver.acquire_peer(Time(), 1, {});
  }

  void send_datagram(const SocketAddress& /*destination*/, ByteSpan datagram) override {
    sent_datagrams.emplace_back(datagram.begin(), datagram.end());
  }

  Datagrams send_heartbeat(RoomId room_count) {
    for (RoomId room_id = 1; room_id <= room_count; ++room_id)
      sender.queue_beacon(2, {.room_id = room_id});
    sender.send_heartbeats(false);
    return std::exchange(sent_datagrams, {});
  }

  /// Returns the number of rooms with a beacon, none of which may have two.
  size_t receive_beacons(const Datagrams& datagrams) {
    std::set<RoomId> room_ids;
    for (const std::vector<uint8_t>& datagram : datagrams) {
      BeaconBatch batch;
      EXPECT_TRUE(receiver.receive_heartbeat(Time(), datagram, batch));
      for (const RoomBeacon& beacon : std::span(batch.beacons).first(batch.count))
        EXPECT_TRUE(room_ids.insert(beacon.room_id).second);
    }
    return room_ids.size();
  }

  const std::array<protocol::Key, 1> secrets{};
  PeerTable sender{1, secrets, 1000, *this};
  PeerTable receiver{2, secrets, 2000, *this};
  Datagrams sent_datagrams;
};

TEST_F(PeerTableTest, AHeartbeatFromTheBacklogOfAStallDoesNotMakeItsSenderSilent) {
  const Time stall_start(1h);
  const Time stall_end = stall_start + 2s;
  BeaconBatch batch;
  receiver.record_poll(stall_start);
  receiver.record_poll(stall_end);
  ASSERT_TRUE(receiver.receive_heartbeat(stall_start + 50ms, send_heartbeat(0).front(), batch));
  EXPECT_EQ(receiver.get_silence(stall_end + 1ms, 1), 1ms);
  EXPECT_EQ(receiver.get_last_stall(1).end_time, stall_end);
}

TEST_F(PeerTableTest, HeartbeatCarriesAnyNumberOfBeacons) {
  for (const RoomId room_count : {0, 38, 39, 5000})
    EXPECT_EQ(receive_beacons(send_heartbeat(room_count)), room_count);
  EXPECT_EQ(send_heartbeat(38).size(), 1);
}

TEST_F(PeerTableTest, BeaconsCarryTheirHeldPositions) {
  const auto get_position = [](RoomId room_id) {
    const auto number = static_cast<uint32_t>(room_id);
    return room_id % 3 == 0 ? PendingPosition() : PendingPosition{number, 2 * number};
  };
  const auto get_expiry = [&](RoomId room_id) {
    return room_id % 3 == 1 ? get_position(room_id + 1) : PendingPosition();
  };
  for (RoomId room_id = 1; room_id <= 200; ++room_id)
    sender.queue_beacon(2, {.room_id = room_id,
                            .held_position = get_position(room_id),
                            .expired_position = get_expiry(room_id)});
  sender.send_heartbeats(false);
  size_t beacon_count = 0;
  BeaconBatch batch;
  for (const std::vector<uint8_t>& datagram : sent_datagrams) {
    ASSERT_TRUE(receiver.receive_heartbeat(Time(), datagram, batch));
    for (const RoomBeacon& beacon : std::span(batch.beacons).first(batch.count)) {
      EXPECT_EQ(beacon.held_position, get_position(beacon.room_id));
      EXPECT_EQ(beacon.expired_position, get_expiry(beacon.room_id));
    }
    beacon_count += batch.count;
  }
  EXPECT_EQ(beacon_count, 200);
}

TEST_F(PeerTableTest, AcceptsEachDatagramOfTheNewestHeartbeatOnceInAnyOrder) {
  const Datagrams older_datagrams = send_heartbeat(200);
  Datagrams datagrams = send_heartbeat(200);
  std::ranges::reverse(datagrams);
  EXPECT_EQ(receive_beacons(datagrams), 200);
  EXPECT_EQ(receive_beacons(datagrams), 0);
  EXPECT_EQ(receive_beacons(older_datagrams), 0);
}

TEST_F(PeerTableTest, HeartbeatOfManyDatagramsIsUnansweredOnce) {
  receive_beacons(send_heartbeat(200));
  EXPECT_FALSE(receiver.is_unheard_by(1));
}

}  // namespace
}  // namespace cuckoo::mixer
