#include "cluster/commit_batcher.h"

#include "cluster/keys.h"

namespace cuckoo::cluster {
namespace {

/// A transaction waits for an unanswered request for at most this long, and for at most a third of
/// the last request's latency.
constexpr Duration kMaxReplyWait = 25ms;
/// etcd writes each revision to each watch separately. Watches fall behind near 5,000 a second.
constexpr Duration kClusterRequestInterval = 333us;
/// By default etcd accepts 128 operations and 1.5 MiB in a request.
constexpr size_t kMaxBatchSize = 64;
constexpr size_t kMaxBatchBytes = 512 << 10;

size_t count_transaction_bytes(const Transaction& transaction) {
  // Exceeds the encoding of an operation's tags, lengths and numbers.
  constexpr size_t kOperationBytes = 32;
  size_t byte_count = kOperationBytes;
  for (const auto& condition : transaction.conditions)
    byte_count += kOperationBytes + condition.key.size();
  for (const auto& put : transaction.puts)
    byte_count += kOperationBytes + put.key.size() + put.value.size();
  for (const std::string& key : transaction.deletes) byte_count += kOperationBytes + key.size();
  return byte_count;
}

std::set<std::string> collect_keys(const Transaction& transaction) {
  std::set<std::string> keys(transaction.deletes.begin(), transaction.deletes.end());
  for (const auto& condition : transaction.conditions) {
    // Every transaction names it. One that commits beside its deletion is ordered before that.
    if (!condition.key.starts_with(kIncarnationPrefix)) keys.insert(condition.key);
  }
  for (const auto& put : transaction.puts) keys.insert(put.key);
  return keys;
}

}  // namespace

Future<Result<Revision>> CommitBatcher::commit(Transaction transaction) {
  const size_t byte_count = count_transaction_bytes(transaction);
  const bool has_lingered = transaction.has_lingered;
  std::set<std::string> keys = collect_keys(transaction);
  // etcd evaluates all conditions before any write, so none may name another transaction's key.
  const bool has_shared_key = std::ranges::any_of(
      keys, [this](const std::string& key) { return next_batch_.keys.contains(key); });
  if (has_shared_key || next_batch_.promises.size() == kMaxBatchSize ||
      next_batch_.byte_count + byte_count > kMaxBatchBytes) {
    send_next_batch();
  }
  const Promise<Result<Revision>> outcome;
  next_batch_.transactions.push_back(std::move(transaction));
  next_batch_.promises.push_back(outcome);
  next_batch_.keys.merge(keys);
  next_batch_.byte_count += byte_count;
  const Time now = scheduler_.now();
  next_batch_.deadlines.push_back(now + KeyValueStore::kTimeout);
  const Duration reply_wait =
      is_last_batch_pending_ ? std::clamp<Duration>(last_latency_ / 3, 1us, kMaxReplyWait) : 0s;
  Time send_time = std::max(earliest_send_time_, now + reply_wait);
  if (has_lingered) send_time = now;
  if (send_time == now && !has_lingered) {
    send_next_batch_if_permitted();
  } else if (next_batch_.promises.size() == 1 || has_lingered) {
    scheduler_.schedule_at(send_time, [this, count = sent_batch_count_] {
      if (count == sent_batch_count_) send_next_batch_if_permitted();
    });
  }
  return outcome.get_future();
}

void CommitBatcher::send_next_batch_if_permitted() {
  if (!selector_.is_write_window_full()) return send_next_batch();
  if (!next_batch_.promises.empty() && !std::exchange(next_batch_.is_due, true))
    expire_waiting_transactions();
}

Detached CommitBatcher::expire_waiting_transactions() {
  Batch& batch = next_batch_;
  for (const uint64_t count = sent_batch_count_; count == sent_batch_count_;) {
    co_await scheduler_.sleep_for(std::max<Duration>(
        batch.deadlines.front() - MemberSelector::kMinAttemptTimeout - scheduler_.now(), 0s));
    if (count != sent_batch_count_) co_return;
    if (!selector_.is_write_window_full()) co_return send_next_batch();
    const Promise<Result<Revision>> promise = batch.promises.front();
    for (const std::string& key : collect_keys(batch.transactions.front())) batch.keys.erase(key);
    batch.byte_count -= count_transaction_bytes(batch.transactions.front());
    batch.transactions.erase(batch.transactions.begin());
    batch.promises.erase(batch.promises.begin());
    batch.deadlines.erase(batch.deadlines.begin());
    // A new number makes the timers of an emptied batch obsolete.
    if (batch.promises.empty()) {
      batch = {};
      ++sent_batch_count_;
      is_last_batch_pending_ = false;
    }
    promise.resolve(
        Error{ErrorCode::kUnavailable, "etcd is unavailable: earlier calls are unanswered"});
  }
}

void CommitBatcher::send_next_batch() {
  if (next_batch_.promises.empty()) return;
  const Time now = scheduler_.now();
  Duration interval =
      std::min<Duration>(kClusterRequestInterval * selector_.get_node_count(), kMaxBatchDelay);
  if (linger_ != 0s)
    interval = next_batch_.promises.size() > 1 ? linger_ : std::min(interval, linger_ / 2);
  // After a pause, two requests can follow each other at once.
  earliest_send_time_ = std::clamp(earliest_send_time_ + interval, now, now + interval);
  send_batch(std::exchange(next_batch_, {}));
}

Detached CommitBatcher::send_batch(Batch batch) {
  const uint64_t batch_number = ++sent_batch_count_;
  is_last_batch_pending_ = true;
  const Time start_time = scheduler_.now();
  auto reply = send_request_(batch.transactions, batch.deadlines.front() - start_time);
  Result<BatchResult> response = co_await reply;
  // One transaction's expired lease or invalid argument fails the request before any write.
  if (batch.promises.size() > 1 && (response.has_error(ErrorCode::kNotFound) ||
                                    response.has_error(ErrorCode::kInvalidArgument))) {
    for (size_t index = 0; const auto& promise : batch.promises) {
      Batch single{.deadlines = {batch.deadlines[index]}};
      single.transactions.push_back(std::move(batch.transactions[index++]));
      single.promises.push_back(promise);
      send_batch(std::move(single));
    }
    co_return send_next_batch();
  }
  last_latency_ = scheduler_.now() - start_time;
  if (response && response->successes.size() != batch.promises.size()) {
    response = Error{ErrorCode::kUnknownOutcome, "etcd did not answer every transaction"};
  }
  for (size_t index = 0; const auto& promise : batch.promises) {
    if (!response) {
      promise.resolve(response.error());
    } else if (response->successes[index++]) {
      promise.resolve(response->revision);
    } else {
      promise.resolve(Error{ErrorCode::kConflict, "a key is not at its expected revision"});
    }
  }
  const bool is_last_batch = batch_number == sent_batch_count_;
  if (is_last_batch) is_last_batch_pending_ = false;
  if (next_batch_.is_due || (is_last_batch && scheduler_.now() >= earliest_send_time_))
    send_next_batch_if_permitted();
}

}  // namespace cuckoo::cluster
