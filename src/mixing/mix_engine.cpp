#include "mixing/mix_engine.h"

#include "mixing/libopus_engine.h"

namespace cuckoo::mixing {

std::optional<EngineKind> parse_engine_kind(std::string_view name) {
  if (name == get_engine_name(EngineKind::kLibopus)) return EngineKind::kLibopus;
  return std::nullopt;
}

std::string_view get_engine_name(EngineKind) { return "libopus"; }

std::unique_ptr<MixEngine> create_mix_engine(EngineKind, size_t channel_capacity) {
  return create_libopus_engine(channel_capacity, /*complexity=*/0);
}

}  // namespace cuckoo::mixing
