#include "cluster/commit_merger.h"

#include <algorithm>
#include <cmath>
#include <unordered_map>

#include "cluster/feed_events.h"

namespace cuckoo::cluster {
namespace {

constexpr size_t kMaxMergedBytes = 256 << 10;
constexpr Duration kBurstLinger = 2ms;
constexpr double kRequestRateTimeConstantS = 0.5;

/// The keys and the size of the transactions that are to be merged, which must outlive it.
class MergePlan {
 public:
  /// Returns false, and changes nothing, if `transaction` must commit apart from the others.
  bool try_add(const Transaction& transaction) {
    size_t condition_count = condition_count_;
    size_t write_count = write_count_ + transaction.deletes.size();
    size_t byte_count = byte_count_;
    bool shares_key = false;
    for (const Transaction::Condition& condition : transaction.conditions) {
      const auto entry = is_written_.find(condition.key);
      condition_count += entry == is_written_.end();
      shares_key |= entry != is_written_.end() && entry->second;
    }
    for (const Transaction::Put& put : transaction.puts) {
      write_count += !is_new_event_batch(transaction, put);
      byte_count += put.value.size();
      shares_key |= is_written_.contains(put.key);
    }
    for (const std::string& key : transaction.deletes) shares_key |= is_written_.contains(key);
    const bool is_too_large =
        std::max(condition_count, write_count + 1) > Transaction::kMaxOperationCount ||
        byte_count > kMaxMergedBytes;
    if (!is_written_.empty() && (shares_key || is_too_large)) return false;
    for (const auto& condition : transaction.conditions) is_written_.emplace(condition.key, false);
    for (const Transaction::Put& put : transaction.puts) is_written_[put.key] = true;
    for (const std::string& key : transaction.deletes) is_written_[key] = true;
    condition_count_ = condition_count;
    write_count_ = write_count;
    byte_count_ = byte_count;
    return true;
  }

 private:
  /// By key.
  std::unordered_map<std::string_view, bool> is_written_;
  size_t condition_count_ = 0;
  /// Without the key of the events.
  size_t write_count_ = 0;
  size_t byte_count_ = 0;
};

/// A room's creation claims keys under a lease. While etcd is slow it is offered to several mixers,
/// all but one of which conflict. A room's deletion has a lease too, but only one writer.
bool is_likely_to_fail(const Transaction& transaction) {
  return transaction.deletes.empty() &&
         std::ranges::any_of(transaction.puts, &Transaction::Put::lease_id);
}

void append_transaction(const Transaction& transaction, Transaction& merged,
                        EventBatchMerger& events) {
  for (const Transaction::Condition& condition : transaction.conditions) {
    if (std::ranges::find(merged.conditions, condition) == merged.conditions.end())
      merged.conditions.push_back(condition);
  }
  for (const Transaction::Put& put : transaction.puts) {
    if (!is_new_event_batch(transaction, put) || !events.try_add(put)) merged.puts.push_back(put);
  }
  merged.deletes.insert(merged.deletes.end(), transaction.deletes.begin(),
                        transaction.deletes.end());
}

}  // namespace

Future<Result<Revision>> CommitMerger::commit(Transaction transaction) {
  transaction.has_lingered = true;
  auto outcome =
      queued_requests_.emplace_back(Request{std::move(transaction)}).outcome.get_future();
  const Duration gap = scheduler_.now() - std::exchange(last_request_time_, scheduler_.now());
  request_rate_ = request_rate_ * std::exp(-to_seconds(gap) / kRequestRateTimeConstantS) +
                  1 / kRequestRateTimeConstantS;
  if (queued_requests_.size() > 1) return outcome;
  const Time send_time =
      last_send_time_ + (request_rate_ < kMinLingerRate ? kBurstLinger : kLinger);
  if (send_time > scheduler_.now() && (was_last_send_shared_ || pending_commit_count_ != 0)) {
    scheduler_.schedule_at(send_time, [this] { send_queued_requests(); });
  } else {
    send_queued_requests();
  }
  return outcome;
}

void CommitMerger::send_queued_requests() {
  std::vector<Request> requests = std::exchange(queued_requests_, {});
  last_send_time_ = scheduler_.now();
  was_last_send_shared_ = requests.size() > 1;
  const auto mergeable_end =
      std::stable_partition(requests.begin(), requests.end(), [this](const Request& request) {
        return last_send_time_ >= separate_until_ && !is_likely_to_fail(request.transaction);
      });
  for (auto first = requests.begin(); first != requests.end();) {
    MergePlan plan;
    const auto end =
        std::find_if_not(first, std::max(first, mergeable_end),
                         [&](const Request& request) { return plan.try_add(request.transaction); });
    if (end - first > 1) {
      commit_together({std::move_iterator(std::exchange(first, end)), std::move_iterator(end)});
    } else {
      commit_separately(std::move(*first++));
    }
  }
}

Detached CommitMerger::commit_separately(Request request) {
  ++pending_commit_count_;
  auto commit = store_.commit(std::move(request.transaction));
  const Result<Revision> revision = co_await commit;
  --pending_commit_count_;
  request.outcome.resolve(revision);
}

Detached CommitMerger::commit_together(std::vector<Request> requests) {
  Transaction merged{.has_lingered = true};
  EventBatchMerger events;
  for (const Request& request : requests) append_transaction(request.transaction, merged, events);
  events.add_put(merged);
  ++pending_commit_count_;
  auto commit = store_.commit(std::move(merged));
  const Result<Revision> revision = co_await commit;
  --pending_commit_count_;
  // Any other error is that of one transaction: a condition, a lease or an argument.
  const bool is_common_outcome = revision || revision.has_error(ErrorCode::kUnknownOutcome) ||
                                 revision.has_error(ErrorCode::kUnavailable);
  if (!is_common_outcome) separate_until_ = scheduler_.now() + kSeparatePeriodAfterConflict;
  for (Request& request : requests) {
    if (is_common_outcome) {
      request.outcome.resolve(revision);
    } else {
      commit_separately(std::move(request));
    }
  }
}

}  // namespace cuckoo::cluster
