// Links: cuckoo_platform_server

#include "base/bytes.h"
#include "base/check.h"
#include "platform/server/rpc_frame.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  const std::string_view input = as_string_view({data, size});
  platform::RpcFrameParser parser;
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
