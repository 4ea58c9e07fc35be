#pragma once

#include "base/scheduler.h"
#include "cluster/key_value_store.h"

namespace cuckoo::cluster {

/// Keeps nodes of different protocol versions from sharing any etcd key. Once no node of the former
/// version is registered, it moves that version's keys from kFormerKeyPrefix to kKeyPrefix. Until
/// the move is complete, every call fails with kUnavailable. Any number of nodes can move the keys
/// concurrently, and any node continues an interrupted move.
class UpgradingStore final : public KeyValueStore {
 public:
  UpgradingStore(Scheduler& scheduler, KeyValueStore& store);

  Future<Result<KeyValue>> get(std::string key) override;
  Future<Result<RangePage>> get_range(RangeRequest request) override;
  Future<Result<Revision>> commit(Transaction transaction) override;
  Future<Result<LeaseId>> grant_lease(Duration time_to_live) override;
  Future<Status> renew_lease(LeaseId lease_id) override;
  Future<Status> compact_history(Revision revision) override;
  Future<Error> watch(std::string prefix, Revision after_revision, WatchHandler handler) override;

 private:
  Detached run_upgrade();
  /// Returns true if the keys are under kKeyPrefix, and false after a step towards that.
  Future<Result<bool>> advance_upgrade();
  Future<Status> move_keys(RangePage page, Revision marker_revision);
  /// Fails with kConflict, and logs it, if a node of the former version is registered.
  Future<Status> check_former_nodes();

  template <typename Value, typename... Arguments>
  Future<Value> call_when_upgraded(Future<Value> (KeyValueStore::*method)(Arguments...),
                                   Arguments... arguments);

  Scheduler& scheduler_;
  KeyValueStore& store_;
  const Time startup_deadline_ = scheduler_.now() + 1s;
  Status status_ = Error{ErrorCode::kUnavailable, "etcd has not answered yet"};
  Time next_log_time_ = Time::min();
  /// The next transaction then moves only one key.
  bool has_move_failed_ = false;
};

}  // namespace cuckoo::cluster
