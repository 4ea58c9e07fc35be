#pragma once

#include <cstdint>

namespace cuckoo {

/// A receipt is a number that identifies a frame while it is being saved. A member's frames should
/// have consecutive receipts, which are then acknowledged as one range.
struct ReceiptRange {
  [[nodiscard]] uint64_t get_end() const { return first + count; }

  uint64_t first = 0;
  uint32_t count = 0;
};

}  // namespace cuckoo
