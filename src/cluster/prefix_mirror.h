#pragma once

#include <unordered_map>

#include "cluster/environment.h"

namespace cuckoo::cluster {

/// Follows the keys under one prefix: lists them in pages, watches for changes, and lists again if
/// the watch falls too far behind or a new incarnation of the cluster begins. It keeps
/// only each key's revision; the handler keeps the values. Must live as long as the event loop
/// runs.
class PrefixMirror {
 public:
  /// What follows a broken watch. To replay changes, etcd scans the history of all keys while
  /// writes wait, so replaying suits only a prefix that changes often. With kReplay, the handler is
  /// also called without events when only the revision has advanced.
  enum class Resumption { kList, kReplay };

  /// Starts at once. Each call of `handler` takes the keys from one consistent state to a later
  /// one. The first call, made even if it has no event, carries the initial listing. After a
  /// later listing, one call carries the net difference, so changes can be skipped.
  /// A listing reads `page_size` keys at a time.
  PrefixMirror(Environment environment, std::string prefix, KeyValueStore::WatchHandler handler,
               Resumption resumption = Resumption::kList, size_t page_size = 1000);
  PrefixMirror(const PrefixMirror&) = delete;

  /// True once the handler's first call has returned.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  /// The revision of the state that the current or last call of the handler leads to.
  [[nodiscard]] Revision get_revision() const { return revision_; }
  /// The revision of the last listing. No change after it was skipped.
  [[nodiscard]] Revision get_listed_revision() const { return listed_revision_; }
  /// True while the handler is called with a listing.
  [[nodiscard]] bool is_listing() const { return is_listing_; }
  /// True while the handler is called with the first listing of a later incarnation.
  [[nodiscard]] bool is_replacement() const { return is_replacement_; }
  /// Added to a revision, it gives a number that another incarnation is unlikely to repeat.
  [[nodiscard]] Revision get_revision_offset() const;

 private:
  Detached follow_prefix();
  [[nodiscard]] bool has_current_incarnation() const;
  /// Resolves when the watch ends, with kNotFound if the listing was not complete by then.
  Future<Error> watch_and_list();
  Future<Status> list_prefix();
  void apply_changes(const std::vector<WatchEvent>& events);
  void apply_events(const std::vector<WatchEvent>& events, Revision revision);

  Environment environment_;
  std::string prefix_;
  KeyValueStore::WatchHandler handler_;
  Resumption resumption_;
  size_t page_size_;
  std::unordered_map<std::string, Revision> key_revisions_;
  /// Of the last listing.
  uint64_t incarnation_id_ = 0;
  Revision revision_ = 0;
  Revision listed_revision_ = 0;
  bool is_loaded_ = false;
  bool is_listing_ = false;
  bool is_replacement_ = false;
};

}  // namespace cuckoo::cluster
