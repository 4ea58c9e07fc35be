#include "cluster/commit_relay.h"

#include <cmath>

#include "cluster/commit_merger.h"

namespace cuckoo::cluster {
namespace {

constexpr Duration kWriteRateTimeConstant = 500ms;
/// Fewer relays make larger batches, so another is used only for each such number of writes a
/// second.
constexpr double kWriteRatePerRelay = 4000;
/// An indexer of an earlier protocol revision cannot read the events of a merged transaction.
constexpr uint32_t kRelayedBatchesRevision = 1;
constexpr Duration kRelayProbeDelay = 150ms;
constexpr Duration kRelayProbeTimeout = 150ms;
/// A later failure is etcd's own timeout, and direct, unbatched writes would add to its load.
constexpr Duration kMaxDirectResendAge = 500ms;

/// True if at most one copy commits, and a paused relay may send that arbitrarily late. A key that
/// is written never returns to an earlier revision, except to 0 by its deletion.
bool is_relayable(const Transaction& transaction) {
  return std::ranges::any_of(transaction.conditions, [&](const Transaction::Condition& condition) {
    const bool is_written =
        std::ranges::count(transaction.puts, condition.key, &Transaction::Put::key) != 0 ||
        std::ranges::count(transaction.deletes, condition.key) != 0;
    return is_written && (condition.expected_revision != 0 || transaction.is_late_creation_safe);
  });
}

pb::RelayedTransaction encode_relayed_transaction(const Transaction& transaction) {
  pb::RelayedTransaction request;
  for (const auto& [key, expected_revision] : transaction.conditions) {
    pb::RelayedTransaction::Condition& condition = *request.add_conditions();
    condition.set_key(key);
    condition.set_expected_revision(expected_revision);
  }
  for (const auto& [key, value, lease_id] : transaction.puts) {
    pb::RelayedTransaction::Put& put = *request.add_puts();
    put.set_key(key);
    put.set_value(value);
    put.set_lease_id(lease_id);
  }
  request.mutable_deletes()->Assign(transaction.deletes.begin(), transaction.deletes.end());
  return request;
}

struct RelayContext {
  KeyValueStore& store;
  const NodeDirectory& directory;
  CommitMerger merger;
  CoordinatorRoles roles{directory};
};

Future<Result<pb::RelayedCommitResult>> commit_for_node(std::shared_ptr<RelayContext> relay,
                                                        pb::RelayedTransaction request) {
  if (!relay->directory.is_connected())
    co_return Error{ErrorCode::kUnavailable, "the commit relay cannot reach etcd"};
  pb::RelayedCommitResult result;
  if (request.conditions().empty()) co_return result;
  Transaction transaction{.deletes = {request.deletes().begin(), request.deletes().end()}};
  for (const pb::RelayedTransaction::Condition& condition : request.conditions())
    transaction.conditions.push_back({condition.key(), condition.expected_revision()});
  for (pb::RelayedTransaction::Put& put : *request.mutable_puts())
    transaction.puts.push_back({put.key(), std::move(*put.mutable_value()), put.lease_id()});
  const bool may_merge = relay->roles.get_min_protocol_revision() >= kRelayedBatchesRevision;
  auto commit = may_merge ? relay->merger.commit(std::move(transaction))
                          : relay->store.commit(std::move(transaction));
  const Result<Revision> revision = co_await commit;
  if (!revision) co_return revision.error();
  result.set_revision(*revision);
  co_return result;
}

}  // namespace

void serve_relayed_commits(Environment environment, const NodeDirectory& directory) {
  KeyValueStore& store = environment.key_value_store;
  auto relay = std::make_shared<RelayContext>(
      RelayContext{store, directory, {environment.scheduler, store}});
  environment.transport.set_handler<pb::RelayedTransaction>(
      std::bind_front(commit_for_node, std::move(relay)));
}

Future<Result<Revision>> RelayingStore::commit(Transaction transaction) {
  // A coordinator may be a relay itself, and relays could pass a commit around for ever.
  const double cluster_write_rate =
      directory_.get_self().role() == pb::NODE_ROLE_COORDINATOR ? 0 : record_write();
  if (cluster_write_rate < kMinClusterWriteRate || environment_.scheduler.now() < direct_until_ ||
      !is_relayable(transaction) || !environment_.etcd_guard.is_usable() ||
      roles_.list_relays().empty())
    return store_.commit(std::move(transaction));
  const std::vector<std::string>& relays = roles_.list_relays();
  const size_t relay_count =
      std::min(relays.size(), 1 + static_cast<size_t>(cluster_write_rate / kWriteRatePerRelay));
  // The last relays are the least likely to be indexers too.
  const size_t index = relays.size() - 1 - directory_.get_self().incarnation() % relay_count;
  // The relay can be in a later incarnation.
  environment_.etcd_guard.add_incarnation_condition(transaction);
  const Outcome outcome;
  commit_through_relay(relays[index], std::move(transaction), outcome);
  return outcome.get_future();
}

double RelayingStore::record_write() {
  const Time now = environment_.scheduler.now();
  const double time_constant_s = to_seconds(kWriteRateTimeConstant);
  const double previous_rate =
      write_rate_ *
      std::exp(-to_seconds(now - std::exchange(last_write_time_, now)) / time_constant_s);
  write_rate_ = previous_rate + 1 / time_constant_s;
  return previous_rate * static_cast<double>(directory_.get_nodes().size());
}

Detached RelayingStore::commit_through_relay(std::string address, Transaction transaction,
                                             Outcome outcome) {
  Scheduler& scheduler = environment_.scheduler;
  const Time start_time = scheduler.now();
  auto reply = call_relay(address, transaction);
  const Result<Revision> relayed = co_await reply;
  const bool is_decided = relayed || relayed.has_error(ErrorCode::kConflict);
  if (is_decided || scheduler.now() > start_time + kMaxDirectResendAge)
    co_return outcome.resolve(relayed);
  direct_until_ = scheduler.now() + kDirectPeriodAfterFailure;
  scheduler.schedule_at(start_time + kTimeout, [outcome] {
    outcome.resolve(Error{ErrorCode::kUnknownOutcome, "the write to etcd timed out"});
  });
  auto commit = store_.commit(std::move(transaction));
  const Result<Revision> direct = co_await commit;
  // A conflict may be with the relay's copy.
  outcome.resolve(direct || !relayed.has_error(ErrorCode::kUnknownOutcome) ? direct : relayed);
}

Future<Result<Revision>> RelayingStore::call_relay(const std::string& address,
                                                   const Transaction& transaction) {
  const Outcome reply;
  environment_.transport
      .call<pb::RelayedCommitResult>(address, encode_relayed_transaction(transaction), kTimeout)
      .then([this, reply](const Result<pb::RelayedCommitResult>& result) {
        if (result) last_reply_time_ = environment_.scheduler.now();
        reply.resolve(result ? Result<Revision>(result->revision()) : result.error());
      });
  monitor_relay(address, reply);
  return reply.get_future();
}

Detached RelayingStore::monitor_relay(std::string address, Outcome reply) {
  const pb::RelayedTransaction probe;
  while (true) {
    co_await environment_.scheduler.sleep_for(kRelayProbeDelay);
    if (reply.get_future().is_ready()) co_return;
    if (last_reply_time_ > environment_.scheduler.now() - kRelayProbeDelay) continue;
    const auto answer = co_await environment_.transport.call<pb::RelayedCommitResult>(
        address, probe, kRelayProbeTimeout);
    if (!answer) {
      direct_until_ = environment_.scheduler.now() + kDirectPeriodAfterFailure;
      co_return reply.resolve(Error{ErrorCode::kUnknownOutcome, answer.error().message});
    }
    last_reply_time_ = environment_.scheduler.now();
  }
}

}  // namespace cuckoo::cluster
