#pragma once

#include "app/config/node_config.h"
#include "app/local_cluster/credentials.h"
#include "app/local_cluster/managed_process.h"
#include "app/local_cluster/port_allocator.h"

namespace cuckoo::local_cluster {

/// An etcd cluster of child processes. Its ports require a client certificate, so other users of
/// the machine cannot read or change it.
class LocalEtcd {
 public:
  struct Member {
    ManagedProcess process;
    SocketAddress client_address;
    /// The address that other members connect to. It is part of the member's stored identity.
    SocketAddress peer_address;
    /// Equals `peer_address` unless the owner puts a proxy between them.
    SocketAddress peer_listen_address;
  };

  /// Keeps its files in `directory`, the generated credentials included.
  explicit LocalEtcd(std::filesystem::path directory);

  /// Adopts the size and the peer ports of the cluster that `directory` holds, if it holds one.
  Status load_state(PortAllocator& ports);
  /// Assigns the addresses that load_state() did not, and sizes the members' memory.
  Status plan_members(size_t member_count, PortAllocator& ports, size_t mix_thread_count = 0);
  /// Starts every member. Those without data rejoin, unless none has any.
  Status start_members();
  /// Likewise restarts some members. A rejoin can take seconds.
  Status start_members(const std::vector<Member*>& members);

  std::vector<Member>& get_members() { return members_; }
  [[nodiscard]] const CredentialFiles& get_credentials() const { return credentials_; }
  /// Returns the default settings of `role`, with this cluster's endpoints and credentials.
  [[nodiscard]] config::NodeConfig create_node_config(config::Role role = {}) const;

 private:
  Status rejoin_member(Member& member);
  [[nodiscard]] std::vector<std::string> get_command(const Member& member) const;

  std::filesystem::path directory_;
  CredentialFiles credentials_;
  std::vector<Member> members_;
};

}  // namespace cuckoo::local_cluster
