#pragma once

#include <map>
#include <set>

#include "base/random.h"
#include "cluster/key_value_store.h"
#include "coordinator/events/event_archive.pb.h"
#include "protocol/api/api.pb.h"

namespace cuckoo::coordinator {

/// A copy of the keys under cluster::kEventArchivePrefix, and the transactions that maintain them.
/// They name the objects that hold the events before those in etcd, and the users erased from them.
class EventArchiveIndex {
 public:
  void apply_changes(const std::vector<cluster::WatchEvent>& changes);

  /// Returns the first object with revisions after `revision`, or null. It can start later.
  [[nodiscard]] const pb::EventObject* find_next_object(cluster::Revision revision) const;
  /// The objects have every event from the result to `log_start_revision`.
  [[nodiscard]] cluster::Revision get_chain_start(cluster::Revision log_start_revision) const;
  /// As EventLog::find_history_id(), for the objects that lead to `log_start_revision`.
  [[nodiscard]] std::optional<uint64_t> find_history_id(cluster::Revision revision,
                                                        cluster::Revision log_start_revision) const;
  /// Removes the user id from `event`, which is of `revision`, if the user is erased.
  void redact_event(cluster::Revision revision, api::Event& event) const;

  /// Erases `user_ids` from the objects' events up to `last_revision`. Empty without an object.
  [[nodiscard]] std::optional<cluster::Transaction> plan_erasure(
      const std::set<std::string>& user_ids, cluster::Revision last_revision, Random& random) const;
  /// Deletes the entries of objects from before `min_time` and the erasures that only those needed,
  /// and rewrites entries that have an old secret. Empty if there are none.
  [[nodiscard]] std::optional<cluster::Transaction> plan_maintenance(WallTime min_time) const;

  static cluster::Transaction::Put make_entry(const pb::EventArchiveEntry& entry, Random& random);
  [[nodiscard]] bool has_unreadable_key() const { return !unreadable_keys_.empty(); }

 private:
  struct Entry {
    cluster::Revision key_revision = 0;
    pb::EventArchiveEntry value;
  };
  using EntryMap = std::map<std::string, Entry>;

  void add_entry(const cluster::KeyValue& key_value);
  void remove_entry(const std::string& key);

  EntryMap entries_;
  /// By the object's last revision.
  std::map<cluster::Revision, EntryMap::const_iterator> objects_;
  /// The last revision and the key of each erasure.
  std::set<std::pair<cluster::Revision, std::string>> erasures_;
  /// A user's hash, and the last revision of one of its erasures.
  std::multiset<std::pair<uint64_t, cluster::Revision>> erased_users_;
  std::set<std::pair<cluster::Revision, uint64_t>> history_positions_;
  std::set<std::string> old_secret_keys_;
  /// The revision and key of each value that no secret decrypts. It can be an erasure, so no
  /// earlier object is read.
  std::set<std::pair<cluster::Revision, std::string>> unreadable_keys_;
};

}  // namespace cuckoo::coordinator
