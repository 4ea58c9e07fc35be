// Links: cuckoo_base
#include "base/bytes.h"
#include "base/check.h"
#include "base/ids.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  if (const auto take_id = parse_take_id(as_string_view({data, size}))) {
    CUCKOO_CHECK(*parse_take_id(format_take_id(*take_id)) == *take_id);
  }
  return 0;
}
