#pragma once

#include "base/ids.h"
#include "cluster/environment.h"
#include "protocol/records.pb.h"

namespace cuckoo::benchmarks {

/// Shows coordinators a large cluster at little cost. It writes the etcd records of mixers and
/// their playing rooms, and answers load and status requests for all of them.
class StubMixers {
 public:
  /// `rpc_address` is where environment.transport listens.
  StubMixers(Environment environment, std::string rpc_address);

  /// Adds rooms of four singers, and a mixer per 133 rooms, until there are `room_count`.
  Future<Status> add_rooms(size_t room_count);

 private:
  Environment environment_;
  std::string rpc_address_;
  std::map<RoomId, pb::RoomState> rooms_;
};

}  // namespace cuckoo::benchmarks
