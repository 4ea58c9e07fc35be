// Links: cuckoo_workload
#include "base/bytes.h"
#include "harness/workload/workload_file.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text = cuckoo::as_string_view({data, size});
  std::ignore = cuckoo::emulation::parse_delay_trace(text);
  // The key `trace` would make the parser open an arbitrary path.
  if (text.find("trace") == std::string_view::npos)
    std::ignore = cuckoo::workload::parse_workload(text);
  return 0;
}
