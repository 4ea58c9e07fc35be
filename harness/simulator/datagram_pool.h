#pragma once

#include <deque>
#include <vector>

#include "base/datagram.h"

namespace cuckoo::simulator {

/// Holds delayed datagrams in reused buffers. A handle is small enough that a timer callback which
/// captures it does not allocate.
class DatagramPool {
 public:
  using Handle = uint32_t;

  Handle store_datagram(const SocketAddress& address, ByteSpan datagram) {
    if (free_handles_.empty()) {
      free_handles_.push_back(entries_.size());
      entries_.emplace_back();
    }
    const Handle handle = free_handles_.back();
    free_handles_.pop_back();
    Entry& entry = entries_[handle];
    entry.address = address;
    entry.bytes.assign(datagram.begin(), datagram.end());
    return handle;
  }

  /// Calls `consumer(address, datagram)`, which may store more, and then frees `handle`.
  template <typename Consumer>
  void consume_datagram(Handle handle, const Consumer& consumer) {
    const Entry& entry = entries_[handle];
    consumer(entry.address, ByteSpan(entry.bytes));
    free_handles_.push_back(handle);
  }

 private:
  struct Entry {
    SocketAddress address;
    std::vector<uint8_t> bytes;
  };
  std::deque<Entry> entries_;
  std::vector<Handle> free_handles_;
};

}  // namespace cuckoo::simulator
