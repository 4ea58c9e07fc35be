// Links: cuckoo_coordinator

#include "base/bytes.h"
#include "base/check.h"
#include "coordinator/http/byte_range.h"
#include "protocol/api/api.pb.h"
#include "protocol/api/json.h"
#include "protocol/api/target.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  const std::string_view text = as_string_view({data, size});

  pb::JoinGrant grant;
  if (api::parse_json(text, api::UnknownFields::kReject, grant)) {
    pb::JoinGrant reparsed;
    CUCKOO_CHECK(api::parse_json(api::format_json(grant), api::UnknownFields::kReject, reparsed));
    CUCKOO_CHECK(api::format_json(reparsed) == api::format_json(grant));
  }
  if (const Result<api::Target> target = api::parse_target(text)) {
    const std::string& segment = target->segments.at(0);
    CUCKOO_CHECK(api::parse_target("/" + api::percent_encode(segment))->segments.at(0) == segment);
  }
  if (const auto range = coordinator::parse_byte_range(text, 1000)) {
    CUCKOO_CHECK(range->begin <= range->end && range->end <= 1000);
  }
  return 0;
}
