#pragma once

#include "app/config/node_config.h"
#include "app/node/platform.h"
#include "base/metrics.h"
#include "cluster/node_directory.h"
#include "protocol/crypto.h"

namespace cuckoo::node {

/// What every role is built on.
struct ServiceContext {
  const config::NodeConfig& config;
  Platform& platform;
  Environment environment;
  cluster::NodeDirectory& directory;
  /// The first signs, and all are accepted.
  std::vector<protocol::Key> cluster_secrets;
};

/// One role's logic with its threads, sockets and files. Destroyed after the event loop stops.
class Service {
 public:
  virtual ~Service() = default;
  [[nodiscard]] virtual bool is_ready() const = 0;
  virtual void collect_metrics(Metrics& metrics) const = 0;
  /// Resolves when the process can exit without disturbing a room.
  virtual Future<> drain() { return make_ready_future(Unit()); }
};

/// Returns a key for each cluster secret in `path`, the file of the setting `key`.
Result<std::vector<protocol::Key>> load_secret_keys(std::string_view key,
                                                    const std::filesystem::path& path);

Result<std::unique_ptr<Service>> create_mixer_service(const ServiceContext& context);
Result<std::unique_ptr<Service>> create_store_service(const ServiceContext& context);
Result<std::unique_ptr<Service>> create_coordinator_service(const ServiceContext& context);

/// Creates a `Role`, and returns it if its start(context) succeeds.
template <typename Role>
Result<std::unique_ptr<Service>> start_service(const ServiceContext& context) {
  auto service = std::make_unique<Role>();
  if (const Status status = service->start(context); !status) return status.error();
  return std::unique_ptr<Service>(std::move(service));
}

}  // namespace cuckoo::node
