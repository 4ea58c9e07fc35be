#include "store/replica/replica.h"

#include <fmt/core.h>

namespace cuckoo::store {

Replica::Replica(Environment environment, const cluster::NodeDirectory& directory,
                 ChunkStore& chunk_store, StoreOptions options)
    : environment(environment),
      directory(directory),
      node_id(directory.get_self().id()),
      options(options),
      disk(environment, chunk_store, options.reserved_bytes, [this] { trust.handle_disk_reset(); }),
      processes(this->node_id, environment.random),
      placement(environment, [this] { trust.apply_map(); }),
      metadata(environment, disk, placement, processes),
      trust(environment, this->node_id, disk, metadata, placement, processes, losses, rooms,
            options) {}

void Replica::add_method_handler(const std::string& method, Transport::Handler handler) {
  environment.transport.set_method_handler(method, [this, handler](std::string request) {
    if (!is_loaded()) return make_ready_future<Result<std::string>>(make_unloaded_error());
    return handler(std::move(request));
  });
}

Error Replica::make_unloaded_error() const {
  if (!metadata.is_loaded()) return make_no_map_error();
  if (directory.is_replaced())
    return {ErrorCode::kUnavailable, "another process is registered under the store's id"};
  if (trust.has_pending_loss())
    return {ErrorCode::kUnavailable, "the store has accept-data-loss, and waits for etcd"};
  return {ErrorCode::kUnavailable,
          losses.is_disk_abandoned() ? "the store's disk was given up with accept-data-loss"
                                     : "the store has restarted and waits for its peers' answers"};
}

Status Replica::check_epoch(RoomId room_id, uint64_t group_epoch) const {
  const uint64_t own_epoch = get_group(*placement.get_map(), room_id).epoch();
  if (group_epoch == own_epoch) return {};
  return Error{ErrorCode::kConflict,
               fmt::format("group_epoch is {}, but the store has {}", group_epoch, own_epoch)};
}

Status Replica::check_unchanged(uint64_t incarnation, RoomId room_id, uint64_t group_epoch) {
  const Status status = disk.check_incarnation(incarnation);
  return status ? check_epoch(room_id, group_epoch) : status;
}

std::vector<std::string> Replica::get_peer_addresses(RoomId room_id) {
  const pb::PlacementMap& map = *placement.get_map();
  std::vector<std::string> addresses;
  for (const StoreIndex index : get_holders(get_group(map, room_id))) {
    const pb::PlacedStore& store = map.stores(index);
    if (store.node_id() == node_id) continue;
    const size_t position = environment.random.draw_index(addresses.size() + 1);
    addresses.insert(addresses.begin() + position, store.address());
  }
  std::ranges::partition(addresses, [&](const std::string& address) {
    return !peers.unresponsive_addresses.contains(address);
  });
  return addresses;
}

}  // namespace cuckoo::store
