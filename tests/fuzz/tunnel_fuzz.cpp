// Links: cuckoo_platform

#include "base/check.h"
#include "platform/tunnel_stream.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  const std::string_view input = as_string_view({data, size});
  std::string pending;
  size_t consumed_size = 0;
  const auto check_datagram = [&](ByteSpan datagram) {
    CUCKOO_CHECK(!datagram.empty() && datagram.size() <= kMaxDatagramBytes);
    CUCKOO_CHECK(input.substr(consumed_size + 2).starts_with(as_string_view(datagram)));
    consumed_size += 2 + datagram.size();
  };
  for (const std::string_view part : {input.substr(0, size / 3), input.substr(size / 3)}) {
    pending += part;
    if (!platform::consume_tunnel_datagrams(pending, check_datagram)) return 0;
  }
  CUCKOO_CHECK(consumed_size + pending.size() == size);
  return 0;
}
