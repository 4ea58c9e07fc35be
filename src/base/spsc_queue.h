#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

namespace cuckoo {

/// A bounded wait-free queue between one producer thread and one consumer thread. Elements are
/// written and read in place, and are neither constructed nor destroyed after start-up.
template <typename T>
class SpscQueue {
 public:
  explicit SpscQueue(size_t capacity) : slots_(capacity) {}

  /// Producer: returns the slot that the next push() publishes, or nullptr if the queue is full.
  T* get_free_slot() {
    const size_t tail = tail_.load(std::memory_order_relaxed);
    if (tail - cached_head_ == slots_.size()) cached_head_ = head_.load(std::memory_order_acquire);
    return tail - cached_head_ == slots_.size() ? nullptr : &slots_[tail % slots_.size()];
  }
  void push() { tail_.store(tail_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

  bool try_push(const T& value) {
    T* slot = get_free_slot();
    if (slot == nullptr) return false;
    *slot = value;
    push();
    return true;
  }

  /// Consumer: returns the oldest element, or nullptr if the queue is empty.
  T* get_front() {
    const size_t head = head_.load(std::memory_order_relaxed);
    if (head == cached_tail_) cached_tail_ = tail_.load(std::memory_order_acquire);
    return head == cached_tail_ ? nullptr : &slots_[head % slots_.size()];
  }
  void pop() { head_.store(head_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

 private:
  std::vector<T> slots_;
  alignas(64) std::atomic<size_t> head_ = 0;
  size_t cached_tail_ = 0;
  alignas(64) std::atomic<size_t> tail_ = 0;
  size_t cached_head_ = 0;
};

}  // namespace cuckoo
