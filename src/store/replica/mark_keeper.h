#pragma once

#include "store/replica/replica.h"

namespace cuckoo::store {

/// Keeps on this store's disk the write marks that writers have sent it for other stores.
class MarkKeeper {
 public:
  explicit MarkKeeper(Replica& replica);

  [[nodiscard]] bool has_marks(const std::string& node_id) const;
  void add_kept_marks(const std::string& node_id, pb::PollChangesRequest& request) const;
  /// Deletes the marks that `request` has shown if the store is verified and reports its own mark
  /// to etcd, unless one is recent.
  void apply_poll(const std::string& node_id, const pb::PollChangesRequest& request,
                  const pb::PollChangesResponse& response);
  /// Deletes the marks of stores that are not in the placement map, on which no quorum depends.
  void release_removed_stores();

 private:
  Future<Result<pb::Empty>> keep_marks(pb::StoreMarks request);
  void merge_marks(const pb::StoreMarks& marks);
  void delete_marks(const std::function<bool(const pb::StoreMarks::Entry&)>& is_obsolete);
  Detached load_marks();
  Future<Status> persist_marks();

  Replica& replica_;
  bool is_loaded_ = false;
  pb::StoreMarks marks_;
  /// By node id, when a mark last arrived or was loaded.
  std::map<std::string, Time> arrival_times_;
};

}  // namespace cuckoo::store
