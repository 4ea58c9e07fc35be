#include "cluster/commit_relay.h"

namespace cuckoo::cluster {
namespace {

constexpr Duration kWriteRateWindow = 2s;
constexpr Duration kRelayProbeDelay = 150ms;
constexpr Duration kRelayProbeTimeout = 150ms;

/// True for a compare-and-swap of one existing key. Only that is harmless if a paused relay sends
/// it arbitrarily late, because the key never returns to the expected revision.
bool is_relayable(const Transaction& transaction) {
  const auto& [conditions, puts, deletes] = transaction;
  if (conditions.size() != 1 || conditions[0].expected_revision == 0 ||
      puts.size() + deletes.size() != 1)
    return false;
  return puts.empty() ? deletes[0] == conditions[0].key
                      : puts[0].key == conditions[0].key && puts[0].lease_id == 0;
}

Future<Result<pb::RelayedCommitResult>> commit_for_node(KeyValueStore& store,
                                                        const NodeDirectory& directory,
                                                        pb::RelayedCommit request) {
  if (!directory.is_connected())
    co_return Error{ErrorCode::kUnavailable, "the commit relay cannot reach etcd"};
  pb::RelayedCommitResult result;
  if (request.key().empty()) co_return result;
  Transaction transaction{.conditions = {{request.key(), request.expected_revision()}}};
  if (request.has_value()) {
    transaction.puts.push_back({request.key(), std::move(*request.mutable_value())});
  } else {
    transaction.deletes.push_back(request.key());
  }
  auto commit = store.commit(std::move(transaction));
  const Result<Revision> revision = co_await commit;
  if (!revision) co_return revision.error();
  result.set_revision(*revision);
  co_return result;
}

}  // namespace

void serve_relayed_commits(Environment environment, const NodeDirectory& directory) {
  environment.transport.set_handler<pb::RelayedCommit>(std::bind_front(
      commit_for_node, std::ref(environment.key_value_store), std::cref(directory)));
}

Future<Result<Revision>> RelayingStore::commit(Transaction transaction) {
  // A coordinator may be a relay itself, and relays could pass a commit around for ever.
  if (directory_.get_self().role() != pb::NODE_ROLE_COORDINATOR) record_write();
  if (!is_cluster_busy_ || environment_.scheduler.now() < direct_until_ ||
      !is_relayable(transaction) || roles_.list_relays().empty())
    return store_.commit(std::move(transaction));
  pb::RelayedCommit request;
  request.set_key(std::move(transaction.conditions[0].key));
  request.set_expected_revision(transaction.conditions[0].expected_revision);
  if (!transaction.puts.empty()) request.set_value(std::move(transaction.puts[0].value));
  const std::vector<std::string>& relays = roles_.list_relays();
  const std::string address = relays[directory_.get_self().incarnation() % relays.size()];
  const Outcome outcome;
  send_commit(address, request, outcome);
  monitor_relay(address, outcome);
  return outcome.get_future();
}

void RelayingStore::record_write() {
  ++window_write_count_;
  const Duration elapsed = environment_.scheduler.now() - window_start_time_;
  if (elapsed < kWriteRateWindow) return;
  const size_t node_count = directory_.get_nodes().size();
  const size_t cluster_write_count = std::exchange(window_write_count_, 0) * node_count;
  is_cluster_busy_ = node_count >= kMinNodeCount && static_cast<double>(cluster_write_count) >=
                                                        kMinClusterWriteRate * to_seconds(elapsed);
  window_start_time_ += elapsed;
}

Detached RelayingStore::send_commit(std::string address, const pb::RelayedCommit& request,
                                    Outcome outcome) {
  auto reply = environment_.transport.call<pb::RelayedCommitResult>(address, request, kTimeout);
  const Result<pb::RelayedCommitResult> result = co_await reply;
  if (result) last_reply_time_ = environment_.scheduler.now();
  finish_commit(outcome, result ? Result<Revision>(result->revision()) : result.error());
}

Detached RelayingStore::monitor_relay(std::string address, Outcome outcome) {
  const pb::RelayedCommit probe;
  while (true) {
    co_await environment_.scheduler.sleep_for(kRelayProbeDelay);
    if (outcome.get_future().is_ready()) co_return;
    if (last_reply_time_ > environment_.scheduler.now() - kRelayProbeDelay) continue;
    const auto reply = co_await environment_.transport.call<pb::RelayedCommitResult>(
        address, probe, kRelayProbeTimeout);
    if (reply) {
      last_reply_time_ = environment_.scheduler.now();
    } else {
      finish_commit(outcome, Error{ErrorCode::kUnknownOutcome, reply.error().message});
    }
  }
}

void RelayingStore::finish_commit(const Outcome& outcome, Result<Revision> revision) {
  if (outcome.get_future().is_ready()) return;
  if (!revision && !revision.has_error(ErrorCode::kConflict))
    direct_until_ = environment_.scheduler.now() + kDirectPeriodAfterFailure;
  outcome.resolve(std::move(revision));
}

}  // namespace cuckoo::cluster
