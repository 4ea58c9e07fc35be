#pragma once

#include "base/result.h"

namespace cuckoo::decoder {

int64_t get_input_size();

/// Fails if standard input is a truncated WAV or Ogg file, which libavformat reads without an
/// error.
Status check_truncation();

}  // namespace cuckoo::decoder
