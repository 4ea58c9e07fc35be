#pragma once

#include "mixer/failover/record_replicator.h"

namespace cuckoo::mixer {

/// On the primary: deletes the record of a closed room, and notices if a successor has done so.
class RecordDeleter {
 public:
  RecordDeleter(HostedRoom& room, RecordReplicator& replicator)
      : room_(room), replicator_(replicator) {}

  /// Belongs to each maintenance round.
  void monitor_record();
  /// Belongs to each maintenance round of a room that is closed and has nothing left to save.
  void delete_record_when_due();
  /// True while the deletion waits for its turn in BackgroundWrites.
  [[nodiscard]] bool is_deletion_queued() const { return is_deletion_queued_; }

 private:
  /// Makes the primary give up the room if etcd has no record of it.
  Detached check_record_deletion();
  /// Resolves with true if it has deleted the record.
  Future<bool> delete_room();

  HostedRoom& room_;
  MixerContext& context_ = room_.get_context();
  RecordReplicator& replicator_;
  Duration closed_time_{};
  Duration mixer_loss_time_{};
  bool is_deletion_queued_ = false;
};

}  // namespace cuckoo::mixer
