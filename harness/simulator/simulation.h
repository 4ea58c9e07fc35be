#pragma once

#include "cluster/environment.h"
#include "harness/simulator/etcd.h"

namespace cuckoo::simulator {

/// A world with a network, and an etcd in which `cuckoo cluster init` has run.
struct Simulation {
  explicit Simulation(uint64_t seed = 1, size_t etcd_member_count = 3, uint64_t cluster_id = 1)
      : world(seed), etcd(network, etcd_member_count), cluster_id(cluster_id) {
    start_new_incarnation();
  }
  ~Simulation() { world.kill_all(); }

  /// Does what `cuckoo cluster recover` does to etcd, in a simulation without stores.
  void start_new_incarnation();

  World world;
  Network network{world};
  Etcd etcd;
  const uint64_t cluster_id;
  uint64_t incarnation = 0;
};

/// One run of a server process, whose RPC address is `host`. To end it, call process.kill(), then
/// destroy its services, then the Node. A new Node with the same `host` is a restart.
struct Node {
  Node(Simulation& simulation, std::string host)
      : process(simulation.world.create_process(std::move(host))),
        random(simulation.world.create_random_stream("node " + process.get_host())),
        transport(simulation.network, process),
        etcd_client(simulation.etcd, process),
        guard_random(simulation.world.create_random_stream("etcd guard " + process.get_host())),
        key_value_store(process, guard_random, etcd_client, etcd_client) {}
  ~Node() { process.kill(); }
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  Environment get_environment() {
    return {process, random, transport, key_value_store, key_value_store};
  }

  Process& process;
  SeededRandom random;
  SimulatedTransport transport;
  EtcdClient etcd_client;
  SeededRandom guard_random;
  cluster::EtcdGuard key_value_store;
};

}  // namespace cuckoo::simulator
