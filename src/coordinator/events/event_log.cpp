#include "coordinator/events/event_log.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/feed_events.h"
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
  const bool is_parsed = value.ParseFromString(entry.value);
  if (value.batches().empty()) value.mutable_batches()->Swap(value.mutable_relayed_batches());
  if (!is_parsed || value.batches().empty()) {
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
    if (batch.revision() == 0) batch.set_revision(entry.revision);
    if (batch.id() == 0) batch.set_id(cluster::get_event_batch_id(entry.key));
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
  if (positions.size() < kMinSegmentBatchCount) unmerged_positions_.insert(positions[0]);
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

int64_t EventLog::get_last_unix_ms() const {
  pb::EventBatch batch;
  if (!batches_.empty()) batch.ParseFromString(batches_.rbegin()->second.bytes);
  return batch.unix_ms();
}

std::optional<uint64_t> EventLog::find_history_id(Revision revision) const {
  const auto next = history_positions_.upper_bound({revision, UINT64_MAX});
  // Before the start, a later one may have been deleted.
  if (next == history_positions_.begin() || std::prev(next)->first < get_start_revision())
    return std::nullopt;
  return std::prev(next)->second;
}

Revision EventLog::fill_page(Revision revision, size_t limit, pb::EventSegment& page) const {
  size_t event_count = 0;
  for (auto entry = batches_.lower_bound({revision + 1, 0}); entry != batches_.end(); ++entry) {
    if (event_count >= limit && entry->first.first != revision) break;
    revision = entry->first.first;
    page.add_batches()->ParseFromString(entry->second.bytes);
    event_count += entry->second.event_count;
  }
  return revision;
}

std::optional<pb::EventBatch> EventLog::find_batch(Revision revision, uint64_t batch_id) const {
  const auto entry = batches_.find({revision, batch_id});
  if (entry == batches_.end()) return std::nullopt;
  pb::EventBatch batch;
  batch.ParseFromString(entry->second.bytes);
  return batch;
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
  std::vector<std::string> small_keys;
  size_t batch_count = 0;
  for (const Position& position : unmerged_positions_) {
    if (rewrites.size() == max_count) break;
    const auto& [key, segment] = *batches_.at(position).segment;
    small_keys.push_back(key);
    batch_count += segment.positions.size();
    if (batch_count < kMaxTransactionKeyCount) continue;
    add_rewrite(std::exchange(small_keys, {}));
    batch_count = 0;
  }
  for (const std::string& key : old_secret_keys_) {
    if (rewrites.size() == max_count) break;
    add_rewrite({key});
  }
  return rewrites;
}

EventLog::Move EventLog::select_trim(size_t max_key_count) const {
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
    if (candidates.size() >= max_key_count) break;
  }
  Transaction trim{.conditions = {{cluster::kEventStartKey, start_key_revision_}}};
  Revision start_revision = trimmed_revision_;
  const auto add_deletion = [&](const std::string& key, Revision key_revision, Revision revision) {
    if (revision > last_revision || trim.deletes.size() == max_key_count) return;
    trim.conditions.push_back({key, key_revision});
    trim.deletes.push_back(key);
    start_revision = std::max(start_revision, revision);
  };
  for (const auto& [key, revision] : unreadable_keys_) add_deletion(key, revision, revision);
  for (const SegmentMap::const_iterator& candidate : candidates) {
    const auto& [key, segment] = *candidate;
    add_deletion(key, segment.key_revision, segment.positions.back().first);
  }
  trim.puts.push_back({cluster::kEventStartKey, std::to_string(start_revision)});
  return {.start_revision = get_start_revision(), .last_revision = start_revision, .trim = trim};
}

std::optional<Transaction> EventLog::plan_trim() const {
  Transaction trim = select_trim(kMaxTransactionKeyCount - 1).trim;
  if (trim.deletes.empty()) return std::nullopt;
  return trim;
}

std::optional<EventLog::Move> EventLog::plan_move() const {
  Move move = select_trim(kMovedSegmentCount);
  if (move.trim.deletes.size() < kMovedSegmentCount) return std::nullopt;
  std::set<std::string_view> keys(move.trim.deletes.begin(), move.trim.deletes.end());
  for (auto entry = batches_.lower_bound({move.start_revision + 1, 0});
       entry != batches_.end() && entry->first.first <= move.last_revision; ++entry) {
    move.content.add_batches()->ParseFromString(entry->second.bytes);
    const auto& [key, segment] = *entry->second.segment;
    if (keys.insert(key).second) move.trim.conditions.push_back({key, segment.key_revision});
  }
  // One revision has this many keys only until they are merged.
  if (move.trim.conditions.size() > kMaxTransactionKeyCount) return std::nullopt;
  return move;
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
