#pragma once

#include <set>

#include "store/client/placement_map.h"

namespace cuckoo::store {

/// Holds the current map, as far as etcd or a store has shown it to this node, and writes it back
/// to an etcd that lacks it.
class PlacementCache {
 public:
  /// With `is_store`, the node's data belongs to the cluster of its first map, so it never follows
  /// etcd to another cluster.
  explicit PlacementCache(Environment environment, std::function<void()> change_handler = nullptr,
                          bool is_store = false);

  /// Null until a map is known.
  [[nodiscard]] const MapPointer& get_map() const { return map_; }
  [[nodiscard]] uint64_t get_version() const { return map_ ? map_->version() : 0; }
  /// True once etcd has shown that this store's data belongs to another cluster.
  [[nodiscard]] bool is_foreign() const { return is_foreign_; }
  /// True while etcd has a confirmed map of the cluster that this node's map belongs to.
  [[nodiscard]] bool is_cluster_confirmed() const;
  /// A store also joins a map with `cluster_id`, which its own cluster's secret gives a new map. If
  /// `accepted_ids` has that id, the others are from a rotation of that secret and count too.
  void set_secret_cluster_id(uint64_t cluster_id, const std::set<uint64_t>& accepted_ids) {
    secret_cluster_ids_ = accepted_ids.contains(cluster_id) ? accepted_ids : std::set{cluster_id};
  }
  /// True once is_foreign() has been decided against etcd's map.
  [[nodiscard]] bool has_read_etcd() const { return mirror_.is_loaded(); }

  /// Starts from the map on a store's disk. Ignores malformed `bytes`. With
  /// `may_change_cluster`, the store joins the cluster of the first confirmed map in etcd.
  void load_map(const std::string& bytes, bool may_change_cluster);
  /// Adopts the map of the store at `address` if it descends from this node's. Works while etcd is
  /// unreachable.
  Future<> fetch_map(std::string address);

 private:
  void apply_events(const std::vector<cluster::WatchEvent>& events);
  void reconcile_with_etcd();
  void set_map(MapPointer map);
  [[nodiscard]] bool should_restore() const;
  /// Gives up instead if most stores report etcd's map, which then counts like a confirmed one.
  Future<bool> can_replace_unrelated_map();
  Detached restore_map();

  Environment environment_;
  std::function<void()> change_handler_;
  bool is_store_;
  bool may_change_cluster_ = false;
  std::set<uint64_t> secret_cluster_ids_;
  bool is_foreign_ = false;
  bool is_restoring_ = false;
  MapPointer map_;
  /// What etcd holds, at which revision, and since when.
  MapPointer stored_map_;
  cluster::Revision stored_revision_ = 0;
  Time stored_time_;
  bool has_stored_map_majority_ = false;
  cluster::PrefixMirror mirror_;
};

}  // namespace cuckoo::store
