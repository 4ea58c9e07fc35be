#include "cluster/etcd_verifier.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/cluster_record.h"
#include "cluster/keys.h"

namespace cuckoo::cluster {
namespace {

constexpr Duration kRecordPollInterval = 100ms;
constexpr const char* kLossRunbook = "docs/runbooks/etcd-lost.md";

pb::ClusterRecord parse_cluster_record(const KeyValue& entry) {
  pb::ClusterRecord record;
  if (entry.revision == 0 || (record.ParseFromString(entry.value) && record.incarnation() != 0))
    return record;
  record.Clear();
  record.set_recovery_reason("the cluster's record in etcd is malformed");
  return record;
}

}  // namespace

EtcdVerifier::EtcdVerifier(Scheduler& scheduler, Random& random, KeyValueStore& etcd,
                           EtcdConnections& connections, std::function<void()> interruption_handler)
    : scheduler_(scheduler),
      random_(random),
      etcd_(etcd),
      interruption_handler_(std::move(interruption_handler)),
      continuity_(scheduler, connections) {
  poll_record();
  watch_record();
}

void EtcdVerifier::record_revision(Revision revision) {
  // Until the check, the witness from the disk can be of another incarnation than the revision.
  if (is_checked_) witness_.set_revision(std::max(witness_.revision(), revision));
}

Detached EtcdVerifier::poll_record() {
  for (;;) {
    // Probes the older connections while they are still open.
    co_await continuity_.await_period();
    if (!is_usable() || !continuity_.get_start_revision()) std::ignore = co_await verify_etcd();
    co_await scheduler_.sleep_for(kRecordPollInterval);
  }
}

Detached EtcdVerifier::watch_record() {
  const KeyValueStore::WatchHandler handler = [this](const std::vector<WatchEvent>& events) {
    if (events.empty() || !events.front().is_progress()) verify_etcd();
  };
  for (;;) {
    co_await etcd_.watch(kClusterKey, KeyValueStore::kCurrentRevision, handler);
    // Jittered, because the loss of an etcd member breaks many nodes' watches at once.
    co_await scheduler_.sleep_for(from_milliseconds(50 + 200 * random_.draw_fraction()));
  }
}

void EtcdVerifier::load_witness(pb::EtcdWitness witness) {
  witness_ = std::move(witness);
  is_checked_ = false;
  applied_check_number_ = ++started_check_count_;
  verify_etcd();
}

void EtcdVerifier::record_own_write(const std::string& key, Revision revision) {
  witness_.set_own_key(key);
  witness_.set_own_key_revision(revision);
}

void EtcdVerifier::require_recovery(std::string reason) {
  rejection_ = {witness_.incarnation_id(), std::move(reason)};
  verify_etcd();
}

Future<Status> EtcdVerifier::verify_etcd(pb::EtcdWitness other_witness) {
  auto check = run_check(std::move(other_witness));
  const Status status = co_await check;
  for (const Promise<Status>& waiter : std::exchange(check_waiters_, {}))
    waiter.resolve(is_usable() ? Status() : status);
  co_return status;
}

Future<Status> EtcdVerifier::verify_continuity(Revision revision) {
  const Status status = co_await verify_etcd();
  if (!status) co_return status;
  co_await continuity_.await_period();
  if (continuity_.get_start_revision().value_or(revision) < revision) co_return Status();
  co_return Error{ErrorCode::kConflict, "the node has connected to etcd since that revision"};
}

Future<Result<KeyValue>> EtcdVerifier::read_record() {
  Result<KeyValue> entry = co_await etcd_.get(kClusterKey);
  if (!entry || entry->revision != 0) co_return entry;
  const Result<KeyValue> map_entry = co_await etcd_.get(kPlacementKey);
  if (!map_entry) co_return map_entry.error();
  if (map_entry->revision == 0) co_return entry;
  pb::EarlierPlacementMap map;
  map.ParseFromString(map_entry->value);
  pb::ClusterRecord record = make_cluster_record(map.cluster_id(), 1, random_);
  record.clear_incarnation_id();
  if (map.is_unconfirmed()) record.set_recovery_reason("etcd lost its data before the upgrade");
  const Transaction creation = make_record_update(record, 0);
  const Result<Revision> revision = co_await etcd_.commit(creation);
  if (!revision && !revision.has_error(ErrorCode::kConflict)) co_return revision.error();
  co_return co_await etcd_.get(kClusterKey);
}

Future<Result<std::string>> EtcdVerifier::find_loss(KeyValue entry, pb::EtcdWitness witness) {
  const pb::ClusterRecord record = parse_cluster_record(entry);
  if (witness.cluster_id() == 0) co_return std::string();
  if (entry.revision == 0) co_return std::string("etcd has lost its data");
  if (record.cluster_id() != witness.cluster_id() || record.incarnation() > witness.incarnation() ||
      !record.recovery_reason().empty())
    co_return std::string();
  if (record.incarnation() < witness.incarnation() ||
      record.incarnation_id() != witness.incarnation_id())
    co_return fmt::format("etcd is from before the recovery to incarnation {}",
                          witness.incarnation());
  if (entry.read_revision < witness.revision())
    co_return fmt::format("etcd is a backup: its revision is {}, and was {}", entry.read_revision,
                          witness.revision());
  if (witness.own_key().empty()) co_return std::string();
  const Result<KeyValue> own_entry = co_await etcd_.get(witness.own_key());
  if (!own_entry) co_return own_entry.error();
  // The key is deleted when its node leaves the cluster.
  if (own_entry->revision == 0 || own_entry->revision >= witness.own_key_revision())
    co_return std::string();
  co_return fmt::format("etcd is a backup: the revision of {} is {}, and was {}", witness.own_key(),
                        own_entry->revision, witness.own_key_revision());
}

Future<Status> EtcdVerifier::run_check(pb::EtcdWitness other_witness) {
  const uint64_t check_number = ++started_check_count_;
  // A read need only have what was seen before it began.
  const std::array witnesses{witness_, other_witness};
  const uint64_t continuity_period = continuity_.get_period();
  Result<KeyValue> entry = co_await read_record();
  if (!entry) co_return Error{ErrorCode::kUnavailable, entry.error().message};
  continuity_.record_revision(continuity_period, entry->read_revision);
  pb::ClusterRecord record = parse_cluster_record(*entry);
  std::string loss;
  for (const pb::EtcdWitness& witness : witnesses) {
    if (!loss.empty()) break;
    Result<std::string> result = co_await find_loss(*entry, witness);
    if (!result) co_return Error{ErrorCode::kUnavailable, result.error().message};
    loss = std::move(*result);
    if (loss.empty()) continue;
    if (entry->revision != 0) rejection_ = {record.incarnation_id(), loss};
    record.set_cluster_id(witness.cluster_id());
    record.set_incarnation(std::max(record.incarnation(), witness.incarnation()));
  }
  if (loss.empty() && rejection_ && entry->revision != 0 && record.recovery_reason().empty() &&
      rejection_->incarnation_id == record.incarnation_id())
    loss = rejection_->reason;
  if (!loss.empty()) {
    record.set_recovery_reason(loss);
    // The next check repeats a write that fails.
    etcd_.commit(make_record_update(record, entry->revision));
    entry->value = record.SerializeAsString();
    entry->revision = std::max<Revision>(entry->revision, 1);
  }
  if (check_number > applied_check_number_) {
    applied_check_number_ = check_number;
    if (Status status = apply_record(*entry); !status) co_return status;
  }
  if (!loss.empty()) co_return Error{ErrorCode::kUnavailable, loss};
  if (!is_checked_) co_return co_await run_check(other_witness);
  if (!is_usable()) co_return Error{ErrorCode::kUnavailable, refusal_reason_};
  if (other_witness.cluster_id() != 0 && other_witness.cluster_id() != get_cluster_id())
    co_return Error{ErrorCode::kUnavailable, "the node belongs to another cluster"};
  co_return Status();
}

Status EtcdVerifier::apply_record(const KeyValue& entry) {
  const pb::ClusterRecord record = parse_cluster_record(entry);
  is_checked_ = true;
  collection_.reset();
  if (record.recovery_id() != 0)
    collection_ = {entry.revision, record.incarnation(), record.recovery_id()};
  is_foreign_ = entry.revision != 0 && record.recovery_reason().empty() && get_cluster_id() != 0 &&
                get_cluster_id() != record.cluster_id();
  if (entry.revision == 0) {
    return refuse_calls(
        fmt::format("etcd has no cluster: run `cuckoo cluster init` for a new one, or `cuckoo "
                    "cluster recover` if etcd has lost its data ({})",
                    kLossRunbook));
  }
  if (!record.recovery_reason().empty()) {
    return refuse_calls(fmt::format("{}: run `cuckoo cluster recover` ({})",
                                    record.recovery_reason(), kLossRunbook));
  }
  if (is_foreign_) {
    return refuse_calls(fmt::format(
        "this node belongs to cluster {:016x}, but etcd to cluster {:016x}. Check etcd_endpoints "
        "and a store's data_dir. After a `cuckoo cluster init` by mistake, run `cuckoo cluster "
        "recover --force` once, then restart or empty the nodes that still report this ({})",
        get_cluster_id(), record.cluster_id(), kLossRunbook));
  }
  accept_record(record, entry);
  return {};
}

void EtcdVerifier::accept_record(const pb::ClusterRecord& record, const KeyValue& entry) {
  const bool had_incarnation = get_incarnation() != 0;
  const bool is_new = !had_incarnation || record.incarnation_id() != witness_.incarnation_id();
  if (is_new) {
    witness_.Clear();
    witness_.set_cluster_id(record.cluster_id());
    witness_.set_incarnation(record.incarnation());
    witness_.set_incarnation_id(record.incarnation_id());
  }
  witness_.set_revision(std::max(witness_.revision(), entry.read_revision));
  incarnation_condition_ = {get_incarnation_key(record.incarnation_id()), entry.revision};
  if (!std::exchange(refusal_reason_, "").empty() || (is_new && had_incarnation))
    log_info("etcd has incarnation {} of cluster {:016x}", get_incarnation(), get_cluster_id());
  if (!is_new || !had_incarnation) return;
  continuity_.start_period();
  interruption_handler_();
}

Status EtcdVerifier::refuse_calls(std::string reason) {
  if (reason != refusal_reason_) {
    log_error("{}", reason);
    refusal_reason_ = reason;
    interruption_handler_();
  }
  return Error{ErrorCode::kUnavailable, std::move(reason)};
}

void EtcdVerifier::add_incarnation_condition(Transaction& transaction) const {
  if (std::ranges::count(transaction.conditions, incarnation_condition_.key,
                         &Transaction::Condition::key) == 0)
    transaction.conditions.push_back(incarnation_condition_);
}

}  // namespace cuckoo::cluster
