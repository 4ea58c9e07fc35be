#include <fmt/core.h>

#include "coordinator/http/authenticator.h"
#include "coordinator/test_cluster.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::coordinator {
namespace {

using testing::HasSubstr;
using testing::Not;

/// Two coordinators in front of three simulated stores. Links are used on the second, which has a
/// CDN, and the API key on the first.
class SharingTest : public testing::Test {
 protected:
  SharingTest() {
    cluster.append_range(take_id, 0, 100);
    cluster.wait_until_saved();
    pb::TakeDescription description = store::make_description(take_id, 100);
    description.mutable_participants(0)->set_name("<b>\"Ana\"");
    description.mutable_participants(1)->set_name("user-2");
    cluster.wait_for(cluster.start_seal(description));
    std::ignore = cluster.wait_for(
        backend.node.key_value_store.commit({.deletes = {cluster::get_room_key(take_id.room_id)}}));
    cluster.run_for(1s);
  }

  http::Response call_api(const std::string& method, const std::string& target,
                          const std::string& body = "") {
    return cluster.wait_for(backend.service->handle_request(
        {method, target, {{"authorization", "Bearer " + kTestApiKey}}, body}));
  }

  Future<http::Response> start_link_request(const std::string& suffix, const std::string& token) {
    return edge->handle_request({.target = fmt::format("{}{}{}token={}", take_path, suffix,
                                                       suffix.ends_with('&') ? "" : "?", token)});
  }

  http::Response read_with_link(const std::string& token, const std::string& suffix = "") {
    return cluster.wait_for(start_link_request(suffix, token));
  }

  Future<http::Response> start_save(Coordinator& coordinator, const std::string& token,
                                    const std::string& mix, http::Headers headers = {}) {
    return coordinator.handle_request(
        {"PUT", take_path + "/saved-mix?token=" + token, headers, mix});
  }

  template <typename Body>
  static Body parse_response(const http::Response& response) {
    Body body;
    EXPECT_TRUE(api::parse_json(response.body, api::UnknownFields::kReject, body)) << response.body;
    return body;
  }

  api::Link create_link(const std::string& body = "") {
    return parse_response<api::Link>(call_api("POST", take_path + "/links", body));
  }

  int revoke_link(const std::string& token) {
    return call_api("POST", take_path + "/revocations", R"({"token":")" + token + "\"}").status;
  }

  store::StoreCluster cluster;
  const TakeId take_id{0xa1, 1};
  const std::string take_path = "/v1/takes/" + format_take_id(take_id);
  TestCoordinator backend{cluster.simulation, "coordinator-0"};
  TestNode edge_node{cluster.simulation, "coordinator-1", pb::NODE_ROLE_COORDINATOR};
  std::unique_ptr<Coordinator> edge = create_coordinator(
      edge_node.node.get_environment(), edge_node.directory,
      {.cluster_secret = {1}, .public_url = "https://example.com/stage/", .cdn_max_age = 1h});

  void TearDown() override { edge_node.node.process.kill(); }
};

TEST_F(SharingTest, RevokesOneLinkOrAllOnEveryCoordinator) {
  const api::Link first = create_link(R"({"user_id":"user-1"})");
  const api::Link second = create_link(R"({"is_permanent":true})");
  ASSERT_EQ(read_with_link(first.token()).status, 200);
  ASSERT_EQ(revoke_link(first.token()), 200);
  EXPECT_THAT(read_with_link(first.token()).body, HasSubstr("revoked"));
  EXPECT_EQ(read_with_link(first.token(), "/stems/1?revision=1&").status, 403);
  EXPECT_EQ(read_with_link(first.token(), "/stems/1?revision=9&").status, 403);
  EXPECT_EQ(read_with_link(second.token(), "/stems/1?revision=9&").status, 404);
  EXPECT_EQ(read_with_link(first.participant_token()).status, 403);
  edge_node.node.process.jump_wall_clock(10'000 * 24h);
  EXPECT_EQ(read_with_link(second.token()).status, 200);

  EXPECT_EQ(call_api("POST", take_path + "/revocations").status, 400);
  EXPECT_EQ(revoke_link("x"), 400);
  ASSERT_EQ(call_api("POST", take_path + "/revocations", R"({"revokes_all":true})").status, 200);
  EXPECT_EQ(read_with_link(second.token()).status, 403);
  EXPECT_EQ(read_with_link(create_link(R"({"is_permanent":true})").token()).status, 200);
}

TEST_F(SharingTest, WritesThatAnOlderCoordinatorWouldBreakWaitUntilItHasStopped) {
  const api::Link link = create_link(R"({"user_id":"user-1"})");
  const api::Link other_link = create_link();
  const auto save_mix = [&] {
    return cluster.wait_for(start_save(*edge, link.participant_token(), "{}"));
  };
  const auto revoke_all_links = [&] {
    return call_api("POST", take_path + "/revocations", R"({"revokes_all":true})");
  };
  ASSERT_TRUE(cluster.wait_for(register_older_coordinator(backend.node.key_value_store)));
  cluster.run_for(1s);
  EXPECT_EQ(save_mix().status, 503);
  const http::Response refusal = revoke_all_links();
  EXPECT_EQ(refusal.status, 503);
  EXPECT_THAT(refusal.body, HasSubstr(kOlderCoordinatorId));
  EXPECT_EQ(read_with_link(link.token()).status, 200);
  EXPECT_EQ(read_with_link(create_link().token()).status, 200);
  EXPECT_EQ(revoke_link(other_link.token()), 200);

  cluster.run_for(10s);
  EXPECT_EQ(save_mix().status, 200);
  EXPECT_EQ(revoke_all_links().status, 200);
  EXPECT_EQ(read_with_link(link.token()).status, 403);
}

TEST_F(SharingTest, ALinkOfAnEarlierReleaseWorksUntilItIsRevoked) {
  // room_id 0xa1, take_number 1, and expires_unix_ms 2^49 plus `low_bits`.
  const auto make_token = [](char low_bits) {
    const std::string claims = std::string("\x09\xa1\0\0\0\0\0\0\0\x10\x01\x18", 12) + low_bits +
                               "\x80\x80\x80\x80\x80\x80\x01";
    return protocol::sign_token({1}, "cuckoo link 1", claims);
  };
  EXPECT_EQ(read_with_link(make_token('\x80')).status, 200);
  ASSERT_EQ(revoke_link(make_token('\x80')), 200);
  EXPECT_EQ(read_with_link(make_token('\x80')).status, 403);
  EXPECT_EQ(read_with_link(make_token('\x81')).status, 200);
  ASSERT_EQ(call_api("POST", take_path + "/revocations", R"({"revokes_all":true})").status, 200);
  EXPECT_EQ(read_with_link(make_token('\x81')).status, 403);
}

TEST_F(SharingTest, AFormerSecretKeepsOnlyItsLinksValid) {
  const Scheduler& scheduler = edge_node.node.get_environment().scheduler;
  const std::string token = create_link(R"({"is_permanent":true})").token();
  EXPECT_FALSE(Authenticator(scheduler, {.cluster_secret = {2}}).verify_link(token, take_id));
  const Authenticator rotated(scheduler, {.cluster_secret = {2}, .former_link_secrets = {{1}}});
  EXPECT_TRUE(rotated.verify_link(token, take_id));

  const Authenticator former(scheduler, {.cluster_secret = {1}});
  const http::Headers headers = {
      {"authorization", "Bearer " + former.issue_upload_token({}, 1, {})}};
  EXPECT_TRUE(former.verify_upload_token(headers));
  EXPECT_FALSE(rotated.verify_upload_token(headers));
}

TEST_F(SharingTest, ALinkThatIsLimitedToTheMixOpensNoStem) {
  const std::string token = create_link(R"({"is_limited_to_mix":true})").token();
  for (const char* suffix : {"/stems/1", "/mix", "/peaks"})
    EXPECT_THAT(read_with_link(token, suffix).body, HasSubstr("limited to the mix")) << suffix;
  for (const char* suffix : {"", "/link", "/song", "/saved-mix"})
    EXPECT_EQ(read_with_link(token, suffix).status, 200) << suffix;
}

TEST_F(SharingTest, ALinkIgnoresUnknownParametersThatAreMalformedOrRepeated) {
  const std::string token = create_link().token();
  for (const char* suffix : {"&gclid=a&gclid=b", "&title=caf%E9", "&discount=100%", "&%=1"})
    EXPECT_EQ(read_with_link(token + suffix).status, 200) << suffix;
  EXPECT_EQ(read_with_link(token + "&revision=1&revision=1").status, 400);
}

TEST_F(SharingTest, ARequestNeverJoinsAReadThatBeganBeforeIt) {
  const std::string token = create_link().token();
  ASSERT_EQ(read_with_link(token).status, 200);
  // The stores answer this read, but the coordinator gets the answers only after the revocation.
  Future<http::Response> earlier = start_link_request("", token);
  cluster.run_for(1us);
  edge_node.node.process.pause();
  ASSERT_EQ(revoke_link(token), 200);
  Future<http::Response> later = start_link_request("", token);
  edge_node.node.process.resume();
  EXPECT_EQ(cluster.wait_for(earlier).status, 200);
  EXPECT_EQ(cluster.wait_for(later).status, 403);
}

TEST_F(SharingTest, AFinishedTakeIsServedWithoutEtcd) {
  const std::string token = create_link().token();
  ASSERT_EQ(read_with_link(token).status, 200);
  cluster.simulation.etcd.kill_all_members();
  const Time start_time = cluster.simulation.world.get_true_time();
  EXPECT_EQ(read_with_link(token).status, 200);
  EXPECT_LT(cluster.simulation.world.get_true_time() - start_time, 10ms);
}

TEST_F(SharingTest, OneOfTwoConcurrentEditsSucceeds) {
  const api::Link link = create_link(R"({"user_id":"user-2"})");
  const std::string& token = link.participant_token();
  EXPECT_EQ(cluster.wait_for(start_save(*edge, link.token(), "{}")).status, 403);
  EXPECT_EQ(cluster.wait_for(start_save(*edge, token, R"({"fade_in_ms":99999})")).status, 400);
  const http::Headers condition = {
      {"if-match", read_with_link(token, "/saved-mix").headers["etag"]}};
  const std::array<std::string, 2> mixes = {R"({"fade_in_ms":1})", R"({"fade_in_ms":2})"};
  std::array saves = {start_save(*edge, token, mixes[0], condition),
                      start_save(*backend.service, token, mixes[1], condition)};
  const std::array statuses = {cluster.wait_for(saves[0]).status,
                               cluster.wait_for(saves[1]).status};
  ASSERT_THAT(statuses, testing::UnorderedElementsAre(200, 412));
  const size_t winner_index = statuses[0] == 200 ? 0 : 1;
  EXPECT_EQ(parse_response<api::SavedMix>(read_with_link(token, "/saved-mix")).mix().fade_in_ms(),
            winner_index + 1);
  EXPECT_EQ(cluster.wait_for(start_save(*edge, token, mixes[winner_index], condition)).status, 200)
      << "a retry must succeed";
}

TEST_F(SharingTest, ASaveThatStallsAcrossItsRevocationDoesNotReplaceALaterMix) {
  simulator::Process& process = edge_node.node.process;
  for (Duration delay = 0s;; delay += 200us) {
    const std::string token = create_link(R"({"user_id":"user-2"})").participant_token();
    Future<http::Response> save = start_save(*edge, token, R"({"fade_in_ms":1})");
    cluster.run_for(delay);
    if (save.is_ready()) break;
    process.pause();
    ASSERT_EQ(call_api("POST", take_path + "/revocations", R"({"revokes_all":true})").status, 200);
    ASSERT_EQ(call_api("PUT", take_path + "/saved-mix", "{}").status, 200);
    process.resume();
    EXPECT_THAT(cluster.wait_for(std::move(save)).status, testing::AnyOf(200, 403));
    cluster.run_for(1s);
    const http::Response saved = call_api("GET", take_path + "/saved-mix");
    ASSERT_FALSE(parse_response<api::SavedMix>(saved).mix().has_fade_in_ms());
  }
}

TEST_F(SharingTest, AnErasedSingerLeavesTheMixAndCannotSaveIt) {
  const std::string token = create_link(R"({"user_id":"user-2"})").participant_token();
  const std::string mix = R"({"singers":[{"member_id":1,"pan":1},{"member_id":2,"pan":-1}]})";
  ASSERT_EQ(cluster.wait_for(start_save(*edge, token, mix)).status, 200);
  ASSERT_TRUE(cluster.wait_for(cluster.get_client().erase_user("user-2")));
  const auto saved = parse_response<api::SavedMix>(read_with_link(token, "/saved-mix"));
  ASSERT_EQ(saved.mix().singers_size(), 1);
  EXPECT_EQ(saved.mix().singers(0).member_id(), 1);
  EXPECT_EQ(cluster.wait_for(start_save(*edge, token, "{}")).status, 403);
  EXPECT_EQ(call_api("POST", take_path + "/links", R"({"user_id":"user-2"})").status, 400);
  ASSERT_EQ(call_api("DELETE", take_path).status, 200);
  EXPECT_EQ(read_with_link(token, "/saved-mix").status, 404);
}

TEST_F(SharingTest, OnlyALinksRevisionIsCacheableAndOnlyIfThatIsConfigured) {
  const std::string token = create_link().token();
  const auto get_cache_control = [](http::Response response) {
    return response.headers["cache-control"];
  };
  EXPECT_EQ(get_cache_control(read_with_link(token, "?revision=1&")), "public, max-age=3600");
  EXPECT_EQ(get_cache_control(
                read_with_link(create_link(R"({"expires_in_s":9})").token(), "?revision=1&")),
            "public, max-age=9");
  EXPECT_EQ(get_cache_control(read_with_link(token)), "no-store");
  EXPECT_EQ(get_cache_control(read_with_link(token, "?revision=2&")), "no-store");
  EXPECT_EQ(get_cache_control(read_with_link(token, "/link?revision=1&")), "no-store");
  EXPECT_EQ(get_cache_control(call_api("GET", take_path + "?revision=1&token=" + token)),
            "no-store");
}

TEST_F(SharingTest, ThePageHasEscapedPreviewTagsUntilItsLinkIsRevoked) {
  const api::Link link = create_link();
  const auto fetch_page = [&] {
    const std::string target =
        link.share_path() + "?fbclid=a&utm_source=%&utm_source=b&gclid=a&gclid=%E9";
    return cluster.wait_for(edge->handle_request({.target = target})).body;
  };
  EXPECT_THAT(fetch_page(), HasSubstr(R"(content="Sung by &#60;b&#62;&#34;Ana&#34;, Singer 2")"));
  EXPECT_THAT(fetch_page(),
              HasSubstr(R"("og:audio" content="https://example.com/stage/v1/takes/)"));
  ASSERT_EQ(revoke_link(link.token()), 200);
  EXPECT_THAT(fetch_page(), AllOf(HasSubstr("<audio"), Not(HasSubstr("Ana"))));
}

}  // namespace
}  // namespace cuckoo::coordinator
