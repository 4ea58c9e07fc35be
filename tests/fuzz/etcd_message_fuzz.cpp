// Links: cuckoo_etcd

#include <nlohmann/json.hpp>

#include "common/bytes.h"
#include "etcd/gateway.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::ignore = cuckoo::etcd::parse_gateway_message(cuckoo::as_string_view({data, size}));
  return 0;
}
