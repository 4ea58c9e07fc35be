#pragma once

#include "app/config/client_config.h"
#include "app/local_cluster/local_etcd.h"

namespace cuckoo::local_cluster {

struct ClusterOptions {
  std::filesystem::path data_directory;
  /// Run as `node_program ROLE --config FILE`.
  std::filesystem::path node_program;
  size_t mixer_count = 3;
  size_t store_count = 3;
  /// Also the number of etcd members of a new cluster.
  size_t coordinator_count = 3;
  size_t mixer_thread_count = 1;
  /// The first coordinator's API port; the other ports follow it. 0: any free ports.
  uint16_t base_port = 0;
  bool uses_ipv6 = false;
  bool archives_takes = false;
};

/// A cluster of child processes on loopback, with all its files in one directory. The destructor
/// stops them.
class LocalCluster {
 public:
  struct Node {
    [[nodiscard]] std::filesystem::path get_config_file() const {
      return process.directory / "node.toml";
    }

    ManagedProcess process;
    /// Written to the config file at each start.
    config::NodeConfig config;
  };

  explicit LocalCluster(const ClusterOptions& options);
  ~LocalCluster();

  /// Locks the directory, and assigns ids and addresses. The owner can then adjust the nodes.
  Status plan_nodes();
  Status start_nodes();
  /// Replaces the node's process, if it has one.
  Status start_node(Node& node) const;
  /// Waits until every node's /readyz succeeds. Fails if a process exits, or once `is_cancelled`
  /// returns true.
  Status wait_until_ready(const std::function<bool()>& is_cancelled = {});
  /// Runs `cuckoo cluster init`. start_nodes() does so if no node has run in the directory.
  Status initialize_cluster() const;
  /// Runs `cuckoo cluster recover` with the stores that run.
  Status recover_cluster() const;

  std::vector<Node>& get_nodes() { return nodes_; }
  /// `id` is a role and an index from 0, as in "mixer-0".
  Node& get_node(const std::string& id);
  PortAllocator& get_ports() { return ports_; }
  LocalEtcd& get_etcd() { return etcd_; }
  /// The nodes and the etcd members.
  std::vector<ManagedProcess*> get_processes();
  config::ClientConfig& get_client_config() { return client_config_; }
  [[nodiscard]] const config::ClientConfig& get_client_config() const { return client_config_; }

 private:
  Status lock_directory();
  Status plan_node(config::Role role, size_t index);

  ClusterOptions options_;
  std::filesystem::path directory_;
  platform::FileDescriptor directory_lock_;
  PortAllocator ports_;
  LocalEtcd etcd_;
  std::vector<Node> nodes_;
  config::ClientConfig client_config_;
};

}  // namespace cuckoo::local_cluster
