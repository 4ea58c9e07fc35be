#pragma once

#include <deque>
#include <map>

#include "base/random.h"
#include "base/scheduler.h"
#include "cluster/feed_events.pb.h"
#include "coordinator/events/event_archive.pb.h"
#include "objects/object_store.h"

namespace cuckoo::coordinator {

/// Writes, reads and deletes the objects that hold the events before those in etcd. An object is
/// one format byte and a pb::EventSegment, encrypted with a secret of its own.
class EventArchive {
 public:
  static constexpr Duration kRetention = 48h;
  /// The batches are ascending, and still have the ids of erased users.
  using Content = std::shared_ptr<const pb::EventSegment>;

  EventArchive(Scheduler& scheduler, Random& random, objects::ObjectStore& object_store)
      : scheduler_(scheduler), random_(random), object_store_(object_store) {}

  /// `content` is not empty. Returns the object's name, secret, time and history batches.
  Future<Result<pb::EventObject>> write_object(pb::EventSegment content);
  /// Fails with kDataLoss if the object is missing or corrupt, and otherwise with kUnavailable.
  Future<Result<Content>> read_object(const pb::EventObject& object);
  /// Deletes some of the objects from well before `expiry_time`, also those that etcd never named.
  Future<> delete_objects_before(WallTime expiry_time);
  void clear_cache();

 private:
  Future<Result<Content>> fetch_object(pb::EventObject object);

  Scheduler& scheduler_;
  Random& random_;
  objects::ObjectStore& object_store_;
  /// By name, the least recently read first. It has the lost objects too.
  std::deque<std::pair<std::string, Result<Content>>> cache_;
  std::map<std::string, std::vector<Promise<Result<Content>>>> waiting_readers_;
};

}  // namespace cuckoo::coordinator
