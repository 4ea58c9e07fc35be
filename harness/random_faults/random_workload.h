#pragma once

#include <cstdint>
#include <string>

namespace cuckoo::random_faults {

/// Returns the text of a small workload with concurrent mixer, store, coordinator and client
/// faults, all within what the promises cover: no room loses three mixers, and at most one disk
/// loses data.
std::string generate_workload(uint64_t seed);

}  // namespace cuckoo::random_faults
