#pragma once

#include <filesystem>
#include <memory>

#include "harness/process/host_share.h"

namespace cuckoo::process {

/// Returns a cluster of real processes on free loopback ports, prepared for workload.faults.
/// `data_directory` must be absent or empty. `program_directory` holds `cuckoo` and
/// `cuckoo-fault-node`.
///
/// The nodes are pinned by plan_core_layout(). This process's threads are restricted to the shared
/// cores from the cluster's creation to its destruction. With packet_io = "xdp", the thread that
/// starts the nodes moves to another network namespace until it destroys the cluster, and must be
/// the one that starts the clients.
///
/// With a `share`, it is only this host's part: faults on the other nodes succeed without effect.
std::unique_ptr<load::Cluster> create_process_cluster(
    const workload::Workload& workload, const std::filesystem::path& data_directory,
    const std::filesystem::path& program_directory, const std::optional<HostShare>& share = {});

}  // namespace cuckoo::process
