#include <fmt/core.h>

#include <cstdlib>

#include "tests/mixer/fenced_room.h"

namespace cuckoo::test {
namespace {

/// Mutes, removes and replaces singers during random partitions and restarts of stores.
class RandomFenceTest : public testing::TestWithParam<int>, protected FencedRoom {
 protected:
  RandomFenceTest() : FencedRoom(GetParam()) {}

  /// Each device is on one side, or on both. The backend and one mixer stay with etcd.
  void replace_partition() {
    for (const auto partition : std::exchange(partitions_, {})) network.heal_partition(partition);
    HostSet majority = etcd_hosts;
    majority.insert({"backend", fmt::format("mixer-{}", random_.draw_index(3))});
    HostSet minority;
    const auto assign_host = [&](const std::string& host, double minority_share,
                                 double majority_share) {
      if (majority.contains(host)) return;
      const double fraction = random_.draw_fraction();
      if (fraction < minority_share) minority.insert(host);
      if (fraction >= 1 - majority_share) majority.insert(host);
    };
    for (const std::string& host : mixer_hosts) assign_host(host, 0.7, 0.3);
    for (const auto& store : stores.stores) assign_host(store.id, 0.2, 0.2);
    for (const TestSinger* device : devices) assign_host(device->node.process.get_host(), 0.5, 0.3);
    partitions_.push_back(network.add_partition(minority, majority));
    // A device that does not hear the majority behaves like one that ignores its mute.
    const TestSinger* device = devices[random_.draw_index(devices.size())];
    if (random_.draw_index(3) == 0)
      partitions_.push_back(
          network.add_partition(majority, {device->node.process.get_host()}, true));
  }

  void run_step() {
    const std::string user_id = fmt::format("user-{}", random_.draw_index(2));
    const auto send_to_all = [this](const pb::Command& command) {
      for (const std::string& host : mixer_hosts) std::ignore = send_once(host, command);
    };
    const size_t choice = random_.draw_index(20);
    if (choice < 5) {
      replace_partition();
    } else if (choice < 10) {
      send_to_all(make_mute(user_id));
    } else if (choice < 14) {
      send_to_all(make_mute(user_id, false));
    } else if (choice < 17) {
      add_device(user_id);
    } else if (choice < 18) {
      send_to_all(make_user_command(pb::COMMAND_REMOVE, user_id));
    } else if (choice < 19) {
      stores.start_store(random_.draw_index(3));
    } else {
      cluster.simulation.etcd.set_commit_delay(from_seconds(random_.draw_fraction() * 0.3));
    }
    // Short steps put a fault inside a command.
    cluster.run_for(from_seconds(random_.draw_fraction() * (random_.draw_index(3) == 0 ? 0.1 : 3)));
    collect_events();
  }

  void add_device(const std::string& user_id) {
    devices.push_back(
        &cluster.add_singer(kRoom, user_id, fmt::format("device-{}", devices.size())));
  }

  /// A later write can move the tick of an event.
  void collect_events() {
    const pb::RoomRecord record = cluster.read_record(kRoom);
    for (const pb::RoomEvent& event : record.recent_events()) events[event.sequence()] = event;
  }

  void heal_partitions() {
    for (const auto partition : std::exchange(partitions_, {})) network.heal_partition(partition);
  }

  /// Replays the events, independently of the mixers' capture windows.
  size_t count_forbidden_frames(const TestSinger& device) {
    const pb::Member& member = device.session->get_member();
    size_t frame_count = 0;
    std::optional<Tick> mute_end_tick;
    bool has_joined = false;
    for (const auto& [sequence, event] : events) {
      const pb::Command& command = event.command();
      if (command.user_id() != member.user_id()) continue;
      if (event.has_member() && event.member().instance_id() == member.instance_id()) {
        has_joined = true;
      } else if (!has_joined) {
        continue;
      } else if (event.has_member() || command.kind() == pb::COMMAND_REMOVE) {
        const Tick end_tick = event.has_member() ? event.member().first_tick() : event.tick();
        mute_end_tick = std::min(mute_end_tick.value_or(UINT32_MAX),
                                 end_tick + (event.has_member() ? 0 : kMuteDelayTicks));
        break;
      } else if (command.kind() == pb::COMMAND_SET_MUTED && command.flag()) {
        mute_end_tick = mute_end_tick.value_or(event.tick() + kMuteDelayTicks);
      } else if (command.kind() == pb::COMMAND_SET_MUTED && mute_end_tick) {
        frame_count += count_stored_frames(device, *std::exchange(mute_end_tick, std::nullopt),
                                           event.tick() - protocol::kCaptureSkewTicks);
      }
    }
    return frame_count + (mute_end_tick ? count_stored_frames(device, *mute_end_tick) : 0);
  }

  std::vector<TestSinger*> devices = {ana, bo};
  std::map<uint32_t, pb::RoomEvent> events;

 private:
  SeededRandom random_{static_cast<uint64_t>(GetParam())};
  std::vector<simulator::Network::PartitionId> partitions_;
};

TEST_P(RandomFenceTest, NoForbiddenFrameIsStoredAndNoAcknowledgedFrameIsLost) {
  for (const char* user_id : {"user-0", "user-1"}) add_device(user_id);
  replace_partition();
  for (int step = 0; step < 25; ++step) run_step();
  heal_partitions();
  cluster.run_for(25s);
  collect_events();
  const pb::RoomState state = cluster.read_record(kRoom).state();
  ASSERT_TRUE(finish_take());
  collect_events();
  for (const TestSinger* device : devices) {
    SCOPED_TRACE(device->node.process.get_host());
    if (device->recorded_stamps.empty()) continue;
    EXPECT_EQ(count_forbidden_frames(*device), 0);
    EXPECT_EQ(count_lost_frames(*device), 0);
    // No fence still holds the frames of a singer who may sing.
    const pb::Member* member = protocol::find_member(state, device->session->get_member().id());
    if (member == nullptr || member->is_muted() || state.take_number() == 0 ||
        member->instance_id() != device->session->get_member().instance_id())
      continue;
    EXPECT_TRUE(device->list_acknowledged_stamps().contains(*device->recorded_stamps.rbegin()));
  }
}

int get_seed_count() {
  const char* text = std::getenv("CUCKOO_FENCE_SEED_COUNT");
  return text == nullptr ? 8 : std::stoi(text);
}

INSTANTIATE_TEST_SUITE_P(Slow, RandomFenceTest, testing::Range(1, 1 + get_seed_count()));

}  // namespace
}  // namespace cuckoo::test
