#include "store/client/placement_cache.h"

#include "base/log.h"

namespace cuckoo::store {

PlacementCache::PlacementCache(Environment environment, std::function<void()> change_handler)
    : environment_(environment),
      change_handler_(std::move(change_handler)),
      mirror_(environment, kPlacementKey, std::bind_front(&PlacementCache::apply_events, this)) {}

void PlacementCache::load_map(const std::string& bytes, bool may_change_cluster) {
  MapPointer map = parse_placement_map(bytes);
  if (!map) return;
  map_ = std::move(map);
  may_change_cluster_ = may_change_cluster;
  adopt_stored_map();
}

Future<> PlacementCache::fetch_map(std::string address) {
  const std::string method = pb::PlacementMapRequest().GetTypeName();
  const auto bytes = co_await environment_.transport.call_method(address, method, "", 1s);
  MapPointer map = bytes ? parse_placement_map(*bytes) : nullptr;
  if (map && (!map_ || (is_same_cluster(*map, *map_) && is_newer(*map, *map_))))
    set_map(std::move(map));
  co_return {};
}

void PlacementCache::apply_events(const std::vector<cluster::WatchEvent>& events) {
  if (events.empty()) return;
  stored_map_ = parse_placement_map(events.back().entry.value);
  adopt_stored_map();
}

void PlacementCache::adopt_stored_map() {
  if (!stored_map_) return;
  const bool is_other_cluster = map_ && !is_same_cluster(*map_, *stored_map_);
  const bool was_foreign =
      std::exchange(has_foreign_map_, is_other_cluster && !may_change_cluster_);
  if (!has_foreign_map_) {
    if (!map_ || is_other_cluster || is_newer(*stored_map_, *map_)) set_map(stored_map_);
  } else if (!was_foreign) {
    log_error(
        "data_dir belongs to cluster {:016x}, but etcd to cluster {:016x}, so this store does not "
        "join. Check data_dir and etcd_endpoints (docs/runbooks/store-down.md)",
        map_->cluster_id(), stored_map_->cluster_id());
  }
}

void PlacementCache::set_map(MapPointer map) {
  map_ = std::move(map);
  if (change_handler_) change_handler_();
}

}  // namespace cuckoo::store
