#pragma once

#include "harness/load/run.h"
#include "harness/simulated_testbed/simulated_cluster.h"

namespace cuckoo::simulator {

/// Runs `workload` in virtual time on the calling thread. The same arguments give the same history.
/// If every room group has audio_fraction = 0, the mixers skip the codec.
Result<history::History> simulate_workload(const workload::Workload& workload,
                                           const load::RunOptions& options = {},
                                           ClusterHooks hooks = {});

}  // namespace cuckoo::simulator
