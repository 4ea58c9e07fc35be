#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>

namespace cuckoo::mixer {

/// Seat indices, iterated in ascending order. A loop over it touches no unused seat's memory.
class SeatSet {
 public:
  struct Iterator {
    size_t operator*() const { return std::countr_zero(mask); }
    void operator++() { mask &= mask - 1; }
    bool operator==(const Iterator&) const = default;

    uint32_t mask;
  };

  void insert(size_t index) { mask_ |= 1U << index; }
  void erase(size_t index) { mask_ &= ~(1U << index); }
  [[nodiscard]] bool contains(size_t index) const { return (mask_ >> index & 1) != 0; }
  [[nodiscard]] size_t size() const { return std::popcount(mask_); }
  [[nodiscard]] bool empty() const { return mask_ == 0; }
  [[nodiscard]] Iterator begin() const { return {mask_}; }
  [[nodiscard]] static Iterator end() { return {0}; }

 private:
  uint32_t mask_ = 0;
};

}  // namespace cuckoo::mixer
