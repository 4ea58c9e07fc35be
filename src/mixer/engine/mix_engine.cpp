#include "mixer/engine/mix_engine.h"

#include "mixer/engine/libopus_engine.h"
#include "mixer/engine/mdct_engine.h"

namespace cuckoo::engine {

std::optional<EngineKind> parse_engine_kind(std::string_view name) {
  for (const EngineKind kind : {EngineKind::kLibopus, EngineKind::kMdct}) {
    if (name == get_engine_name(kind)) return kind;
  }
  return std::nullopt;
}

std::string_view get_engine_name(EngineKind kind) {
  return kind == EngineKind::kMdct ? "mdct" : "libopus";
}

std::unique_ptr<MixEngine> create_mix_engine(EngineKind kind, size_t channel_capacity) {
  if (kind == EngineKind::kMdct) return create_mdct_engine(channel_capacity);
  return create_libopus_engine(channel_capacity, /*complexity=*/0);
}

}  // namespace cuckoo::engine
