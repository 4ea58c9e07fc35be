#pragma once

#include "cluster/node_directory.h"
#include "harness/simulator/simulation.h"

namespace cuckoo::cluster {

/// A simulated process that is registered in etcd.
struct TestNode {
  TestNode(simulator::Simulation& simulation, const std::string& node_id, pb::NodeRole role)
      : node(simulation, node_id), directory(node.get_environment(), [&] {
          pb::NodeRecord record;
          record.set_id(node_id);
          record.set_role(role);
          record.set_rpc_address(node_id);
          return record;
        }()) {}

  simulator::Node node;
  cluster::NodeDirectory directory;
};

}  // namespace cuckoo::cluster
