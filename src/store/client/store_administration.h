#pragma once

#include "cluster/environment.h"
#include "store/client/manifest.pb.h"

// The methods of StoreClient that use only etcd.

namespace cuckoo::store {

Future<Status> drain_store(Environment environment, std::string node_id, bool is_down);
Future<Result<std::vector<pb::StoreStatus>>> get_store_statuses(Environment environment);

}  // namespace cuckoo::store
