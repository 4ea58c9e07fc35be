#pragma once

#include "harness/process/fault_switches.h"
#include "platform/tcp.h"

namespace cuckoo::process {

/// Returns a TCP connector whose streams obey `switches`. A blocked direction stalls without an
/// error, as TCP does in a partition, and delivers its bytes when it is unblocked.
std::shared_ptr<platform::Connector> create_partitioned_connector(platform::EventLoop& loop,
                                                                  const FaultSwitches& switches);

}  // namespace cuckoo::process
