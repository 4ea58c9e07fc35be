#pragma once

#include "app/config/node_config.h"
#include "platform/server/child_process.h"

namespace cuckoo::local_cluster {

struct RejoinOptions {
  std::string name;
  std::string peer_url;
  /// Must hold no etcd data, except that of an interrupted rejoin.
  std::filesystem::path data_directory;
  /// The member's usual command. The name, data directory and initial cluster are appended.
  platform::ProcessOptions etcd;
  Duration timeout = 60s;
};

/// Replaces an etcd member that lost its data: removes it, adds it as a learner, starts it, and
/// promotes it once it has caught up. Returns the running member.
/// Of `client_config`, only the etcd settings are used.
Result<std::unique_ptr<platform::ChildProcess>> rejoin_etcd_member(
    const config::NodeConfig& client_config, RejoinOptions options);

/// True if `data_directory` holds the write-ahead log of a member that is not in mid-rejoin.
bool has_etcd_data(const std::filesystem::path& data_directory);

}  // namespace cuckoo::local_cluster
