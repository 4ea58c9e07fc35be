#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <tuple>

namespace cuckoo::cli {

/// Prints to standard error. Unlike fmt::print(), it does not throw if the terminal has closed.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::ignore =
      std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

}  // namespace cuckoo::cli
