#include "coordinator/events/event_archive_index.h"

#include <fmt/core.h>

#include "cluster/keys.h"
#include "coordinator/events/event_log.h"
#include "protocol/instance_hash.h"

namespace cuckoo::coordinator {

void EventArchiveIndex::apply_changes(const std::vector<cluster::WatchEvent>& changes) {
  for (const cluster::WatchEvent& change : changes) {
    if (!change.entry.key.starts_with(cluster::kEventArchivePrefix)) continue;
    remove_entry(change.entry.key);
    if (!change.is_deleted) add_entry(change.entry);
  }
}

void EventArchiveIndex::add_entry(const cluster::KeyValue& key_value) {
  const auto entry = entries_.emplace(key_value.key, Entry{key_value.revision}).first;
  pb::EventArchiveEntry& value = entry->second.value;
  if (!value.ParseFromString(key_value.value)) value.Clear();
  if (value.has_object()) {
    objects_.insert_or_assign(value.object().last_revision(), entry);
    for (const auto& batch : value.object().history_batches())
      history_positions_.emplace(batch.revision(), batch.id());
  } else if (value.has_erasure()) {
    erasures_.emplace(value.erasure().last_revision(), key_value.key);
    for (const uint64_t hash : value.erasure().user_hashes())
      erased_users_.emplace(hash, value.erasure().last_revision());
  } else {
    unreadable_keys_.emplace(key_value.revision, key_value.key);
  }
  if (key_value.has_old_secret) old_secret_keys_.insert(key_value.key);
}

void EventArchiveIndex::remove_entry(const std::string& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return;
  const pb::EventObject& object = entry->second.value.object();
  const pb::EventErasure& erasure = entry->second.value.erasure();
  // After a listing of a later incarnation, the revision can already belong to another key.
  const auto indexed = objects_.find(object.last_revision());
  if (indexed != objects_.end() && indexed->second == entry) objects_.erase(indexed);
  for (const auto& batch : object.history_batches())
    history_positions_.erase({batch.revision(), batch.id()});
  erasures_.erase({erasure.last_revision(), key});
  for (const uint64_t hash : erasure.user_hashes())
    erased_users_.extract({hash, erasure.last_revision()});
  unreadable_keys_.erase({entry->second.key_revision, key});
  old_secret_keys_.erase(key);
  entries_.erase(entry);
}

const pb::EventObject* EventArchiveIndex::find_next_object(cluster::Revision revision) const {
  const cluster::Revision min_start_revision =
      unreadable_keys_.empty() ? 0 : unreadable_keys_.rbegin()->first;
  for (auto entry = objects_.upper_bound(std::max(revision, min_start_revision));
       entry != objects_.end(); ++entry) {
    const pb::EventObject& object = entry->second->second.value.object();
    if (object.start_revision() >= min_start_revision) return &object;
  }
  return nullptr;
}

cluster::Revision EventArchiveIndex::get_chain_start(cluster::Revision log_start_revision) const {
  const auto last = objects_.find(log_start_revision);
  return last == objects_.end() ? log_start_revision
                                : last->second->second.value.object().chain_start_revision();
}

std::optional<uint64_t> EventArchiveIndex::find_history_id(
    cluster::Revision revision, cluster::Revision log_start_revision) const {
  const auto next = history_positions_.upper_bound({revision, UINT64_MAX});
  if (next == history_positions_.begin() ||
      std::prev(next)->first < get_chain_start(log_start_revision))
    return std::nullopt;
  return std::prev(next)->second;
}

void EventArchiveIndex::redact_event(cluster::Revision revision, api::Event& event) const {
  if (event.command().user_id().empty()) return;
  const uint64_t hash = protocol::hash_instance(event.command().user_id(), 0);
  const auto erasure = erased_users_.lower_bound({hash, revision});
  if (erasure != erased_users_.end() && erasure->first == hash)
    event.mutable_command()->clear_user_id();
}

std::optional<cluster::Transaction> EventArchiveIndex::plan_erasure(
    const std::set<std::string>& user_ids, cluster::Revision last_revision, Random& random) const {
  // A key that this node cannot decrypt can be an object that another node reads.
  if (objects_.empty() && unreadable_keys_.empty()) return std::nullopt;
  pb::EventArchiveEntry entry;
  entry.mutable_erasure()->set_last_revision(
      unreadable_keys_.empty() ? std::min(last_revision, objects_.rbegin()->first) : last_revision);
  for (const std::string& user_id : user_ids)
    entry.mutable_erasure()->add_user_hashes(protocol::hash_instance(user_id, 0));
  return cluster::Transaction{.puts = {make_entry(entry, random)}};
}

std::optional<cluster::Transaction> EventArchiveIndex::plan_maintenance(WallTime min_time) const {
  cluster::Transaction transaction;
  const auto add_condition = [&](const std::string& key) {
    if (transaction.conditions.size() == EventLog::kMaxTransactionKeyCount) return false;
    transaction.conditions.push_back({key, entries_.at(key).key_revision});
    return true;
  };
  const auto add_deletions = [&](const auto& keys, cluster::Revision last_revision) {
    for (const auto& [revision, key] : keys) {
      if (revision > last_revision || !add_condition(key)) break;
      transaction.deletes.push_back(key);
    }
  };
  for (const auto& [last_revision, entry] : objects_) {
    const pb::EventObject& object = entry->second.value.object();
    if (object.unix_ms() >= to_unix_ms(min_time) || !add_condition(entry->first)) break;
    transaction.deletes.push_back(entry->first);
    // An unreadable key from before an expired object has expired too.
    if (transaction.deletes.size() == 1) add_deletions(unreadable_keys_, object.start_revision());
  }
  // An erasure outlives the objects that it applies to.
  if (transaction.deletes.empty() && unreadable_keys_.empty()) {
    add_deletions(erasures_,
                  objects_.empty()
                      ? INT64_MAX
                      : objects_.begin()->second->second.value.object().start_revision());
  }
  if (transaction.deletes.empty()) {
    for (const std::string& key : old_secret_keys_) {
      if (!add_condition(key)) break;
      transaction.puts.push_back({key, entries_.at(key).value.SerializeAsString()});
    }
  }
  if (transaction.conditions.empty()) return std::nullopt;
  return transaction;
}

cluster::Transaction::Put EventArchiveIndex::make_entry(const pb::EventArchiveEntry& entry,
                                                        Random& random) {
  return {fmt::format("{}{:016x}", cluster::kEventArchivePrefix, random()),
          entry.SerializeAsString()};
}

}  // namespace cuckoo::coordinator
