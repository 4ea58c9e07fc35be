#pragma once

#include <set>

#include "tests/store/store_cluster.h"

namespace cuckoo::store {

/// Writes and reads the annotations of one take with overlapping calls, and checks each result.
/// A mix is a list of save numbers, to which each save appends its own on the condition that the
/// list is the one that it has read. So a lost update drops an acknowledged number.
class AnnotationHistory {
 public:
  explicit AnnotationHistory(TakeId take_id) : take_id_(take_id) {}

  /// Starts a save, a revocation or a read. Any failure of the call is accepted.
  void start_random_call(StoreClient& client, Random& random);
  [[nodiscard]] bool has_pending_call() const { return pending_count_ != 0; }
  [[nodiscard]] size_t get_acknowledged_count() const { return acknowledged_count_; }
  /// Fails the test if the read succeeds, and lacks what was acknowledged or read before it began.
  Future<Result<TakeVersion>> check_read(StoreClient& client);

 private:
  Future<Status> append_to_mix(StoreClient& client);
  Future<Status> revoke_links(StoreClient& client, bool revokes_all);

  TakeId take_id_;
  int last_number_ = 0;
  std::set<std::string> saved_items_;
  std::set<std::string> refused_items_;
  /// All that is acknowledged or was read.
  pb::TakeAnnotations known_annotations_;
  size_t pending_count_ = 0;
  size_t acknowledged_count_ = 0;
};

}  // namespace cuckoo::store
