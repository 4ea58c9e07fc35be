// Links: cuckoo_coordinator

#include "base/bytes.h"
#include "base/check.h"
#include "coordinator/http/byte_range.h"
#include "coordinator/http/link_target.h"
#include "coordinator/http/path_normalizer.h"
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
  const std::string link =
      coordinator::remove_tracking_parameters(text, std::vector<std::string>{"take"});
  CUCKOO_CHECK(link.size() <= text.size());
  CUCKOO_CHECK(coordinator::has_link_token(link) == coordinator::has_link_token(text));
  if (const auto range = coordinator::parse_byte_range(text, 1000)) {
    CUCKOO_CHECK(range->begin <= range->end && range->end <= 1000);
  }
  if (const Result<http::Origin> url = http::parse_base_url(text)) {
    const auto reparsed = http::parse_base_url("http://" + url->address + url->path_prefix + "/");
    CUCKOO_CHECK(reparsed->address == url->address && reparsed->path_prefix == url->path_prefix);
  }
  const auto check_target = [&](const http::Request& request) {
    CUCKOO_CHECK(!request.target.starts_with("//") && request.target.size() <= text.size());
    return make_ready_future(http::Response());
  };
  coordinator::add_path_normalization(check_target)({.target = std::string(text)});
  return 0;
}
