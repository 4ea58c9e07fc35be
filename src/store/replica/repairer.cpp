#include "store/replica/repairer.h"

#include <fmt/core.h>

#include "store/client/concurrency.h"
#include "store/replica/blob_service.h"

namespace cuckoo::store {
namespace {

constexpr Duration kRepairInterval = 500ms;
constexpr Duration kFailedRepairDelay = 3s;
constexpr Duration kBusyTakePollInterval = 20ms;
/// An offer that is repeated within this time is confirmed without another verification.
constexpr Duration kOfferVerificationLifetime = 10min;

Status check_space(const Replica& replica, CopyPurpose purpose) {
  if (purpose == CopyPurpose::kRepair) return replica.check_writable();
  // Reads leave the space that compaction needs, and seals that for deletions.
  const uint64_t min_free_bytes =
      replica.options.reserved_bytes / 8 * (purpose == CopyPurpose::kRead ? 6 : 1);
  if (replica.get_disk_state().free_bytes >= min_free_bytes) return {};
  return Error{ErrorCode::kNoCapacity, "the store's disk is full"};
}

/// Replaces kDataLoss with kUnavailable if a store was not asked because it was unresponsive.
Status qualify_loss(TakeId take_id, bool has_skipped_store, const Status& status) {
  if (!status.has_error(ErrorCode::kDataLoss) || !has_skipped_store) return status;
  return Error{ErrorCode::kUnavailable,
               fmt::format("a silent store may have the only intact copy of a blob of take {}",
                           format_take_id(take_id))};
}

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
  check_files();
}

Future<> Repairer::charge_bytes(size_t byte_count) {
  const Time now = replica_.environment.scheduler.now();
  idle_time_ = std::max(idle_time_, now) + from_seconds(static_cast<double>(byte_count) /
                                                        replica_.options.repair_bytes_per_second);
  return replica_.environment.scheduler.sleep_for(idle_time_ - now);
}

std::vector<std::string> Repairer::list_other_addresses(RoomId room_id, bool is_responsive) {
  const pb::PlacementMap& map = *replica_.get_placement().get_map();
  std::vector<std::string> addresses;
  for (int index = 0; index < map.stores_size(); ++index) {
    const pb::PlacedStore& store = map.stores(index);
    if (store.node_id() != replica_.node_id &&
        std::ranges::count(get_group(map, room_id).store_indexes(), index) == 0 &&
        replica_.get_unresponsive_addresses().contains(store.address()) != is_responsive) {
      addresses.push_back(store.address());
    }
  }
  return addresses;
}

std::vector<std::string> Repairer::list_source_addresses(RoomId room_id) {
  std::vector<std::string> addresses = replica_.get_peer_addresses(room_id);
  std::ranges::move(list_other_addresses(room_id, true), std::back_inserter(addresses));
  return addresses;
}

/// Removes the copied keys from `missing`, and returns their size in bytes.
Future<Result<size_t>> Repairer::copy_page(TakeId take_id, MissingBlobs& missing,
                                           std::string address, CopyPurpose purpose) {
  const BlobKeys& keys = missing.keys;
  auto request = make_take_message<pb::FetchBlobsRequest>(take_id);
  *request.mutable_blobs() = encode_blob_runs(keys);
  const auto response = co_await replica_.environment.transport.call<pb::FetchBlobsResponse>(
      address, request, kStoreCallTimeout);
  if (!response) co_return response.error();
  if (response->blobs_size() != std::ssize(keys)) {
    co_return Error{ErrorCode::kInternal, "a store returned the wrong number of blobs"};
  }
  missing.has_read_errors |= response->has_read_errors();
  missing.has_quarantined_source |= response->has_quarantined_files();
  if (is_open(response->state()) && std::ranges::all_of(response->blobs(), &std::string::empty))
    co_return size_t{0};
  BlobKeys missing_keys;
  size_t byte_count = 0;
  size_t corrupt_count = 0;
  const auto write_blobs = [&](DiskTransaction& transaction) {
    const pb::TakeState state = apply_state(transaction, response->state());
    for (size_t index = 0; index < keys.size(); ++index) {
      const std::string& blob = response->blobs(index);
      if (open_blob(blob, take_id, keys[index])) {
        // A repair has counted the corrupt blobs while it verified them.
        if (purpose != CopyPurpose::kRepair &&
            transaction.read_record(make_disk_key(take_id, keys[index])) &&
            !read_intact_blob(transaction, take_id, keys[index]))
          ++corrupt_count;
        write_take_blob(transaction, state, keys[index], blob);
        byte_count += blob.size();
      } else if (may_keep_blob(state, keys[index])) {
        missing_keys.push_back(keys[index]);
      }
    }
  };
  const Status status = co_await replica_.run_write(write_blobs);
  if (!status) co_return status.error();
  missing.keys = std::move(missing_keys);
  copied_bytes_ += byte_count;
  corrupt_blob_count_ += corrupt_count;
  co_return byte_count;
}

Future<Result<Repairer::MissingBlobs>> Repairer::copy_pages(TakeId take_id, BlobKeys keys,
                                                            std::vector<std::string> addresses,
                                                            CopyPurpose purpose) {
  MissingBlobs missing;
  for (BlobKeys& page_keys : split_into_pages(keys)) {
    MissingBlobs page{std::move(page_keys)};
    Status status = check_space(replica_, purpose);
    if (!status) co_return status.error();
    std::vector<std::string> page_addresses = addresses;
    std::ranges::stable_partition(page_addresses, [&](const std::string& address) {
      return !replica_.get_unresponsive_addresses().contains(address);
    });
    for (const std::string& address : page_addresses) {
      if (page.keys.empty()) break;
      const Result<size_t> byte_count = co_await copy_page(take_id, page, address, purpose);
      if (!byte_count) {
        status = byte_count.error();
        std::erase(addresses, address);
        addresses.push_back(address);
      } else if (purpose == CopyPurpose::kRepair && *byte_count != 0) {
        co_await charge_bytes(*byte_count);
      }
    }
    if (page.keys.empty()) continue;
    if (!status) co_return status.error();
    missing.keys.insert(missing.keys.end(), page.keys.begin(), page.keys.end());
    missing.has_read_errors |= page.has_read_errors;
    missing.has_quarantined_source |= page.has_quarantined_source;
  }
  co_return missing;
}

Future<Result<Repairer::MissingBlobs>> Repairer::copy_from_peers(TakeId take_id, BlobKeys keys) {
  return copy_pages(take_id, std::move(keys), replica_.get_peer_addresses(take_id.room_id),
                    CopyPurpose::kSeal);
}

Future<Result<Repairer::MissingBlobs>> Repairer::copy_blobs(TakeId take_id, BlobKeys keys,
                                                            Time listing_time) {
  Result<MissingBlobs> missing = co_await copy_from_peers(take_id, keys);
  if (!missing || missing->keys.empty()) co_return missing;
  // A chunk that is corrupt on one replica can still be saved by a second, slower one.
  Scheduler& scheduler = replica_.environment.scheduler;
  co_await scheduler.sleep_for(listing_time + kAppendSettleTime - scheduler.now());
  missing = co_await copy_from_peers(take_id, missing->keys);
  if (!missing) co_return missing.error();
  // Any store outside the group can be a former replica with the only intact copy.
  const std::vector<std::string> addresses = list_other_addresses(take_id.room_id, true);
  const bool has_skipped_store = !list_other_addresses(take_id.room_id, false).empty();
  const Result<MissingBlobs> missing_elsewhere =
      co_await copy_pages(take_id, missing->keys, addresses, CopyPurpose::kSeal);
  missing->has_read_errors |=
      has_skipped_store || !missing_elsewhere || missing_elsewhere->has_read_errors;
  const auto exclude_own_blobs = [&](DiskReader& reader) {
    const size_t error_count = reader.get_read_error_count();
    std::erase_if(missing->keys, [&](const BlobKey& key) {
      return read_intact_blob(reader, take_id, key).has_value();
    });
    missing->has_read_errors |= reader.get_read_error_count() != error_count;
  };
  const Status status = co_await replica_.run_read(exclude_own_blobs);
  if (!status) co_return status.error();
  missing->has_quarantined_source |=
      replica_.get_disk_state().has_quarantined_files ||
      (missing_elsewhere && missing_elsewhere->has_quarantined_source);
  const Result<BlobKeys> lost_keys = confirm_loss(take_id, missing);
  if (!lost_keys) co_return lost_keys.error();
  co_return missing;
}

Future<Status> Repairer::restore_blobs(TakeId take_id, BlobKeys keys, CopyPurpose purpose) {
  if (keys.empty()) co_return Status();
  const std::vector<std::string> addresses = list_source_addresses(take_id.room_id);
  const bool has_skipped_store = !list_other_addresses(take_id.room_id, false).empty();
  const auto is_silent = [&](const std::string& address) {
    return replica_.get_unresponsive_addresses().contains(address);
  };
  // The reader then asks another replica at once, and not after a timeout for every page.
  if (purpose == CopyPurpose::kRead && std::ranges::all_of(addresses, is_silent)) {
    co_return Error{ErrorCode::kUnavailable,
                    "the store lacks a part of the take, and cannot reach any other store"};
  }
  auto copy = copy_pages(take_id, std::move(keys), addresses, purpose);
  const Result<MissingBlobs> missing = co_await copy;
  co_return qualify_loss(take_id, has_skipped_store, require_all_blobs(take_id, missing));
}

Result<BlobKeys> Repairer::confirm_loss(TakeId take_id, const Result<MissingBlobs>& missing) {
  if (!missing) return missing.error();
  if (missing->keys.empty() || !missing->has_read_errors) return missing->keys;
  const Time now = replica_.environment.scheduler.now();
  const Duration timeout = replica_.options.lost_timeout;
  std::erase_if(read_error_periods_,
                [&](const auto& entry) { return now - entry.second.last_time > timeout + 1min; });
  ReadErrorPeriod& period =
      read_error_periods_.try_emplace(take_id, ReadErrorPeriod{now}).first->second;
  period.last_time = now;
  if (now - period.first_time >= timeout) return missing->keys;
  return Error{ErrorCode::kUnavailable,
               fmt::format("a store that may have an intact copy of a blob of take {} is silent, "
                           "or fails to read it with an I/O error",
                           format_take_id(take_id))};
}

Status Repairer::require_all_blobs(TakeId take_id, const Result<MissingBlobs>& missing) {
  const Result<BlobKeys> lost_keys = confirm_loss(take_id, missing);
  if (!lost_keys) return lost_keys.error();
  return lost_keys->empty() ? Status() : make_lost_blob_error(take_id, lost_keys->front());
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
    std::erase_if(*keys, [&](const BlobKey& key) { return !may_keep_blob(state, key); });
    if (!keys->empty()) keys = subtract_keys(*keys, list_blobs(transaction, take_id));
    // Repair copies what a manifest refers to.
    if (!keys->empty())
      keys = subtract_keys(*keys, list_needed_blobs(transaction, state).value_or(BlobKeys()));
  };
  const auto copy_missing_blobs = [&]() -> Future<Status> {
    const Status status = co_await replica_.run_write(select_keys);
    if (!status) co_return status;
    const std::vector<std::string> addresses(1, address);
    const auto missing = co_await copy_pages(take_id, *keys, addresses, CopyPurpose::kRepair);
    if (!missing) co_return missing.error();
    // A chunk that is corrupt at the source may be saved, so the other holders must be asked.
    const auto lost =
        co_await copy_blobs(take_id, missing->keys, replica_.environment.scheduler.now());
    if (lost && !lost->keys.empty()) replica_.keep_quarantined_files();
    co_return lost ? Status() : lost.error();
  };
  co_return co_await run_exclusively(take_id, copy_missing_blobs);
}

Future<Result<Repairer::Inventory>> Repairer::read_inventory(TakeId take_id) {
  Inventory inventory;
  const bool has_quarantined_files = replica_.get_disk_state().has_quarantined_files;
  bool has_unproven_loss = false;
  const auto read_keys = [&](DiskReader& reader) {
    inventory.state = read_state(reader, take_id);
    inventory.stored_keys = list_blobs(reader, take_id);
    inventory.needed_keys = is_open(inventory.state) ? inventory.stored_keys
                                                     : list_needed_blobs(reader, inventory.state);
    if (!has_quarantined_files) return;
    const std::optional<SealedTake> sealed = read_sealed_take(reader, inventory.state);
    has_unproven_loss = sealed && !sealed->lost_keys.empty() && !sealed->is_loss_proven;
  };
  const Status status = co_await replica_.run_read(read_keys);
  if (has_unproven_loss) replica_.keep_quarantined_files();
  co_return make_response(status, std::move(inventory));
}

Future<Result<Repairer::MissingBlobs>> Repairer::repair_page(pb::TakeState state, BlobKeys keys,
                                                             std::vector<std::string> addresses) {
  const TakeId take_id = to_take_id(state.take());
  BlobKeys missing_keys;
  BlobKeys unerased_keys;
  size_t byte_count = 0;
  size_t corrupt_count = 0;
  bool has_read_errors = false;
  const auto verify_blobs = [&](DiskReader& reader) {
    const size_t error_count = reader.get_read_error_count();
    for (const BlobKey& key : keys) {
      const std::string blob = reader.read_blob(make_disk_key(take_id, key)).value_or("");
      byte_count += blob.size();
      if (!open_blob(blob, take_id, key)) {
        missing_keys.push_back(key);
        if (reader.read_record(make_disk_key(take_id, key))) ++corrupt_count;
      } else if (erase_members(blob, take_id, key, get_erased_members(state))) {
        unerased_keys.push_back(key);
      }
    }
    has_read_errors = reader.get_read_error_count() != error_count;
  };
  bool is_erased = true;
  const auto rewrite_blobs = [&](DiskTransaction& transaction) {
    const pb::TakeState current_state = read_state(transaction, take_id);
    for (const BlobKey& key : unerased_keys) {
      const std::optional<std::string> blob = read_intact_blob(transaction, take_id, key);
      if (blob) write_take_blob(transaction, current_state, key, *blob);
      is_erased &= blob.has_value();
    }
  };
  Status status = co_await replica_.run_read(verify_blobs);
  if (status && !unerased_keys.empty()) status = co_await replica_.run_write(rewrite_blobs);
  corrupt_blob_count_ += corrupt_count;
  co_await charge_bytes(byte_count);
  if (!status) co_return status.error();
  if (!is_erased)
    co_return Error{ErrorCode::kUnavailable, "a blob became unreadable during its erasure"};
  auto copy =
      copy_pages(take_id, std::move(missing_keys), std::move(addresses), CopyPurpose::kRepair);
  Result<MissingBlobs> missing = co_await copy;
  if (missing) missing->has_read_errors |= has_read_errors;
  co_return missing;
}

/// A blob that is corrupt everywhere is kept, unless it may hold the data of an erased member.
Future<Status> Repairer::repair_unreferenced_page(pb::TakeState state, BlobKeys keys,
                                                  std::vector<std::string> addresses) {
  const TakeId take_id = to_take_id(state.take());
  const Result<MissingBlobs> missing = co_await repair_page(state, keys, addresses);
  const Result<BlobKeys> lost_keys = confirm_loss(take_id, missing);
  if (!lost_keys) co_return lost_keys.error();
  if (lost_keys->empty() || state.erased_member_ids().empty()) co_return Status();
  const auto delete_corrupt_blobs = [&](DiskTransaction& transaction) {
    for (const BlobKey& key : *lost_keys) {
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
    if (std::ranges::binary_search(inventory->stored_keys, key)) ++corrupt_blob_count_;
    auto copy = copy_pages(take_id, {key}, addresses, CopyPurpose::kRepair);
    const Result<MissingBlobs> missing = co_await copy;
    outcome = require_all_blobs(take_id, missing);
    inventory = co_await read_inventory(take_id);
  }
  if (!inventory) co_return inventory.error();
  const BlobKeys needed_keys = inventory->needed_keys.value_or(BlobKeys());
  for (const BlobKeys& page : split_into_pages(needed_keys)) {
    const Result<MissingBlobs> missing = co_await repair_page(inventory->state, page, addresses);
    const Status status = require_all_blobs(take_id, missing);
    if (!status && !addresses.empty()) outcome = status;
    // The rest of a take is worth copying even if one chunk is permanently lost.
    if (status || status.has_error(ErrorCode::kDataLoss)) continue;
    if (inventory->state.erased_member_ids().empty()) break;
    // An erasure must reach the remaining pages although nothing can be copied.
    addresses.clear();
  }
  if (is_open(inventory->state)) {
    if (!outcome && !outcome.has_error(ErrorCode::kDataLoss)) co_return outcome;
    // The seal lists a lost chunk, so no further repair is due.
    const auto clear_mark = [&](DiskTransaction& transaction) {
      if (is_open(read_state(transaction, take_id))) set_incomplete(transaction, take_id, false);
    };
    const Status status = co_await replica_.run_write(clear_mark);
    co_return status ? outcome : status;
  }
  if (addresses.empty()) addresses = list_source_addresses(take_id.room_id);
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
  std::vector<std::string> addresses = list_source_addresses(take_id.room_id);
  const bool has_skipped_store = !list_other_addresses(take_id.room_id, false).empty();
  if (extra_address) {
    std::erase(addresses, *extra_address);
    addresses.insert(addresses.begin(), std::move(*extra_address));
  }
  const auto repair = [&] { return repair_blobs(take_id, addresses); };
  const Status status = co_await run_exclusively(take_id, repair);
  co_return qualify_loss(take_id, has_skipped_store, status);
}

Future<Result<pb::Empty>> Repairer::accept_offer(pb::OfferTakeRequest request) {
  const TakeId take_id = to_take_id(request.take());
  // A long copy or verification outlasts the call. It runs on, and a later offer finds its result.
  if (busy_takes_.contains(take_id)) {
    co_return Error{ErrorCode::kRateLimited, "the take is being copied"};
  }
  const Scheduler& scheduler = replica_.environment.scheduler;
  while (!verification_times_.empty() &&
         scheduler.now() - verification_times_.front().first > kOfferVerificationLifetime) {
    verified_offers_.erase(verification_times_.front().second);
    verification_times_.pop_front();
  }
  const uint64_t incarnation = replica_.get_incarnation();
  const std::string offer = std::to_string(incarnation) + request.SerializeAsString();
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status) status = co_await pull_take(take_id, request.source_address());
  bool needs_repair = !verified_offers_.contains(offer);
  const auto read_mark = [&](DiskReader& reader) {
    needs_repair |= is_incomplete(reader, take_id);
  };
  if (status) status = co_await replica_.run_read(read_mark);
  const std::optional<std::string> source = request.source_address();
  if (status && needs_repair) status = co_await repair_take(take_id, source);
  if (status)
    status = replica_.check_unchanged(incarnation, take_id.room_id, request.group_epoch());
  if (status && verified_offers_.insert(offer).second)
    verification_times_.emplace_back(scheduler.now(), offer);
  co_return make_response<pb::Empty>(status);
}

Future<Status> Repairer::mark_truncated_takes() {
  ScrubStep step;
  const auto run_step = [&](DiskReader& reader) {
    step = reader.find_truncated_blobs(step.next_cursor);
  };
  const auto mark_takes = [&](DiskTransaction& transaction) {
    for (const std::string& disk_key : step.damaged_keys) {
      const auto name = parse_disk_key(disk_key);
      // The take may have been handed off since the step.
      if (name && transaction.read_record(disk_key)) set_incomplete(transaction, name->first, true);
    }
  };
  Status status;
  do {
    status = co_await replica_.run_read(run_step);
    if (status && !step.damaged_keys.empty()) status = co_await replica_.run_write(mark_takes);
  } while (status && !step.next_cursor.empty());
  co_return status;
}

Detached Repairer::check_files() {
  while (true) {
    co_await replica_.environment.scheduler.sleep_for(kRepairInterval);
    if (has_checked_files()) continue;
    const uint64_t incarnation = replica_.get_incarnation();
    const Status status = co_await mark_truncated_takes();
    if (status) checked_incarnation_ = incarnation;
  }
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
