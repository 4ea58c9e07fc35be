#pragma once

#include "mixer/realtime/failover_timing.h"

namespace cuckoo::mixer {

/// A period without a peer's heartbeats that has ended.
struct PeerStall {
  /// Ignores a silence of up to kBackupTimeout, and joins stalls that are no further apart.
  void record_silence(Time start, Time end) {
    if (end - start <= kBackupTimeout) return;
    if (start - kBackupTimeout > end_time) start_time = start;
    end_time = end;
  }

  Time start_time = Time::min();
  Time end_time = Time::min();
};

}  // namespace cuckoo::mixer
