#pragma once

#include "base/frame.h"

namespace cuckoo::client {

/// The ticks from `begin` to before `end`.
struct TickRange {
  Tick begin = 0;
  Tick end = 0;

  [[nodiscard]] bool contains_tick(Tick tick) const { return begin <= tick && tick < end; }
  bool operator==(const TickRange&) const = default;
};

}  // namespace cuckoo::client
