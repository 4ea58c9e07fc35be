#pragma once

#include "app/local_cluster/local_etcd.h"
#include "platform/etcd/etcd_store.h"
#include "platform/event_loop.h"

namespace cuckoo::etcd {

/// etcd processes in a temporary directory, and a client that starts on the first of them.
struct RealEtcd {
  /// Returns once the cluster answers.
  explicit RealEtcd(size_t member_count = 1);

  template <typename T>
  T wait_for(Future<T> future) {
    return loop.run_until_ready(std::move(future));
  }
  /// Calls `start_attempt` until its future holds a success. Returns false after a minute.
  bool retry_until_success(const auto& start_attempt) {
    for (const Time deadline = loop.now() + 60s; loop.now() < deadline;) {
      if (wait_for(start_attempt())) return true;
    }
    return false;
  }
  void compact_history(cluster::Revision revision);
  void revoke_all_leases();

  platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  local_cluster::PortAllocator ports{*parse_socket_address("127.0.0.1:0")};
  local_cluster::LocalEtcd cluster{*directory};
  platform::EventLoop loop;
  Client client;
  EtcdStore store{client};
};

}  // namespace cuckoo::etcd
