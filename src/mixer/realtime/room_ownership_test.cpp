#include <gtest/gtest.h>

#include <deque>

#include "mixer/realtime/mix_thread.h"
#include "protocol/handshake.h"

namespace cuckoo::mixer {
namespace {

/// The mix threads of a primary and a standby, and two members with a session at each.
class MixThreadPairTest : public testing::Test, public DatagramSender {
 protected:
  static constexpr RoomId kRoomId = 1;
  static constexpr uint32_t kMemberCount = 2;
  static constexpr protocol::Epoch kFirstEpoch = protocol::make_epoch(1, 1);

  /// Its id is also its port.
  struct Host {
    Host(uint32_t id, MixThreadPairTest& test)
        : id(id),
          thread(id, test.secrets, id << 20, test, create_mix_engine(engine::kDefaultEngineKind, 8),
                 8, 16) {}

    uint32_t id;
    MixThread thread;
    MixRoom room{thread.get_context(), kRoomId, Time(), {}};
    bool is_control_thread_running = true;
    bool is_stalled = false;
    /// By seat: what the member sends to this host each tick, and the health in its last downlink.
    std::array<protocol::UplinkPacket, kMemberCount> uplinks;
    std::array<protocol::HealthRank, kMemberCount> health_ranks{};
  };

  MixThreadPairTest() {
    RoomView view{.sequence = 5, .epoch = kFirstEpoch};
    view.mixers = {{1, {.port = 1}}, {2, {.port = 2}}};
    for (uint32_t index = 0; index < kMemberCount; ++index)
      view.seats[index] = {.member_id = index + 1, .join_sequence = index + 1, .may_sing = true};
    for (Host& host : hosts) {
      host.thread.add_room(host.room);
      auto posted_view = std::make_shared<const RoomView>(view);
      MixRoom::RetiredSessions retired_sessions;
      host.thread.swap_view(now, host.room, posted_view, retired_sessions);
      host.room.set_health(now, {}, {});
      host.uplinks.fill(
          {.is_streaming = host.id == 1, .epoch = kFirstEpoch, .applied_sequence = 5});
      for (uint32_t index = 0; index < kMemberCount; ++index) {
        auto session =
            std::make_shared<MemberSession>(MemberLink(host.id * kMemberCount + index, {}, {}, {}));
        host.thread.swap_session(host.room, index, session);
      }
    }
    run_for(1s);
  }

  void send_datagram(const SocketAddress& destination, ByteSpan datagram) override {
    if (destination.port != 0)
      return hosts[destination.port - 1].thread.receive_datagram(now, {}, datagram);
    const uint32_t session_id = protocol::read_media_header(datagram)->session_id;
    protocol::DatagramBuffer buffer;
    hosts[session_id / kMemberCount - 1].health_ranks[session_id % kMemberCount] =
        protocol::read_downlink(datagram, cipher, buffer)->health_rank;
  }

  void run_for(Duration duration) {
    for (const Time end_time = now + duration; now < end_time; now += 1ms) {
      for (Host& host : hosts) {
        if (host.is_stalled) continue;
        host.thread.poll(now);
        if (now.time_since_epoch() % kFrameDuration != Duration()) continue;
        if (host.is_control_thread_running) host.thread.get_task_queue().try_push(&empty_task);
        for (uint32_t index = 0; index < kMemberCount; ++index) {
          protocol::DatagramBuffer buffer;
          host.thread.receive_datagram(
              now, {},
              protocol::write_uplink({host.id * kMemberCount + index, ++packet_counter},
                                     host.uplinks[index], cipher, buffer));
        }
      }
    }
  }

  /// Returns whether the primary passes the Hello to its control thread.
  bool send_hello(uint32_t join_sequence, const protocol::Key& secret) {
    const protocol::Hello hello{kRoomId, primary.id, join_sequence, join_sequence};
    const protocol::Key member_key = protocol::derive_member_key(secret, kRoomId, join_sequence);
    auto& notices = primary.thread.get_context().notices;
    while (notices.get_front() != nullptr) notices.pop();
    protocol::DatagramBuffer buffer;
    primary.thread.receive_datagram(now, {}, protocol::write_hello(hello, member_key, buffer));
    return notices.get_front() != nullptr;
  }

  Time now{1h};
  const std::array<protocol::Key, 1> secrets{};
  protocol::PacketCipher cipher{protocol::Key()};
  uint32_t packet_counter = 0;
  MixThread::Task empty_task = [](MixThread&, Time) {};
  std::deque<Host> hosts;
  Host& primary = hosts.emplace_back(1, *this);
  Host& standby = hosts.emplace_back(2, *this);
};

TEST_F(MixThreadPairTest, StandbyThatResumesWithoutBeaconsServesOnlyMembersWhoStream) {
  primary.is_stalled = true;
  run_for(100ms);
  standby.is_stalled = true;
  run_for(2s);
  standby.is_stalled = false;
  standby.uplinks[0].is_streaming = true;
  run_for(60ms);
  EXPECT_TRUE(standby.room.get_ownership().is_backing_up());
  EXPECT_FALSE(standby.room.get_ownership().is_backing_up_all());
}

TEST_F(MixThreadPairTest, BackupForAllDoesNotOutlastAStallOfTheStandby) {
  primary.is_stalled = true;
  standby.uplinks[0].is_streaming = true;
  run_for(100ms);
  ASSERT_TRUE(standby.room.get_ownership().is_backing_up_all());
  standby.is_stalled = true;
  run_for(2s);
  // A packet that was queued during the stall.
  protocol::DatagramBuffer buffer;
  standby.thread.receive_datagram(
      now, {},
      protocol::write_uplink({standby.id * kMemberCount, ++packet_counter}, standby.uplinks[0],
                             cipher, buffer));
  standby.is_stalled = false;
  run_for(2ms);
  EXPECT_FALSE(standby.room.get_ownership().is_backing_up_all());
}

TEST_F(MixThreadPairTest, HellosOfOtherSendersDoNotLockOutAMember) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_FALSE(send_hello(1, protocol::Key{9})) << "the Hello is forged";
    ASSERT_FALSE(send_hello(3, secrets[0])) << "the member was removed";
    send_hello(2, secrets[0]);
  }
  EXPECT_FALSE(send_hello(2, secrets[0]));
  EXPECT_TRUE(send_hello(1, secrets[0]));
  EXPECT_TRUE(send_hello(6, secrets[0])) << "the join is not in the view yet";
}

TEST_F(MixThreadPairTest, HealthReportMovesTheRoomOnlyIfThePrimaryConfirmsIt) {
  standby.uplinks[0].is_streaming = true;
  standby.uplinks[0].primary_health_rank = protocol::HealthRank::kDraining;
  run_for(5s);
  EXPECT_FALSE(standby.room.get_ownership().is_primary());
  primary.room.set_health(now, {.is_draining = true}, {});
  run_for(500ms);
  EXPECT_TRUE(standby.room.get_ownership().is_primary());
  EXPECT_FALSE(primary.room.get_ownership().is_primary());
}

TEST_F(MixThreadPairTest, EpochThatALiveMixerHasNotIssuedIsIgnored) {
  for (Host& host : hosts) host.uplinks[0].epoch = protocol::make_epoch(5, standby.id);
  run_for(1s);
  for (Host& host : hosts) EXPECT_EQ(host.room.get_ownership().get_epoch(), kFirstEpoch);
}

TEST_F(MixThreadPairTest, HealthExpiresWhileTheControlThreadHangs) {
  using protocol::HealthRank;
  run_for(5s);
  EXPECT_EQ(primary.health_ranks[0], HealthRank::kFull);
  primary.is_control_thread_running = standby.is_control_thread_running = false;
  run_for(3500ms);
  EXPECT_LT(primary.health_ranks[0], HealthRank::kOverloaded);
  EXPECT_LT(standby.health_ranks[0], primary.health_ranks[0]);

  standby.is_control_thread_running = true;
  run_for(100ms);
  standby.room.set_health(now, {}, {});
  standby.uplinks[0].is_streaming = true;
  standby.uplinks[0].primary_health_rank = primary.health_ranks[0];
  run_for(500ms);
  EXPECT_TRUE(standby.room.get_ownership().is_primary());
}

}  // namespace
}  // namespace cuckoo::mixer
