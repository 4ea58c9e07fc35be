#pragma once

#include <cstdlib>

// Switches for the comparison in journal/udp-io.md. The next commit removes them.

namespace cuckoo::server_runtime {

inline int read_experiment(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? 0 : std::atoi(value);
}

inline const int kUnbatchedSend = read_experiment("IO_UNBATCHED_SEND");
inline const int kUnbatchedReceive = read_experiment("IO_UNBATCHED_RECEIVE");
inline const int kUringSend = read_experiment("IO_URING_SEND");
inline const int kUringReceive = read_experiment("IO_URING_RECEIVE");
inline const int kDontFragment = read_experiment("IO_DONT_FRAGMENT");
inline const int kConnectedSockets = read_experiment("IO_CONNECTED");
inline const int kTimestamps = read_experiment("IO_TIMESTAMPS");
/// 0: nice 10 and SCHED_BATCH; 1: unchanged; 2: SCHED_IDLE; 3: nice 19; 4: nice 10.
inline const int kControlPriority = read_experiment("IO_CONTROL_PRIORITY");
inline const int kMixSliceUs = read_experiment("IO_MIX_SLICE_US");
inline const int kControlSliceUs = read_experiment("IO_CONTROL_SLICE_US");

}  // namespace cuckoo::server_runtime
