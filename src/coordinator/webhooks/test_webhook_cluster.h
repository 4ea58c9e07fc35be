#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <list>
#include <nlohmann/json.hpp>

#include "cluster/encrypting_store.h"
#include "cluster/feed_events.h"
#include "cluster/keys.h"
#include "cluster/test_node.h"
#include "coordinator/webhooks/webhook_sender.h"
#include "harness/simulator/bucket.h"

namespace cuckoo::coordinator {

/// Checks each request against the promises, as it arrives. A room's events count from 1.
struct TestReceiver {
  TestReceiver(simulator::World& world, const std::string& host)
      : process(world.create_process(host)) {}

  Future<Result<http::Response>> serve_request(http::Request request) {
    const nlohmann::json body = nlohmann::json::parse(request.body);
    ++request_count;
    RoomId room_id = 0;
    uint32_t sequence = 0;
    if (body["type"] != "events_lost") {
      room_id = *parse_room_id(body["data"]["room_id"].get<std::string>());
      sequence = body["data"]["sequence"];
      const std::pair event(room_id, sequence);
      const std::string& id = request.headers["webhook-id"];
      EXPECT_EQ(events_by_id.emplace(id, event).first->second, event);
      EXPECT_EQ(ids_by_event.emplace(event, id).first->second, id);
      if (sequence > last_sequences[room_id] + 1) {
        EXPECT_GT(gap_count, 0) << "room " << room_id << " skips to " << sequence;
      }
      user_ids[event] = body["data"]["command"]["user_id"];
    }
    const http::Response response = make_response(room_id);
    co_await process.sleep_for(get_delay());
    if (response.status / 100 != 2) co_return response;
    if (sequence == 0) {
      ++gap_count;
    } else if (sequence <= last_sequences[room_id]) {
      ++duplicate_count;
    } else {
      last_sequences[room_id] = sequence;
      ++event_count;
    }
    co_return response;
  }

  void set_status(int status) {
    make_response = [status](RoomId) { return http::Response{.status = status}; };
  }

  simulator::Process& process;
  std::function<http::Response(RoomId)> make_response = [](RoomId) { return http::Response(); };
  std::function<Duration()> get_delay = [] { return 1ms; };
  /// Of the acknowledged events.
  std::map<RoomId, uint32_t> last_sequences;
  std::map<std::pair<RoomId, uint32_t>, std::string> user_ids;
  std::map<std::pair<RoomId, uint32_t>, std::string> ids_by_event;
  std::map<std::string, std::pair<RoomId, uint32_t>> events_by_id;
  size_t request_count = 0;
  size_t event_count = 0;
  size_t duplicate_count = 0;
  size_t gap_count = 0;
};

class TestWebhookClient final : public http::Client {
 public:
  TestWebhookClient(simulator::Network& network, simulator::Process& process,
                    TestReceiver& receiver)
      : network_(network), process_(process), receiver_(receiver) {}

  Future<Result<http::Response>> send_request(std::string origin, http::Request request,
                                              Duration timeout) override {
    ADD_FAILURE() << "send_request() buffers a body of up to 1 GiB";
    return open_stream(origin, request, timeout, timeout);
  }
  Future<Result<http::Response>> open_stream(std::string /*origin*/, http::Request request,
                                             Duration timeout, Duration /*read_timeout*/) override {
    return network_.call<http::Response>(
        process_, &receiver_.process, timeout,
        [receiver = &receiver_, request] { return receiver->serve_request(request); });
  }

 private:
  simulator::Network& network_;
  simulator::Process& process_;
  TestReceiver& receiver_;
};

/// A coordinator's feed and webhook senders alone.
struct TestWebhookNode : cluster::TestNode {
  TestWebhookNode(simulator::Simulation& simulation, const std::string& node_id,
                  std::vector<protocol::Key> secrets, simulator::Bucket& bucket, size_t capacity)
      : TestNode(simulation, node_id, pb::NODE_ROLE_COORDINATOR),
        store(node.key_value_store, node.random, std::move(secrets),
              {cluster::kEventSegmentPrefix, cluster::kEventArchivePrefix}),
        object_store(bucket, node.process),
        feed(environment, directory, {&object_store, capacity}) {
    feed.start_watch();
  }
  ~TestWebhookNode() { node.process.kill(); }

  cluster::EncryptingStore store;
  simulator::BucketClient object_store;
  Environment environment{node.process, node.random, node.transport, store, node.key_value_store};
  cluster::EtcdConfirmation confirmation{environment, [] { return make_ready_future(Status()); }};
  EventFeed feed;
  std::list<WebhookSender> senders;
};

class WebhookClusterTest : public testing::Test {
 protected:
  explicit WebhookClusterTest(uint64_t seed = 1) : simulation_(seed) {}
  ~WebhookClusterTest() override { world_.kill_all(); }

  static std::string get_host(size_t index) { return fmt::format("node-{}", index); }

  TestReceiver& add_receiver() {
    return receivers_.emplace_back(world_, fmt::format("receiver-{}", receivers_.size()));
  }

  void restart_node(size_t index) {
    nodes_.at(index).reset();
    auto node = std::make_unique<TestWebhookNode>(simulation_, get_host(index), secrets_, bucket_,
                                                  capacity_);
    node->node.process.jump_wall_clock(wall_clock_offset_);
    for (TestReceiver& receiver : receivers_) {
      node->senders.emplace_back(
          node->confirmation, node->directory, node->feed,
          WebhookEndpoint{.name = receiver.process.get_host(),
                          .secrets = {"secret"},
                          .types = types_,
                          .client = std::make_shared<TestWebhookClient>(
                              simulation_.network, node->node.process, receiver)});
    }
    nodes_[index] = std::move(node);
  }

  void restart_nodes() {
    for (size_t index = 0; index < nodes_.size(); ++index) restart_node(index);
    world_.run_for(2s);
  }

  /// Also writes an event of room 1, which shows the new time.
  void advance_wall_clocks(Duration step) {
    wall_clock_offset_ += step;
    for (const auto& node : nodes_) node->node.process.jump_wall_clock(step);
    add_events({1});
  }

  /// Commits one event for each of `room_ids`, in one revision.
  void add_events(const std::vector<RoomId>& room_ids, const std::string& user_id = "ana",
                  pb::CommandKind kind = pb::COMMAND_JOIN) {
    cluster::Transaction write;
    for (const RoomId room_id : room_ids) {
      pb::RoomRecord record;
      record.mutable_state()->set_room_id(room_id);
      pb::RoomEvent& event = *record.add_recent_events();
      event.set_sequence(++last_sequences_[room_id]);
      event.mutable_command()->set_kind(kind);
      event.mutable_command()->set_user_id(user_id);
      cluster::add_room_events(++event_count_, {}, record,
                               writer_.get_wall_time() + wall_clock_offset_, write);
    }
    ASSERT_TRUE(key_space_.commit(write));
  }

  /// Adds `count` events of `room_count` rooms, at the peak's rate of 2,500 a second.
  void add_load(size_t count, size_t room_count, const std::string& user_id = "ana") {
    for (size_t index = 0; index < count; index += 25, world_.run_for(10ms)) {
      std::set<RoomId> room_ids;
      while (room_ids.size() < 25) room_ids.insert(1 + world_.get_random().draw_index(room_count));
      add_events({room_ids.begin(), room_ids.end()}, user_id);
    }
  }

  bool wait_for_delivery(const TestReceiver& receiver, Duration timeout) {
    const Time deadline = writer_.now() + timeout;
    while (receiver.last_sequences != last_sequences_ && writer_.now() < deadline)
      world_.run_for(50ms);
    return receiver.last_sequences == last_sequences_;
  }

  double read_metric(size_t node_index, const std::string& name) {
    Metrics metrics;
    nodes_.at(node_index)->senders.front().collect_metrics(metrics);
    return std::ranges::find(metrics, "cuckoo_webhook_" + name, &Metric::name)->value;
  }

  /// Of the first receiver.
  size_t find_sender_index() {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      if (read_metric(index, "sender") == 1) return index;
    }
    ADD_FAILURE() << "no node sends";
    return 0;
  }

  size_t count_keys(const std::string& prefix) {
    return key_space_.get_range({.prefix = prefix, .limit = 1'000'000})->entries.size();
  }

  simulator::Simulation simulation_;
  simulator::World& world_ = simulation_.world;
  simulator::KeySpace& key_space_ = simulation_.etcd.get_key_space();
  simulator::Bucket bucket_{simulation_.network};
  simulator::Process& writer_ = world_.create_process("writer");
  std::list<TestReceiver> receivers_;
  std::vector<std::unique_ptr<TestWebhookNode>> nodes_{3};
  std::vector<protocol::Key> secrets_{{1}};
  size_t capacity_ = 500;
  std::set<api::EventType> types_;
  Duration wall_clock_offset_{};
  std::map<RoomId, uint32_t> last_sequences_;
  size_t event_count_ = 0;
};

}  // namespace cuckoo::coordinator
