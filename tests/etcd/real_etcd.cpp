#include "tests/etcd/real_etcd.h"

#include <nlohmann/json.hpp>

#include "common/check.h"
#include "config/etcd_connection.h"
#include "runtime/tcp.h"

namespace cuckoo::etcd {

RealEtcd::RealEtcd(size_t member_count)
    : client([&] {
        CUCKOO_CHECK(cluster.plan_members(member_count, ports) && cluster.start_members());
        return std::move(*config::create_etcd_http_client(cluster.create_node_config(), loop,
                                                          runtime::create_tcp_connector(loop)));
      }()),
      gateway(loop, *client, cluster.create_node_config().etcd_endpoints) {
  CUCKOO_CHECK(retry_until_success([&] { return store.get("key"); }));
}

void RealEtcd::compact_history(metadata::Revision revision) {
  CUCKOO_CHECK(
      wait_for(gateway.call("/v3/kv/compaction", {{"revision", revision}, {"physical", true}},
                            Gateway::Idempotency::kAtMostOnce)));
}

}  // namespace cuckoo::etcd
