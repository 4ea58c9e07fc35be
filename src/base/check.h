#pragma once

namespace cuckoo {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace cuckoo

/// Aborts, in every build type, if an invariant is broken. Never used on external input.
#define CUCKOO_CHECK(condition) \
  ((condition) ? void() : ::cuckoo::abort_on_failed_check(#condition, __FILE__, __LINE__))
