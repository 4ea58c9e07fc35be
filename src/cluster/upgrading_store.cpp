#include "cluster/upgrading_store.h"

#include "base/log.h"
#include "base/text.h"
#include "cluster/keys.h"

namespace cuckoo::cluster {
namespace {

const std::string kFormerNodePrefix = kFormerKeyPrefix + "nodes/";
/// A transaction has at most 128 operations and 1.5 MiB.
constexpr size_t kMaxMovedKeys = 50;
constexpr size_t kMaxMovedBytes = 256 << 10;
constexpr Duration kUpgradeRetryDelay = 50ms;
constexpr Duration kFormerNodeRetryDelay = 500ms;
constexpr Duration kFormerNodeLogInterval = 30s;

std::string get_current_key(const std::string& former_key) {
  return kKeyPrefix + former_key.substr(kFormerKeyPrefix.size());
}

}  // namespace

UpgradingStore::UpgradingStore(Scheduler& scheduler, KeyValueStore& store)
    : scheduler_(scheduler), store_(store) {
  run_upgrade();
}

Detached UpgradingStore::run_upgrade() {
  while (true) {
    const Result<bool> is_upgraded = co_await advance_upgrade();
    if (is_upgraded && *is_upgraded) break;
    if (is_upgraded) continue;
    status_ = Error{ErrorCode::kUnavailable, is_upgraded.error().message};
    co_await scheduler_.sleep_for(
        is_upgraded.has_error(ErrorCode::kConflict) ? kFormerNodeRetryDelay : kUpgradeRetryDelay);
  }
  status_ = {};
  while (true) {
    co_await scheduler_.sleep_for(kFormerNodeLogInterval);
    std::ignore = co_await check_former_nodes();
  }
}

// Both reads are at one revision. Former keys beside a complete set of current ones are from a node
// that was started after the upgrade, and are never moved.
Future<Result<bool>> UpgradingStore::advance_upgrade() {
  RangeRequest request{.prefix = kKeyPrefix, .limit = 1};
  const Result<RangePage> current = co_await store_.get_range(request);
  if (!current) co_return current.error();
  request = {.prefix = kUpgradeMarkerKey, .limit = 1, .revision = current->revision};
  const Result<RangePage> marker = co_await store_.get_range(request);
  if (!marker) co_return marker.error();
  const Revision marker_revision = marker->entries.empty() ? 0 : marker->entries[0].revision;
  if (marker_revision == 0 && !current->entries.empty()) co_return true;

  request = {.prefix = kFormerKeyPrefix,
             .limit = has_move_failed_ ? 1 : kMaxMovedKeys,
             .revision = current->revision};
  Result<RangePage> former = co_await store_.get_range(request);
  if (!former) co_return former.error();
  if (marker_revision == 0 && former->entries.empty()) co_return true;
  Status status = co_await check_former_nodes();
  if (!status) co_return status.error();
  status = co_await move_keys(std::move(*former), marker_revision);
  has_move_failed_ = !status;
  if (!status) co_return status.error();
  co_return false;
}

// A former node that starts during the move finds the moved keys absent, and can create them again.
// Such a key fails the transaction, unless it is the page's first, which is then only deleted.
Future<Status> UpgradingStore::move_keys(RangePage page, Revision marker_revision) {
  bool is_first_key_moved = false;
  if (!page.entries.empty()) {
    const Result<KeyValue> destination = co_await store_.get(get_current_key(page.entries[0].key));
    if (!destination) co_return destination.error();
    is_first_key_moved = destination->revision != 0;
  }
  Transaction transaction;
  transaction.conditions.push_back({kUpgradeMarkerKey, marker_revision});
  if (marker_revision == 0) transaction.puts.push_back({kUpgradeMarkerKey});
  if (page.entries.empty()) transaction.deletes.push_back(kUpgradeMarkerKey);
  size_t byte_count = 0;
  for (KeyValue& entry : page.entries) {
    byte_count += entry.value.size();
    if (byte_count > kMaxMovedBytes && !transaction.deletes.empty()) break;
    transaction.conditions.push_back({entry.key, entry.revision});
    transaction.deletes.push_back(entry.key);
    if (std::exchange(is_first_key_moved, false)) continue;
    const std::string current_key = get_current_key(entry.key);
    transaction.conditions.push_back({current_key, 0});
    transaction.puts.push_back({current_key, std::move(entry.value), entry.lease_id});
  }
  const Result<Revision> revision = co_await store_.commit(std::move(transaction));
  if (!revision) co_return revision.error();
  if (page.entries.empty())
    log_info("moved etcd's keys from {} to {}", kFormerKeyPrefix, kKeyPrefix);
  co_return Status();
}

Future<Status> UpgradingStore::check_former_nodes() {
  const RangeRequest request{.prefix = kFormerNodePrefix, .limit = 1};
  const Result<RangePage> page = co_await store_.get_range(request);
  if (!page) co_return page.error();
  if (page->entries.empty()) co_return Status();
  const std::string message = fmt::format(
      "node {} has cluster protocol version {}, and this node has version {}; stop or upgrade "
      "every node of the former version",
      quote_text(page->entries[0].key.substr(kFormerNodePrefix.size())), kProtocolVersion - 1,
      kProtocolVersion);
  if (scheduler_.now() >= next_log_time_) {
    next_log_time_ = scheduler_.now() + kFormerNodeLogInterval;
    log_error("{}", message);
  }
  co_return Error{ErrorCode::kConflict, message};
}

template <typename Value, typename... Arguments>
Future<Value> UpgradingStore::call_when_upgraded(
    Future<Value> (KeyValueStore::*method)(Arguments...), Arguments... arguments) {
  // The first calls of a node that needs no upgrade then succeed.
  while (!status_ && scheduler_.now() < startup_deadline_) co_await scheduler_.sleep_for(10ms);
  if (!status_) co_await scheduler_.sleep_for(kUpgradeRetryDelay);
  if (!status_) co_return status_.error();
  Future<Value> result = (store_.*method)(std::move(arguments)...);
  co_return co_await result;
}

Future<Result<KeyValue>> UpgradingStore::get(std::string key) {
  return call_when_upgraded(&KeyValueStore::get, std::move(key));
}

Future<Result<RangePage>> UpgradingStore::get_range(RangeRequest request) {
  return call_when_upgraded(&KeyValueStore::get_range, std::move(request));
}

Future<Result<Revision>> UpgradingStore::commit(Transaction transaction) {
  return call_when_upgraded(&KeyValueStore::commit, std::move(transaction));
}

Future<Result<LeaseId>> UpgradingStore::grant_lease(Duration time_to_live) {
  return call_when_upgraded(&KeyValueStore::grant_lease, time_to_live);
}

Future<Status> UpgradingStore::renew_lease(LeaseId lease_id) {
  return call_when_upgraded(&KeyValueStore::renew_lease, lease_id);
}

Future<Status> UpgradingStore::compact_history(Revision revision) {
  return call_when_upgraded(&KeyValueStore::compact_history, revision);
}

Future<Error> UpgradingStore::watch(std::string prefix, Revision after_revision,
                                    WatchHandler handler) {
  return call_when_upgraded(&KeyValueStore::watch, std::move(prefix), after_revision,
                            std::move(handler));
}

}  // namespace cuckoo::cluster
