// Links: cuckoo_store_cluster
#include <google/protobuf/descriptor.h>

#include "store/client/replica.pb.h"
#include "tests/store/store_cluster.h"

// The first byte selects a message type of replica.proto, and the rest is sent to a store as that
// request. The store must answer without crashing.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  if (size == 0) return 0;
  store::StoreCluster cluster;
  for (const uint32_t number : {0, 1}) cluster.append_range({0, number}, 0, 3);
  cluster.wait_until_saved();
  cluster.wait_for(cluster.start_seal(store::make_description({0, 0}, 3)));

  const google::protobuf::Descriptor& first_type = *pb::AppendRequest::descriptor();
  const int type_index = (first_type.index() + data[0]) % first_type.file()->message_type_count();
  store::StoreTransport transport(cluster.stores[0].node->get_environment());
  std::ignore = cluster.wait_for(
      transport.call_method(cluster.get_map()->stores(1).address(),
                            first_type.file()->message_type(type_index)->full_name(),
                            std::string(as_string_view({data + 1, size - 1})), 10s));
  cluster.run_for(1s);
  return 0;
}
