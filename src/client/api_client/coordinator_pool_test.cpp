#include "client/api_client/coordinator_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/api_client/control_channel.h"
#include "harness/simulator/world.h"
#include "protocol/capture.pb.h"
#include "protocol/room.pb.h"

namespace cuckoo::api_client {
namespace {

using testing::ElementsAre;

class CoordinatorPoolTest : public testing::Test, public http::Client {
 protected:
  struct ScriptedReply {
    Duration delay;
    Result<http::Response> response;
  };

  /// An origin without a scripted reply is silent.
  Future<Result<http::Response>> send_request(std::string origin, http::Request /*request*/,
                                              Duration timeout) override {
    called_origins.push_back(origin);
    ScriptedReply reply{timeout, Error{ErrorCode::kUnknownOutcome, "timed out"}};
    if (replies.contains(origin)) reply = replies[origin];
    co_await process.sleep_for(reply.delay);
    co_return reply.response;
  }
  Future<Result<http::Response>> open_stream(std::string origin, http::Request request,
                                             Duration timeout, Duration /*read_timeout*/) override {
    return send_request(origin, request, timeout);
  }

  Result<http::Response> send_command(Duration time_limit = 6s) {
    return world.wait_for(pool.send_request({"POST"}, {.requires_certain_rejection = true}),
                          time_limit);
  }

  const http::Response rejection = api::make_error_response({ErrorCode::kConflict, "not playing"});
  const Error refused_connection{ErrorCode::kUnavailable, "connection refused"};
  simulator::World world;
  simulator::Process& process = world.create_process("app");
  std::map<std::string, ScriptedReply> replies;
  std::vector<std::string> called_origins;
  CoordinatorPool pool{process, *this, {"a", "b", "c"}, "key", 0};
};

TEST_F(CoordinatorPoolTest, MovesPastASilentCoordinatorAndStaysThere) {
  replies["b"] = {1ms, http::Response()};
  EXPECT_TRUE(send_command(500ms));
  EXPECT_TRUE(send_command(5ms));
  EXPECT_THAT(called_origins, ElementsAre("a", "b", "b"));
}

TEST_F(CoordinatorPoolTest, SharedOutageCostsEightAttemptsAcrossALongList) {
  std::vector<std::string> origins;
  for (int index = 0; index < 200; ++index) {
    replies[origins.emplace_back(std::to_string(index))] = {
        1ms, api::make_error_response({ErrorCode::kUnavailable, "etcd is unavailable"})};
  }
  pool = CoordinatorPool(process, *this, origins, "key", 0);
  EXPECT_TRUE(send_command().has_error(ErrorCode::kUnavailable));
  EXPECT_THAT(called_origins, ElementsAre("0", "27", "54", "81", "108", "135", "162", "189"));
  for (const std::string& origin : origins) replies[origin].response = refused_connection;
  replies["1"].response = http::Response();
  EXPECT_TRUE(send_command());
}

TEST_F(CoordinatorPoolTest, KeepsTheDateOfTheLastResponse) {
  for (const char* origin : {"a", "b", "c"}) replies[origin] = {1ms, refused_connection};
  EXPECT_FALSE(send_command());
  EXPECT_FALSE(pool.has_received_response());
  const auto receive_date = [&](const std::string& date) {
    replies["a"].response = api::make_error_response({ErrorCode::kUnavailable, "no store"});
    replies["a"].response->headers["date"] = date;
    EXPECT_FALSE(send_command());
    EXPECT_TRUE(pool.has_received_response());
    return pool.get_server_unix_ms();
  };
  EXPECT_EQ(receive_date("Sun, 06 Nov 1994 08:49:37 GMT"), 784'111'777'000);
  EXPECT_EQ(receive_date(""), std::nullopt);
  EXPECT_EQ(receive_date("tomorrow"), std::nullopt);
}

TEST_F(CoordinatorPoolTest, ReadsTheServerTimeFromARejectionWithoutADateHeader) {
  replies["a"].response =
      api::make_error_response({ErrorCode::kUnauthenticated, "unknown token"}, 784'111'777'123);
  EXPECT_TRUE(send_command().has_error(ErrorCode::kUnauthenticated));
  EXPECT_EQ(pool.get_server_unix_ms(), 784'111'777'123);
}

TEST_F(CoordinatorPoolTest, HedgesLessOftenAfterThreeUnansweredAttempts) {
  const CoordinatorPool large_pool(process, *this, {"a", "b", "c", "d", "e"}, "key", 0);
  replies["d"] = {1ms, http::Response()};
  const auto reply = large_pool.send_request({}, {});
  world.run_for(2s);
  EXPECT_THAT(called_origins, ElementsAre("a", "b", "c"));
  EXPECT_TRUE(world.wait_for(reply, 500ms));
}

TEST_F(CoordinatorPoolTest, RejectionAfterARefusedConnectionIsCertain) {
  replies = {{"a", {1ms, refused_connection}}, {"b", {1ms, rejection}}};
  EXPECT_EQ(send_command().error().code, ErrorCode::kConflict);
  EXPECT_THAT(called_origins, ElementsAre("a", "b"));
}

TEST_F(CoordinatorPoolTest, RejectionAfterASilentCoordinatorIsUnknown) {
  replies["b"] = {1ms, rejection};
  EXPECT_EQ(send_command().error().code, ErrorCode::kUnknownOutcome);
}

TEST_F(CoordinatorPoolTest, SlowSuccessOverridesAnEarlierRejection) {
  replies = {{"a", {1s, http::Response()}}, {"b", {1ms, rejection}}};
  EXPECT_TRUE(send_command());
}

TEST_F(CoordinatorPoolTest, ShedCreationIsUnknownIfAnotherAttemptMayHaveSucceeded) {
  const http::Response shed = api::make_error_response({ErrorCode::kRateLimited, "overloaded"});
  const Error broken_connection{ErrorCode::kUnknownOutcome, "connection reset"};
  for (const auto& [first_reply, expected_code] :
       {std::pair{ScriptedReply{1ms, broken_connection}, ErrorCode::kUnknownOutcome},
        {{4s, broken_connection}, ErrorCode::kUnknownOutcome},
        {{1ms, refused_connection}, ErrorCode::kRateLimited},
        {{500ms, shed}, ErrorCode::kRateLimited}}) {
    const CoordinatorPool new_pool(process, *this, {"a", "b"}, "key", 0);
    replies = {{"a", first_reply}, {"b", {1ms, shed}}};
    const auto reply =
        world.wait_for(new_pool.send_request({"POST"}, {.rejection_delay = 980ms}), 1s);
    EXPECT_EQ(reply.error().code, expected_code);
    world.run_for(5s);
  }
}

TEST_F(CoordinatorPoolTest, TimeoutAfterASuccessIsIgnored) {
  replies["b"] = {1ms, http::Response()};
  auto reply = pool.send_request({}, {});
  world.run_for(10s);
  EXPECT_TRUE(reply.take_value());
}

TEST_F(CoordinatorPoolTest, ReadDoesNotWaitForASilentCoordinator) {
  replies["b"] = {1ms, rejection};
  EXPECT_EQ(world.wait_for(pool.send_request({}, {}), 500ms).error().code, ErrorCode::kConflict);
}

TEST_F(CoordinatorPoolTest, SuccessStatusWithAForeignBodyIsAnUnknownOutcome) {
  for (const char* body : {R"({"status": "maintenance"})", "{}", "<html></html>"}) {
    SCOPED_TRACE(body);
    for (const char* origin : {"a", "b", "c"})
      replies[origin] = {1ms, http::Response{.body = body}};
    EXPECT_TRUE(world.wait_for(pool.call_api<pb::UploadResponse>({}))
                    .has_error(ErrorCode::kUnknownOutcome));
    EXPECT_TRUE(
        world.wait_for(pool.call_api<pb::RoomEvent>({})).has_error(ErrorCode::kUnknownOutcome));
    EXPECT_TRUE(
        world.wait_for(pool.call_api<pb::JoinGrant>({})).has_error(ErrorCode::kUnknownOutcome));
  }
}

TEST_F(CoordinatorPoolTest, MovesPastAnOriginThatAnswersWithAForeignBody) {
  pb::RoomEvent event;
  event.set_sequence(7);
  replies = {{"a", {1ms, http::Response{.body = "{}"}}},
             {"b", {1ms, api::make_json_response(event)}}};
  EXPECT_EQ(world.wait_for(pool.call_api<pb::RoomEvent>({}))->sequence(), 7);
}

TEST_F(CoordinatorPoolTest, RetryLeavesACoordinatorWhoseRefusalCanBeItsOwn) {
  for (const ErrorCode code :
       {ErrorCode::kNotFound, ErrorCode::kUnauthenticated, ErrorCode::kInternal}) {
    const CoordinatorPool new_pool(process, *this, {"a", "b"}, "key", 0);
    replies = {{"a", {1ms, api::make_error_response({code, "refused"})}},
               {"b", {1ms, http::Response()}}};
    EXPECT_TRUE(
        world.wait_for(new_pool.send_request({}, {.retries_conflict = true})).has_error(code));
    EXPECT_TRUE(world.wait_for(new_pool.send_request({}, {.retries_conflict = true})));
  }
}

TEST_F(CoordinatorPoolTest, OneCoordinatorAloneDoesNotRejectATicket) {
  const ScriptedReply expired{1ms, api::make_error_response({ErrorCode::kUnauthenticated, "old"})};
  const ScriptedReply busy{1ms, api::make_error_response({ErrorCode::kUnavailable, "no etcd"})};
  const ScriptedReply silent{4s, Error{ErrorCode::kUnknownOutcome, "timed out"}};
  const std::vector<std::string> origins{"a", "b", "c"};
  for (const auto& [other_reply, expected_code] :
       {std::pair{ScriptedReply{1ms, rejection}, ErrorCode::kConflict},
        {busy, ErrorCode::kUnavailable},
        {expired, ErrorCode::kUnauthenticated},
        {{1ms, http::Response{.status = 502}}, ErrorCode::kUnauthenticated},
        {{1ms, refused_connection}, ErrorCode::kUnauthenticated},
        {silent, ErrorCode::kUnauthenticated}}) {
    for (const std::string& rejecting_origin : origins) {
      for (const std::string& origin : origins)
        replies[origin] = origin == rejecting_origin ? expired : other_reply;
      const auto create_channel = [&] {
        return create_control_channel(process, *this, origins, "ticket");
      };
      EXPECT_EQ(world.wait_for(create_channel()->join_room({}), 6s).error().code, expected_code);
    }
  }
}

TEST_F(CoordinatorPoolTest, ARetryBesideADeadCoordinatorReportsAnExpiredTicket) {
  for (const char* origin : {"a", "b"}) {
    const ScriptedReply dead{1ms, http::Response{.status = 502}};
    replies = {{"a", dead}, {"b", dead}};
    replies[origin].response = api::make_error_response({ErrorCode::kUnauthenticated, "old"});
    const auto channel = create_control_channel(process, *this, {"a", "b"}, "ticket");
    EXPECT_FALSE(world.wait_for(channel->send_command({})));
    EXPECT_TRUE(world.wait_for(channel->send_command({})).has_error(ErrorCode::kUnauthenticated));
  }
}

TEST_F(CoordinatorPoolTest, ErrorNamesTheUnreachableOrigin) {
  for (const char* origin : {"a", "b", "c"}) replies[origin] = {1ms, refused_connection};
  const Error error = send_command(10ms).error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_EQ(error.message, "a: connection refused");
}

}  // namespace
}  // namespace cuckoo::api_client
