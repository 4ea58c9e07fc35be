#pragma once

#include <stop_token>

#include "objects/object_store.h"
#include "platform/event_loop.h"

namespace cuckoo::objects {

/// Serves a request with blocking calls. Called on several threads at once.
using BlockingHandler = std::function<Result<ObjectStore::Response>(const ObjectStore::Request&,
                                                                    const std::stop_token&)>;

/// Runs `handler` on `thread_count` threads. A call fails after `timeout`: with kUnknownOutcome if
/// it had started, and otherwise with kUnavailable. The destructor stops and awaits the calls.
std::unique_ptr<ObjectStore> create_threaded_store(platform::EventLoop& loop, size_t thread_count,
                                                   Duration timeout, BlockingHandler handler);

}  // namespace cuckoo::objects
