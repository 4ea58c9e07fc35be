#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace cuckoo::emulation {

/// One direction of a link of limited capacity, with a drop-tail queue before it.
class Bottleneck {
 public:
  /// Returns the time until the packet has passed, or nothing if `queue_bytes` cannot hold it.
  std::optional<Duration> enqueue_packet(Time now, size_t byte_count, double kbit_s,
                                         size_t queue_bytes) {
    const auto to_duration = [=](size_t count) {
      return from_milliseconds(8 * static_cast<double>(count) / kbit_s);
    };
    const Time end = std::max(queue_end_, now) + to_duration(byte_count);
    if (end - now > to_duration(queue_bytes)) return std::nullopt;
    queue_end_ = end;
    return end - now;
  }

  /// Passes nothing until `stall_end`. The stall takes up queue space like the bytes it displaces.
  void stall_until(Time now, Time stall_end) {
    const Time start = std::max(stall_end_, now);
    if (stall_end <= start) return;
    queue_end_ = std::max(queue_end_, now) + (stall_end - start);
    stall_end_ = stall_end;
  }

 private:
  Time queue_end_ = Time::min();
  Time stall_end_ = Time::min();
};

struct BottleneckPair {
  Bottleneck uplink;
  Bottleneck downlink;
};

}  // namespace cuckoo::emulation
