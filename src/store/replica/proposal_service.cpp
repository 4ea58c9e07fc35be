#include "store/replica/proposal_service.h"

namespace cuckoo::store {

Error make_contention_error() {
  return {ErrorCode::kUnavailable, "another store is finishing the take"};
}

ProposalService::ProposalService(Replica& replica, BlobCopier& copier)
    : replica_(replica), copier_(copier) {
  replica.add_handler(*this, &ProposalService::accept_proposal);
}

Future<Result<pb::WriteResponse>> ProposalService::accept_proposal(pb::ProposeRequest request) {
  const TakeId take_id = to_take_id(request.take());
  const auto sealed = parse_manifest_blob(request.manifest_blob(), take_id, request.manifest_id());
  if (!sealed) co_return Error{ErrorCode::kInvalidArgument, "manifest_blob is malformed"};
  *request.mutable_state()->mutable_take() = request.take();
  const bool can_copy = !request.spares_full_stores() || !replica_.disk.is_full();
  BlobKeys missing_keys;
  const uint64_t seal_id = request.state().fenced_seal_id();
  bool is_outranked = false;
  const auto merge_state = [&](DiskTransaction& transaction) {
    is_outranked = seal_id != 0 && read_state(transaction, take_id).fenced_seal_id() > seal_id;
    if (!is_outranked) apply_state(transaction, request.state());
  };
  const auto write_manifest = [&](DiskTransaction& transaction) {
    const pb::TakeState state = apply_fence(transaction, take_id, seal_id);
    if (state.is_deleted()) return;
    missing_keys = subtract_keys(sealed->list_referenced_keys(), list_blobs(transaction, take_id));
    if (!missing_keys.empty() && !can_copy) return;
    write_take_blob(transaction, state, make_manifest_key(request.manifest_id()),
                    request.manifest_blob());
    if (missing_keys.empty()) merge_state(transaction);
  };
  const uint64_t incarnation = replica_.disk.get_incarnation();
  Status status = replica_.check_epoch(take_id.room_id, request.group_epoch());
  if (status) status = replica_.trust.check_counted(take_id.room_id);
  if (status) status = co_await replica_.run_write(write_manifest);
  if (status && !missing_keys.empty()) {
    if (!can_copy) co_return Error{ErrorCode::kNoCapacity, "the store's disk is full"};
    status = co_await copier_.restore_blobs(take_id, missing_keys, CopyPurpose::kSeal);
    if (status) status = co_await replica_.run_write(merge_state);
  }
  if (status)
    status = replica_.check_unchanged(incarnation, take_id.room_id, request.group_epoch());
  if (status && is_outranked) co_return make_contention_error();
  pb::WriteResponse response;
  *response.mutable_process_numbers() = replica_.list_process_numbers(take_id.room_id);
  co_return make_response(status, std::move(response));
}

}  // namespace cuckoo::store
