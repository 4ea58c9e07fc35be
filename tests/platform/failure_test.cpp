#include <gmock/gmock.h>

#include <csignal>
#include <deque>
#include <thread>

#include "app/config/etcd_connection.h"
#include "app/local_cluster/cluster_administration.h"
#include "app/local_cluster/etcd_rejoin.h"
#include "cluster/keys.h"
#include "cluster/node_directory.h"
#include "harness/simulator/simulation.h"
#include "platform/server/tls_transport.h"
#include "platform/tcp.h"
#include "tests/platform/real_etcd.h"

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

TEST(RealProcessEtcdTest, ConcurrentCallsLargerThanTheFlowControlWindowComplete) {
  RealEtcd etcd;
  const std::string value(200'000, 'v');
  ASSERT_TRUE(
      etcd.retry_until_success([&] { return etcd.store.commit({.puts = {{"a", value}}}); }));
  std::vector<Future<Result<cluster::KeyValue>>> reads;
  while (reads.size() < 50) reads.push_back(etcd.store.get("a"));
  for (const auto& read : reads) EXPECT_TRUE(etcd.wait_for(read)->value == value);
}

TEST(RealProcessEtcdTest, CommitsThatWaitForARequestShareTheNext) {
  RealEtcd etcd;
  const auto first = etcd.store.commit({.puts = {{"a"}}});
  const auto second = etcd.store.commit({.puts = {{"b"}}});
  const cluster::Revision revision = *etcd.wait_for(etcd.store.commit({.puts = {{"c"}}}));
  EXPECT_NE(*etcd.wait_for(first), revision);
  EXPECT_EQ(*etcd.wait_for(second), revision);
}

TEST(RealProcessEtcdTest, TransactionsWithSeveralKeysOrALeaseShareARequest) {
  RealEtcd etcd;
  const cluster::LeaseId lease_id = *etcd.wait_for(etcd.store.grant_lease(60s));
  etcd.store.commit({.puts = {{"first"}}});
  const auto leased = etcd.store.commit({{{"a", 0}, {"b", 0}}, {{"a", "", lease_id}, {"b"}}});
  const cluster::Revision revision = *etcd.wait_for(etcd.store.commit({.puts = {{"c"}, {"d"}}}));
  EXPECT_EQ(*etcd.wait_for(leased), revision);
}

TEST(RealProcessEtcdTest, ClientMovesToTheLeaderAndEndsItsWatches) {
  RealEtcd etcd(3);
  const std::vector<std::string> endpoints = etcd.cluster.create_node_config().etcd_endpoints;
  cluster::MemberSelector& selector = etcd.client.get_selector();
  const auto uses_leader = [&] {
    const auto status =
        etcd.wait_for(etcd.client.get_member_status(endpoints[selector.get_member_index()]));
    return status && status->leader_id() == status->header().member_id();
  };
  while (uses_leader()) selector.select_member((selector.get_member_index() + 1) % 3);
  const auto watch = etcd.store.watch("a", 0, [](const auto&) {});
  etcd.client.follow_leader();
  EXPECT_EQ(etcd.wait_for(watch).code, ErrorCode::kUnavailable);
  EXPECT_TRUE(uses_leader());
  EXPECT_TRUE(etcd.wait_for(etcd.store.commit({.puts = {{"a"}}})));
}

TEST(RealProcessEtcdTest, NodeOfALargeClusterSendsTenRequestsASecond) {
  RealEtcd etcd;
  etcd.client.get_selector().set_node_counter([] { return 1000; });
  const Time start_time = etcd.loop.now();
  std::vector<Future<Result<cluster::Revision>>> commits;
  while (commits.size() < 50) {
    commits.push_back(etcd.store.commit({.puts = {{std::to_string(commits.size())}}}));
    etcd.wait_for(etcd.loop.sleep_for(20ms));
  }
  std::set<cluster::Revision> revisions;
  for (const auto& commit : commits) revisions.insert(*etcd.wait_for(commit));
  EXPECT_LE(std::ssize(revisions), 2 + (etcd.loop.now() - start_time) / 100ms);
  EXPECT_GE(revisions.size(), 8);
}

TEST(RealProcessEtcdTest, LeaseRenewalFailsWhileTheMemberIsFrozenAndThenResumes) {
  RealEtcd etcd;
  const cluster::LeaseId lease_id = *etcd.wait_for(etcd.store.grant_lease(100s));
  const auto renew_lease = [&] { return etcd.store.renew_lease(lease_id); };
  EXPECT_TRUE(etcd.wait_for(renew_lease()));
  const local_cluster::ManagedProcess& process = etcd.cluster.get_members()[0].process;
  process.child->pause();
  EXPECT_TRUE(etcd.wait_for(renew_lease()).has_error(ErrorCode::kUnavailable));
  process.send_signal(SIGCONT);
  EXPECT_TRUE(etcd.retry_until_success(renew_lease));
}

TEST(RealProcessEtcdTest, StallKeepsTheConnection) {
  RealEtcd etcd;
  const auto write_key = [&] { return etcd.store.commit({.puts = {{"a"}}}); };
  ASSERT_TRUE(etcd.retry_until_success(write_key));
  const uint64_t connection_number = etcd.client.get_last_connection_number();
  const local_cluster::ManagedProcess& process = etcd.cluster.get_members()[0].process;
  process.child->pause();
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(etcd.wait_for(write_key()));
  process.send_signal(SIGCONT);
  EXPECT_TRUE(etcd.retry_until_success(write_key));
  EXPECT_EQ(etcd.client.get_last_connection_number(), connection_number);
}

TEST(RealProcessEtcdTest, NodesStayListedAndReadsCurrentAcrossAPauseOfTheLeader) {
  RealEtcd etcd(3);
  SecureRandom random;
  platform::TlsTransport transport(etcd.loop, platform::create_tcp_connector(etcd.loop), {{1}});
  ASSERT_TRUE(local_cluster::initialize_cluster(etcd.cluster.create_node_config()));
  cluster::EtcdGuard guard(etcd.loop, random, etcd.store, etcd.client);
  std::deque<cluster::NodeDirectory> directories;
  while (directories.size() < 9) {
    pb::NodeRecord record;
    record.set_id(std::to_string(directories.size()));
    directories.emplace_back(Environment{etcd.loop, random, transport, guard, guard}, record);
  }
  const auto count_listed_nodes = [&] { return directories.front().get_nodes().size(); };
  while (count_listed_nodes() < directories.size()) etcd.wait_for(etcd.loop.sleep_for(50ms));

  const std::vector<std::string> endpoints = etcd.cluster.create_node_config().etcd_endpoints;
  const auto leader = std::ranges::find_if(endpoints, [&](const std::string& endpoint) {
    const auto status = etcd.wait_for(etcd.client.get_member_status(endpoint));
    return status && status->leader_id() == status->header().member_id();
  });
  ASSERT_NE(leader, endpoints.end());
  const auto& process = etcd.cluster.get_members().at(leader - endpoints.begin()).process;
  const auto check_nodes_and_reads = [&](Duration duration) {
    for (const Time end_time = etcd.loop.now() + duration; etcd.loop.now() < end_time;) {
      const auto revision = etcd.wait_for(etcd.store.commit({.puts = {{"a"}}}));
      const auto entry = etcd.wait_for(etcd.store.get("a"));
      EXPECT_TRUE(!revision || !entry || entry->revision >= *revision);
      ASSERT_EQ(count_listed_nodes(), directories.size());
      etcd.wait_for(etcd.loop.sleep_for(10ms));
    }
  };
  process.send_signal(SIGSTOP);
  check_nodes_and_reads(8s);
  process.send_signal(SIGCONT);
  check_nodes_and_reads(2s);
  // The resumed leader revokes leases only if it wins a race, so the test does it too.
  etcd.revoke_all_leases();
  check_nodes_and_reads(3s);
  const auto page = etcd.wait_for(etcd.store.get_range({.prefix = cluster::kNodePrefix}));
  EXPECT_EQ(page->entries.size(), directories.size());
}

TEST(RealProcessEtcdTest, QuotaAlarmStopsPutsButNotReadsAndDeletions) {
  RealEtcd etcd;
  ASSERT_TRUE(etcd.wait_for(etcd.store.commit({.puts = {{"a", "old"}}})));
  wire::AlarmRequest alarm;
  alarm.set_action(1);
  alarm.set_member_id(1);
  alarm.set_alarm(1);
  ASSERT_TRUE(etcd.wait_for(
      etcd.client.call<wire::Empty>("Maintenance/Alarm", alarm, Client::Idempotency::kIdempotent)));
  const auto revision = etcd.wait_for(etcd.store.commit({.puts = {{"a", "new"}}}));
  ASSERT_FALSE(revision);
  EXPECT_THAT(revision.error().message, testing::HasSubstr("database space exceeded"));
  etcd.wait_for(etcd.loop.sleep_for(cluster::ReadBarrier::kValidity));
  EXPECT_EQ(etcd.wait_for(etcd.store.get("a"))->value, "old");
  EXPECT_TRUE(etcd.wait_for(etcd.store.commit({.deletes = {"a"}})));
}

TEST(RealProcessEtcdTest, RefusesAClientWithoutACertificate) {
  RealEtcd etcd;
  const config::NodeConfig config = etcd.cluster.create_node_config();
  const auto get_status = [&](const Result<platform::TlsContext>& tls) {
    Client client(etcd.loop, platform::create_tcp_connector(etcd.loop), *tls,
                  config.etcd_endpoints);
    return etcd.wait_for(client.get_member_status(config.etcd_endpoints[0]));
  };
  EXPECT_TRUE(get_status(create_etcd_tls_context(config)));
  EXPECT_FALSE(get_status(platform::create_client_tls_context({.ca_file = config.etcd_ca_file})));
  EXPECT_THAT(get_status(platform::create_client_tls_context({})).error().message,
              testing::HasSubstr("certificate verify failed"));
}

TEST(RealProcessEtcdTest, WipedMemberRejoinsUnderANewIdentityWithTheData) {
  RealEtcd etcd(3);
  ASSERT_TRUE(etcd.retry_until_success([&] { return etcd.store.commit({.puts = {{"a", "b"}}}); }));
  const auto list_voters = [&] {
    const auto reply = etcd.wait_for(etcd.client.call<wire::MemberListResponse>(
        "Cluster/MemberList", wire::Empty(), Client::Idempotency::kIdempotent));
    std::set<uint64_t> ids;
    for (const wire::Member& member : reply->members()) {
      if (!member.is_learner()) ids.insert(member.id());
    }
    return ids;
  };
  const std::set<uint64_t> old_voters = list_voters();
  std::vector<local_cluster::LocalEtcd::Member>& members = etcd.cluster.get_members();
  const auto invalid_rejoin = local_cluster::rejoin_etcd_member(
      etcd.cluster.create_node_config(),
      {"etcd-0", "https://" + format_socket_address(members[1].peer_address), *etcd.directory});
  EXPECT_TRUE(invalid_rejoin.has_error(ErrorCode::kConflict));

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

TEST(RealProcessEtcdTest, RejoinRefusesARunningMemberButNotAnotherAtItsFormerClientUrl) {
  RealEtcd etcd(3);
  std::vector<local_cluster::LocalEtcd::Member>& members = etcd.cluster.get_members();
  const config::NodeConfig config = etcd.cluster.create_node_config();
  // A member serves clients once it has published its client URL.
  ASSERT_TRUE(etcd.retry_until_success(
      [&] { return etcd.client.get_member_status(config.etcd_endpoints[0]); }));
  ASSERT_TRUE(etcd.retry_until_success([&] { return etcd.store.commit({.puts = {{"a"}}}); }));
  const auto refused_rejoin = local_cluster::rejoin_etcd_member(
      config,
      {"etcd-0", "https://" + format_socket_address(members[0].peer_address), *etcd.directory});
  ASSERT_FALSE(refused_rejoin);
  EXPECT_THAT(refused_rejoin.error().message, testing::HasSubstr("still runs"));

  for (auto& member : members) member.process.kill();
  std::filesystem::remove_all(members[0].process.get_data_directory());
  std::swap(members[0].client_address, members[1].client_address);
  const Status status = etcd.cluster.start_members();
  EXPECT_TRUE(status) << status.error().message;
}

size_t count_voters(RealEtcd& etcd) {
  const auto reply = etcd.wait_for(etcd.client.call<wire::MemberListResponse>(
      "Cluster/MemberList", wire::Empty(), Client::Idempotency::kIdempotent));
  return std::ranges::count(reply->members(), false, &wire::Member::is_learner);
}

TEST(RealProcessEtcdRejoinTest, NeedsOnlyAQuorumOfTheOtherMembers) {
  RealEtcd etcd(5);
  std::vector<local_cluster::LocalEtcd::Member>& members = etcd.cluster.get_members();
  for (const std::string& endpoint : etcd.cluster.create_node_config().etcd_endpoints)
    ASSERT_TRUE(etcd.retry_until_success([&] { return etcd.client.get_member_status(endpoint); }));
  for (const size_t index : {0, 4}) members[index].process.kill();
  std::filesystem::remove_all(members[0].process.get_data_directory());
  const Status status = etcd.cluster.start_members({members.data()});
  ASSERT_TRUE(status) << status.error().message;
  ASSERT_TRUE(etcd.retry_until_success([&] { return etcd.store.commit({.puts = {{"a"}}}); }));
  EXPECT_EQ(count_voters(etcd), 5);
}

TEST(RealProcessEtcdRejoinTest, InterruptedRejoinIsRepeatedAtTheNextStart) {
  RealEtcd etcd(3);
  const config::NodeConfig config = etcd.cluster.create_node_config();
  for (const std::string& endpoint : config.etcd_endpoints)
    ASSERT_TRUE(etcd.retry_until_success([&] { return etcd.client.get_member_status(endpoint); }));
  local_cluster::LocalEtcd::Member& member = etcd.cluster.get_members()[2];
  const std::filesystem::path directory = member.process.get_data_directory();
  member.process.kill();
  std::filesystem::remove_all(directory);
  // This learner ends after it has created its log, and before its promotion.
  ASSERT_FALSE(local_cluster::rejoin_etcd_member(
      config, {"etcd-2",
               "https://" + format_socket_address(member.peer_address),
               directory,
               {{"sh", "-c", "mkdir -p \"$0\"", directory / "member/wal"}}}));
  ASSERT_TRUE(std::filesystem::exists(directory / "member/wal"));
  const Status status = etcd.cluster.start_members({&member});
  ASSERT_TRUE(status) << status.error().message;
  ASSERT_TRUE(etcd.retry_until_success([&] { return etcd.store.commit({.puts = {{"a"}}}); }));
  EXPECT_EQ(count_voters(etcd), 3);
}

TEST(RealProcessEtcdWatchTest, LongBacklogIsReplayedWhileTheWatchCatchesUp) {
  constexpr size_t kWriteCount = 7000;
  RealEtcd etcd;
  for (size_t count = 0; count < kWriteCount;) {
    // Writes of one key cannot share a revision.
    std::vector<Future<Result<cluster::Revision>>> writes;
    for (; writes.size() < 100; ++count) writes.push_back(etcd.store.commit({.puts = {{"a"}}}));
    for (const auto& write : writes) ASSERT_TRUE(etcd.wait_for(write));
  }
  const Promise<std::string> end;
  size_t event_count = 0;
  etcd.store
      .watch("a", 0,
             [&](const auto& events) {
               for (const cluster::WatchEvent& event : events)
                 EXPECT_EQ(event.entry.revision, ++event_count + 1);
               if (event_count == kWriteCount) end.resolve("");
             })
      .then([end](const Error& error) { end.resolve(error.message); });
  EXPECT_EQ(etcd.wait_for(end.get_future()), "");
}

/// Stalls a watch until etcd's queue is full and its next writes are compacted, and then reads
/// it slowly. Returns the number of writes that the watch skips without an error.
/// Without `is_compacted`, writes of another key separate them, and the watch must continue.
int count_skipped_writes(RealEtcd& etcd, const std::string& prefix, bool is_compacted) {
  platform::EventLoop loop;
  const config::NodeConfig config = etcd.cluster.create_node_config();
  Client client(loop, platform::create_tcp_connector(loop), *create_etcd_tls_context(config),
                config.etcd_endpoints);
  EtcdStore store(client);
  const auto write_key = [&](size_t byte_count) {
    return *etcd.wait_for(
        etcd.store.commit({.puts = {{prefix + "a", std::string(byte_count, 'v')}}}));
  };
  cluster::Revision delivered_revision = write_key(0) - 1;
  int skipped_count = 0;
  Future<Error> end = store.watch(prefix, delivered_revision, [&](const auto& events) {
    for (const cluster::WatchEvent& event : events) {
      if (event.is_progress()) continue;
      skipped_count += event.entry.revision - delivered_revision - 1;
      delivered_revision = event.entry.revision;
      // etcd takes one large response from the queue, refills it, and then finds the compaction.
      if (!event.entry.value.empty()) std::this_thread::sleep_for(300ms);
    }
  });
  const auto read_until = [&](cluster::Revision revision) {
    for (int step = 0; step < 6000 && delivered_revision < revision && !end.is_ready(); ++step)
      loop.run_until_ready(loop.sleep_for(10ms));
    EXPECT_TRUE(delivered_revision >= revision || end.is_ready());
  };
  read_until(delivered_revision + 1);
  // With these sizes, the first update of the HTTP/2 window completes exactly one response.
  write_key(900'000);
  for (int count = 0; count < 150; ++count) {
    write_key(count < 12 ? 1'400'000 : 0);
    if (is_compacted) continue;
    EXPECT_TRUE(etcd.wait_for(etcd.store.commit({.puts = {{"other"}}})));
    --skipped_count;
  }
  if (is_compacted) {
    etcd.compact_history(write_key(0));
    read_until(delivered_revision + 12);
  }
  read_until(write_key(0));
  if (end.is_ready()) {
    EXPECT_TRUE(is_compacted);
    EXPECT_EQ(end.take_value().code, ErrorCode::kNotFound);
  }
  return skipped_count;
}

TEST(RealProcessEtcdWatchTest, StalledWatchSkipsNoCompactedWrite) {
  RealEtcd etcd;
  for (const std::string& prefix : {cluster::kRoomPrefix, cluster::kNodePrefix})
    EXPECT_EQ(count_skipped_writes(etcd, prefix, true), 0) << prefix;
}

TEST(RealProcessEtcdWatchTest, StalledWatchPassesJumpsOverUncompactedRevisions) {
  RealEtcd etcd;
  EXPECT_EQ(count_skipped_writes(etcd, cluster::kRoomPrefix, false), 0);
}

TEST(RealProcessEtcdWatchTest, WatchThatKeepsUpPassesJumpsOfRevisions) {
  RealEtcd etcd;
  std::vector<cluster::Revision> revisions;
  std::vector<cluster::Revision> expected_revisions;
  const Future<Error> end = etcd.store.watch(cluster::kRoomPrefix, 0, [&](const auto& events) {
    for (const cluster::WatchEvent& event : events) {
      if (!event.is_progress()) revisions.push_back(event.entry.revision);
    }
  });
  for (int count = 0; count < 300; ++count) {
    ASSERT_TRUE(etcd.wait_for(etcd.store.commit({.puts = {{"other"}}})));
    expected_revisions.push_back(
        *etcd.wait_for(etcd.store.commit({.puts = {{cluster::kRoomBarrierKey}}})));
  }
  for (int step = 0; step < 3000 && revisions != expected_revisions && !end.is_ready(); ++step)
    etcd.wait_for(etcd.loop.sleep_for(10ms));
  EXPECT_EQ(revisions, expected_revisions);
  EXPECT_FALSE(end.is_ready());
}

TEST(RealProcessEtcdWatchTest, ResponseLargerThanAGrpcMessageArrivesWhole) {
  constexpr size_t kWriteCount = 200;
  RealEtcd etcd;
  for (size_t count = 0; count < kWriteCount; ++count)
    ASSERT_TRUE(etcd.wait_for(etcd.store.commit({.puts = {{"a", std::string(1'400'000, 'v')}}})));
  const Promise<size_t> event_count;
  etcd.store.watch("a", 0, [=](const auto& events) { event_count.resolve(events.size()); })
      .then([=](const Error&) { event_count.resolve(0); });
  EXPECT_EQ(etcd.wait_for(event_count.get_future()), kWriteCount);
}

TEST(RealProcessEtcdWatchTest, ReplayingMirrorAdvancesWithoutAChangeOfItsKeys) {
  RealEtcd etcd;
  simulator::Simulation simulation;
  simulator::Node node(simulation, "host-0");
  ASSERT_TRUE(local_cluster::initialize_cluster(etcd.cluster.create_node_config()));
  cluster::EtcdGuard guard(etcd.loop, node.random, etcd.store, etcd.client);
  const cluster::PrefixMirror mirror(
      {etcd.loop, node.random, node.transport, guard, guard}, "a", [](const auto&) {},
      cluster::PrefixMirror::Resumption::kReplay);
  const auto wait_until = [&](const auto& is_reached) {
    for (int step = 0; step < 600 && !is_reached(); ++step)
      etcd.wait_for(etcd.loop.sleep_for(100ms));
    return is_reached();
  };
  ASSERT_TRUE(wait_until([&] { return mirror.is_loaded(); }));
  const cluster::Revision revision = *etcd.wait_for(etcd.store.commit({.puts = {{"b"}}}));
  EXPECT_TRUE(wait_until([&] { return mirror.get_revision() == revision; }));
}

}  // namespace
}  // namespace cuckoo::etcd
