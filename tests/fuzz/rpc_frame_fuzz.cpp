// Links: cuckoo_server_runtime

#include "common/bytes.h"
#include "common/check.h"
#include "server_runtime/rpc_frame.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  const std::string_view input = as_string_view({data, size});
  server_runtime::RpcFrameParser parser;
  std::string encoded;
  for (std::string_view part : {input.substr(0, size / 3), input.substr(size / 3)}) {
    while (!part.empty()) {
      const auto frame = parser.parse_frame(part);
      if (!frame) return 0;
      if (*frame) append_frame(**frame, encoded);
      CUCKOO_CHECK(input.starts_with(encoded));
    }
  }
  return 0;
}
