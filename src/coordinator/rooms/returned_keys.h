#pragma once

#include <deque>
#include <unordered_set>

#include "cluster/coordinator_roles.h"
#include "coordinator/coordinator.pb.h"
#include "coordinator/rooms/room_index.h"

namespace cuckoo::coordinator {

/// The creation keys whose rooms were returned to a caller, kept in the memory of the coordinator
/// that answered and of the indexers. While etcd is silent, they tell a retry from a new request.
class ReturnedKeys {
 public:
  ReturnedKeys(Environment environment, const cluster::NodeDirectory& directory,
               const RoomIndex& index);

  /// Does not wait for the indexers.
  void publish_key(const std::string& key);
  /// Calls `on_found` for each coordinator that has `key`, at once for this one.
  void find_key(const std::string& key, const std::function<void()>& on_found);

 private:
  /// Once `index` is loaded, adds the keys in etcd, unless no room is left that a retry could
  /// return.
  Detached load_keys(const RoomIndex& index);
  void insert_key(const std::string& key);
  bool has_key(const std::string& key);
  /// Calls the indexers other than this coordinator.
  template <typename Request>
  std::vector<Future<Result<pb::Empty>>> call_indexers(const std::string& key);

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  cluster::CoordinatorRoles roles_{directory_};
  std::unordered_set<std::string> keys_;
  /// Oldest first.
  std::deque<std::pair<Time, std::string>> expirations_;
};

}  // namespace cuckoo::coordinator
