#include "harness/simulator/key_space.h"

#include <algorithm>
#include <set>

namespace cuckoo::simulator {
namespace {

using cluster::Revision;

constexpr size_t kMaxOperations = 128;
constexpr size_t kMaxRequestBytes = 1536 << 10;
constexpr std::chrono::seconds kMinTimeToLive = 2s;

bool is_within_limits(const cluster::Transaction& transaction) {
  std::set<std::string_view> keys(transaction.deletes.begin(), transaction.deletes.end());
  size_t byte_count = 0;
  for (const auto& put : transaction.puts) {
    if (!keys.insert(put.key).second) return false;
    byte_count += put.key.size() + put.value.size();
  }
  return keys.size() <= kMaxOperations && transaction.conditions.size() <= kMaxOperations &&
         byte_count <= kMaxRequestBytes;
}

Error make_compacted_error() { return {ErrorCode::kNotFound, "revision has been compacted"}; }
Error make_limit_error() {
  return {ErrorCode::kInvalidArgument, "transaction is too large or repeats a key"};
}

Error make_lease_error() { return {ErrorCode::kNotFound, "lease not found"}; }

}  // namespace

cluster::KeyValue KeySpace::get_entry(const std::string& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return {.key = key, .read_revision = revision_};
  return {.key = key,
          .value = entry->second.value,
          .revision = entry->second.revision,
          .read_revision = revision_};
}

KeySpace::Entries KeySpace::get_entries_at(Revision revision) const {
  Entries entries = entries_;
  for (auto change = changes_.rbegin();
       change != changes_.rend() && change->event.entry.revision > revision; ++change) {
    entries[change->event.entry.key] = change->previous;
  }
  std::erase_if(entries, [](const auto& entry) { return entry.second.revision == 0; });
  return entries;
}

Result<cluster::RangePage> KeySpace::get_range(const cluster::RangeRequest& request) const {
  cluster::RangePage page{.revision = request.revision == 0 ? revision_ : request.revision};
  if (page.revision < compacted_revision_ || page.revision > revision_) {
    return make_compacted_error();
  }
  const Entries old_entries = page.revision < revision_ ? get_entries_at(page.revision) : Entries();
  const Entries& entries = page.revision < revision_ ? old_entries : entries_;
  auto entry = request.start_after < request.prefix || request.start_after.empty()
                   ? entries.lower_bound(request.prefix)
                   : entries.upper_bound(request.start_after);
  for (; entry != entries.end() && entry->first.starts_with(request.prefix); ++entry) {
    page.has_more = page.entries.size() == request.limit;
    if (page.has_more) break;
    page.entries.push_back(
        {entry->first, entry->second.value, entry->second.revision, entry->second.lease_id});
  }
  return page;
}

Result<std::vector<cluster::WatchEvent>> KeySpace::get_changes(const std::string& prefix,
                                                               Revision after_revision) const {
  if (after_revision < compacted_revision_) return make_compacted_error();
  std::vector<cluster::WatchEvent> events;
  auto change = std::partition_point(
      changes_.begin(), changes_.end(),
      [&](const Change& candidate) { return candidate.event.entry.revision <= after_revision; });
  for (; change != changes_.end(); ++change) {
    if (change->event.entry.key.starts_with(prefix)) events.push_back(change->event);
  }
  return events;
}

Result<Revision> KeySpace::commit(const cluster::Transaction& transaction) {
  if (!is_within_limits(transaction)) return make_limit_error();
  if (Status status = check_conditions(transaction); !status) return status.error();
  if (Status status = check_leases(transaction); !status) return status.error();
  apply_writes(transaction, revision_ + 1);
  return revision_;
}

Result<cluster::CommitBatcher::BatchResult> KeySpace::commit_batch(
    const std::vector<cluster::Transaction>& transactions) {
  if (!std::ranges::all_of(transactions, is_within_limits)) return make_limit_error();
  cluster::CommitBatcher::BatchResult result;
  for (const cluster::Transaction& transaction : transactions) {
    result.successes.push_back(static_cast<bool>(check_conditions(transaction)));
    const Status status = result.successes.back() ? check_leases(transaction) : Status();
    if (!status) return status.error();
  }
  const Revision revision = revision_ + 1;
  for (size_t index = 0; index < transactions.size(); ++index) {
    if (result.successes[index]) apply_writes(transactions[index], revision);
  }
  result.revision = revision_;
  return result;
}

Status KeySpace::check_conditions(const cluster::Transaction& transaction) const {
  for (const auto& condition : transaction.conditions) {
    if (get_entry(condition.key).revision != condition.expected_revision) {
      return Error{ErrorCode::kConflict, "unexpected revision of key " + condition.key};
    }
  }
  return {};
}

Status KeySpace::check_leases(const cluster::Transaction& transaction) const {
  for (const auto& put : transaction.puts) {
    if (put.lease_id != 0 && !leases_.contains(put.lease_id)) return make_lease_error();
  }
  return {};
}

void KeySpace::apply_writes(const cluster::Transaction& transaction, Revision revision) {
  for (const auto& put : transaction.puts) {
    changes_.push_back({{{put.key, put.value, revision}},
                        std::exchange(entries_[put.key], {put.value, revision, put.lease_id})});
    revision_ = revision;
  }
  for (const std::string& key : transaction.deletes) {
    const auto node = entries_.extract(key);
    if (!node) continue;
    changes_.push_back({{{key, "", revision}, true}, node.mapped()});
    revision_ = revision;
  }
}

void KeySpace::compact_history(Revision revision) {
  compacted_revision_ = std::clamp(revision, compacted_revision_, revision_);
  while (!changes_.empty() && changes_.front().event.entry.revision <= compacted_revision_) {
    changes_.pop_front();
  }
}

cluster::LeaseId KeySpace::grant_lease(Time now, Duration time_to_live) {
  time_to_live = std::max(std::chrono::ceil<std::chrono::seconds>(time_to_live), kMinTimeToLive);
  leases_[++lease_count_] = {time_to_live, now + time_to_live};
  return lease_count_;
}

Status KeySpace::renew_lease(Time now, cluster::LeaseId lease_id) {
  const auto lease = leases_.find(lease_id);
  if (lease == leases_.end()) return make_lease_error();
  lease->second.expiry_time = now + lease->second.time_to_live;
  return {};
}

void KeySpace::extend_all_leases(Time now) {
  for (auto& [lease_id, lease] : leases_) lease.expiry_time = now + lease.time_to_live;
}

void KeySpace::expire_leases(Time now) {
  const auto is_expired = [&](const auto& lease) { return lease.second.expiry_time <= now; };
  if (std::erase_if(leases_, is_expired) == 0) return;
  std::vector<std::string> keys;
  for (const auto& [key, entry] : entries_) {
    if (entry.lease_id != 0 && !leases_.contains(entry.lease_id)) keys.push_back(key);
  }
  for (const std::string& key : keys) std::ignore = commit({.deletes = {key}});
}

void KeySpace::erase_all() {
  const cluster::LeaseId lease_count = lease_count_;
  *this = {};
  lease_count_ = lease_count;
}

}  // namespace cuckoo::simulator
