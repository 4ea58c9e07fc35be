#pragma once

#include <string_view>

namespace cuckoo {

using LogHandler = void (*)(std::string_view message);

/// Makes write_log() call `handler` instead of spdlog. Call it before any thread logs.
void set_log_handler(LogHandler handler);

}  // namespace cuckoo
