#pragma once

#include <deque>

#include "app/local_cluster/local_cluster.h"
#include "harness/process/network_namespace.h"

namespace cuckoo::process {

/// The network of a run with packet_io = "xdp". Each mixer has a namespace of its own. The clients
/// and the other nodes share the hub namespace, which routes between the mixers. Two veth pairs
/// join a mixer to the hub: one for media, and one that extends the hub's loopback network, so
/// that the other addresses need no certificates or tokens.
class XdpNetwork {
 public:
  /// Moves the calling thread into the hub until it destroys the result.
  static Result<std::unique_ptr<XdpNetwork>> create();
  XdpNetwork(NetworkNamespace original, NetworkNamespace hub);
  ~XdpNetwork();

  /// Connects a planned mixer and changes its addresses. The NAPI threads of its end of the media
  /// pair run on its cores, and those of the hub's end on `hub_cores`.
  Status add_mixer(local_cluster::LocalCluster::Node& mixer, const std::vector<int>& hub_cores);
  /// Of the mixer that the call with this index, from 0, added.
  [[nodiscard]] Duration measure_napi_cpu_time(size_t mixer_index) const;

 private:
  struct Mixer {
    NetworkNamespace network_namespace;
    std::vector<pid_t> napi_thread_ids;
  };

  NetworkNamespace original_;
  NetworkNamespace hub_;
  std::deque<Mixer> mixers_;
};

}  // namespace cuckoo::process
