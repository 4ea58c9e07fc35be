#pragma once

#include <atomic>

#include "objects/object_store.h"
#include "platform/event_loop.h"

namespace cuckoo::objects {

/// What a call's thread shares with the event loop.
struct CallProgress {
  /// The call has timed out, or its store is being destroyed.
  std::atomic<bool> is_abandoned = false;
  /// The handler adds the bytes that it has sent and received.
  std::atomic<uint64_t> byte_count = 0;
};

/// Serves a request with blocking calls. Called on several threads at once.
using BlockingHandler =
    std::function<Result<ObjectStore::Response>(const ObjectStore::Request&, CallProgress&)>;

/// A transfer has stalled if it moves fewer bytes within one timeout.
inline constexpr uint64_t kMinProgressBytes = 16 << 10;

/// Runs `handler` on `thread_count` threads. A call fails once it has made less than
/// kMinProgressBytes of progress in a period of `timeout`: with kUnknownOutcome if it had started,
/// and otherwise with kUnavailable. The destructor stops and awaits the calls.
std::unique_ptr<ObjectStore> create_threaded_store(platform::EventLoop& loop, size_t thread_count,
                                                   Duration timeout, BlockingHandler handler);

}  // namespace cuckoo::objects
