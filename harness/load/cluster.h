#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "harness/history/records.h"
#include "harness/workload/workload.h"

namespace cuckoo::load {

/// The number of bits that one flip_bits fault inverts on a disk, real or simulated.
inline constexpr size_t kFlippedBitCount = 16;

enum class Role { kMixer, kStore, kCoordinator, kEtcd };

inline std::string get_role_name(Role role) {
  return std::array{"mixer", "store", "coordinator", "etcd"}.at(static_cast<size_t>(role));
}

struct NodeRef {
  Role role = Role::kMixer;
  size_t index = 0;  ///< From 0.

  [[nodiscard]] std::string get_id() const {
    return get_role_name(role) + "-" + std::to_string(index);
  }
  /// Consecutive mixers share a rack, and so do stores. Coordinator N is in rack N.
  [[nodiscard]] std::string get_rack(const workload::ClusterSpec& spec) const {
    const std::array<size_t, 4> rack_sizes{spec.mixers_per_rack, spec.stores_per_rack, 1, 1};
    return "rack-" + std::to_string(index / rack_sizes.at(static_cast<size_t>(role)));
  }
  auto operator<=>(const NodeRef&) const = default;
};

/// The first two bytes of an IPv4 /16 network.
using ClientNetworkPrefix = std::array<uint8_t, 2>;

struct ClusterAccess {
  std::vector<std::string> coordinator_addresses;
  std::string api_key;
};

struct NodeUsage {
  NodeRef node;
  /// User and system time of all runs of the node, killed ones included.
  double cpu_seconds = 0;
  uint64_t peak_memory_bytes = 0;
  /// Empty unless a run of the node ended without a fault having ended it.
  std::string crash_description;
};

/// The servers of one run, built from a workload::ClusterSpec. A real cluster's functions may
/// block; they are called one at a time, never from a thread that runs clients. The destructor
/// stops every node.
class Cluster {
 public:
  virtual ~Cluster() = default;

  /// Starts every node, with NodeRef's ids and racks. The caller polls the API for readiness.
  virtual Result<ClusterAccess> start_nodes() = 0;
  /// A network whose addresses are all local to this process, and to which the mixers can send.
  [[nodiscard]] virtual std::optional<ClientNetworkPrefix> get_client_network() const { return {}; }
  /// The cores to which the clients' threads are restricted, if any.
  [[nodiscard]] virtual std::vector<int> get_client_cores() const { return {}; }

  /// `nodes` is the resolved fault.target. It has no kEtcd nodes: a fault on a coordinator also
  /// hits its etcd member. An error means that the fault did not fire, so the run is invalid.
  virtual Status apply_fault(const workload::Fault& fault, const std::vector<NodeRef>& nodes) = 0;
  /// Takes the arguments of an earlier apply_fault().
  virtual Status undo_fault(const workload::Fault& fault, const std::vector<NodeRef>& nodes) = 0;

  /// Their times count from `delay` after the call.
  virtual void start_bucket_faults(Duration /*delay*/) {}
  /// Call once no take changes any more. True once the bucket's faults have ended, and the archive
  /// has had the time to move the takes.
  virtual bool poll_archive() { return true; }

  /// Returns the index of the coordinator whose etcd member leads.
  virtual Result<size_t> find_etcd_leader() = 0;
  virtual std::vector<NodeUsage> measure_usage() = 0;
  /// Measures the host's stalls on the CPUs of the mix threads. Times count from `origin`.
  virtual void start_cpu_probes() {}
  virtual std::vector<history::CpuProbeRecord> stop_cpu_probes(Time /*origin*/) { return {}; }
  /// Call once no room is mixed any more. The other nodes and this process may then use all cores.
  virtual void release_mixer_cores() {}
};

}  // namespace cuckoo::load
