#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "local_cluster/etcd_rejoin.h"
#include "runtime/http_client.h"
#include "tests/etcd/real_etcd.h"

namespace cuckoo::etcd {
namespace {

TEST(RealProcessEtcdTest, LeavesAFrozenMemberAndEndsItsWatches) {
  RealEtcd etcd(3);
  const Future<Error> watch = etcd.store.watch("a", 0, [](const auto&) {});
  for (const local_cluster::LocalEtcd::Member& member : etcd.cluster.get_members()) {
    member.process.send_signal(SIGSTOP);
    EXPECT_TRUE(etcd.retry_until_success([&] { return etcd.store.commit({.puts = {{"a"}}}); }));
    member.process.send_signal(SIGCONT);
  }
  EXPECT_TRUE(watch.is_ready());
}

TEST(RealProcessEtcdTest, ReportsAnUnknownOutcomeOnlyForAWriteThatWasSent) {
  RealEtcd etcd;
  local_cluster::ManagedProcess& process = etcd.cluster.get_members()[0].process;
  process.child->pause();
  EXPECT_EQ(etcd.wait_for(etcd.store.commit({.puts = {{"a"}}})).error().code,
            ErrorCode::kUnknownOutcome);
  process.kill();
  EXPECT_EQ(etcd.wait_for(etcd.store.commit({.puts = {{"a"}}})).error().code,
            ErrorCode::kUnavailable);
}

TEST(RealProcessEtcdTest, RefusesAClientWithoutACertificate) {
  RealEtcd etcd;
  const config::NodeConfig config = etcd.cluster.create_node_config();
  const auto read_version = [&](http::Client& client) {
    return etcd.wait_for(
        client.send_request(config.etcd_endpoints[0], {.target = "/version"}, 30s));
  };
  EXPECT_TRUE(read_version(*etcd.client));
  EXPECT_FALSE(read_version(**runtime::create_http_client(etcd.loop, config.etcd_ca_file)));
  EXPECT_THAT(read_version(**runtime::create_http_client(etcd.loop)).error().message,
              testing::HasSubstr("certificate verify failed"));
}

TEST(RealProcessEtcdTest, WipedMemberRejoinsUnderANewIdentityWithTheData) {
  RealEtcd etcd(3);
  ASSERT_TRUE(etcd.retry_until_success([&] { return etcd.store.commit({.puts = {{"a", "b"}}}); }));
  const auto list_voters = [&] {
    const auto reply = etcd.wait_for(etcd.gateway.call(
        "/v3/cluster/member/list", nlohmann::json::object(), Gateway::Idempotency::kIdempotent));
    std::set<std::string> ids;
    for (const nlohmann::json& member : reply->at("members")) {
      if (!member.contains("isLearner")) ids.insert(member.value("ID", ""));
    }
    return ids;
  };
  const std::set<std::string> old_voters = list_voters();
  std::vector<local_cluster::LocalEtcd::Member>& members = etcd.cluster.get_members();
  const auto mistake = local_cluster::rejoin_etcd_member(
      etcd.cluster.create_node_config(),
      {"etcd-0", "https://" + format_socket_address(members[1].peer_address), *etcd.directory});
  EXPECT_TRUE(mistake.has_error(ErrorCode::kConflict));

  members[0].process.kill();
  std::filesystem::remove_all(members[0].process.get_data_directory());
  const Status status = etcd.cluster.start_members({members.data()});
  ASSERT_TRUE(status) << status.error().message;
  members[1].process.kill();
  ASSERT_TRUE(etcd.retry_until_success([&] { return etcd.store.commit({.puts = {{"c"}}}); }));
  EXPECT_EQ(etcd.wait_for(etcd.store.get("a"))->value, "b");
  EXPECT_EQ(list_voters().size(), 3);
  EXPECT_NE(list_voters(), old_voters);
}

}  // namespace
}  // namespace cuckoo::etcd
