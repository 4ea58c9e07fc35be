#include "store/client/placement_cache.h"

#include "base/log.h"
#include "store/client/map_lineage.h"

namespace cuckoo::store {
namespace {

constexpr Duration kRestoreRetryDelay = 250ms;
/// An unconfirmed map of another cluster stays in etcd this long, so that its stores can confirm
/// it.
constexpr Duration kConfirmationDelay = 5s;

/// True if more stores with data report the snapshot's map than any other maps, and at least two.
bool has_store_majority(const PlacementSnapshot& snapshot) {
  size_t supporter_count = 0;
  size_t opponent_count = 0;
  for (const auto& [node_id, report] : snapshot.reports) {
    if (report.map_version() == 0 || report.trust() == pb::TRUST_EMPTY) continue;
    ++(report.map_version() == snapshot.map->version() ? supporter_count : opponent_count);
  }
  return supporter_count > std::max<size_t>(opponent_count, 1);
}

}  // namespace

PlacementCache::PlacementCache(Environment environment, std::function<void()> change_handler,
                               bool is_store)
    : environment_(environment),
      change_handler_(std::move(change_handler)),
      is_store_(is_store),
      mirror_(environment, kPlacementKey, std::bind_front(&PlacementCache::apply_events, this)) {}

void PlacementCache::load_map(const std::string& bytes, bool may_change_cluster) {
  MapPointer map = parse_placement_map(bytes);
  if (!map) return;
  map_ = std::move(map);
  may_change_cluster_ = may_change_cluster;
  if (has_read_etcd()) reconcile_with_etcd();
}

bool PlacementCache::is_cluster_confirmed() const {
  return map_ && stored_map_ && !stored_map_->is_unconfirmed() && are_related(*map_, *stored_map_);
}

Future<> PlacementCache::fetch_map(std::string address) {
  const std::string method = pb::PlacementMapRequest().GetTypeName();
  const auto bytes = co_await environment_.transport.call_method(address, method, "", 1s);
  MapPointer map = bytes ? parse_placement_map(*bytes) : nullptr;
  if (map && (!map_ || is_ancestor(*map_, *map))) set_map(std::move(map));
  co_return {};
}

void PlacementCache::apply_events(const std::vector<cluster::WatchEvent>& events) {
  if (!events.empty()) {
    const cluster::WatchEvent& event = events.back();
    stored_map_ = event.is_deleted ? nullptr : parse_placement_map(event.entry.value);
    stored_revision_ = event.is_deleted ? 0 : event.entry.revision;
    stored_time_ = environment_.scheduler.now();
    has_stored_map_majority_ = false;
  }
  reconcile_with_etcd();
}

void PlacementCache::reconcile_with_etcd() {
  if (should_restore()) {
    restore_map();
    return;
  }
  if (!stored_map_ || is_foreign_) return;
  const bool is_bound = is_store_ && !std::exchange(may_change_cluster_, false);
  const bool has_own_secret =
      stored_map_->cluster_id() != 0 && secret_cluster_ids_.contains(stored_map_->cluster_id());
  if (is_bound && map_ && !are_related(*map_, *stored_map_) && !has_own_secret) {
    is_foreign_ = true;
    log_error(
        "data_dir belongs to cluster {:016x}, but etcd to cluster {:016x}, so this store does not "
        "join. Check data_dir and etcd_endpoints (docs/runbooks/store-down.md)",
        map_->cluster_id(), stored_map_->cluster_id());
  } else if (!map_ || stored_map_->version() != map_->version() || stored_map_->is_unconfirmed() ||
             !are_related(*map_, *stored_map_)) {
    set_map(stored_map_);
  }
}

void PlacementCache::set_map(MapPointer map) {
  map_ = std::move(map);
  if (change_handler_) change_handler_();
}

bool PlacementCache::should_restore() const {
  if (!map_ || is_foreign_) return false;
  if (!stored_map_ || supersedes(*map_, *stored_map_)) return true;
  return is_store_ && stored_map_->is_unconfirmed() && !has_stored_map_majority_ &&
         !are_related(*map_, *stored_map_);
}

Future<bool> PlacementCache::can_replace_unrelated_map() {
  if (environment_.scheduler.now() < stored_time_ + kConfirmationDelay) co_return false;
  const auto snapshot = co_await read_placement_snapshot(environment_.key_value_store);
  if (!snapshot || !snapshot->map || snapshot->map_revision != stored_revision_) co_return false;
  if (!has_store_majority(*snapshot)) co_return true;
  has_stored_map_majority_ = true;
  reconcile_with_etcd();
  co_return false;
}

Detached PlacementCache::restore_map() {
  if (std::exchange(is_restoring_, true)) co_return;
  while (should_restore()) {
    bool can_replace = !stored_map_ || are_related(*map_, *stored_map_);
    if (!can_replace) can_replace = co_await can_replace_unrelated_map();
    if (can_replace) {
      pb::PlacementMap map = *map_;
      map.set_is_unconfirmed(true);
      const cluster::Transaction update = make_map_update(map, stored_revision_);
      const auto revision = co_await environment_.key_value_store.commit(update);
      if (revision) log_warning("etcd lacked placement map {}: it is restored", map.version());
    }
    co_await environment_.scheduler.sleep_for(kRestoreRetryDelay);
  }
  is_restoring_ = false;
}

}  // namespace cuckoo::store
