#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/future.h"
#include "base/time.h"

namespace cuckoo::cluster {

using Revision = int64_t;
using LeaseId = int64_t;

struct KeyValue {
  std::string key;
  std::string value;
  /// Revision of the key's last modification; 0 if the key does not exist.
  Revision revision = 0;
  LeaseId lease_id = 0;  ///< Set by get_range().
  /// The value was encrypted with a secret that is only accepted, and no longer used.
  bool has_old_secret = false;
  /// The newest revision of all keys when get() read this one. Otherwise 0.
  Revision read_revision = 0;
};

struct Transaction {
  /// Of conditions, and of writes. In a full batch of commits, etcd accepts 64 per transaction.
  static constexpr size_t kMaxOperationCount = 60;

  struct Condition {
    bool operator==(const Condition&) const = default;

    std::string key;
    Revision expected_revision = 0;  ///< 0: the key must not exist.
  };
  struct Put {
    std::string key;
    std::string value;
    LeaseId lease_id = 0;
  };
  std::vector<Condition> conditions;
  std::vector<Put> puts;
  std::vector<std::string> deletes;
  /// Set if a key that must not exist may be created long after this call, even once it has been
  /// created and deleted by later ones. A commit relay then accepts the transaction.
  bool is_late_creation_safe = false;
  /// The caller has already waited for concurrent transactions, so it is sent without delay.
  bool has_lingered = false;
};

struct RangeRequest {
  std::string prefix;
  std::string start_after;  ///< Empty: from the first key.
  size_t limit = 1000;
  Revision revision = 0;  ///< 0: the newest.
};

struct RangePage {
  std::vector<KeyValue> entries;
  bool has_more = false;
  Revision revision = 0;  ///< The revision that was read.
};

struct WatchEvent {
  /// True for a notice that no watched key has changed up to `entry.revision`. It is passed alone.
  [[nodiscard]] bool is_progress() const { return entry.key.empty(); }

  KeyValue entry;  ///< For a deletion: an empty value and the deletion's revision.
  bool is_deleted = false;
};

/// The part of etcd that the cluster uses. Reads are linearizable. Every call but watch() resolves
/// within kTimeout, and none before it returns. A failed write reports kUnavailable only if it
/// certainly did not commit, and otherwise kUnknownOutcome.
class KeyValueStore {
 public:
  static constexpr Duration kTimeout = 2s;
  static constexpr Revision kCurrentRevision = -1;
  using WatchHandler = std::function<void(const std::vector<WatchEvent>&)>;

  virtual ~KeyValueStore() = default;

  virtual Future<Result<KeyValue>> get(std::string key) = 0;
  virtual Future<Result<RangePage>> get_range(RangeRequest request) = 0;

  /// Returns the revision of the commit, or kConflict if a condition does not hold. Commits of
  /// different keys can share a revision.
  virtual Future<Result<Revision>> commit(Transaction transaction) = 0;

  virtual Future<Result<LeaseId>> grant_lease(Duration time_to_live) = 0;
  /// Fails with kNotFound if the lease has expired.
  virtual Future<Status> renew_lease(LeaseId lease_id) = 0;

  /// Discards the history before `revision`. Does nothing if that is already discarded.
  virtual Future<Status> compact_history(Revision revision) = 0;

  /// Passes every change under `prefix` after `after_revision` to `handler`, in order. Resolves
  /// when the watch breaks: with kNotFound if the next change is compacted or too old to catch up
  /// from, else with kUnavailable. With kCurrentRevision, a call without events marks the start.
  virtual Future<Error> watch(std::string prefix, Revision after_revision,
                              WatchHandler handler) = 0;
};

}  // namespace cuckoo::cluster
