#include "app/node/cluster_marker.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "base/log.h"
#include "platform/files.h"
#include "store/client/blob_format.h"
#include "store/client/placement_map.h"

namespace cuckoo::node {
namespace {

bool has_file(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::exists(path, ignored);
}

void write_cluster_marker(const std::filesystem::path& path) {
  Status status;
  // The working directory can be on the data disk.
  if (path.is_relative())
    status = Error{ErrorCode::kNotFound, "the account has no writable home directory"};
  if (status) status = platform::create_directories(path.parent_path());
  if (status) status = platform::write_private_file(path, "");
  if (!status) {
    log_warning(
        "cannot record that the cluster has started, so set XDG_STATE_HOME, or on a store "
        "is_cluster_initialized: {}",
        status.error().message);
  }
}

}  // namespace

uint64_t derive_cluster_id(const protocol::Key& secret) {
  const protocol::Key digest = protocol::compute_hmac(secret, "cluster id");
  return boost::endian::load_big_u64(digest.data()) | 1;
}

std::filesystem::path get_cluster_marker_path(uint64_t cluster_id,
                                              const std::filesystem::path& owner_path) {
  std::error_code ignored;
  const std::string name = (std::filesystem::absolute(owner_path, ignored) / "").lexically_normal();
  return platform::get_state_directory() / "cuckoo-store" /
         fmt::format("cluster-{:016x}-{:016x}", cluster_id, store::compute_content_id(name));
}

bool has_cluster_marker(const std::vector<protocol::Key>& secrets,
                        const std::filesystem::path& owner_path) {
  return std::ranges::any_of(secrets, [&](const protocol::Key& secret) {
    return has_file(get_cluster_marker_path(derive_cluster_id(secret), owner_path));
  });
}

Detached write_cluster_marker_when_ready(Scheduler& scheduler, const store::StoreNode& store_node,
                                         std::filesystem::path path) {
  if (has_file(path)) co_return;
  while (!store_node.is_ready()) co_await scheduler.sleep_for(100ms);
  write_cluster_marker(path);
}

Detached write_cluster_marker_when_map_exists(Environment environment, std::filesystem::path path) {
  if (has_file(path)) co_return;
  while (true) {
    const auto entry = co_await environment.key_value_store.get(store::kPlacementKey);
    if (entry && entry->revision != 0) co_return write_cluster_marker(path);
    co_await environment.scheduler.sleep_for(1s);
  }
}

}  // namespace cuckoo::node
