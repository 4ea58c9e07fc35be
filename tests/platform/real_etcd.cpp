#include "tests/platform/real_etcd.h"

#include "app/config/etcd_connection.h"
#include "base/check.h"
#include "platform/tcp.h"

namespace cuckoo::etcd {

RealEtcd::RealEtcd(size_t member_count)
    : client([&] {
        CUCKOO_CHECK(cluster.plan_members(member_count, ports) && cluster.start_members());
        const config::NodeConfig config = cluster.create_node_config();
        return Client(loop, platform::create_tcp_connector(loop), *create_etcd_tls_context(config),
                      config.etcd_endpoints);
      }()) {
  CUCKOO_CHECK(retry_until_success([&] { return store.get("key"); }));
}

void RealEtcd::compact_history(cluster::Revision revision) {
  wire::CompactionRequest request;
  request.set_revision(revision);
  request.set_physical(true);
  CUCKOO_CHECK(
      wait_for(client.call<wire::Empty>("KV/Compact", request, Client::Idempotency::kAtMostOnce)));
}

void RealEtcd::revoke_all_leases() {
  constexpr auto kIdempotent = Client::Idempotency::kIdempotent;
  const auto list = wait_for(
      client.call<wire::LeaseListResponse>("Lease/LeaseLeases", wire::Empty(), kIdempotent));
  CUCKOO_CHECK(list && !list->leases().empty());
  for (const auto& lease : list->leases())
    client.call<wire::Empty>("Lease/LeaseRevoke", lease, kIdempotent);
}

}  // namespace cuckoo::etcd
