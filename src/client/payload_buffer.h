#pragma once

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/frame.h"

namespace cuckoo::client {

/// A copy of one frame's payload that needs no allocation.
class PayloadBuffer {
 public:
  /// A payload above kMaxPayloadBytes is stored as empty, and so concealed.
  void set_bytes(ByteSpan payload) {
    size_ = payload.size() <= bytes_.size() ? payload.size() : 0;
    std::copy_n(payload.begin(), size_, bytes_.begin());
  }
  [[nodiscard]] ByteSpan get_bytes() const { return ByteSpan(bytes_).first(size_); }

 private:
  size_t size_ = 0;
  std::array<uint8_t, kMaxPayloadBytes> bytes_{};
};

}  // namespace cuckoo::client
