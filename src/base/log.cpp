#include "base/log.h"

#include <spdlog/spdlog.h>

#include <array>

namespace cuckoo {

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  const auto logger_level = kLevels.at(static_cast<size_t>(level));
  if (spdlog::should_log(logger_level)) spdlog::log(logger_level, fmt::vformat(format, arguments));
}

}  // namespace cuckoo
