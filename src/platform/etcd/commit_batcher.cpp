#include "platform/etcd/commit_batcher.h"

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

/// Returns nothing if `transaction` could fail a whole request, by a duplicate key or a lost lease.
std::optional<std::string> get_batchable_key(const cluster::Transaction& transaction) {
  if (transaction.puts.size() + transaction.deletes.size() != 1) return std::nullopt;
  if (transaction.puts.empty()) return transaction.deletes[0];
  return transaction.puts[0].lease_id == 0 ? std::optional(transaction.puts[0].key) : std::nullopt;
}

}  // namespace

Future<Result<cluster::Revision>> CommitBatcher::commit(const cluster::Transaction& transaction) {
  wire::TxnRequest request = encode_transaction(transaction);
  const size_t byte_count = request.ByteSizeLong();
  const std::optional<std::string> key = get_batchable_key(transaction);
  // etcd evaluates all conditions before any write, so none may name another transaction's key.
  const bool is_batchable =
      key && std::ranges::all_of(transaction.conditions,
                                 [&](const auto& condition) { return condition.key == *key; });
  if (!is_batchable || std::ranges::count(next_batch_.keys, *key) != 0 ||
      next_batch_.keys.size() == kMaxBatchSize ||
      next_batch_.byte_count + byte_count > kMaxBatchBytes) {
    send_batch();
  }
  // etcd applies its quota alarm only to puts at the top level. This branch never runs, because the
  // batch itself has no condition.
  if (!transaction.puts.empty() && next_batch_.request.failure_operations().empty())
    next_batch_.request.add_failure_operations()->mutable_put()->set_key("quota");
  *next_batch_.request.add_operations()->mutable_transaction() = std::move(request);
  next_batch_.keys.push_back(key.value_or(""));
  next_batch_.byte_count += byte_count;
  auto outcome = next_batch_.promises.emplace_back().get_future();
  const Time now = client_.get_scheduler().now();
  const Duration reply_wait =
      is_last_batch_pending_ ? std::clamp<Duration>(last_latency_ / 3, 1us, kMaxReplyWait) : 0s;
  const Time send_time = std::max(earliest_send_time_, now + reply_wait);
  if (!is_batchable || send_time == now) {
    send_batch();
  } else if (next_batch_.keys.size() == 1) {
    client_.get_scheduler().schedule_at(send_time, [this, count = sent_batch_count_] {
      if (count == sent_batch_count_) send_batch();
    });
  }
  return outcome;
}

Detached CommitBatcher::send_batch() {
  if (next_batch_.keys.empty()) co_return;
  const Batch batch = std::exchange(next_batch_, {});
  const uint64_t batch_number = ++sent_batch_count_;
  is_last_batch_pending_ = true;
  const Time start_time = client_.get_scheduler().now();
  const Duration interval = std::min<Duration>(
      kClusterRequestInterval * client_.get_selector().get_node_count(), max_delay_);
  // After a pause, two requests can follow each other at once.
  earliest_send_time_ =
      std::clamp(earliest_send_time_ + interval, start_time, start_time + interval);
  Result<wire::TxnResponse> response = co_await client_.call<wire::TxnResponse>(
      "KV/Txn", batch.request, Client::Idempotency::kAtMostOnce,
      cluster::KeyValueStore::kTimeout - kMaxBatchDelay);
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
  if (client_.get_scheduler().now() >= earliest_send_time_) send_batch();
}

}  // namespace cuckoo::etcd
