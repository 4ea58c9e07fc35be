#pragma once

#include "store/client/placement_map.h"

namespace cuckoo::store {

/// Holds the newest map that etcd or a store has shown to this node.
class PlacementCache {
 public:
  explicit PlacementCache(Environment environment, std::function<void()> change_handler = nullptr);

  /// Null until a map is known.
  [[nodiscard]] const MapPointer& get_map() const { return map_; }
  [[nodiscard]] uint64_t get_version() const { return map_ ? map_->version() : 0; }
  /// True while etcd has another cluster than this store's data.
  [[nodiscard]] bool is_foreign() const {
    return has_foreign_map_ || environment_.etcd_guard.is_foreign();
  }
  /// True once is_foreign() has been decided against etcd's map.
  [[nodiscard]] bool has_read_etcd() const { return mirror_.is_loaded(); }

  /// Starts from the map on a store's disk. Ignores malformed `bytes`. Only with
  /// `may_change_cluster` does the store join another cluster than that map's.
  void load_map(const std::string& bytes, bool may_change_cluster);
  /// Adopts the map of the store at `address` if it is newer. Works while etcd is unreachable.
  Future<> fetch_map(std::string address);

 private:
  void apply_events(const std::vector<cluster::WatchEvent>& events);
  void adopt_stored_map();
  void set_map(MapPointer map);

  Environment environment_;
  std::function<void()> change_handler_;
  bool may_change_cluster_ = true;
  /// Only the map identifies the disk of a release without cluster ids.
  bool has_foreign_map_ = false;
  MapPointer map_;
  /// What etcd holds.
  MapPointer stored_map_;
  cluster::PrefixMirror mirror_;
};

}  // namespace cuckoo::store
