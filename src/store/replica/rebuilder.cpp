#include "store/replica/rebuilder.h"

#include "store/client/concurrency.h"
#include "store/replica/take_visitor.h"

namespace cuckoo::store {
namespace {

constexpr Duration kRepairInterval = 500ms;
constexpr Duration kFailedRepairDelay = 3s;
constexpr size_t kTakesPerPage = 16'384;
constexpr size_t kConcurrentBatchCount = 16;
constexpr size_t kMinRequestBytes = 64 << 10;
constexpr size_t kInitialRequestBytes = 256 << 10;
constexpr size_t kMaxRequestBytes = 3 << 20;
/// Each response changes the size of requests by this fraction.
constexpr size_t kRequestStepDivisor = 2 * kConcurrentBatchCount;
/// A take's entries in the index count as this many bytes of a request.
constexpr size_t kTakeOverheadBytes = 8 << 10;
/// Requests grow while one and its commit take less than this, and shrink otherwise.
constexpr Duration kTargetRoundDuration = 200ms;

/// Adds blobs of the take to `part` until `remaining_bytes` is spent, but at least one.
void read_take_part(DiskReader& reader, const pb::FetchTakesRequest::Take& query,
                    size_t& remaining_bytes, pb::FetchTakesResponse::Take& part) {
  const TakeId take_id = to_take_id(query.take());
  const std::optional<SealedTake> sealed = read_manifest(reader, take_id, query.manifest_id());
  // Only a repair decides what lost chunks mean for quarantined files.
  if (!sealed || !sealed->lost_keys.empty()) return;
  const BlobKeys keys =
      unite_keys(sealed->list_referenced_keys(), {make_manifest_key(query.manifest_id())});
  if (query.skipped_blob_count() >= keys.size()) return;
  const std::span unsent_keys = std::span(keys).subspan(query.skipped_blob_count());
  for (const BlobKey& key : unsent_keys) {
    std::string& blob = *part.add_blobs();
    reader.read_blob_into(make_disk_key(take_id, key), blob);
    remaining_bytes -= std::min(remaining_bytes, blob.size());
    if (remaining_bytes == 0) break;
  }
  *part.mutable_keys() = encode_blob_runs(unsent_keys.first(part.blobs_size()));
  part.set_has_more(std::cmp_less(part.blobs_size(), unsent_keys.size()));
  // Read last, so that it lists every member who was erased from the blobs.
  *part.mutable_state() = read_state(reader, take_id);
}

}  // namespace

Rebuilder::Rebuilder(Replica& replica, BlobCopier& copier, Repairer& repairer)
    : replica_(replica),
      copier_(copier),
      repairer_(repairer),
      request_bytes_(kInitialRequestBytes),
      bytes_per_take_(kInitialRequestBytes) {
  replica.add_handler(*this, &Rebuilder::fetch_takes);
  complete_takes_periodically();
}

Future<Result<pb::FetchTakesResponse>> Rebuilder::fetch_takes(pb::FetchTakesRequest request) {
  pb::FetchTakesResponse response;
  const auto read_takes = [&](DiskReader& reader) {
    size_t remaining_bytes = std::min<size_t>(request.max_bytes(), kMaxRequestBytes);
    for (const pb::FetchTakesRequest::Take& query : request.takes()) {
      read_take_part(reader, query, remaining_bytes, *response.add_takes());
      if (remaining_bytes <= kTakeOverheadBytes) return;
      remaining_bytes -= kTakeOverheadBytes;
    }
  };
  const Status status = co_await replica_.run_read(read_takes);
  co_return make_response(status, std::move(response));
}

Detached Rebuilder::complete_takes_periodically() {
  for (Duration delay = kRepairInterval;;) {
    co_await replica_.environment.scheduler.sleep_for(std::exchange(delay, kRepairInterval));
    const auto complete_page = [&](std::vector<TakeId> take_ids) -> Future<Status> {
      take_ids = co_await copy_absent_takes(take_ids);
      const auto repair_one = [&](size_t index) -> Future<Status> {
        const Status status = co_await repairer_.repair_take(take_ids[index]);
        if (!status) delay = kFailedRepairDelay;
        co_return Status();
      };
      co_return co_await run_concurrently(take_ids.size(), kBackgroundConcurrency, repair_one);
    };
    const TakeQuery query{.groups = replica_.get_current_groups(), .limit = kTakesPerPage};
    const Status status =
        co_await visit_take_pages(replica_, TakeIndex::kIncomplete, query, complete_page);
    if (!status) delay = kFailedRepairDelay;
  }
}

Future<std::vector<TakeId>> Rebuilder::copy_absent_takes(std::vector<TakeId> take_ids) {
  std::deque<TakeId> pending_takes(take_ids.begin(), take_ids.end());
  std::set<TakeId> complete_takes;
  std::set<std::string> failed_addresses;
  const auto copy_batches = [&](size_t) -> Future<Status> {
    while (!pending_takes.empty()) {
      std::vector<std::string> addresses =
          replica_.get_peer_addresses(pending_takes.front().room_id);
      std::erase_if(addresses, [&](const std::string& address) {
        return failed_addresses.contains(address) ||
               replica_.peers.unresponsive_addresses.contains(address);
      });
      if (addresses.empty()) {
        pending_takes.pop_front();
        continue;
      }
      auto copy =
          copy_batch(extract_batch(pending_takes, addresses[0]), addresses[0], complete_takes);
      const Status status = co_await copy;
      if (!status) failed_addresses.insert(addresses[0]);
    }
    co_return Status();
  };
  std::ignore =
      co_await run_concurrently(kConcurrentBatchCount, kConcurrentBatchCount, copy_batches);
  std::erase_if(take_ids, [&](TakeId take_id) { return complete_takes.contains(take_id); });
  co_return take_ids;
}

size_t Rebuilder::get_request_bytes() const {
  const std::optional<double> rate = replica_.options.repair_bytes_per_second;
  if (!rate) return request_bytes_;
  const double share = *rate * to_seconds(kTargetRoundDuration) / kConcurrentBatchCount;
  return std::min(request_bytes_, static_cast<size_t>(share));
}

std::vector<TakeId> Rebuilder::extract_batch(std::deque<TakeId>& take_ids,
                                             const std::string& address) {
  const size_t max_count = std::max<size_t>(get_request_bytes() / bytes_per_take_, 1);
  std::vector<TakeId> batch;
  for (; !take_ids.empty() && batch.size() < max_count; take_ids.pop_front()) {
    const RoomId room_id = take_ids.front().room_id;
    if (!batch.empty() && get_group_index(room_id) != get_group_index(batch.back().room_id) &&
        std::ranges::count(replica_.get_peer_addresses(room_id), address) == 0)
      break;
    batch.push_back(take_ids.front());
  }
  return batch;
}

Future<Status> Rebuilder::copy_batch(std::vector<TakeId> take_ids, std::string address,
                                     std::set<TakeId>& complete_takes) {
  std::erase_if(take_ids, [&](TakeId take_id) { return !repairer_.try_lock_take(take_id); });
  std::vector<TakeCopy> copies;
  const auto select_takes = [&](DiskReader& reader) {
    for (const TakeId take_id : take_ids) {
      // Read first: a blob that is stored later then lacks the members that this state erases.
      pb::TakeState state = read_state(reader, take_id);
      if (is_readable(state) && !has_blobs(reader, take_id)) copies.push_back({std::move(state)});
    }
  };
  const uint64_t incarnation = replica_.disk.get_incarnation();
  Status status = co_await replica_.run_read(select_takes);
  for (std::span<TakeCopy> pending = copies; status && !pending.empty();) {
    status = replica_.disk.check_incarnation(incarnation);
    if (status) status = replica_.disk.check_writable();
    if (status) status = co_await copy_next_blobs(pending, address);
    for (; status && !pending.empty() && pending[0].has_ended; pending = pending.subspan(1)) {
      if (pending[0].is_complete) complete_takes.insert(to_take_id(pending[0].state.take()));
    }
  }
  for (const TakeId take_id : take_ids) repairer_.unlock_take(take_id);
  co_return status;
}

Future<Status> Rebuilder::copy_next_blobs(std::span<TakeCopy> copies, std::string address) {
  pb::FetchTakesRequest request;
  request.set_max_bytes(get_request_bytes());
  for (const TakeCopy& copy : copies) {
    pb::FetchTakesRequest::Take& query = *request.add_takes();
    *query.mutable_take() = copy.state.take();
    query.set_manifest_id(copy.state.manifest_id());
    query.set_skipped_blob_count(copy.copied_blob_count);
  }
  const uint64_t incarnation = replica_.disk.get_incarnation();
  const Time start_time = replica_.environment.scheduler.now();
  const auto response = co_await replica_.environment.transport.call<pb::FetchTakesResponse>(
      address, request, kStoreCallTimeout);
  Status status = response ? replica_.disk.check_incarnation(incarnation) : response.error();
  if (status && (response->takes().empty() || response->takes_size() > request.takes_size()))
    status = Error{ErrorCode::kInternal, "a store returned the wrong number of takes"};
  size_t byte_count = 0;
  const auto write_takes = [&](DiskTransaction& transaction) {
    for (int index = 0; index < response->takes_size(); ++index)
      byte_count += write_blobs(transaction, response->takes(index), copies[index]);
  };
  if (status) status = co_await replica_.run_write(write_takes);
  if (!status) {
    request_bytes_ = kMinRequestBytes;
    co_return status;
  }
  copier_.count_copied_bytes(byte_count);
  const size_t charged_bytes = byte_count + response->takes_size() * kTakeOverheadBytes;
  bytes_per_take_ = std::max(charged_bytes / response->takes_size(), bytes_per_take_ * 3 / 4);
  if (replica_.environment.scheduler.now() - start_time > kTargetRoundDuration) {
    request_bytes_ =
        std::max(request_bytes_ - request_bytes_ / kRequestStepDivisor, kMinRequestBytes);
  } else if (2 * charged_bytes >= request_bytes_) {
    request_bytes_ =
        std::min(request_bytes_ + request_bytes_ / kRequestStepDivisor, kMaxRequestBytes);
  }
  if (replica_.options.repair_bytes_per_second) co_await copier_.charge_bytes(byte_count);
  co_return status;
}

size_t Rebuilder::write_blobs(DiskTransaction& transaction,
                              const pb::FetchTakesResponse::Take& part, TakeCopy& copy) {
  copy.has_ended = true;
  const TakeId take_id = to_take_id(copy.state.take());
  const Result<BlobKeys> keys = decode_blob_runs(part.keys(), part.blobs_size());
  if (!keys || keys->empty() || std::cmp_not_equal(keys->size(), part.blobs_size()) ||
      to_take_id(part.state().take()) != take_id)
    return 0;
  const pb::TakeState state = apply_state(transaction, part.state());
  if (!is_readable(state) || state.manifest_id() != copy.state.manifest_id() ||
      state.erased_member_ids_size() != copy.state.erased_member_ids_size())
    return 0;
  size_t byte_count = 0;
  for (int index = 0; index < part.blobs_size(); ++index) {
    if (!open_blob(part.blobs(index), take_id, (*keys)[index])) return byte_count;
    write_referenced_blob(transaction, state, (*keys)[index], part.blobs(index));
    byte_count += part.blobs(index).size();
  }
  copy.copied_blob_count += part.blobs_size();
  copy.has_ended = !part.has_more();
  copy.is_complete = copy.has_ended && reconcile_blobs(transaction, state);
  if (copy.is_complete) set_incomplete(transaction, take_id, false);
  return byte_count;
}

}  // namespace cuckoo::store
