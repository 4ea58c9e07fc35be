#include "platform/etcd/commit_batcher.h"

#include "cluster/keys.h"

namespace cuckoo::etcd {
namespace {

/// A transaction waits for an unanswered request for at most this long, and for at most a third of
/// the last request's latency.
constexpr Duration kMaxReplyWait = 25ms;
/// etcd writes each revision to each watch separately. Watches fall behind near 5,000 a second.
constexpr Duration kClusterRequestInterval = 333us;
/// By default etcd accepts 128 operations and 1.5 MiB in a request.
constexpr size_t kMaxBatchSize = 64;
constexpr size_t kMaxBatchBytes = 512 << 10;

wire::TxnRequest encode_transaction(const cluster::Transaction& transaction) {
  wire::TxnRequest request;
  for (const auto& [key, expected_revision] : transaction.conditions) {
    wire::TxnRequest::Compare& compare = *request.add_compares();
    compare.set_key(key);
    compare.set_target(wire::TxnRequest::Compare::MOD_REVISION);
    compare.set_mod_revision(expected_revision);
  }
  for (const auto& [key, value, lease_id] : transaction.puts) {
    wire::TxnRequest::Put& put = *request.add_operations()->mutable_put();
    put.set_key(key);
    put.set_value(value);
    put.set_lease_id(lease_id);
  }
  for (const std::string& key : transaction.deletes) {
    request.add_operations()->mutable_deletion()->set_key(key);
  }
  return request;
}

std::set<std::string> collect_keys(const cluster::Transaction& transaction) {
  std::set<std::string> keys(transaction.deletes.begin(), transaction.deletes.end());
  for (const auto& condition : transaction.conditions) {
    // Every transaction names it. One that commits beside its deletion is ordered before that.
    if (!condition.key.starts_with(cluster::kIncarnationPrefix)) keys.insert(condition.key);
  }
  for (const auto& put : transaction.puts) keys.insert(put.key);
  return keys;
}

}  // namespace

void CommitBatcher::Batch::add_transaction(wire::TxnRequest transaction,
                                           Promise<Result<cluster::Revision>> promise) {
  // etcd applies its quota alarm only to puts at the top level. This branch never runs, because the
  // batch itself has no condition.
  if (request.failure_operations().empty() &&
      std::ranges::any_of(transaction.operations(), &wire::TxnRequest::Operation::has_put))
    request.add_failure_operations()->mutable_put()->set_key("quota");
  *request.add_operations()->mutable_transaction() = std::move(transaction);
  promises.push_back(std::move(promise));
}

Future<Result<cluster::Revision>> CommitBatcher::commit(const cluster::Transaction& transaction) {
  wire::TxnRequest request = encode_transaction(transaction);
  const size_t byte_count = request.ByteSizeLong();
  std::set<std::string> keys = collect_keys(transaction);
  // etcd evaluates all conditions before any write, so none may name another transaction's key.
  const bool has_shared_key = std::ranges::any_of(
      keys, [this](const std::string& key) { return next_batch_.keys.contains(key); });
  if (has_shared_key || next_batch_.promises.size() == kMaxBatchSize ||
      next_batch_.byte_count + byte_count > kMaxBatchBytes) {
    send_next_batch();
  }
  const Promise<Result<cluster::Revision>> outcome;
  next_batch_.add_transaction(std::move(request), outcome);
  next_batch_.keys.merge(keys);
  next_batch_.byte_count += byte_count;
  const Time now = client_.get_scheduler().now();
  const Duration reply_wait =
      is_last_batch_pending_ ? std::clamp<Duration>(last_latency_ / 3, 1us, kMaxReplyWait) : 0s;
  Time send_time = std::max(earliest_send_time_, now + reply_wait);
  if (transaction.has_lingered) send_time = now;
  if (send_time == now && !transaction.has_lingered) {
    send_next_batch();
  } else if (next_batch_.promises.size() == 1 || transaction.has_lingered) {
    client_.get_scheduler().schedule_at(send_time, [this, count = sent_batch_count_] {
      if (count == sent_batch_count_) send_next_batch();
    });
  }
  return outcome.get_future();
}

void CommitBatcher::send_next_batch() {
  if (next_batch_.promises.empty()) return;
  const Time now = client_.get_scheduler().now();
  Duration interval = std::min<Duration>(
      kClusterRequestInterval * client_.get_selector().get_node_count(), kMaxBatchDelay);
  if (linger_ != 0s)
    interval = next_batch_.promises.size() > 1 ? linger_ : std::min(interval, linger_ / 2);
  // After a pause, two requests can follow each other at once.
  earliest_send_time_ = std::clamp(earliest_send_time_ + interval, now, now + interval);
  send_batch(std::exchange(next_batch_, {}),
             now + cluster::KeyValueStore::kTimeout - kMaxBatchDelay);
}

Detached CommitBatcher::send_batch(Batch batch, Time deadline) {
  const uint64_t batch_number = ++sent_batch_count_;
  is_last_batch_pending_ = true;
  const Time start_time = client_.get_scheduler().now();
  Result<wire::TxnResponse> response = co_await client_.call<wire::TxnResponse>(
      "KV/Txn", batch.request, Client::Idempotency::kAtMostOnce, deadline - start_time);
  // One transaction's expired lease or invalid argument fails the request before any write.
  if (batch.promises.size() > 1 && (response.has_error(ErrorCode::kNotFound) ||
                                    response.has_error(ErrorCode::kInvalidArgument))) {
    for (int index = 0; const auto& promise : batch.promises) {
      Batch single;
      single.add_transaction(batch.request.operations(index++).transaction(), promise);
      send_batch(std::move(single), deadline);
    }
    co_return send_next_batch();
  }
  last_latency_ = client_.get_scheduler().now() - start_time;
  if (response && response->results_size() != batch.request.operations_size()) {
    response = Error{ErrorCode::kUnknownOutcome, "etcd did not answer every transaction"};
  }
  for (int index = 0; const auto& promise : batch.promises) {
    if (!response) {
      promise.resolve(response.error());
    } else if (response->results(index++).transaction().succeeded()) {
      promise.resolve(response->header().revision());
    } else {
      promise.resolve(Error{ErrorCode::kConflict, "a key is not at its expected revision"});
    }
  }
  if (batch_number != sent_batch_count_) co_return;
  is_last_batch_pending_ = false;
  if (client_.get_scheduler().now() >= earliest_send_time_) send_next_batch();
}

}  // namespace cuckoo::etcd
