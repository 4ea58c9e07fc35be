#pragma once

#include "cluster/environment.h"

namespace cuckoo::store {

/// Implements StoreClient::confirm_etcd(). The transport must accept the stores' addresses.
Future<Status> confirm_etcd(Environment environment);

}  // namespace cuckoo::store
