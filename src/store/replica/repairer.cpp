#include "store/replica/repairer.h"

#include <fmt/core.h>

#include "store/client/concurrency.h"
#include "store/replica/blob_service.h"

namespace cuckoo::store {
namespace {

constexpr Duration kRepairInterval = 500ms;
constexpr Duration kFailedRepairDelay = 3s;
constexpr Duration kBusyTakePollInterval = 20ms;

Error make_lost_blob_error(TakeId take_id, BlobKey key) {
  const std::string part = key.is_manifest()
                               ? "the manifest"
                               : fmt::format("a chunk in segment {} after frame {}", key.segment,
                                             key.block_index * kBlockFrames);
  return {ErrorCode::kDataLoss, fmt::format("no replica has an intact copy of {} of take {}", part,
                                            format_take_id(take_id))};
}

}  // namespace

Repairer::Repairer(Replica& replica) : replica_(replica) {
  replica.add_handler(*this, &Repairer::accept_offer);
  repair_incomplete_takes();
}

Future<> Repairer::charge_bytes(size_t byte_count) {
  const Time now = replica_.environment.scheduler.now();
  idle_time_ = std::max(idle_time_, now) + from_seconds(static_cast<double>(byte_count) /
                                                        replica_.options.repair_bytes_per_second);
  return replica_.environment.scheduler.sleep_for(idle_time_ - now);
}

/// Removes the copied keys from `keys`, and returns their size in bytes.
Future<Result<size_t>> Repairer::copy_page(TakeId take_id, BlobKeys& keys, std::string address) {
  auto request = make_take_message<pb::FetchBlobsRequest>(take_id);
  *request.mutable_blobs() = encode_blob_runs(keys);
  const auto response = co_await replica_.environment.transport.call<pb::FetchBlobsResponse>(
      address, request, kStoreCallTimeout);
  if (!response) co_return response.error();
  if (response->blobs_size() != std::ssize(keys)) {
    co_return Error{ErrorCode::kInternal, "a store returned the wrong number of blobs"};
  }
  BlobKeys missing_keys;
  size_t byte_count = 0;
  const auto write_blobs = [&](DiskTransaction& transaction) {
    const pb::TakeState state = apply_state(transaction, response->state());
    for (size_t index = 0; index < keys.size(); ++index) {
      const std::string& blob = response->blobs(index);
      if (open_blob(blob, take_id, keys[index])) {
        write_take_blob(transaction, state, keys[index], blob);
        byte_count += blob.size();
      } else if (!state.is_deleted()) {
        missing_keys.push_back(keys[index]);
      }
    }
  };
  const Status status = co_await replica_.run_write(write_blobs);
  if (!status) co_return status.error();
  keys = std::move(missing_keys);
  copied_bytes_ += byte_count;
  co_return byte_count;
}

Future<Result<BlobKeys>> Repairer::copy_pages(TakeId take_id, BlobKeys keys,
                                              std::vector<std::string> addresses,
                                              bool is_throttled) {
  BlobKeys lost_keys;
  for (BlobKeys& page : split_into_pages(keys)) {
    Status status = is_throttled ? replica_.check_writable() : Status();
    if (!status) co_return status.error();
    const std::vector<std::string> page_addresses = addresses;
    for (const std::string& address : page_addresses) {
      if (page.empty()) break;
      const Result<size_t> byte_count = co_await copy_page(take_id, page, address);
      if (!byte_count) {
        status = byte_count.error();
        std::erase(addresses, address);
        addresses.push_back(address);
      } else if (is_throttled) {
        co_await charge_bytes(*byte_count);
      }
    }
    if (!page.empty() && !status) co_return status.error();
    lost_keys.insert(lost_keys.end(), page.begin(), page.end());
  }
  co_return lost_keys;
}

Future<Result<BlobKeys>> Repairer::copy_from_peers(TakeId take_id, BlobKeys keys) {
  return copy_pages(take_id, std::move(keys), replica_.get_peer_addresses(take_id.room_id), false);
}

Future<Result<BlobKeys>> Repairer::copy_blobs(TakeId take_id, BlobKeys keys, Time listing_time) {
  Result<BlobKeys> lost_keys = co_await copy_from_peers(take_id, keys);
  if (!lost_keys || lost_keys->empty()) co_return lost_keys;
  // A chunk that is corrupt on one replica can still be saved by a second, slower one.
  Scheduler& scheduler = replica_.environment.scheduler;
  co_await scheduler.sleep_for(listing_time + kAppendSettleTime - scheduler.now());
  lost_keys = co_await copy_from_peers(take_id, *lost_keys);
  if (!lost_keys) co_return lost_keys;
  // Nothing waits for a store that is written off, but it may be answering again.
  const MapPointer map = replica_.get_placement().get_map();
  for (const StoreIndex index : get_holders(get_group(*map, take_id.room_id))) {
    if (map->stores(index).presence() != pb::PRESENCE_LOST) continue;
    const std::vector<std::string> addresses(1, map->stores(index).address());
    std::ignore = co_await copy_pages(take_id, *lost_keys, addresses, false);
  }
  const auto exclude_own_blobs = [&](DiskReader& reader) {
    std::erase_if(*lost_keys, [&](const BlobKey& key) {
      return read_intact_blob(reader, take_id, key).has_value();
    });
  };
  const Status status = co_await replica_.run_read(exclude_own_blobs);
  co_return make_response(status, std::move(*lost_keys));
}

Future<Status> Repairer::restore_blobs(TakeId take_id, BlobKeys keys) {
  return require_all_blobs(take_id, copy_from_peers(take_id, std::move(keys)));
}

Future<Status> Repairer::require_all_blobs(TakeId take_id, Future<Result<BlobKeys>> copy) {
  const Result<BlobKeys> lost_keys = co_await copy;
  if (!lost_keys) co_return lost_keys.error();
  co_return lost_keys->empty() ? Status() : make_lost_blob_error(take_id, lost_keys->front());
}

Future<Status> Repairer::run_exclusively(TakeId take_id, std::function<Future<Status>()> task) {
  while (!busy_takes_.insert(take_id).second) {
    co_await replica_.environment.scheduler.sleep_for(kBusyTakePollInterval);
  }
  const Status status = co_await task();
  busy_takes_.erase(take_id);
  co_return status;
}

Future<Status> Repairer::pull_take(TakeId take_id, std::string address) {
  auto request = make_take_message<pb::ListBlobsRequest>(take_id);
  const auto read_own_state = [&](DiskReader& reader) {
    *request.mutable_caller_state() = read_state(reader, take_id);
  };
  const Status read_status = co_await replica_.run_read(read_own_state);
  if (!read_status) co_return read_status;
  const auto listing = co_await replica_.environment.transport.call<pb::TakeStateResponse>(
      address, request, kStoreCallTimeout);
  if (!listing) co_return listing.error();
  Result<BlobKeys> keys = decode_blob_runs(listing->blobs());
  if (!keys) co_return keys.error();
  const auto select_keys = [&](DiskTransaction& transaction) {
    const pb::TakeState state = apply_state(transaction, listing->state());
    keys = state.is_deleted() ? BlobKeys() : subtract_keys(*keys, list_blobs(transaction, take_id));
    // Repair copies what a manifest refers to.
    if (!keys->empty())
      keys = subtract_keys(*keys, list_needed_blobs(transaction, state).value_or(BlobKeys()));
  };
  const auto copy_missing_blobs = [&]() -> Future<Status> {
    const Status status = co_await replica_.run_write(select_keys);
    if (!status) co_return status;
    const std::vector<std::string> addresses(1, address);
    auto lost_keys = co_await copy_pages(take_id, *keys, addresses, true);
    // A chunk that is corrupt at the source may be saved, so the other holders must be asked.
    if (lost_keys)
      lost_keys = co_await copy_blobs(take_id, *lost_keys, replica_.environment.scheduler.now());
    co_return lost_keys ? Status() : lost_keys.error();
  };
  co_return co_await run_exclusively(take_id, copy_missing_blobs);
}

Future<Result<Repairer::Inventory>> Repairer::read_inventory(TakeId take_id) {
  Inventory inventory;
  const auto read_keys = [&](DiskReader& reader) {
    inventory.state = read_state(reader, take_id);
    inventory.stored_keys = list_blobs(reader, take_id);
    inventory.needed_keys = is_open(inventory.state) ? inventory.stored_keys
                                                     : list_needed_blobs(reader, inventory.state);
  };
  const Status status = co_await replica_.run_read(read_keys);
  co_return make_response(status, std::move(inventory));
}

Future<Status> Repairer::repair_page(pb::TakeState state, BlobKeys keys,
                                     std::vector<std::string> addresses) {
  const TakeId take_id = to_take_id(state.take());
  BlobKeys missing_keys;
  BlobKeys unerased_keys;
  size_t byte_count = 0;
  size_t corrupt_count = 0;
  const auto verify_blobs = [&](DiskReader& reader) {
    for (const BlobKey& key : keys) {
      const std::string blob = reader.read_blob(make_disk_key(take_id, key)).value_or("");
      byte_count += blob.size();
      if (!open_blob(blob, take_id, key)) {
        missing_keys.push_back(key);
        if (!blob.empty()) ++corrupt_count;
      } else if (erase_members(blob, take_id, key, get_erased_members(state))) {
        unerased_keys.push_back(key);
      }
    }
  };
  const auto rewrite_blobs = [&](DiskTransaction& transaction) {
    const pb::TakeState current_state = read_state(transaction, take_id);
    for (const BlobKey& key : unerased_keys) {
      const std::optional<std::string> blob = read_intact_blob(transaction, take_id, key);
      if (blob) write_take_blob(transaction, current_state, key, *blob);
    }
  };
  Status status = co_await replica_.run_read(verify_blobs);
  if (status && !unerased_keys.empty()) status = co_await replica_.run_write(rewrite_blobs);
  corrupt_blob_count_ += corrupt_count;
  co_await charge_bytes(byte_count);
  if (!status) co_return status;
  auto copy = copy_pages(take_id, std::move(missing_keys), std::move(addresses), true);
  co_return co_await require_all_blobs(take_id, copy);
}

/// A blob that is corrupt everywhere is kept, unless it may hold the data of an erased member.
Future<Status> Repairer::repair_unreferenced_page(pb::TakeState state, BlobKeys keys,
                                                  std::vector<std::string> addresses) {
  const Status status = co_await repair_page(state, keys, std::move(addresses));
  if (!status.has_error(ErrorCode::kDataLoss)) co_return status;
  if (state.erased_member_ids().empty()) co_return Status();
  const TakeId take_id = to_take_id(state.take());
  const auto delete_corrupt_blobs = [&](DiskTransaction& transaction) {
    for (const BlobKey& key : keys) {
      if (!read_intact_blob(transaction, take_id, key))
        transaction.delete_blob(make_disk_key(take_id, key));
    }
  };
  co_return co_await replica_.run_write(delete_corrupt_blobs);
}

Future<Status> Repairer::repair_blobs(TakeId take_id, std::vector<std::string> addresses) {
  Result<Inventory> inventory = co_await read_inventory(take_id);
  Status outcome;
  if (inventory && !inventory->needed_keys) {
    const BlobKey key = make_manifest_key(inventory->state.manifest_id());
    auto copy = copy_pages(take_id, {key}, addresses, true);
    outcome = co_await require_all_blobs(take_id, copy);
    inventory = co_await read_inventory(take_id);
  }
  if (!inventory) co_return inventory.error();
  const BlobKeys needed_keys = inventory->needed_keys.value_or(BlobKeys());
  for (const BlobKeys& page : split_into_pages(needed_keys)) {
    const Status status = co_await repair_page(inventory->state, page, addresses);
    if (!status) outcome = status;
    // The rest of a take is worth copying even if one chunk is permanently lost.
    if (!status && !status.has_error(ErrorCode::kDataLoss)) break;
  }
  if (is_open(inventory->state)) co_return outcome;
  for (const BlobKeys& page :
       split_into_pages(subtract_keys(inventory->stored_keys, needed_keys))) {
    const Status status = co_await repair_unreferenced_page(inventory->state, page, addresses);
    if (!status && outcome) outcome = status;
  }

  const auto update_mark = [&](DiskTransaction& transaction) {
    const pb::TakeState state = read_state(transaction, take_id);
    if (is_open(state)) return;  // Handed off meanwhile.
    const bool has_new_erasure =
        state.erased_member_ids_size() > inventory->state.erased_member_ids_size();
    const bool has_all_blobs = reconcile_blobs(transaction, state);
    if (outcome && (has_new_erasure || !has_all_blobs)) {
      outcome = Error{ErrorCode::kUnavailable, "the take changed during its repair"};
    }
    set_incomplete(transaction, take_id, !outcome);
  };
  const Status status = co_await replica_.run_write(update_mark);
  co_return status ? outcome : status;
}

Future<Status> Repairer::repair_take(TakeId take_id, std::optional<std::string> extra_address) {
  std::vector<std::string> addresses = replica_.get_peer_addresses(take_id.room_id);
  if (extra_address) addresses.insert(addresses.begin(), std::move(*extra_address));
  return run_exclusively(take_id,
                         [this, take_id, addresses] { return repair_blobs(take_id, addresses); });
}

Future<Result<pb::Empty>> Repairer::accept_offer(pb::OfferTakeRequest request) {
  const TakeId take_id = to_take_id(request.take());
  // A long copy outlasts the call. It runs on, and a later offer finds the take complete.
  if (busy_takes_.contains(take_id)) {
    co_return Error{ErrorCode::kUnavailable, "the take is being copied"};
  }
  const uint64_t incarnation = replica_.get_incarnation();
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status) status = co_await pull_take(take_id, request.source_address());
  bool needs_repair = false;
  const auto read_mark = [&](DiskReader& reader) { needs_repair = is_incomplete(reader, take_id); };
  if (status) status = co_await replica_.run_read(read_mark);
  const std::optional<std::string> source = request.source_address();
  if (status && needs_repair) status = co_await repair_take(take_id, source);
  if (status)
    status = replica_.check_unchanged(incarnation, take_id.room_id, request.group_epoch());
  co_return make_response<pb::Empty>(status);
}

Detached Repairer::repair_incomplete_takes() {
  for (Duration delay = kRepairInterval;;) {
    co_await replica_.environment.scheduler.sleep_for(std::exchange(delay, kRepairInterval));
    const auto repair_one = [&](TakeId take_id) -> Future<Status> {
      const Status status = co_await repair_take(take_id);
      if (!status) delay = kFailedRepairDelay;
      co_return Status();
    };
    const TakeQuery query{replica_.get_current_groups()};
    const Status status = co_await visit_takes(replica_, TakeIndex::kIncomplete, query, repair_one);
    if (!status) delay = kFailedRepairDelay;
  }
}

Future<Status> visit_takes(Replica& replica, TakeIndex index, TakeQuery query,
                           std::function<Future<Status>(TakeId)> visitor) {
  std::vector<TakeId> take_ids;
  const auto read_page = [&](DiskReader& reader) { take_ids = list_takes(reader, index, query); };
  const auto visit_one = [&](size_t take_index) { return visitor(take_ids[take_index]); };
  while (true) {
    Status status = co_await replica.run_read(read_page);
    if (status)
      status = co_await run_concurrently(take_ids.size(), kBackgroundConcurrency, visit_one);
    if (!status || take_ids.size() < query.limit) co_return status;
    query.start_after = take_ids.back();
  }
}

}  // namespace cuckoo::store
