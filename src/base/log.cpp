#include "base/log.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/log_handler.h"

namespace cuckoo {
namespace {
LogHandler log_handler = nullptr;
}

void set_log_handler(LogHandler handler) { log_handler = handler; }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (log_handler != nullptr) return log_handler(fmt::vformat(format, arguments));
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  const auto logger_level = kLevels.at(static_cast<size_t>(level));
  if (spdlog::should_log(logger_level)) spdlog::log(logger_level, fmt::vformat(format, arguments));
}

}  // namespace cuckoo
