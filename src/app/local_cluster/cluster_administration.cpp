#include "app/local_cluster/cluster_administration.h"

#include "app/config/etcd_connection.h"
#include "cluster/cluster_record.h"
#include "platform/etcd/etcd_store.h"
#include "platform/tcp.h"

namespace cuckoo::local_cluster {
namespace {

constexpr Duration kInitializationRetryDelay = 50ms;

struct EtcdConnection {
  EtcdConnection(const platform::TlsContext& tls, const std::vector<std::string>& endpoints)
      : client(loop, platform::create_tcp_connector(loop), tls, endpoints) {}

  platform::EventLoop loop;
  SecureRandom random;
  etcd::Client client;
  etcd::EtcdStore store{client};
};

}  // namespace

Status initialize_cluster(const config::NodeConfig& config, Duration timeout) {
  const auto tls = config::create_etcd_tls_context(config);
  if (!tls) return tls.error();
  EtcdConnection etcd(*tls, config.etcd_endpoints);
  const pb::ClusterRecord record = cluster::make_cluster_record(0, 1, etcd.random);
  for (const Time deadline = etcd.loop.now() + timeout;;) {
    Status status = etcd.loop.run_until_ready(cluster::initialize_cluster(etcd.store, record));
    if (status || status.has_error(ErrorCode::kConflict) || etcd.loop.now() >= deadline)
      return status;
    etcd.loop.run_until_ready(etcd.loop.sleep_for(kInitializationRetryDelay));
  }
}

Result<store::MapPointer> recover_cluster(const config::NodeConfig& config,
                                          store::RecoveryOptions options) {
  const auto tls = config::create_etcd_tls_context(config);
  if (!tls) return tls.error();
  EtcdConnection etcd(*tls, config.etcd_endpoints);
  return etcd.loop.run_until_ready(
      store::recover_cluster(etcd.loop, etcd.random, etcd.store, std::move(options)));
}

}  // namespace cuckoo::local_cluster
