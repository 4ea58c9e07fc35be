#pragma once

#include "mixer/engine/mix_engine.h"

namespace cuckoo::engine {

/// The reference engine: libopus decodes each input and encodes each limited sum at `complexity`.
std::unique_ptr<MixEngine> create_libopus_engine(size_t channel_capacity, int complexity);

}  // namespace cuckoo::engine
