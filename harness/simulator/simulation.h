#pragma once

#include "cluster/environment.h"
#include "harness/simulator/etcd.h"

namespace cuckoo::simulator {

/// A world with a network and etcd.
struct Simulation {
  explicit Simulation(uint64_t seed = 1, size_t etcd_member_count = 3)
      : world(seed), etcd(network, etcd_member_count) {}
  ~Simulation() { world.kill_all(); }

  World world;
  Network network{world};
  Etcd etcd;
};

/// One run of a server process, whose RPC address is `host`. To end it, call process.kill(), then
/// destroy its services, then the Node. A new Node with the same `host` is a restart.
struct Node {
  Node(Simulation& simulation, std::string host)
      : process(simulation.world.create_process(std::move(host))),
        random(simulation.world.create_random_stream("node " + process.get_host())),
        transport(simulation.network, process),
        key_value_store(simulation.etcd, process) {}
  ~Node() { process.kill(); }
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  Environment get_environment() { return {process, random, transport, key_value_store}; }

  Process& process;
  SeededRandom random;
  SimulatedTransport transport;
  EtcdClient key_value_store;
};

}  // namespace cuckoo::simulator
