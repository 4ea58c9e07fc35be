#include "store/replica/repairer.h"

#include "store/replica/blob_service.h"

namespace cuckoo::store {
namespace {

constexpr Duration kBusyTakePollInterval = 20ms;

}  // namespace

Future<Status> Repairer::run_exclusively(TakeId take_id, std::function<Future<Status>()> task) {
  while (!try_lock_take(take_id)) {
    co_await replica_.environment.scheduler.sleep_for(kBusyTakePollInterval);
  }
  const Status status = co_await task();
  unlock_take(take_id);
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
    const auto missing =
        co_await copier_.copy_pages(take_id, *keys, addresses, CopyPurpose::kRepair);
    if (!missing) co_return missing.error();
    // A chunk that is corrupt at the source may be saved, so the other holders must be asked.
    const auto lost =
        co_await copier_.copy_blobs(take_id, missing->keys, replica_.environment.scheduler.now());
    if (lost && !lost->keys.empty()) replica_.metadata.keep_quarantined_files();
    co_return lost ? Status() : lost.error();
  };
  co_return co_await run_exclusively(take_id, copy_missing_blobs);
}

Future<Result<Repairer::Inventory>> Repairer::read_inventory(TakeId take_id) {
  Inventory inventory;
  const bool has_quarantined_files = replica_.disk.get_state().has_quarantined_files;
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
  if (has_unproven_loss) replica_.metadata.keep_quarantined_files();
  co_return make_response(status, std::move(inventory));
}

Future<Result<MissingBlobs>> Repairer::repair_page(pb::TakeState state, BlobKeys keys,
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
  copier_.count_corrupt_blobs(corrupt_count);
  co_await copier_.charge_bytes(byte_count);
  if (!status) co_return status.error();
  if (!is_erased)
    co_return Error{ErrorCode::kUnavailable, "a blob became unreadable during its erasure"};
  auto copy = copier_.copy_pages(take_id, std::move(missing_keys), std::move(addresses),
                                 CopyPurpose::kRepair);
  Result<MissingBlobs> missing = co_await copy;
  if (missing) missing->has_read_errors |= has_read_errors;
  co_return missing;
}

/// A blob that is corrupt everywhere is kept, unless it may hold the data of an erased member.
Future<Status> Repairer::repair_unreferenced_page(pb::TakeState state, BlobKeys keys,
                                                  std::vector<std::string> addresses) {
  const TakeId take_id = to_take_id(state.take());
  const Result<MissingBlobs> missing = co_await repair_page(state, keys, addresses);
  const Result<BlobKeys> lost_keys = copier_.confirm_loss(take_id, missing);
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
    if (std::ranges::binary_search(inventory->stored_keys, key)) copier_.count_corrupt_blobs(1);
    auto copy = copier_.copy_pages(take_id, {key}, addresses, CopyPurpose::kRepair);
    const Result<MissingBlobs> missing = co_await copy;
    outcome = copier_.require_all_blobs(take_id, missing);
    inventory = co_await read_inventory(take_id);
  }
  if (!inventory) co_return inventory.error();
  const BlobKeys needed_keys = inventory->needed_keys.value_or(BlobKeys());
  for (const BlobKeys& page : split_into_pages(needed_keys)) {
    const Result<MissingBlobs> missing = co_await repair_page(inventory->state, page, addresses);
    const Status status = copier_.require_all_blobs(take_id, missing);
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
  if (addresses.empty()) addresses = copier_.list_source_addresses(take_id.room_id);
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
  std::vector<std::string> addresses = copier_.list_source_addresses(take_id.room_id);
  const bool has_skipped_store = copier_.has_silent_source(take_id.room_id);
  if (extra_address) {
    std::erase(addresses, *extra_address);
    addresses.insert(addresses.begin(), std::move(*extra_address));
  }
  const auto repair = [&] { return repair_blobs(take_id, addresses); };
  const Status status = co_await run_exclusively(take_id, repair);
  const Status outcome = qualify_loss(take_id, has_skipped_store, status);
  if (outcome) replica_.damaged_takes.erase(take_id);
  if (outcome.has_error(ErrorCode::kDataLoss)) replica_.damaged_takes.insert(take_id);
  co_return outcome;
}

}  // namespace cuckoo::store
