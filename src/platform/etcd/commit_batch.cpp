#include "platform/etcd/commit_batch.h"

namespace cuckoo::etcd {
namespace {

using BatchResult = cluster::CommitBatcher::BatchResult;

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

Future<Result<BatchResult>> decode_batch_response(Future<Result<wire::TxnResponse>> reply) {
  const Result<wire::TxnResponse> response = co_await reply;
  if (!response) co_return response.error();
  BatchResult result{response->header().revision()};
  for (const auto& nested : response->results())
    result.successes.push_back(nested.transaction().succeeded());
  co_return result;
}

}  // namespace

Future<Result<BatchResult>> send_commit_batch(Client& client,
                                              const std::vector<cluster::Transaction>& transactions,
                                              Duration timeout) {
  wire::TxnRequest request;
  for (const cluster::Transaction& transaction : transactions) {
    *request.add_operations()->mutable_transaction() = encode_transaction(transaction);
    // etcd applies its quota alarm only to puts at the top level. This branch never runs, because
    // the batch itself has no condition.
    if (request.failure_operations().empty() && !transaction.puts.empty())
      request.add_failure_operations()->mutable_put()->set_key("quota");
  }
  return decode_batch_response(
      client.call<wire::TxnResponse>("KV/Txn", request, Client::Idempotency::kAtMostOnce, timeout));
}

}  // namespace cuckoo::etcd
