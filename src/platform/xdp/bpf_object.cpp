#include "platform/xdp/bpf_object.h"

#include <bpf/libbpf.h>

#include "platform/files.h"

namespace cuckoo::platform {

Result<BpfObject> open_bpf_object(ByteSpan file) {
  // libbpf would write unstructured lines into the log. Its callers report errno instead.
  libbpf_set_print(nullptr);
  BpfObject object(bpf_object__open_mem(file.data(), file.size(), nullptr), bpf_object__close);
  if (!object) return make_errno_error("parse a BPF object");
  return object;
}

}  // namespace cuckoo::platform
