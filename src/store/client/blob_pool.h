#pragma once

#include <array>
#include <string>
#include <vector>

#include "store/client/blob_format.h"

namespace cuckoo::store {

/// Reuses the buffers of saved chunks. Each allocation of that size makes glibc merge and sort its
/// free blocks, which also slows the small allocations that follow.
class BlobPool {
 public:
  /// As start_blob(), with space for a chunk of `expected_size` bytes.
  std::string take_blob(size_t expected_size) {
    const size_t size_class =
        (std::min(expected_size, kMaxChunkBytes) + kStepBytes - 1) / kStepBytes;
    std::vector<std::string>& buffers = free_buffers_[size_class];
    std::string blob;
    if (buffers.empty()) {
      blob.reserve(size_class * kStepBytes);
    } else {
      blob.swap(buffers.back());
      buffers.pop_back();
      free_bytes_ -= blob.capacity();
    }
    blob.clear();
    blob += start_blob();
    return blob;
  }

  void return_blob(std::string blob) {
    const size_t size_class = blob.capacity() / kStepBytes;
    if (size_class == 0 || size_class >= free_buffers_.size()) return;
    // A size that is no longer needed must not keep the others out.
    if (free_bytes_ + blob.capacity() > kMaxFreeBytes) *this = {};
    free_bytes_ += blob.capacity();
    free_buffers_[size_class].push_back(std::move(blob));
  }

 private:
  static constexpr size_t kStepBytes = 2 << 10;
  /// About two sends of 1,000 singers.
  static constexpr size_t kMaxFreeBytes = 1 << 20;

  std::array<std::vector<std::string>, kMaxChunkBytes / kStepBytes + 1> free_buffers_;
  size_t free_bytes_ = 0;
};

}  // namespace cuckoo::store
