#include "app/node/cluster_marker.h"

#include <fmt/format.h>

#include "base/log.h"
#include "platform/files.h"
#include "store/client/blob_format.h"

namespace cuckoo::node {

std::filesystem::path get_cluster_marker_path(uint64_t cluster_id,
                                              const std::filesystem::path& data_dir) {
  std::error_code ignored;
  const std::string name = (std::filesystem::absolute(data_dir, ignored) / "").lexically_normal();
  return platform::get_state_directory() / "cuckoo-store" /
         fmt::format("cluster-{:016x}-{:016x}", cluster_id, store::compute_content_id(name));
}

Detached write_cluster_marker_when_ready(Scheduler& scheduler, const store::StoreNode& store_node,
                                         std::filesystem::path path) {
  while (!store_node.is_ready()) co_await scheduler.sleep_for(100ms);
  Status status;
  // The working directory can be on the data disk.
  if (path.is_relative())
    status = Error{ErrorCode::kNotFound, "the account has no writable home directory"};
  if (status) status = platform::create_directories(path.parent_path());
  if (status) status = platform::write_private_file(path, "");
  if (!status) {
    log_warning(
        "cannot record that the cluster has started, so set is_cluster_initialized or "
        "XDG_STATE_HOME: {}",
        status.error().message);
  }
}

}  // namespace cuckoo::node
