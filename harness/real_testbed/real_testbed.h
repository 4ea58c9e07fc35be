#pragma once

#include "harness/load/run.h"

namespace cuckoo::load {

/// Runs `workload` against `cluster` on real threads and sockets. `ca_file` is as for
/// platform::create_http_client().
Result<history::History> run_real_workload(const workload::Workload& workload, Cluster& cluster,
                                           const RunOptions& options,
                                           const std::string& ca_file = "");

}  // namespace cuckoo::load
