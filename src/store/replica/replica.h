#pragma once

#include "store/replica/peer_health.h"
#include "store/replica/take_table.h"
#include "store/replica/trust_machine.h"

namespace cuckoo::store {

/// Returns `response` if `status` is a success.
template <typename Response>
Result<Response> make_response(const Status& status, Response response = {}) {
  if (!status) return status.error();
  return response;
}

/// The context of one store node's services: the parts that they share, and shorthands for those.
class Replica {
 public:
  Replica(Environment environment, const cluster::NodeDirectory& directory, ChunkStore& chunk_store,
          StoreOptions options);

  /// Registers `method` as the handler of Request. It is called only once is_loaded().
  template <typename Service, typename Response, typename Request>
  void add_handler(Service& service, Future<Result<Response>> (Service::*method)(Request)) {
    environment.transport.set_handler<Request>([this, &service, method](Request request) {
      if (!is_loaded()) return make_ready_future<Result<Response>>(make_unloaded_error());
      return (service.*method)(std::move(request));
    });
  }

  /// The same for a handler that parses the request itself.
  void add_method_handler(const std::string& method, Transport::Handler handler);

  /// True if the store may serve and send what its disk has.
  [[nodiscard]] bool is_loaded() const { return losses.is_disk_admitted(); }
  /// True if it may exchange polls and maps, which it needs before is_loaded(). Two processes that
  /// polled under one id would keep replacing each other's process number.
  [[nodiscard]] bool can_poll() const {
    return metadata.is_loaded() && !losses.is_disk_abandoned() && !trust.has_pending_loss() &&
           !directory.is_replaced();
  }
  /// Requires a placement map.
  [[nodiscard]] Status check_admitted(RoomId room_id) const {
    return losses.check_admitted(*placement.get_map(), room_id);
  }
  Future<Status> run_write(ChunkStore::WriteJob job) { return disk.run_write(std::move(job)); }
  Future<Status> run_read(ChunkStore::ReadJob job) { return disk.run_read(std::move(job)); }
  [[nodiscard]] const GroupSet& get_current_groups() const { return trust.get_current_groups(); }
  [[nodiscard]] const GroupSet& get_held_groups() const { return trust.get_held_groups(); }
  QuorumCaller make_caller() { return {environment.transport, placement}; }

  /// Says why is_loaded() is false.
  [[nodiscard]] Error make_unloaded_error() const;
  /// Fails with kConflict unless the room's group has `group_epoch`.
  [[nodiscard]] Status check_epoch(RoomId room_id, uint64_t group_epoch) const;
  /// Ends a request of several disk jobs: fails if the disk was reset or the group moved meanwhile.
  Status check_unchanged(uint64_t incarnation, RoomId room_id, uint64_t group_epoch);
  /// Addresses of the room's other holders, the responsive ones first. Includes lost ones: giving
  /// up on both a corrupt copy and a lost store's would write off two replicas.
  std::vector<std::string> get_peer_addresses(RoomId room_id);
  /// For a response that counts in a quorum of `groups`. Call it after the disk job.
  [[nodiscard]] ProcessNumbers list_process_numbers(const GroupSet& groups) const {
    return processes.list_numbers(*placement.get_map(), groups);
  }
  [[nodiscard]] ProcessNumbers list_process_numbers(RoomId room_id) const {
    return list_process_numbers(GroupSet().set(get_group_index(room_id)));
  }

  const Environment environment;
  const cluster::NodeDirectory& directory;
  const std::string node_id;
  const StoreOptions options;
  ReplicaDisk disk;
  /// Only `trust` changes it.
  ProcessRegistry processes;
  PlacementCache placement;
  DiskMetadata metadata;
  LossRegistry losses{metadata, options.handle_new_loss};
  RoomRegistry rooms{disk};
  TrustMachine trust;
  PeerHealth peers;
  /// Takes with a blob that no store has intact, so that no repair or move can complete them.
  std::set<TakeId> damaged_takes;
};

}  // namespace cuckoo::store
