#include "store/client/etcd_confirmation.h"

#include <fmt/core.h>

#include <algorithm>

#include "store/client/placement_map.h"

namespace cuckoo::store {
namespace {

constexpr Duration kWitnessCallTimeout = 1s;

Future<Status> verify_with_store(Environment environment, std::string address) {
  const pb::EtcdWitnessRequest request;
  const auto witness =
      co_await environment.transport.call<pb::EtcdWitness>(address, request, kWitnessCallTimeout);
  if (!witness) co_return witness.error();
  co_return co_await environment.etcd_guard.verify_etcd(*witness);
}

Future<Status> verify_with_majority(Environment environment, const pb::PlacementMap& map) {
  struct Tally {
    size_t pending_count = 0;
    size_t confirmed_count = 0;
  };
  const size_t store_count = std::ranges::count_if(map.stores(), is_present);
  const auto tally = std::make_shared<Tally>(Tally{static_cast<size_t>(map.stores_size())});
  const Promise<Status> outcome;
  // A store that is absent in the map may be back, and is as good a witness as any.
  for (const pb::PlacedStore& store : map.stores()) {
    verify_with_store(environment, store.address()).then([=](const Status& status) {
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

}  // namespace

Future<Status> confirm_etcd(Environment environment) {
  const Result<cluster::KeyValue> entry = co_await environment.key_value_store.get(kPlacementKey);
  if (!entry) co_return entry.error();
  // No room is admitted before the first map.
  if (entry->revision == 0) co_return Status();
  const MapPointer map = parse_placement_map(entry->value);
  if (!map) co_return make_no_map_error();
  co_return co_await verify_with_majority(environment, *map);
}

}  // namespace cuckoo::store
