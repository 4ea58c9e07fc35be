#pragma once

#include <string>

namespace cuckoo::exporting {

/// Returns a text that differs between two processes whose renderings of one take can differ: by
/// their release, their codec libraries, or the floating-point code that those select for the CPU.
std::string get_renderer_identity();

}  // namespace cuckoo::exporting
