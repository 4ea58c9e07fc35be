// Links: cuckoo_xdp

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "platform/xdp/udp_frame.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo::platform;
  const std::optional<UdpFrame> frame = parse_udp_frame({data, size});
  if (!frame) return 0;
  CUCKOO_CHECK(frame->source.is_ipv4() == frame->destination.is_ipv4());
  std::vector<uint8_t> buffer(kMaxFrameHeaderBytes);
  buffer.insert(buffer.end(), frame->payload.begin(), frame->payload.end());
  const std::optional<UdpFrame> copy = parse_udp_frame(write_frame_headers(*frame, buffer.data()));
  CUCKOO_CHECK(copy && copy->next_hop == frame->next_hop && copy->source == frame->source &&
               copy->destination == frame->destination &&
               std::ranges::equal(copy->payload, frame->payload));
  return 0;
}
