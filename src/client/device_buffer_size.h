#pragma once

#include "base/time.h"

namespace cuckoo::client {

/// A larger buffer adds lag, so it starts small, and doubles only after repeated underruns.
class DeviceBufferSize {
 public:
  /// Returns whether the size has changed.
  bool record_underruns(Time now, int count) {
    if (count == 0) return false;
    if (now >= window_end_) {
      window_end_ = now + kWindow;
      window_count_ = 0;
    }
    window_count_ += count;
    if (window_count_ <= kMaxWindowCount || duration_ >= kMaxDuration) return false;
    duration_ *= 2;
    window_end_ = now;
    return true;
  }

  [[nodiscard]] Duration get_duration() const { return duration_; }

 private:
  static constexpr Duration kWindow = 5s;
  static constexpr int kMaxWindowCount = 2;
  static constexpr Duration kMaxDuration = 160ms;

  Duration duration_ = 10ms;
  Time window_end_ = Time::min();
  int window_count_ = 0;
};

}  // namespace cuckoo::client
