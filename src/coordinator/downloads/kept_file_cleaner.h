#pragma once

#include "cluster/node_directory.h"
#include "coordinator/downloads/take_reader.h"
#include "objects/object_store.h"

namespace cuckoo::coordinator {

/// Removes the kept files of a take that has changed or is gone. Whoever changes a take, and
/// whoever writes a kept file, calls it afterwards, so the later of the two removes the file. A
/// periodic sweep covers retention, a deleted song, and a writer that crashed in between.
class KeptFileCleaner {
 public:
  static constexpr Duration kFirstSweepDelay = 10min;
  static constexpr Duration kSweepInterval = 6h;

  /// Without an `object_store`, there is nothing to remove.
  KeptFileCleaner(Scheduler& scheduler, const cluster::NodeDirectory& directory, TakeReader& reader,
                  objects::ObjectStore* object_store);

  Future<Status> clean_take(TakeId take_id);
  /// Cleans the takes that have kept files with the user's voice.
  Future<Status> clean_user(const std::string& user_id);

 private:
  using KeyVisitor = std::function<Future<Status>(std::string)>;

  /// Visits the keys under `prefix` that are above prefix + `start`, and below prefix + `end`.
  Future<Status> visit_keys(std::string prefix, std::string start, std::string end,
                            KeyVisitor visit);
  /// Returns null if the take is gone.
  Future<Result<SnapshotPointer>> find_take(TakeId take_id);
  /// Removes the entry too, once its user is no longer in its take.
  Future<Status> clean_user_entry(std::string key);
  Detached sweep_periodically();
  /// Sweeps this coordinator's share of the keys.
  Future<Status> sweep_keys();

  Scheduler& scheduler_;
  const cluster::NodeDirectory& directory_;
  TakeReader& reader_;
  objects::ObjectStore* object_store_;
};

}  // namespace cuckoo::coordinator
