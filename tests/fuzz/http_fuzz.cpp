// Links: cuckoo_platform

#include "base/bytes.h"
#include "platform/http_codec.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  using enum platform::HttpParser::Kind;
  const std::string_view input = as_string_view({data, size});
  std::ignore = http::parse_origin(input);
  for (const auto kind : {kRequest, kResponse, kResponseToHead}) {
    platform::HttpParser parser;
    parser.start_message(kind, kind == kRequest ? 1000 : UINT64_MAX);
    if (parser.parse_input(input.substr(0, size / 2))) {
      std::ignore = parser.parse_input(input.substr(size / 2));
    }
  }
  return 0;
}
