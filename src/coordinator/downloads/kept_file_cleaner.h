#pragma once

#include "cluster/node_directory.h"
#include "coordinator/downloads/take_reader.h"
#include "objects/object_store.h"

namespace cuckoo::coordinator {

/// Removes the kept files of a take that has changed or is gone. Whoever changes a take, and
/// whoever writes a kept file, calls it afterwards, so the later of the two removes the file. A
/// writer announces itself with a marker before it reads the take, and a removal waits for that. A
/// periodic sweep covers retention, a deleted song, and a writer that crashed.
class KeptFileCleaner {
 public:
  static constexpr Duration kFirstSweepDelay = 10min;
  static constexpr Duration kSweepInterval = 6h;

  /// Without an `object_store`, there is nothing to remove.
  KeptFileCleaner(Scheduler& scheduler, const cluster::NodeDirectory& directory, TakeReader& reader,
                  objects::ObjectStore* object_store);

  /// Fails with kConflict if a registered coordinator is still writing an outdated file.
  Future<Status> clean_take(TakeId take_id);
  /// Removes the entry too, once its user is no longer in its take. Fails like clean_take().
  Future<Status> clean_user_entry(std::string key);
  /// Repeats clean_take() for up to `timeout` while it fails with kConflict.
  Future<Status> purge_take(TakeId take_id, Duration timeout);
  /// The same for the takes that have kept files with the user's voice. Returns those that a
  /// coordinator is still writing.
  Future<Result<store::RemainingCopies>> purge_user(std::string user_id, Duration timeout);

  /// Returns a new name for a writer's marker.
  std::string create_marker_name();

 private:
  using KeyVisitor = std::function<Future<Status>(std::string)>;

  /// Visits the keys under `prefix` that are above prefix + `start`, and below prefix + `end`.
  Future<Status> visit_keys(std::string prefix, std::string start, std::string end,
                            KeyVisitor visit);
  /// Returns null if the take is gone, or too damaged to show whose voices its files have.
  Future<Result<SnapshotPointer>> find_take(TakeId take_id);
  /// Returns the registered coordinator whose marker `key` is, or null.
  [[nodiscard]] const pb::NodeRecord* find_writer(const std::string& key) const;
  Future<Status> wait_for_writers(std::function<Future<Status>()> clean, Time deadline);
  Detached sweep_periodically();
  /// Sweeps this coordinator's share of the keys.
  Future<Status> sweep_keys();

  Scheduler& scheduler_;
  const cluster::NodeDirectory& directory_;
  TakeReader& reader_;
  objects::ObjectStore* object_store_;
  uint64_t marker_count_ = 0;
};

}  // namespace cuckoo::coordinator
