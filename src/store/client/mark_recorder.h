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

/// Records in etcd the write marks of a mixer's chunks that only two replicas have, so that they
/// reveal a rollback after the mixer's death. Saving must continue without etcd, so the wait for it
/// is bounded.
class MarkRecorder {
 public:
  static constexpr Duration kTimeout = 400ms;

  explicit MarkRecorder(Environment environment) : environment_(environment) {}

  void add_mark(const StoreMark& store_mark);
  /// Resolves once etcd has the marks that were added, or after kTimeout. Resolves at once while
  /// etcd has confirmed no commit for that long.
  Future<> record_marks();

 private:
  Detached commit_marks();

  Environment environment_;
  /// The newest mark by node id and incarnation, of those that no commit has yet.
  std::map<std::pair<std::string, uint64_t>, pb::WriteMark> marks_;
  std::vector<Promise<>> waiters_;
  bool is_committing_ = false;
  /// The start of the first commit after the last successful one.
  std::optional<Time> unconfirmed_time_;
};

}  // namespace cuckoo::store
