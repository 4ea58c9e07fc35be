#pragma once

#include <array>

#include "base/time.h"
#include "harness/disk_faults/disk_faults.h"

namespace cuckoo::process {

/// The faults in force for one process, which the harness sets through shared memory. All zero
/// means no fault.
struct FaultSwitches {
  static constexpr uint8_t kSending = 1;
  static constexpr uint8_t kReceiving = 2;
  static constexpr size_t kPortCount = 1 << 16;

  [[nodiscard]] bool is_blocked(uint16_t remote_port, uint8_t directions) const {
    return (blocked_directions[remote_port].load(std::memory_order_relaxed) & directions) != 0;
  }

  /// By the peer's TCP or UDP port, which on loopback identifies it.
  std::array<std::atomic<uint8_t>, kPortCount> blocked_directions;
  std::atomic<bool> hangs_first_mix_thread;
  std::atomic<double> cpu_load;
  std::atomic<Duration> wall_clock_offset;
  std::atomic<Duration> commit_delay;
  harness::DiskFaultSwitches disk;
};

/// Maps the switches of the process whose files are in `directory`, creating them if necessary.
Result<std::shared_ptr<FaultSwitches>> map_fault_switches(const std::filesystem::path& directory);

}  // namespace cuckoo::process
