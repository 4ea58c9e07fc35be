#pragma once

#include "mixer/engine/mix_engine.h"

namespace cuckoo::engine {

/// The engine that sums CELT frames as MDCT coefficients. See docs/mixing.md.
std::unique_ptr<MixEngine> create_mdct_engine(size_t channel_capacity);

}  // namespace cuckoo::engine
