#include "coordinator/webhooks/test_webhook_cluster.h"

namespace cuckoo::coordinator {
namespace {

class WebhookTest : public WebhookClusterTest {
 protected:
  using WebhookClusterTest::WebhookClusterTest;

  TestReceiver& receiver_ = add_receiver();
};

TEST(WebhookMessageTest, SecretNeedsThePrefixAndTwentyFourToSixtyFourBytes) {
  EXPECT_EQ(*parse_webhook_secret("whsec_" + std::string(32, 'A')), std::string(24, '\0'));
  for (const std::string& text : {std::string(32, 'A'), "whsec_" + std::string(28, 'A'),
                                  "whsec_" + std::string(88, 'A'), "whsec_" + std::string(32, '!')})
    EXPECT_TRUE(parse_webhook_secret(text).has_error(ErrorCode::kInvalidArgument)) << text;
}

TEST(WebhookMessageTest, BodyHasTheTimeOfTheEventAndHeaderThatOfTheAttempt) {
  pb::EventBatch batch;
  batch.set_unix_ms(1'800'000'000'042);
  batch.add_events()->set_type(api::EVENT_TAKE_FINISHED);
  const WallTime now(1'900'000'000s);
  http::Request request = make_webhook_request({}, make_event_message("1", batch, 0, now), now);
  EXPECT_THAT(request.body,
              testing::StartsWith(
                  R"({"type":"take_finished","timestamp":"2027-01-15T08:00:00.042Z","data":{)"));
  EXPECT_EQ(request.headers["webhook-timestamp"], "1900000000");
}

TEST_F(WebhookTest, EventBeforeTheFirstSessionIsDeliveredOnce) {
  for (size_t index = 0; index < nodes_.size(); ++index) restart_node(index);
  world_.run_for(500ms);
  add_events({1});
  world_.run_for(30s);
  EXPECT_EQ(receiver_.request_count, 1);
  add_events({1});
  // The simulated etcd notifies its watchers at its next commit.
  ASSERT_TRUE(world_.wait_for(nodes_[0]->feed.await_current_copy()));
  EXPECT_TRUE(wait_for_delivery(receiver_, 100ms));
}

TEST_F(WebhookTest, OnlyTheChosenTypesAreSent) {
  types_ = {api::EVENT_MEMBER_LEFT};
  restart_nodes();
  add_events({1, 2});
  add_events({3}, "ana", pb::COMMAND_LEAVE);
  world_.run_for(5s);
  EXPECT_THAT(receiver_.last_sequences, testing::ElementsAre(testing::Pair(3, 1)));
}

TEST_F(WebhookTest, RedirectIsAFailure) {
  restart_nodes();
  receiver_.set_status(307);
  add_events({1});
  world_.run_for(10s);
  EXPECT_GT(receiver_.request_count, 1);
  EXPECT_EQ(read_metric(find_sender_index(), "deliveries_total"), 0);
}

TEST_F(WebhookTest, EndlessResponseBodyIsCutAndTheEventIsDelivered) {
  restart_nodes();
  size_t read_bytes = 0;
  receiver_.make_response = [&](RoomId) {
    return http::Response{.body_reader = [&] {
      read_bytes += 1024;
      return make_ready_future<Result<std::string>>(std::string(1024, 'x'));
    }};
  };
  add_events({1});
  world_.run_for(10s);
  EXPECT_EQ(read_bytes, 64 << 10);
  EXPECT_EQ(read_metric(find_sender_index(), "deliveries_total"), 1);
}

TEST_F(WebhookTest, RetryAfterPausesTheEndpoint) {
  restart_nodes();
  receiver_.make_response = [](RoomId) { return http::Response{429, {{"retry-after", "100"}}}; };
  add_events({1});
  world_.run_for(1s);
  receiver_.set_status(204);
  add_events({2});
  world_.run_for(95s);
  EXPECT_EQ(receiver_.request_count, 1);
  EXPECT_TRUE(wait_for_delivery(receiver_, 10s));
}

TEST_F(WebhookTest, KeepsUpWithThePeakBesideAnEndpointThatNeverAnswers) {
  add_receiver().get_delay = [] { return 1h; };
  receiver_.get_delay = [] { return 50ms; };
  capacity_ = 10'000;
  restart_nodes();
  add_load(25'000, 40'000);
  EXPECT_LT(read_metric(find_sender_index(), "lag_seconds"), 0.25);
  EXPECT_TRUE(wait_for_delivery(receiver_, 250ms));
  EXPECT_EQ(receiver_.duplicate_count, 0);
  EXPECT_EQ(receivers_.back().request_count, WebhookSender::kMinConcurrency);
}

TEST_F(WebhookTest, RejectedRoomDelaysNoOtherAndCausesNoDuplicateAtATakeover) {
  receiver_.make_response = [](RoomId room_id) { return http::Response{room_id == 1 ? 400 : 200}; };
  restart_nodes();
  add_load(5000, 50);
  world_.run_for(3s);
  EXPECT_EQ(receiver_.event_count, event_count_ - last_sequences_[1]);
  EXPECT_GT(read_metric(find_sender_index(), "lag_seconds"), 4);
  restart_node(find_sender_index());
  world_.run_for(20s);
  receiver_.set_status(200);
  EXPECT_TRUE(wait_for_delivery(receiver_, WebhookSender::kMaxRetryDelay));
  EXPECT_EQ(receiver_.duplicate_count + receiver_.gap_count, 0);
}

TEST_F(WebhookTest, AnotherNodeTakesOverFromADeadSender) {
  restart_nodes();
  add_load(500, 50);
  nodes_[find_sender_index()]->node.process.kill();
  add_load(500, 50);
  EXPECT_TRUE(wait_for_delivery(receiver_, WebhookSender::kTakeoverTimeout + 3s));
  EXPECT_EQ(receiver_.gap_count, 0);
}

TEST_F(WebhookTest, AnotherNodeTakesOverFromASenderWithoutARouteToTheReceiver) {
  restart_nodes();
  simulation_.network.add_partition({get_host(find_sender_index())}, {"receiver-0"});
  add_load(500, 50);
  EXPECT_TRUE(wait_for_delivery(receiver_, WebhookSender::kNoResponseTimeout + 30s));
}

TEST_F(WebhookTest, ErasureCoversEventsThatWaitForARetry) {
  receiver_.set_status(503);
  restart_nodes();
  add_load(4000, 50, "ana");
  add_load(100, 50, "bo");
  world_.run_for(3s);
  ASSERT_FALSE(bucket_.objects.empty());
  ASSERT_TRUE(world_.wait_for(nodes_[(find_sender_index() + 1) % 3]->feed.erase_user("ana")));
  receiver_.set_status(200);
  ASSERT_TRUE(wait_for_delivery(receiver_, 120s));
  std::map<std::string, size_t> counts;
  for (const auto& [event, user_id] : receiver_.user_ids) ++counts[user_id];
  EXPECT_EQ(counts, (std::map<std::string, size_t>{{"", 4000}, {"bo", 100}}));
}

TEST_F(WebhookTest, ExpiredEventsAreReportedBeforeTheNextEvent) {
  receiver_.set_status(500);
  restart_nodes();
  add_load(6000, 50);
  world_.run_for(3s);
  advance_wall_clocks(EventArchive::kRetention + 1min);
  world_.run_for(120s);
  restart_nodes();
  receiver_.set_status(200);
  EXPECT_TRUE(wait_for_delivery(receiver_, 120s));
  EXPECT_EQ(receiver_.gap_count, 1);
  EXPECT_LT(receiver_.event_count, event_count_);
}

TEST_F(WebhookTest, MissingObjectIsReportedAndLaterObjectsAreDelivered) {
  receiver_.set_status(500);
  restart_nodes();
  add_load(8000, 50);
  world_.run_for(3s);
  ASSERT_EQ(bucket_.objects.size(), 3);
  bucket_.objects.erase(std::next(bucket_.objects.begin()));
  restart_nodes();
  receiver_.set_status(200);
  EXPECT_TRUE(wait_for_delivery(receiver_, 120s));
  EXPECT_EQ(receiver_.gap_count, 1);
  EXPECT_EQ(receiver_.event_count, 8000 - 2400);
}

TEST_F(WebhookTest, ObjectThatIsLostWhileItsEventsWaitIsReportedOnce) {
  receiver_.set_status(500);
  restart_nodes();
  add_load(8000, 50);
  world_.run_for(3s);
  ASSERT_EQ(bucket_.objects.size(), 3);
  bucket_.objects.erase(std::next(bucket_.objects.begin()));
  receiver_.set_status(200);
  EXPECT_TRUE(wait_for_delivery(receiver_, 120s));
  EXPECT_EQ(receiver_.gap_count, 1);
  EXPECT_EQ(receiver_.event_count, 8000 - 2400);
}

TEST_F(WebhookTest, RecoveryOfEtcdIsReported) {
  restart_nodes();
  add_events({1});
  ASSERT_TRUE(wait_for_delivery(receiver_, 1s));
  simulation_.etcd.lose_all_data();
  simulation_.start_new_incarnation();
  world_.run_for(10s);
  EXPECT_EQ(receiver_.gap_count, 1);
  add_events({2});
  EXPECT_TRUE(wait_for_delivery(receiver_, 1s));
}

TEST_F(WebhookTest, BacklogOfOneTypeReadsFewObjects) {
  types_ = {api::EVENT_MEMBER_LEFT};
  receiver_.set_status(500);
  restart_nodes();
  for (int round = 0; round < 400; ++round) {
    add_events({100 + world_.get_random().draw_index(40)}, "ana", pb::COMMAND_LEAVE);
    add_load(250, 50);
  }
  world_.run_for(2s);
  restart_nodes();
  receiver_.set_status(200);
  bucket_.request_counts.clear();
  ASSERT_TRUE(world_.run_until([&] { return receiver_.event_count == 400; }));
  EXPECT_GT(bucket_.objects.size(), 40);
  EXPECT_LE(bucket_.request_counts[simulator::Bucket::Request::Kind::kGet],
            3 * bucket_.objects.size());
}

TEST_F(WebhookTest, CursorOutlastsAnOutageOfADay) {
  nodes_.resize(1);
  restart_nodes();
  receiver_.set_status(502);
  for (int hour = 0; hour < 25; ++hour) {
    add_load(2100, 1000);
    world_.run_for(1min);
    advance_wall_clocks(59min);
    if (hour % 10 == 0) restart_nodes();
  }
  EXPECT_LE(receiver_.request_count, WebhookSender::kMinConcurrency * 27min / 1s);
  EXPECT_GT(read_metric(0, "lag_seconds"), 25 * 3600);
  receiver_.set_status(200);
  EXPECT_TRUE(wait_for_delivery(receiver_, WebhookSender::kMaxRetryDelay + 30s));
  EXPECT_EQ(receiver_.event_count, event_count_);
  EXPECT_EQ(receiver_.gap_count, 0);
}

class WebhookFaultTest : public WebhookTest, public testing::WithParamInterface<uint64_t> {
 protected:
  WebhookFaultTest() : WebhookTest(GetParam()) {}
};

TEST_P(WebhookFaultTest, RandomFaultsLoseAndReorderNoEvent) {
  Random& random = world_.get_random();
  capacity_ = 2000;
  restart_nodes();
  bucket_.faults = {.lost_reply_probability = 0.05, .delay_probability = 0.02};
  receiver_.get_delay = [&] {
    return random.draw_index(500) == 0 ? 20s : random.draw_index(50) * 1ms;
  };
  std::optional<simulator::Network::PartitionId> partition;
  for (int round = 0; round < 60; ++round) {
    add_load(25 * random.draw_index(12), round % 2 == 0 ? 30 : 600);
    world_.run_for(random.draw_index(4000) * 1ms);
    const size_t index = random.draw_index(nodes_.size());
    simulation_.etcd.set_commit_delay(random.draw_index(4) == 0 ? 300ms : 0ms);
    const uint64_t fault = random.draw_index(6);
    if (fault == 0) restart_node(index);
    if (fault == 1) key_space_.compact_history(key_space_.get_revision());
    if (fault == 2) {
      receiver_.make_response = [&random, percent = random.draw_index(101)](RoomId) {
        return http::Response{random.draw_index(100) < percent ? 500 : 200};
      };
    }
    if (fault < 3) continue;
    if (partition) simulation_.network.heal_partition(*partition);
    const std::array<simulator::Network::HostSet, 3> peers{
        {{"etcd-0", "etcd-1", "etcd-2"}, {"receiver-0"}, {"bucket"}}};
    partition = simulation_.network.add_partition({get_host(index)}, peers.at(fault - 3));
  }
  simulation_.network.heal_partition(*partition);
  receiver_.set_status(200);
  EXPECT_TRUE(wait_for_delivery(receiver_, 300s));
  EXPECT_EQ(receiver_.event_count, event_count_);
  EXPECT_EQ(receiver_.gap_count, 0);
  EXPECT_FALSE(bucket_.objects.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, WebhookFaultTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace cuckoo::coordinator
