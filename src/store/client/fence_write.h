#pragma once

#include "cluster/environment.h"
#include "store/client/placement_map.h"
#include "store/client/replica.pb.h"

namespace cuckoo::store {

/// As TakeWriter::write_fence(). `map` may be null.
Future<Status> write_capture_fence(Transport& transport, const MapPointer& map, TakeId take_id,
                                   pb::CaptureFence fence);

}  // namespace cuckoo::store
