#pragma once

#include <map>

#include "cluster/environment.h"
#include "store/client/placement.pb.h"

namespace cuckoo::store {

/// A replica's write mark in its acknowledgement of a write.
struct StoreMark {
  std::string node_id;
  pb::WriteMark mark;
};

/// Records in etcd the write marks that this node has seen, so that they reveal a rollback after
/// its death. Saving must continue without etcd, so the wait for it is bounded, but a mark is
/// retried until etcd has it.
class MarkRecorder {
 public:
  static constexpr Duration kTimeout = 400ms;

  explicit MarkRecorder(Environment environment) : environment_(environment) {}

  void add_mark(const StoreMark& store_mark);
  /// Resolves once etcd has the marks that were added, or after kTimeout. Resolves at once while
  /// etcd has confirmed no commit for that long.
  Future<> record_marks();
  /// Remembers the store's newest mark for observe_map().
  void observe_mark(const std::string& node_id, const pb::WriteMark& mark);
  /// Records every store's last observed mark if `map` shows that etcd has lost its data.
  void observe_map(const pb::PlacementMap& map);

 private:
  Detached commit_marks();

  Environment environment_;
  /// The newest mark by node id and incarnation, of those that etcd has not confirmed.
  std::map<std::pair<std::string, uint64_t>, pb::WriteMark> marks_;
  std::map<std::string, pb::WriteMark> observed_marks_;
  /// The number of etcd histories that the last observed map has been in.
  int history_count_ = 0;
  std::vector<Promise<>> waiters_;
  bool is_committing_ = false;
  /// The start of the first commit after the last successful one.
  std::optional<Time> unconfirmed_time_;
};

}  // namespace cuckoo::store
