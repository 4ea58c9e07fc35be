#pragma once

#include "harness/simulator/simulation.h"
#include "metadata/node_directory.h"

namespace cuckoo::metadata {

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
  metadata::NodeDirectory directory;
};

}  // namespace cuckoo::metadata
