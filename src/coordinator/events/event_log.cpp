#include "coordinator/events/event_log.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/keys.h"
#include "protocol/api/target.h"
#include "protocol/instance_hash.h"

namespace cuckoo::coordinator {
namespace {

using cluster::Revision;
using cluster::Transaction;

uint64_t hash_text(std::string_view text) { return protocol::hash_instance(text, 0); }

}  // namespace

// A batch can move between two keys, so all former values leave before any new one is added.
void EventLog::apply_changes(const std::vector<cluster::WatchEvent>& changes) {
  std::map<std::string_view, const cluster::WatchEvent*> last_changes;
  for (const cluster::WatchEvent& change : changes) {
    if (change.entry.key.starts_with(cluster::kEventSegmentPrefix)) {
      last_changes[change.entry.key] = &change;
      remove_segment(change.entry.key);
    } else if (change.entry.key == cluster::kEventStartKey) {
      start_key_revision_ = change.is_deleted ? 0 : change.entry.revision;
      trimmed_revision_ =
          api::parse_number<Revision>(change.entry.value).value_or(start_key_revision_);
    }
  }
  for (const auto& [key, change] : last_changes) {
    if (!change->is_deleted) add_segment(change->entry);
  }
}

void EventLog::add_segment(const cluster::KeyValue& entry) {
  pb::EventSegment value;
  if (!value.ParseFromString(entry.value) || value.batches().empty()) {
    if (unreadable_keys_.empty()) {
      log_error("the etcd key {} is malformed, or no secret in cluster_secret_file decrypts it",
                entry.key);
    }
    unreadable_keys_[entry.key] = entry.revision;
    return;
  }
  const auto segment = segments_.emplace(entry.key, Segment{entry.revision}).first;
  std::vector<Position>& positions = segment->second.positions;
  for (pb::EventBatch& batch : *value.mutable_batches()) {
    if (batch.revision() == 0) {
      batch.set_revision(entry.revision);
      batch.set_id(hash_text(entry.key));
    }
    const Position position(batch.revision(), batch.id());
    const auto event_count = static_cast<size_t>(batch.events_size());
    if (!batches_.emplace(position, Batch{batch.SerializeAsString(), event_count, segment}).second)
      continue;
    positions.push_back(position);
    event_count_ += event_count;
    for (const api::Event& event : batch.events()) {
      if (event.type() == api::EVENT_HISTORY_UNVERIFIED) history_positions_.insert(position);
      const std::string& user_id = event.command().user_id();
      if (!user_id.empty()) segment->second.user_hashes.push_back(hash_text(user_id));
    }
  }
  if (positions.empty()) {
    segments_.erase(segment);
    return;
  }
  std::ranges::sort(positions);
  if (positions.size() == 1) unmerged_positions_.insert(positions[0]);
  if (entry.has_old_secret) old_secret_keys_.insert(entry.key);
}

void EventLog::remove_segment(const std::string& key) {
  unreadable_keys_.erase(key);
  old_secret_keys_.erase(key);
  const auto segment = segments_.find(key);
  if (segment == segments_.end()) return;
  unmerged_positions_.erase(segment->second.positions[0]);
  for (const Position& position : segment->second.positions) {
    event_count_ -= batches_.extract(position).mapped().event_count;
    history_positions_.erase(position);
  }
  segments_.erase(segment);
}

Revision EventLog::get_start_revision() const {
  Revision start_revision = trimmed_revision_;
  for (const auto& [key, revision] : unreadable_keys_)
    start_revision = std::max(start_revision, revision);
  return start_revision;
}

std::optional<uint64_t> EventLog::find_history_id(Revision revision) const {
  const auto next = history_positions_.upper_bound({revision, UINT64_MAX});
  // Before the start, a later one may have been deleted.
  if (next == history_positions_.begin() || std::prev(next)->first < get_start_revision())
    return std::nullopt;
  return std::prev(next)->second;
}

Revision EventLog::fill_page(Revision revision, size_t limit, api::EventPage& page) const {
  pb::EventBatch batch;
  for (auto entry = batches_.lower_bound({revision + 1, 0}); entry != batches_.end(); ++entry) {
    if (std::cmp_greater_equal(page.events_size(), limit) && entry->first.first != revision) break;
    revision = entry->first.first;
    batch.ParseFromString(entry->second.bytes);
    for (api::Event& event : *batch.mutable_events()) *page.add_events() = std::move(event);
  }
  return revision;
}

void EventLog::append_batches(const Segment& segment, pb::EventSegment& value) const {
  for (const Position& position : segment.positions)
    value.add_batches()->ParseFromString(batches_.at(position).bytes);
}

std::vector<Transaction> EventLog::plan_rewrites(size_t max_count) const {
  std::vector<Transaction> rewrites;
  // Makes one segment of `keys`, under the first.
  const auto add_rewrite = [&](const std::vector<std::string>& keys) {
    Transaction& rewrite = rewrites.emplace_back();
    pb::EventSegment value;
    for (const std::string& key : keys) {
      const Segment& segment = segments_.at(key);
      append_batches(segment, value);
      rewrite.conditions.push_back({key, segment.key_revision});
    }
    rewrite.puts.push_back({keys[0], value.SerializeAsString()});
    rewrite.deletes.assign(keys.begin() + 1, keys.end());
  };
  const size_t merge_count =
      std::min(max_count, unmerged_positions_.size() / kMaxTransactionKeyCount);
  for (auto position = unmerged_positions_.begin(); rewrites.size() < merge_count;) {
    std::vector<std::string> keys(kMaxTransactionKeyCount);
    for (std::string& key : keys) key = batches_.at(*position++).segment->first;
    add_rewrite(keys);
  }
  for (const std::string& key : old_secret_keys_) {
    if (rewrites.size() == max_count) break;
    add_rewrite({key});
  }
  return rewrites;
}

std::optional<Transaction> EventLog::plan_trim() const {
  // A cursor at `last_revision` must still have `capacity_` events after it.
  Revision last_revision = trimmed_revision_;
  std::vector<SegmentMap::const_iterator> candidates;
  size_t remaining_count = event_count_;
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    const auto& [position, batch] = *entry++;
    remaining_count -= batch.event_count;
    if (remaining_count < capacity_ && position.first > trimmed_revision_) break;
    if (position == batch.segment->second.positions.back()) candidates.push_back(batch.segment);
    if (entry != batches_.end() && entry->first.first == position.first) continue;
    last_revision = position.first;
    if (candidates.size() >= kMaxTransactionKeyCount) break;
  }
  Transaction trim{.conditions = {{cluster::kEventStartKey, start_key_revision_}}};
  Revision start_revision = trimmed_revision_;
  const auto add_deletion = [&](const std::string& key, Revision key_revision, Revision revision) {
    if (revision > last_revision || trim.conditions.size() == kMaxTransactionKeyCount) return;
    trim.conditions.push_back({key, key_revision});
    trim.deletes.push_back(key);
    start_revision = std::max(start_revision, revision);
  };
  for (const auto& [key, revision] : unreadable_keys_) add_deletion(key, revision, revision);
  for (const SegmentMap::const_iterator& candidate : candidates) {
    const auto& [key, segment] = *candidate;
    add_deletion(key, segment.key_revision, segment.positions.back().first);
  }
  if (trim.deletes.empty()) return std::nullopt;
  trim.puts.push_back({cluster::kEventStartKey, std::to_string(start_revision)});
  return trim;
}

std::vector<Transaction> EventLog::plan_erasure(const std::set<std::string>& user_ids,
                                                Revision last_revision, size_t max_count) const {
  std::vector<uint32_t> user_hashes;
  user_hashes.reserve(user_ids.size());
  for (const std::string& user_id : user_ids) user_hashes.push_back(hash_text(user_id));
  std::ranges::sort(user_hashes);
  const auto is_erased = [&](uint32_t hash) {
    return std::ranges::binary_search(user_hashes, hash);
  };
  std::vector<Transaction> rewrites;
  for (const auto& [key, segment] : segments_) {
    if (rewrites.size() == max_count) break;
    if (std::ranges::none_of(segment.user_hashes, is_erased)) continue;
    pb::EventSegment value;
    append_batches(segment, value);
    bool has_changed = false;
    for (pb::EventBatch& batch : *value.mutable_batches()) {
      for (api::Event& event : *batch.mutable_events()) {
        if (batch.revision() > last_revision || !user_ids.contains(event.command().user_id()))
          continue;
        event.mutable_command()->clear_user_id();
        has_changed = true;
      }
    }
    if (!has_changed) continue;
    rewrites.push_back(
        {.conditions = {{key, segment.key_revision}}, .puts = {{key, value.SerializeAsString()}}});
  }
  return rewrites;
}

}  // namespace cuckoo::coordinator
