#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <optional>
#include <thread>

#include "base/result.h"

namespace cuckoo::spool {

/// A file in which the kernel stores a number when this object or its process ends, by a kill too.
/// Each 32-bit slot of the file is a robust futex that an idle thread owns. When a thread ends, the
/// kernel marks the futex that its robust list names. See spool_format.h for the content.
class ExitRecord {
 public:
  /// Waits for the disk.
  ~ExitRecord();

  /// Waits for the disk. Call it once.
  Status create_file(const std::filesystem::path& path);
  /// Chooses the slot to mark, or none. It touches no file, and any thread may call it at any time.
  void set_slot(std::optional<uint32_t> slot_index);

 private:
  /// The kernel's robust_list_head. It marks the futex at `futex_offset` + `pending_entry`.
  struct RobustListHead {
    const void* next_entry = this;
    intptr_t futex_offset = 0;
    std::atomic<uintptr_t> pending_entry = 0;
  };

  /// Makes the calling thread the owner of every slot.
  Status register_slots(const std::filesystem::path& path);

  RobustListHead list_head_;
  void* mapping_ = nullptr;
  std::promise<void> stop_signal_;
  std::jthread thread_;
};

}  // namespace cuckoo::spool
