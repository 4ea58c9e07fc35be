#pragma once

#include "base/result.h"

namespace cuckoo::node {

/// Sends the log to standard error, one line per message. `format` is "json" or "text".
Status configure_logging(const std::string& format, const std::string& node_id);

}  // namespace cuckoo::node
