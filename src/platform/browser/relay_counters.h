#pragma once

#include <sys/mman.h>

#include <atomic>
#include <memory>

#include "base/time.h"
#include "platform/files.h"

namespace cuckoo::platform {

inline constexpr Duration kRelayHeartbeatInterval = 500ms;

/// The only memory that a relay process shares with its mixer.
struct RelayCounters {
  std::atomic<uint64_t> heartbeat_count;
  std::atomic<uint64_t> connection_count;
  /// Of those sent to browsers, all of which are members.
  std::atomic<uint64_t> downlink_datagram_count;
};

inline Result<std::shared_ptr<RelayCounters>> map_relay_counters(const FileDescriptor& file) {
  constexpr size_t kSize = sizeof(RelayCounters);
  void* memory = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return make_errno_error("map the relay's counters");
  return std::shared_ptr<RelayCounters>(static_cast<RelayCounters*>(memory),
                                        [](RelayCounters* counters) { munmap(counters, kSize); });
}

}  // namespace cuckoo::platform
