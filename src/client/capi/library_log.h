#pragma once

#include <string_view>

namespace cuckoo::capi {

/// Writes `message` to standard error on another thread, or drops it if the queue is full.
void queue_log_message(std::string_view message);

}  // namespace cuckoo::capi
