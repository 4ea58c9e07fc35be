#pragma once

#include <thread>

#include "platform/server/child_process.h"

namespace cuckoo::process {

/// Returns a thread that stops and continues `child` as a steal_cpu fault requires. Once it is
/// destroyed, `child` runs. `child` must outlive it.
std::jthread start_process_staller(const platform::ChildProcess& child, double cpu_fraction,
                                   uint64_t seed);

}  // namespace cuckoo::process
