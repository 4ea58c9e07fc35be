#include "store/replica/blob_service.h"

#include "store/replica/append_parser.h"
#include "store/replica/member_quota.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxQueuedAppendBytes = 256 << 20;

}  // namespace

BlobService::BlobService(Replica& replica) : replica_(replica) {
  replica.add_method_handler(pb::AppendRequest().GetTypeName(),
                             std::bind_front(&BlobService::append_chunks, this));
  replica.add_handler(*this, &BlobService::fence_take);
  replica.add_handler(*this, &BlobService::list_take_blobs);
  replica.add_handler(*this, &BlobService::fetch_blobs);
  replica.add_handler(*this, &BlobService::register_room);
}

Future<Result<pb::Empty>> BlobService::register_room(pb::RegisterRoomRequest request) {
  if (replica_.get_current_groups()[get_group_index(request.room_id())])
    replica_.rooms.register_room(request.room_id(), request.registration_token());
  co_return pb::Empty();
}

std::set<TakeId> BlobService::extract_active_takes() {
  std::set<TakeId> take_ids;
  for (const auto& [room_id, number] : std::exchange(active_takes_, {}))
    take_ids.insert({room_id, number});
  return take_ids;
}

Transport::Reply BlobService::append_chunks(std::string request_bytes) {
  const std::optional<ParsedAppend> parsed = parse_append_request(request_bytes);
  if (!parsed) co_return Error{ErrorCode::kInvalidArgument, "malformed cuckoo.pb.AppendRequest"};
  const pb::AppendRequest& request = parsed->request;
  if (request.group_epochs_size() != request.chunks_size()) {
    co_return Error{ErrorCode::kInvalidArgument, "group_epochs and chunks differ in length"};
  }
  if (queued_bytes_ > kMaxQueuedAppendBytes) {
    co_return Error{ErrorCode::kNoCapacity, "the store's write queue is full"};
  }
  Status status = replica_.disk.check_writable();
  if (!status) co_return status.error();

  pb::AppendResponse response;
  const GroupSet uncounted_groups = replica_.trust.get_uncounted_groups();
  GroupSet groups;
  size_t byte_count = 0;
  for (const pb::Chunk& chunk : request.chunks()) {
    if (!replica_.check_epoch(chunk.room_id(), request.group_epochs(response.outcomes_size()))) {
      response.add_outcomes(pb::APPEND_WRONG_EPOCH);
      continue;
    }
    const bool is_counted = !uncounted_groups[get_group_index(chunk.room_id())];
    response.add_outcomes(is_counted ? pb::APPEND_SYNCED : pb::APPEND_UNCOUNTED);
    groups.set(get_group_index(chunk.room_id()));
    active_takes_.emplace(chunk.room_id(), chunk.take_number());
    byte_count += parsed->blobs[response.outcomes_size() - 1].size();
  }
  const auto write_chunks = [&](DiskTransaction& transaction) {
    for (int index = 0; index < request.chunks_size(); ++index) {
      if (response.outcomes(index) == pb::APPEND_WRONG_EPOCH) continue;
      const pb::Chunk& chunk = request.chunks(index);
      const std::string_view blob = parsed->blobs[index];
      if (request.has_uploading_member_id() &&
          !try_charge_upload(transaction, request.uploading_member_id(), chunk, blob.size())) {
        response.set_outcomes(index, pb::APPEND_OVER_QUOTA);
      } else if (!append_chunk(transaction, chunk, blob)) {
        response.set_outcomes(index, pb::APPEND_REFUSED);
      }
    }
  };
  if (!request.chunks().empty()) {
    queued_bytes_ += byte_count;
    status = co_await replica_.run_write(write_chunks);
    queued_bytes_ -= byte_count;
    if (status) appended_bytes_ += byte_count;
  }
  response.set_map_version(replica_.placement.get_version());
  *response.mutable_uncounted_groups() = to_group_indexes(replica_.trust.get_uncounted_groups());
  *response.mutable_waiting_groups() = to_group_indexes(replica_.peers.waiting_groups);
  *response.mutable_process_numbers() = replica_.list_process_numbers(groups);
  response.set_registration_token(replica_.rooms.get_token());
  response.set_is_slow(replica_.disk.is_slow());
  response.set_is_low_on_space(replica_.disk.get_state().free_bytes <
                               replica_.options.get_low_space_bytes());
  co_return make_response(status, response.SerializeAsString());
}

Future<Result<pb::TakeStateResponse>> BlobService::fence_take(pb::FenceRequest request) {
  const TakeId take_id = to_take_id(request.take());
  const uint64_t incarnation = replica_.disk.get_incarnation();
  const auto write_fence = [&](DiskTransaction& transaction) {
    apply_fence(transaction, take_id, request.seal_id(), request.freezes_take());
  };
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status) status = co_await replica_.run_write(write_fence);
  if (!status) co_return status.error();
  auto listing = list_take_blobs(make_take_message<pb::ListBlobsRequest>(take_id));
  Result<pb::TakeStateResponse> response = co_await listing;
  if (response)
    response->set_wall_time_unix_ms(to_unix_ms(replica_.environment.scheduler.get_wall_time()));
  status = replica_.check_unchanged(incarnation, take_id.room_id, request.group_epoch());
  co_return status ? std::move(response) : status.error();
}

Future<Result<pb::TakeStateResponse>> BlobService::list_take_blobs(pb::ListBlobsRequest request) {
  const TakeId take_id = to_take_id(request.take());
  pb::TakeStateResponse response;
  response.set_trust(
      replica_.trust.get_group_trust(get_group_index(take_id.room_id), Comparison::kBlobs));
  response.set_is_full(replica_.disk.is_full());
  response.set_revision_floor(replica_.metadata.get_revision_floor());
  const auto list_keys = [&](DiskReader& reader) {
    *response.mutable_state() = read_state(reader, take_id);
    *response.mutable_blobs() = encode_blob_runs(
        list_unreferenced_blobs(reader, merge_states(response.state(), request.caller_state())));
  };
  const Status status = co_await replica_.run_read(list_keys);
  *response.mutable_process_numbers() = replica_.list_process_numbers(take_id.room_id);
  co_return make_response(status, std::move(response));
}

Future<Result<pb::FetchBlobsResponse>> BlobService::fetch_blobs(pb::FetchBlobsRequest request) {
  const TakeId take_id = to_take_id(request.take());
  const Result<BlobKeys> keys = decode_blob_runs(request.blobs(), kBlobsPerPage);
  if (!keys) co_return keys.error();
  pb::FetchBlobsResponse response;
  const auto read_blobs = [&](DiskReader& reader) {
    const size_t error_count = reader.get_read_error_count();
    for (const BlobKey& key : *keys) {
      response.add_blobs(read_intact_blob(reader, take_id, key).value_or(""));
    }
    response.set_has_read_errors(reader.get_read_error_count() != error_count);
    // Read last, so that it lists every member who was erased from the blobs.
    *response.mutable_state() = read_state(reader, take_id);
  };
  const Status status = co_await replica_.run_read(read_blobs);
  response.set_has_quarantined_files(replica_.disk.get_state().has_quarantined_files);
  co_return make_response(status, std::move(response));
}

std::vector<BlobKeys> split_into_pages(const BlobKeys& keys) {
  std::vector<BlobKeys> pages;
  for (const BlobKey& key : keys) {
    const bool is_page_full =
        pages.empty() || pages.back().size() == BlobService::kBlobsPerPage || key.is_manifest();
    if (is_page_full) pages.emplace_back();
    pages.back().push_back(key);
  }
  return pages;
}

}  // namespace cuckoo::store
