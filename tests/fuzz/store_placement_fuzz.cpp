// Links: cuckoo_store_replica
#include "base/bytes.h"
#include "base/check.h"
#include "store/replica/placement_planner.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  using namespace cuckoo::store;
  if (const MapPointer parsed = parse_placement_map(std::string(as_string_view({data, size})))) {
    pb::PlacementMap map = *parsed;
    move_replicas(map, {});
    remove_retired_stores(map);
    CUCKOO_CHECK(parse_placement_map(map.SerializeAsString()));
  }
  return 0;
}
