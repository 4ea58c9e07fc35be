#pragma once

#include "app/decoder/mono_writer.h"

namespace cuckoo::decoder {

/// Decodes the audio file on standard input to 48 kHz mono floats on standard output, without the
/// encoder's delay. It opens no other file or URL. An error's message is its cause, without a name.
/// Each guess at the audio's timing is a line on standard error that starts with "warning: ".
Status decode_standard_input(OutputSignal signal);

}  // namespace cuckoo::decoder
