#pragma once

#include <array>
#include <atomic>

namespace cuckoo::client {

/// A triple buffer: one thread reads the newest value that another has written. Both are wait-free.
template <typename T>
class LatestValue {
 public:
  void write_value(const T& value) {
    slots_[writer_slot_] = value;
    writer_slot_ = spare_slot_.exchange(writer_slot_ | kUnreadFlag) & ~kUnreadFlag;
  }

  /// The result is valid until the next call.
  const T& read_value() {
    if ((spare_slot_.load() & kUnreadFlag) != 0) {
      reader_slot_ = spare_slot_.exchange(reader_slot_) & ~kUnreadFlag;
    }
    return slots_[reader_slot_];
  }

 private:
  static constexpr unsigned kUnreadFlag = 4;

  std::array<T, 3> slots_{};
  unsigned writer_slot_ = 0;
  unsigned reader_slot_ = 1;
  std::atomic<unsigned> spare_slot_ = 2;
};

}  // namespace cuckoo::client
