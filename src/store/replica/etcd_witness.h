#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// Tells other nodes what this store has seen of etcd, and answers `cuckoo cluster recover`.
Detached serve_as_etcd_witness(Replica& replica);

}  // namespace cuckoo::store
