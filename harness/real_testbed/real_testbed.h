#pragma once

#include "harness/load/run.h"

namespace cuckoo::load {

/// Runs `workload` against `cluster` on real threads and sockets. `ca_file` is as for
/// platform::create_http_client().
Result<history::History> run_real_workload(const workload::Workload& workload, Cluster& cluster,
                                           const RunOptions& options,
                                           const std::string& ca_file = "");

/// Runs one shard of `workload` together with those at `addresses`, which include its own and share
/// the secret `token`. `cluster` is this host's part.
Result<history::History> run_host_shard(const workload::Workload& workload, Cluster& cluster,
                                        RunOptions options,
                                        const std::vector<SocketAddress>& addresses,
                                        const std::string& token);

}  // namespace cuckoo::load
