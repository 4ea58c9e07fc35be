#pragma once

#include <set>

#include "store/client/mark_recorder.h"
#include "store/client/take_state.h"
#include "store/client/write_receipt.h"

namespace cuckoo::store {

/// Makes sure that a store learns of it if it loses one of this node's writes.
class WriteWitness {
 public:
  /// The transport of `environment` must accept the stores' addresses.
  WriteWitness(Environment environment, const PlacementCache& placement)
      : environment_(environment), placement_(placement) {}

  /// Succeeds once all three replicas have `write`, which has just started, or etcd has the marks
  /// of two. That counts only within kAppendTimeout, after which a restarted store reads those
  /// marks.
  Future<Status> confirm_write(Future<Result<WriteReceipt::Pointer>> write);
  /// Call it before a read shows `state`, which the replicas of `receipt` have. If they are only
  /// two, the writer may not have given their marks to etcd and the keepers, so this does.
  Future<> confirm_state(pb::TakeState state, WriteReceipt::Pointer receipt);
  /// Gives the marks to etcd and the keepers, and waits for at most MarkRecorder::kTimeout.
  Future<> record_marks(std::vector<WriteReceipt::Pointer> receipts);

 private:
  struct ShownMark {
    pb::WriteMark mark;
    Time expiry_time;
  };

  /// Starts show_mark(), and has the marks recorded again after a loss of etcd.
  void remember_marks(const WriteReceipt& receipt);
  /// Sends the store its mark until its peers and mixers have later ones, in case etcd is lost.
  Detached show_mark(std::string node_id);

  Environment environment_;
  const PlacementCache& placement_;
  std::map<std::string, ShownMark> marks_;
  MarkRecorder mark_recorder_{environment_};
  MarkCopier mark_copier_{environment_, placement_};
  /// Recent ones for which confirm_state() has copied marks.
  std::set<VisibleVersion> confirmed_versions_;
};

}  // namespace cuckoo::store
