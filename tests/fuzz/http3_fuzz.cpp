// Links: cuckoo_browser_relay

#include "base/check.h"
#include "platform/browser/http3_codec.h"

/// Once the start of a stream has decided the outcome, later bytes must not change it.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  const auto early = platform::parse_session_request({data, size / 2});
  const auto late = platform::parse_session_request({data, size});
  if (!early) CUCKOO_CHECK(!late);
  if (early && *early) CUCKOO_CHECK(late && *late == *early);
  return 0;
}
