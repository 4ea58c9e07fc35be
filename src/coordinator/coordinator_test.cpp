#include <fstream>

#include "coordinator/downloads/render_cache.h"
#include "coordinator/http/authenticator.h"
#include "coordinator/http/byte_range.h"
#include "coordinator/test_cluster.h"

namespace cuckoo::coordinator {
namespace {

using testing::HasSubstr;

class CoordinatorTest : public ClusterTest {
 protected:
  CoordinatorTest() { start_mixers({800}); }

  int send_member_command(const std::string& ticket) {
    return call_api("POST", "/v1/member/commands", R"({"kind": "pause"})",
                    {{"authorization", "Bearer " + ticket}})
        .status;
  }
};

TEST_F(CoordinatorTest, EachCredentialOpensOnlyItsOwnRoutes) {
  const RoomId room_id = create_room().room_id();
  const std::string ticket = create_ticket(room_id, "ana");
  const auto get_status = [&](const std::string& authorization) {
    return call_api("GET", "/v1/status", "", {{"authorization", authorization}}).status;
  };
  EXPECT_EQ(get_status("bearer old-key"), 200);
  EXPECT_EQ(get_status(""), 401);
  EXPECT_EQ(get_status("Bearer "), 401);
  EXPECT_EQ(get_status("Bearer " + ticket), 401);
  EXPECT_EQ(send_member_command(kTestApiKey), 401);
  ASSERT_EQ(send_member_command(ticket), 200);
  const pb::RoomCommandRequest& received = mixers["mixer-0"]->received_commands.at(0);
  EXPECT_EQ(received.room_id(), room_id);
  EXPECT_EQ(received.issuer().user_id(), "ana");
  coordinators[origins[0]]->node.process.jump_wall_clock(13h);
  EXPECT_EQ(call_api("POST", "/v1/member/join", "", {{"authorization", "Bearer " + ticket}}).status,
            401);
  EXPECT_EQ(send_member_command(ticket), 200);
}

pb::LinkClaims make_link_claims(TakeId take_id, int64_t expires_unix_ms) {
  pb::LinkClaims claims;
  claims.set_room_id(take_id.room_id);
  claims.set_take_number(take_id.number);
  claims.set_expires_unix_ms(expires_unix_ms);
  return claims;
}

TEST_F(CoordinatorTest, LinkOpensOneTakeUntilItExpires) {
  const Authenticator authenticator(app, {.cluster_secret = {1}});
  const std::string token =
      authenticator.issue_link(make_link_claims({5, 6}, to_unix_ms(app.get_wall_time() + 1h)));
  EXPECT_TRUE(authenticator.verify_link(token, {5, 6}));
  EXPECT_TRUE(authenticator.verify_link(token, {5, 7}).has_error(ErrorCode::kPermissionDenied));
  EXPECT_FALSE(Authenticator(app, {.cluster_secret = {2}}).verify_link(token, {5, 6}));
  EXPECT_EQ(send_member_command(token), 401);
  app.jump_wall_clock(1h);
  EXPECT_TRUE(authenticator.verify_link(token, {5, 6}).has_error(ErrorCode::kUnauthenticated));
}

TEST_F(CoordinatorTest, CredentialsOfThePreviousSecretStayValid) {
  const Authenticator rotated(app, {.cluster_secret = {2}, .accepted_secrets = {{1}, {3}}});
  const std::string ticket = create_ticket(create_room().room_id(), "ana");
  EXPECT_TRUE(rotated.verify_ticket({{"authorization", "Bearer " + ticket}}));
  const Authenticator previous(app, {.cluster_secret = {1}});
  EXPECT_TRUE(
      rotated.verify_link(previous.issue_link(make_link_claims({5, 6}, INT64_MAX)), {5, 6}));
}

TEST_F(CoordinatorTest, FloodingMemberDoesNotRateLimitOthers) {
  const RoomId room_id = create_room().room_id();
  const std::string ticket = create_ticket(room_id, "ana");
  int applied_count = 0;
  for (int index = 0; index < 200; ++index) applied_count += send_member_command(ticket) == 200;
  EXPECT_NEAR(applied_count, 21, 1);
  EXPECT_EQ(send_member_command(create_ticket(room_id, "ben")), 200);
  world.run_for(1s);
  EXPECT_EQ(send_member_command(ticket), 200);
}

TEST_F(CoordinatorTest, IdempotencyKeyAppliesACommandOnce) {
  const std::string target = "/v1/rooms/" + format_room_id(create_room().room_id()) + "/commands";
  const auto send_pause = [&](const std::string& key) {
    return call_api("POST", target, R"({"kind": "pause"})", {{"idempotency-key", key}}).body;
  };
  const std::string expected_body = send_pause("a");
  EXPECT_THAT(send_pause("b"), HasSubstr(R"("sequence":2)"));
  EXPECT_EQ(send_pause("a"), expected_body);
}

TEST_F(CoordinatorTest, BadRequestsNameTheCause) {
  const std::string room_path = "/v1/rooms/" + format_room_id(create_room().room_id());
  const std::vector<std::array<std::string, 4>> cases = {
      {"POST", "/v1/rooms", R"({"seats": 2})", R"(unknown field "seats")"},
      {"POST", "/v1/rooms", R"({"seat_count": 9})", "from 2 to 8, not 9"},
      {"POST", "/v1/rooms", std::string(20'000, ' '), "16384 bytes"},
      {"POST", room_path + "/tickets", "{}", "user_id must have 1 to 128 bytes"},
      {"POST", room_path + "/commands", "{}", "kind is required"},
      {"POST", room_path + "/commands", R"({"kind": "place"})", "only by mixers"},
      {"GET", "/v1/rooms?limit=0", "", "limit must be"},
      {"GET", "/v1/rooms?page_token=x", "", "page_token"},
      {"GET", "/v1/rooms?size=5", "", "unknown query parameter size"},
      {"GET", "/v1/rooms/xyz", "", "room id"},
      {"GET", "/v1/users/%ff/takes", "", "UTF-8"},
      {"PUT", "/v1/rooms", "", "POST, GET"},
  };
  for (const auto& [method, target, body, expected_text] : cases) {
    const Error error = api::parse_error_response(call_api(method, target, body));
    EXPECT_EQ(error.code, ErrorCode::kInvalidArgument) << target;
    EXPECT_THAT(error.message, HasSubstr(expected_text));
  }
}

TEST_F(CoordinatorTest, PagesListEveryRoomOnce) {
  std::set<RoomId> expected_ids;
  while (expected_ids.size() < 25) expected_ids.insert(create_room().room_id());
  world.run_for(200ms);
  std::vector<RoomId> listed_ids;
  std::string page_token;
  for (int page_index = 0; page_index < 3; ++page_index) {
    api::RoomPage page;
    ASSERT_TRUE(api::parse_json(call_api("GET", "/v1/rooms?limit=10&page_token=" + page_token).body,
                                api::UnknownFields::kReject, page));
    for (const api::Room& room : page.rooms()) listed_ids.push_back(room.room_id());
    page_token = page.next_page_token();
  }
  EXPECT_EQ(page_token, "");
  EXPECT_THAT(listed_ids, testing::ElementsAreArray(expected_ids));
}

TEST_F(CoordinatorTest, DrainIsCompleteOnceTheMixerHasNoRoom) {
  create_room();
  EXPECT_EQ(world.wait_for(client.drain_node("mixer-0"))->state(), api::NODE_STATE_DRAINING);
  mixers["mixer-0"]->room_seats.clear();
  EXPECT_EQ(world.wait_for(client.drain_node("mixer-0"))->state(), api::NODE_STATE_DRAINED);
}

TEST_F(CoordinatorTest, StatusLeavesOutTheCapacityOfASilentMixer) {
  start_mixers({100});
  EXPECT_EQ(world.wait_for(client.get_status())->seat_capacity(), 900);
  mixers["mixer-1"]->node.process.kill();
  world.run_for(2s);
  const Result<api::ClusterStatus> status = world.wait_for(client.get_status());
  EXPECT_EQ(status->seat_capacity(), 800);
  EXPECT_EQ(status->nodes(4).state(), api::NODE_STATE_UNREACHABLE);
}

TEST_F(CoordinatorTest, OpenApiFileListsExactlyTheServedRoutes) {
  std::ifstream specification("docs/openapi.yaml");
  std::set<std::string> documented_routes;
  const std::map<std::string, std::string> methods = {
      {"    get:", "GET"}, {"    post:", "POST"}, {"    put:", "PUT"}, {"    delete:", "DELETE"}};
  for (std::string line, path; std::getline(specification, line) && line != "webhooks:";) {
    if (line.starts_with("  /")) path = line.substr(1, line.size() - 2);
    if (methods.contains(line)) documented_routes.insert(methods.at(line) + path);
  }
  Metrics metrics;
  coordinators[origins[0]]->service->collect_metrics(metrics);
  // app/node/browser_api.cpp answers this route before the router.
  std::set<std::string> served_routes = {"GET /v1/webtransport-certificates"};
  for (const Metric& metric : metrics) {
    if (metric.labels.contains("route")) served_routes.insert(metric.labels.at("route"));
  }
  EXPECT_THAT(served_routes, testing::Contains("POST /v1/rooms"));
  EXPECT_EQ(served_routes, documented_routes);
}

TEST(RenderCacheTest, SharesOneRenderingAndDropsItWhenIdle) {
  simulator::World world;
  RenderCache<int> cache(world.create_process("coordinator"), [](int) { return 1; });
  const Promise<Result<int>> rendering;
  const auto is_abandoned = [] { return false; };
  auto first =
      cache.get_or_render("key", is_abandoned, [&](const auto&) { return rendering.get_future(); });
  const auto render_again = [](const auto&) { return make_ready_future<Result<int>>(2); };
  auto second = cache.get_or_render("key", is_abandoned, render_again);
  rendering.resolve(1);
  EXPECT_EQ(*first.take_value(), 1);
  EXPECT_EQ(*second.take_value(), 1);
  world.run_for(50s);
  EXPECT_EQ(*cache.get_or_render("key", is_abandoned, render_again).take_value(), 1);
  world.run_for(80s);
  EXPECT_EQ(*cache.get_or_render("key", is_abandoned, render_again).take_value(), 2);
}

TEST(ByteRangeTest, FollowsRfc9110) {
  EXPECT_EQ(parse_byte_range("bytes=0-", 100), (ByteRange{0, 100}));
  EXPECT_EQ(parse_byte_range("bytes=10-19", 100), (ByteRange{10, 20}));
  EXPECT_EQ(parse_byte_range("bytes=90-18446744073709551615", 100), (ByteRange{90, 100}));
  EXPECT_EQ(parse_byte_range("bytes=-30", 100), (ByteRange{70, 100}));
  EXPECT_EQ(parse_byte_range("bytes=-300", 100), (ByteRange{0, 100}));
  EXPECT_EQ(parse_byte_range("bytes=100-", 100), (ByteRange{100, 100}));
  for (const char* ignored : {"", "bytes=-", "bytes=5-4", "bytes=0-1,5-6", "items=0-1"}) {
    EXPECT_FALSE(parse_byte_range(ignored, 100)) << ignored;
  }
}

}  // namespace
}  // namespace cuckoo::coordinator
