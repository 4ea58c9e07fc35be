#pragma once

#include <list>
#include <map>

#include "protocol/api/api.pb.h"
#include "protocol/api/mix.pb.h"
#include "store/client/store_client.h"

namespace cuckoo::coordinator {

/// A finished take as it was at one moment after it was asked for.
struct TakeSnapshot {
  /// With user ids, and with every range of its stems.
  api::Take take;
  /// The saved mix, without erased members. Empty if none is saved.
  api::Mix mix;
  store::TakeVersion version;
};
using SnapshotPointer = std::shared_ptr<const TakeSnapshot>;

/// Returns the mix in `stored_mix` without the members that `take` lacks.
api::Mix parse_saved_mix(const std::string& stored_mix, const api::Take& take);

/// Shares reads of a take's version between requests, and reads the take itself only when that
/// changes. A request joins only a read that starts after it arrived, so it misses no change.
class TakeSnapshots {
 public:
  static constexpr size_t kMaxTotalBytes = 128 << 20;
  /// Bounds how long an erased user's name stays in memory.
  static constexpr Duration kIdleTimeout = 60s;

  using TakeLoader = std::function<Future<Result<api::Take>>(TakeId, uint32_t revision)>;

  TakeSnapshots(Scheduler& scheduler, store::StoreClient& store, TakeLoader load_take);

  /// Fails with kNotFound if the take is unknown, open or deleted.
  Future<Result<SnapshotPointer>> get_snapshot(TakeId take_id, uint32_t revision);

 private:
  using Key = std::pair<TakeId, uint32_t>;
  struct Entry {
    Key key;
    SnapshotPointer snapshot;
    size_t byte_count = 0;
    Time use_time;
  };

  Detached serve_waiters(Key key);
  Future<Result<SnapshotPointer>> read_snapshot(Key key);
  void remove_entry(Key key);
  Detached expire_entries();

  Scheduler& scheduler_;
  store::StoreClient& store_;
  TakeLoader load_take_;
  /// For each key that is being read, the requests that have arrived since that read began.
  std::map<Key, std::vector<Promise<Result<SnapshotPointer>>>> waiters_;
  /// Least recently used first.
  std::list<Entry> entries_;
  std::map<Key, std::list<Entry>::iterator> entries_by_key_;
  size_t total_bytes_ = 0;
};

}  // namespace cuckoo::coordinator
