#pragma once

#include <memory>

#include "base/bytes.h"
#include "base/result.h"

struct bpf_object;

/// Defines `ByteSpan function()`, which returns the object file that cuckoo_embed_bpf_object()
/// compiled for this source file. Use it at namespace scope.
#define CUCKOO_DEFINE_BPF_OBJECT(function)                                                      \
  asm(".pushsection .rodata\n.balign 8\n" #function "_start: .incbin \"" CUCKOO_BPF_OBJECT_PATH \
      "\"\n" #function "_end:\n.popsection");                                                   \
  extern "C" [[gnu::visibility("hidden")]] const uint8_t function##_start[], function##_end[];  \
  static cuckoo::ByteSpan function() { return {+function##_start, +function##_end}; }

namespace cuckoo::platform {

using BpfObject = std::unique_ptr<bpf_object, void (*)(bpf_object*)>;

/// Parses an object file, which must outlive the result, without loading it into the kernel.
Result<BpfObject> open_bpf_object(ByteSpan file);

}  // namespace cuckoo::platform
