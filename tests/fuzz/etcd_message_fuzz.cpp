// Links: cuckoo_etcd

#include "base/bytes.h"
#include "platform/etcd/client.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::string buffer(cuckoo::as_string_view({data, size}));
  std::ignore = cuckoo::etcd::extract_grpc_messages(buffer, [](std::string_view message) {
    cuckoo::etcd::wire::RangeResponse().ParseFromString(std::string(message));
    return cuckoo::Status();
  });
  return 0;
}
