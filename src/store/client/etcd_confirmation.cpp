#include "store/client/etcd_confirmation.h"

#include <fmt/core.h>

#include <algorithm>

namespace cuckoo::store {
namespace {

constexpr Duration kWitnessCallTimeout = 1s;

Future<Status> verify_with_store(Environment environment, std::string address,
                                 pb::EtcdWitnessRequest request) {
  const Duration timeout =
      kWitnessCallTimeout + (request.recorded_revision() != 0 ? kWitnessRecordTimeout : 0s);
  const auto witness =
      co_await environment.transport.call<pb::EtcdWitness>(address, request, timeout);
  if (!witness) co_return witness.error();
  co_return co_await environment.etcd_guard.verify_etcd(*witness);
}

/// Succeeds once over half of `store_count` stores have confirmed etcd.
Future<Status> verify_with_majority(Environment environment,
                                    const std::vector<std::string>& addresses, size_t store_count,
                                    const pb::EtcdWitnessRequest& request = {}) {
  struct Tally {
    size_t pending_count = 0;
    size_t confirmed_count = 0;
  };
  const auto tally = std::make_shared<Tally>(Tally{addresses.size()});
  const Promise<Status> outcome;
  for (const std::string& address : addresses) {
    verify_with_store(environment, address, request).then([=](const Status& status) {
      if (status && 2 * ++tally->confirmed_count > store_count) outcome.resolve({});
      if (--tally->pending_count != 0) return;
      outcome.resolve(
          Error{ErrorCode::kUnavailable,
                fmt::format("only {} of {} stores have confirmed that etcd is not a backup",
                            tally->confirmed_count, store_count)});
    });
  }
  return outcome.get_future();
}

Future<Status> verify_with_present_stores(Environment environment, pb::EtcdWitnessRequest request) {
  const Result<cluster::KeyValue> entry = co_await environment.key_value_store.get(kPlacementKey);
  if (!entry) co_return entry.error();
  // No room is admitted before the first map.
  if (entry->revision == 0) co_return Status();
  const MapPointer map = parse_placement_map(entry->value);
  if (!map) co_return make_no_map_error();
  // A store that is absent in the map may be back, and is as good a witness as any.
  std::vector<std::string> addresses;
  for (const pb::PlacedStore& store : map->stores()) addresses.push_back(store.address());
  const size_t store_count = std::ranges::count_if(map->stores(), is_present);
  co_return co_await verify_with_majority(environment, addresses, store_count, request);
}

}  // namespace

Future<Status> confirm_etcd(Environment environment) {
  return verify_with_present_stores(environment, {});
}

Future<Status> record_etcd_revision(Environment environment) {
  pb::EtcdWitnessRequest request;
  request.set_recorded_revision(environment.etcd_guard.get_witness().revision());
  request.set_incarnation_id(environment.etcd_guard.get_witness().incarnation_id());
  return verify_with_present_stores(environment, request);
}

Future<Status> confirm_etcd_with_group(Environment environment, RoomId room_id) {
  const Result<cluster::KeyValue> entry = co_await environment.key_value_store.get(kPlacementKey);
  if (!entry) co_return entry.error();
  if (entry->revision == 0) co_return Status();
  const MapPointer map = parse_placement_map(entry->value);
  co_return co_await confirm_etcd(environment, map, room_id);
}

Future<Status> confirm_etcd(Environment environment, const MapPointer& map, RoomId room_id) {
  if (!map) return make_ready_future<Status>(make_no_map_error());
  std::vector<std::string> addresses;
  for (const StoreIndex index : get_replicas(get_group(*map, room_id)))
    addresses.push_back(map->stores(static_cast<int>(index)).address());
  return verify_with_majority(environment, addresses, addresses.size());
}

}  // namespace cuckoo::store
