#include "cluster/commit_relay.h"

#include <cmath>

#include "base/log.h"
#include "cluster/commit_merger.h"
#include "cluster/member_selector.h"

namespace cuckoo::cluster {
namespace {

constexpr Duration kWriteRateTimeConstant = 500ms;
/// Fewer relays make larger batches, so another is used only for each such number of writes a
/// second.
constexpr double kWriteRatePerRelay = 4000;
/// An indexer of an earlier protocol revision cannot read the events of a merged transaction.
constexpr uint32_t kRelayedBatchesRevision = 1;
constexpr Duration kRelayProbeDelay = 150ms;
/// A later failure is etcd's own timeout, and direct, unbatched writes would add to its load.
constexpr Duration kMaxDirectResendAge = 500ms;
/// A relay that commits within this time is kept, however fast another path is.
constexpr Duration kMaxHealthyLatency = 300ms;
/// While etcd is slow, all nodes together compare their paths at most 100 times a second.
constexpr Duration kPathComparisonIntervalPerNode = 10ms;
constexpr Duration kMinPathComparisonInterval = 1s;

/// False for an error of the path, which says nothing about the transaction.
bool is_decided(const Result<Revision>& result) {
  return result || result.has_error(ErrorCode::kConflict) || result.has_error(ErrorCode::kNotFound);
}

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
  std::function<bool()> is_etcd_confirmed;
  CoordinatorRoles roles{directory};
};

Future<Result<pb::RelayedCommitResult>> commit_for_node(std::shared_ptr<RelayContext> relay,
                                                        pb::RelayedTransaction request) {
  if (!relay->is_etcd_confirmed())
    co_return Error{ErrorCode::kUnavailable, "the commit relay has not yet confirmed etcd"};
  pb::RelayedCommitResult result;
  // A write waits for etcd, as it would on its own node. Only that node knows whether it could
  // reach etcd itself.
  if (request.conditions().empty()) {
    if (relay->directory.is_connected()) co_return result;
    co_return Error{ErrorCode::kUnavailable, "the commit relay cannot reach etcd"};
  }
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

void serve_relayed_commits(Environment environment, const NodeDirectory& directory,
                           std::function<bool()> is_etcd_confirmed) {
  KeyValueStore& store = environment.key_value_store;
  // The check of a new connection almost always continues the period, within a round trip.
  auto is_ready = [&continuity = environment.etcd_guard.get_continuity(),
                   is_etcd_confirmed = std::move(is_etcd_confirmed)] {
    return !continuity.is_period_known() || is_etcd_confirmed();
  };
  auto relay = std::make_shared<RelayContext>(
      RelayContext{store, directory, {environment.scheduler, store}, std::move(is_ready)});
  environment.transport.set_handler<pb::RelayedTransaction>(
      std::bind_front(commit_for_node, std::move(relay)));
}

Future<Result<Revision>> RelayingStore::commit(Transaction transaction) {
  const double cluster_write_rate = record_write();
  // A coordinator may be a relay itself, and relays could pass a commit around for ever.
  if (directory_.get_self().role() == pb::NODE_ROLE_COORDINATOR ||
      cluster_write_rate < min_cluster_write_rate_ || !is_relayable(transaction) ||
      !environment_.etcd_guard.is_usable())
    return store_.commit(std::move(transaction));
  needed_relay_count_ = 1 + static_cast<size_t>(cluster_write_rate / kWriteRatePerRelay);
  std::string address = select_path();
  if (address.empty()) return store_.commit(std::move(transaction));
  // The relay can be in a later incarnation.
  environment_.etcd_guard.add_incarnation_condition(transaction);
  const Outcome outcome;
  commit_through_relay(std::move(address), std::move(transaction), outcome);
  return outcome.get_future();
}

// The last relays are the least likely to be indexers too. All nodes that leave one go to the same
// next one, so its batches are as large.
std::string RelayingStore::select_path(const std::string& excluded_address) {
  const std::vector<std::string>& addresses = roles_.list_relays();
  const size_t count = addresses.size();
  for (size_t offset = 0; offset < count; ++offset) {
    const size_t rank =
        directory_.get_self().incarnation() % std::min(count, needed_relay_count_) + offset;
    const std::string& address = addresses[count - 1 - rank % count];
    const std::optional<Time> recheck_time = relays_[address].recheck_time;
    if (!recheck_time && address != excluded_address) return address;
    if (recheck_time && *recheck_time <= environment_.scheduler.now()) recheck_relay(address);
  }
  return {};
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
  Relay& relay = relays_[address];
  const uint64_t write_number = ++relayed_write_count_;
  const Outcome reply = relay.replies[write_number];
  call_relay(address, transaction).then([reply](const Result<Revision>& result) {
    reply.resolve(result);
  });
  monitor_write(address, reply);
  const Result<Revision> relayed = co_await reply.get_future();
  relay.replies.erase(write_number);
  const Duration age = scheduler.now() - start_time;
  if (is_decided(relayed)) co_return outcome.resolve(relayed);
  if (age <= kMaxDirectResendAge) avoid_relay(address, relayed.error().message);
  if (!relay.recheck_time || age > kTimeout - kMaxDirectResendAge)
    co_return outcome.resolve(relayed);
  scheduler.schedule_at(start_time + kTimeout, [outcome] {
    outcome.resolve(Error{ErrorCode::kUnknownOutcome, "the write to etcd timed out"});
  });
  auto commit = store_.commit(std::move(transaction));
  const Result<Revision> direct = co_await commit;
  // A conflict may be with the relay's copy.
  outcome.resolve(direct || !relayed.has_error(ErrorCode::kUnknownOutcome) ? direct : relayed);
}

Future<Result<Revision>> RelayingStore::call_relay(std::string address,
                                                   const Transaction& transaction) {
  auto reply = environment_.transport.call<pb::RelayedCommitResult>(
      address, encode_relayed_transaction(transaction), kTimeout);
  const Result<pb::RelayedCommitResult> result = co_await reply;
  if (!result) co_return result.error();
  relays_[address].last_reply_time = environment_.scheduler.now();
  co_return result->revision();
}

Detached RelayingStore::monitor_write(std::string address, Outcome reply) {
  Scheduler& scheduler = environment_.scheduler;
  const Relay& relay = relays_[address];
  for (const Time start_time = scheduler.now();;) {
    co_await scheduler.sleep_for(kRelayProbeDelay);
    if (reply.get_future().is_ready()) co_return;
    const Time now = scheduler.now();
    if (relay.recheck_time && now > start_time + kMaxDirectResendAge)
      co_return reply.resolve(Error{ErrorCode::kUnknownOutcome, "the commit relay is slow"});
    if (!relay.is_probing && now - kRelayProbeDelay >= relay.last_reply_time) probe_relay(address);
    if (!relay.recheck_time && now >= next_comparison_time_)
      compare_paths(address, reply, start_time);
  }
}

Detached RelayingStore::probe_relay(std::string address) {
  Relay& relay = relays_[address];
  relay.is_probing = true;
  const pb::RelayedTransaction probe;
  const Duration timeout =
      std::max(kRelayProbeDelay, get_slow_call_threshold(directory_.get_nodes().size()) / 2);
  const auto answer =
      co_await environment_.transport.call<pb::RelayedCommitResult>(address, probe, timeout);
  relay.is_probing = false;
  const bool is_silent = !answer && !answer.has_error(ErrorCode::kUnavailable);
  if (!is_silent) relay.last_reply_time = environment_.scheduler.now();
  // After an outage of etcd, this node can renew its lease just before the relay does.
  const bool was_cut_from_etcd =
      std::exchange(relay.is_cut_from_etcd, !answer && !directory_.is_renewal_overdue());
  if (!is_silent && !(was_cut_from_etcd && relay.is_cut_from_etcd)) co_return;
  avoid_relay(address, answer.error().message);
  for (const auto& [write_number, reply] : std::exchange(relay.replies, {}))
    reply.resolve(Error{ErrorCode::kUnknownOutcome, answer.error().message});
}

Detached RelayingStore::compare_paths(std::string address, Outcome reply, Time start_time) {
  Scheduler& scheduler = environment_.scheduler;
  next_comparison_time_ = scheduler.now() + std::max<Duration>(kMinPathComparisonInterval,
                                                               kPathComparisonIntervalPerNode *
                                                                   directory_.get_nodes().size());
  const std::optional<Duration> latency = co_await measure_path(select_path(address));
  if (!latency) co_return;
  co_await scheduler.sleep_for(
      std::max(2 * *latency, start_time + kMaxHealthyLatency - scheduler.now()));
  if (!reply.get_future().is_ready()) avoid_relay(address, "another path commits much faster");
}

Detached RelayingStore::recheck_relay(std::string address) {
  Relay& relay = relays_[address];
  relay.recheck_time = environment_.scheduler.now() + kRecheckInterval;
  const std::optional<Duration> latency = co_await measure_path(address);
  if (!latency) co_return;
  if (*latency > kMaxHealthyLatency) {
    const std::optional<Duration> current_latency = co_await measure_path(select_path(address));
    if (current_latency && *latency > 2 * *current_latency) co_return;
  }
  relay.recheck_time.reset();
  relay.is_cut_from_etcd = false;
}

// It passes through the Raft log like any commit, and makes no revision.
Future<std::optional<Duration>> RelayingStore::measure_path(std::string address) {
  Transaction transaction;
  environment_.etcd_guard.add_incarnation_condition(transaction);
  const Time start_time = environment_.scheduler.now();
  auto commit = address.empty() ? store_.commit(transaction) : call_relay(address, transaction);
  const Result<Revision> revision = co_await commit;
  if (is_decided(revision)) co_return environment_.scheduler.now() - start_time;
  co_return std::nullopt;
}

void RelayingStore::avoid_relay(const std::string& address, std::string_view reason) {
  std::optional<Time>& recheck_time = relays_[address].recheck_time;
  if (recheck_time) return;
  log_info("leaving the commit relay at {}: {}", address, reason);
  recheck_time = environment_.scheduler.now() + kRecheckInterval;
}

}  // namespace cuckoo::cluster
