#include "store/replica/seal_input_loader.h"

namespace cuckoo::store {

Future<Result<SealedTake>> SealInputLoader::load_manifest(TakeId take_id, uint64_t manifest_id) {
  std::optional<SealedTake> sealed;
  const auto read_own_copy = [&](DiskReader& reader) {
    sealed = read_manifest(reader, take_id, manifest_id);
  };
  Status status = co_await replica_.run_read(read_own_copy);
  if (status && !sealed) {
    const BlobKeys manifest_keys(1, make_manifest_key(manifest_id));
    status = co_await copier_.restore_blobs(take_id, manifest_keys, CopyPurpose::kSeal);
    if (status) status = co_await replica_.run_read(read_own_copy);
  }
  if (!status) co_return status.error();
  if (!sealed) co_return Error{ErrorCode::kUnavailable, "a copied manifest is missing"};
  co_return std::move(*sealed);
}

Future<Result<SealedTake>> SealInputLoader::load_proposal(pb::TakeState state) {
  const TakeId take_id = to_take_id(state.take());
  Result<SealedTake> sealed = co_await load_manifest(take_id, state.proposal().manifest_id());
  if (!sealed) co_return sealed;
  BlobKeys missing_keys;
  const auto verify_new_chunks = [&](DiskReader& reader) {
    for (const BlobKey& key : sealed->chunk_keys) {
      if (get_manifest_index(sealed->late_chunks, key) == sealed->manifest_index &&
          !read_intact_blob(reader, take_id, key))
        missing_keys.push_back(key);
    }
  };
  Status status = co_await replica_.run_read(verify_new_chunks);
  if (status) status = co_await copier_.restore_blobs(take_id, missing_keys, CopyPurpose::kSeal);
  co_return make_response(status, std::move(*sealed));
}

Future<Status> SealInputLoader::load_base(pb::TakeState state, BlobKeys acknowledged_keys,
                                          AssemblyInput& input) {
  Result<SealedTake> base = co_await load_manifest(input.take_id, state.manifest_id());
  if (!base) co_return base.error();
  input.base = std::move(*base);
  BlobKeys own_keys;
  const auto list_own_keys = [&](DiskReader& reader) {
    own_keys = list_unreferenced_blobs(reader, state);
  };
  const Status status = co_await replica_.run_read(list_own_keys);
  if (!status) co_return status;
  erase_members(input.base->manifest, input.erased_member_ids);
  input.base_manifest_id = state.manifest_id();
  acknowledged_keys = subtract_keys(acknowledged_keys, input.base->lost_keys);
  input.new_keys = subtract_keys(
      unite_keys(unite_keys(input.new_keys, own_keys), acknowledged_keys), input.base->chunk_keys);
  co_return status;
}

}  // namespace cuckoo::store
