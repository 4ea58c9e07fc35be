#pragma once

#include "base/result.h"

namespace cuckoo::decoder {

/// Decodes the audio file on standard input to 48 kHz mono floats on standard output, without the
/// encoder's delay. It opens no other file or URL. An error's message is its cause, without a name.
Status decode_standard_input();

}  // namespace cuckoo::decoder
