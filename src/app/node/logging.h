#pragma once

#include "base/result.h"

namespace cuckoo::node {

/// Sends the log to standard error, one line per message. `format` is "json" or "text". Logging
/// then never blocks: messages are queued, and dropped and counted while the queue is full.
Status configure_logging(const std::string& format, const std::string& node_id);

/// Waits up to 1 s for the queued messages. If standard error is still full, redirects it to
/// /dev/null, so that a final error message cannot block the exit.
void flush_log_before_exit();

}  // namespace cuckoo::node
