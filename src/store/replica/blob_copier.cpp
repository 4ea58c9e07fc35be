#include "store/replica/blob_copier.h"

#include <fmt/core.h>

#include "store/replica/blob_service.h"

namespace cuckoo::store {
namespace {

/// In bytes a second.
constexpr double kDefaultRepairRate = 100e6;

Status check_space(const Replica& replica, CopyPurpose purpose) {
  if (purpose == CopyPurpose::kRepair) return replica.disk.check_writable();
  // Reads leave the space that compaction needs, and seals that for deletions.
  const uint64_t min_free_bytes =
      replica.options.reserved_bytes / 8 * (purpose == CopyPurpose::kRead ? 6 : 1);
  if (replica.disk.get_state().free_bytes >= min_free_bytes) return {};
  return Error{ErrorCode::kNoCapacity, "the store's disk is full"};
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

Status qualify_loss(TakeId take_id, bool has_skipped_store, const Status& status) {
  if (!status.has_error(ErrorCode::kDataLoss) || !has_skipped_store) return status;
  return Error{ErrorCode::kUnavailable,
               fmt::format("a silent store may have the only intact copy of a blob of take {}",
                           format_take_id(take_id))};
}

Future<> BlobCopier::charge_bytes(size_t byte_count) {
  const Time now = replica_.environment.scheduler.now();
  idle_time_ = std::max(idle_time_, now) +
               from_seconds(static_cast<double>(byte_count) /
                            replica_.options.repair_bytes_per_second.value_or(kDefaultRepairRate));
  return replica_.environment.scheduler.sleep_for(idle_time_ - now);
}

std::vector<std::string> BlobCopier::list_other_addresses(RoomId room_id, bool is_responsive) {
  const pb::PlacementMap& map = *replica_.placement.get_map();
  std::vector<std::string> addresses;
  for (int index = 0; index < map.stores_size(); ++index) {
    const pb::PlacedStore& store = map.stores(index);
    if (store.node_id() != replica_.node_id &&
        std::ranges::count(get_group(map, room_id).store_indexes(), index) == 0 &&
        replica_.peers.unresponsive_addresses.contains(store.address()) != is_responsive) {
      addresses.push_back(store.address());
    }
  }
  return addresses;
}

std::vector<std::string> BlobCopier::list_source_addresses(RoomId room_id) {
  std::vector<std::string> addresses = replica_.get_peer_addresses(room_id);
  std::ranges::move(list_other_addresses(room_id, true), std::back_inserter(addresses));
  return addresses;
}

/// Removes the copied keys from `missing`, and returns their size in bytes.
Future<Result<size_t>> BlobCopier::copy_page(TakeId take_id, MissingBlobs& missing,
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

Future<Result<MissingBlobs>> BlobCopier::copy_pages(TakeId take_id, BlobKeys keys,
                                                    std::vector<std::string> addresses,
                                                    CopyPurpose purpose) {
  MissingBlobs missing;
  for (BlobKeys& page_keys : split_into_pages(keys)) {
    MissingBlobs page{std::move(page_keys)};
    Status status = check_space(replica_, purpose);
    if (!status) co_return status.error();
    std::vector<std::string> page_addresses = addresses;
    std::ranges::stable_partition(page_addresses, [&](const std::string& address) {
      return !replica_.peers.unresponsive_addresses.contains(address);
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

Future<Result<MissingBlobs>> BlobCopier::copy_from_peers(TakeId take_id, BlobKeys keys) {
  return copy_pages(take_id, std::move(keys), replica_.get_peer_addresses(take_id.room_id),
                    CopyPurpose::kSeal);
}

Future<Result<MissingBlobs>> BlobCopier::copy_blobs(TakeId take_id, BlobKeys keys,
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
  const bool has_skipped_store = has_silent_source(take_id.room_id);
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
      replica_.disk.get_state().has_quarantined_files ||
      (missing_elsewhere && missing_elsewhere->has_quarantined_source);
  const Result<BlobKeys> lost_keys = confirm_loss(take_id, missing);
  if (!lost_keys) co_return lost_keys.error();
  co_return missing;
}

Future<Status> BlobCopier::restore_blobs(TakeId take_id, BlobKeys keys, CopyPurpose purpose) {
  if (keys.empty()) co_return Status();
  const std::vector<std::string> addresses = list_source_addresses(take_id.room_id);
  const bool has_skipped_store = has_silent_source(take_id.room_id);
  const auto is_silent = [&](const std::string& address) {
    return replica_.peers.unresponsive_addresses.contains(address);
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

Result<BlobKeys> BlobCopier::confirm_loss(TakeId take_id, const Result<MissingBlobs>& missing) {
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

Status BlobCopier::require_all_blobs(TakeId take_id, const Result<MissingBlobs>& missing) {
  const Result<BlobKeys> lost_keys = confirm_loss(take_id, missing);
  if (!lost_keys) return lost_keys.error();
  return lost_keys->empty() ? Status() : make_lost_blob_error(take_id, lost_keys->front());
}

}  // namespace cuckoo::store
