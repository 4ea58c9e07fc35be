// Faults that affect only a writer thread or its own connections, and not the control thread's.
#include <gtest/gtest.h>

#include "protocol/packet_type.h"
#include "tests/mixer/mixer_fixture.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::test {
namespace {

enum class WriterFault { kNone, kMtuBlackHole, kCongestion, kStalledThread };

/// A writer thread's scheduler, and its connections, each of which delivers requests in order.
class WriterPath final : public Scheduler, public Transport {
 public:
  explicit WriterPath(simulator::Node& node) : node_(node) {}

  [[nodiscard]] Time now() const override { return node_.process.now(); }
  [[nodiscard]] WallTime get_wall_time() const override { return node_.process.get_wall_time(); }
  void schedule_at(Time time, std::function<void()> callback) override {
    node_.process.schedule_at(time, [this, callback = std::move(callback)] {
      if (fault != WriterFault::kStalledThread) return callback();
      schedule_after(10ms, callback);
    });
  }

  Reply call_method(const std::string& address, const std::string& method, std::string request,
                    Duration timeout) override {
    const Duration delay = queue_request(idle_times_[address], request.size());
    const Promise<Result<std::string>> reply;
    // A connection that is closed fails all its calls.
    const bool is_lost = fault == WriterFault::kMtuBlackHole && delay > Duration();
    schedule_after(is_lost ? std::min(delay, timeout) : timeout,
                   [reply] { reply.resolve(Error{ErrorCode::kUnknownOutcome, "no answer"}); });
    if (is_lost || delay >= timeout) return reply.get_future();
    schedule_after(delay, [=, this] {
      node_.transport.call_method(address, method, request, timeout)
          .then([reply](Result<std::string> result) { reply.resolve(std::move(result)); });
    });
    return reply.get_future();
  }
  void set_method_handler(const std::string& /*method*/, Handler /*handler*/) override {}

  WriterFault fault = WriterFault::kNone;

 private:
  static constexpr Duration kReconnectionDelay = 6s;
  static constexpr Duration kCongestedByteDuration = 150us;
  static constexpr size_t kMaxPassingBytes = 1400;

  /// Returns how long a request of `byte_count` waits on a connection that is busy until
  /// `idle_time`.
  Duration queue_request(Time& idle_time, size_t byte_count) const {
    idle_time = std::max(idle_time, now());
    if (fault == WriterFault::kCongestion)
      idle_time += kCongestedByteDuration * static_cast<int64_t>(byte_count);
    if (fault == WriterFault::kMtuBlackHole && byte_count > kMaxPassingBytes && idle_time == now())
      idle_time += kReconnectionDelay;
    return idle_time - now();
  }

  simulator::Node& node_;
  std::map<std::string, Time> idle_times_;
};

class WriterPathTest : public testing::TestWithParam<WriterFault> {
 protected:
  static constexpr RoomId kRoomId = 1;

  void SetUp() override {
    cluster.edit_options = [this](MixerHost& host, mixer::MixerOptions& options) {
      WriterPath& path = paths.emplace_back(host.node);
      const auto make_executor = [](Scheduler& scheduler) {
        return [&scheduler](std::function<void()> task) {
          scheduler.schedule_after({}, std::move(task));
        };
      };
      options.threads[0].writer_thread.emplace(mixer::WriterThreadOptions{
          {path, host.node.random, path}, make_executor(path), make_executor(host.node.process)});
    };
    for (const char* node_id : {"mixer-0", "mixer-1", "mixer-2"})
      cluster.mixers.emplace_back(cluster, node_id);
    cluster.run_for(4s);
    ASSERT_TRUE(cluster.create_room(kRoomId, 4));
    singer = &cluster.add_singer(kRoomId, "ana");
    cluster.add_singer(kRoomId, "bo");
    ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_PLAY)));
    cluster.run_for(5s);
  }

  uint32_t read_epoch_counter() {
    return protocol::get_epoch_counter(cluster.read_record(kRoomId).state().placement().epoch());
  }

  store::StoreCluster stores;
  std::deque<WriterPath> paths;
  MixerCluster cluster{0, &stores.simulation};
  TestSinger* singer = nullptr;
};

TEST_P(WriterPathTest, RoomLeavesAPrimaryThatCannotSave) {
  paths[0].fault = GetParam();
  cluster.run_for(8s);
  EXPECT_EQ(read_epoch_counter(), 2);
  for (int second = 0; second < 20; ++second) {
    cluster.run_for(1s);
    ASSERT_FALSE(cluster.mixers[0].mixer->is_ready());
  }
  EXPECT_EQ(read_epoch_counter(), 2);
  EXPECT_LT(singer->recorded_stamps.size() - singer->list_acknowledged_stamps().size(), 50);
  ASSERT_TRUE(cluster.apply_command(kRoomId, make_command(pb::COMMAND_STOP)));
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.read_record(kRoomId).open_takes().empty());

  paths[0].fault = WriterFault::kNone;
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.mixers[0].mixer->is_ready());
}

TEST_P(WriterPathTest, RoomTriesEachMixerAtMostOnceIfAllHaveTheFault) {
  for (WriterPath& path : paths) path.fault = GetParam();
  cluster.run_for(60s);
  EXPECT_LE(read_epoch_counter(), 3);
}

INSTANTIATE_TEST_SUITE_P(Faults, WriterPathTest,
                         testing::Values(WriterFault::kMtuBlackHole, WriterFault::kCongestion,
                                         WriterFault::kStalledThread));

TEST_F(WriterPathTest, SlowDisksMoveNoRoom) {
  for (const Duration sync_delay : {1s, 3s, 8s, 0s}) {
    for (store::StoreCluster::Store& store : stores.stores) store.disk.set_sync_delay(sync_delay);
    cluster.run_for(20s);
  }
  EXPECT_EQ(read_epoch_counter(), 1);
}

}  // namespace
}  // namespace cuckoo::test
