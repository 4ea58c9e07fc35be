#include "archive/chunk_merger.h"

#include "archive/state_checker.h"
#include "store/replica/blob_service.h"
#include "store/replica/take_description.h"

namespace cuckoo::archive {
namespace {

/// One call holds this much audio, and leaves the other chunks to the next call.
constexpr size_t kMaxMergedBytes = 64 << 20;

}  // namespace

Future<Result<ChunkMerger::Additions>> ChunkMerger::fetch_additions(TakeId take_id,
                                                                    std::string address,
                                                                    store::BlobKeys keys) {
  Additions additions;
  const auto add_blob = [&](std::string_view blob, store::BlobKey key) {
    // The archive's timeline is final.
    if (key.is_timeline()) return store::open_blob(blob, take_id, key).has_value();
    if (key.is_participant()) {
      const auto participant = store::parse_participant_blob(blob, take_id, key);
      if (participant && participant->ByteSizeLong() != 0)
        store::merge_participant(additions.description, *participant);
      return participant.has_value();
    }
    std::vector<store::ChunkFrame> frames;
    if (!store::parse_chunk(blob, take_id, key, frames)) return false;
    for (const store::ChunkFrame& frame : frames) {
      store::append_stem_frame(additions.stems[frame.member_id],
                               {{key.segment, frame.frame_index}, frame.payload});
    }
    return true;
  };
  size_t byte_count = 0;
  for (const store::BlobKeys& page_keys : store::split_into_pages(keys)) {
    auto request = store::make_take_message<pb::FetchBlobsRequest>(take_id);
    *request.mutable_blobs() = store::encode_blob_runs(page_keys);
    const auto page = co_await catalog_.get_environment().transport.call<pb::FetchBlobsResponse>(
        address, request, store::kStoreCallTimeout);
    if (!page) co_return page.error();
    for (int index = 0; index < std::min<int>(page->blobs_size(), page_keys.size()); ++index) {
      if (add_blob(page->blobs(index), page_keys[index]))
        additions.keys.push_back(page_keys[index]);
      byte_count += page->blobs(index).size();
    }
    if (byte_count > kMaxMergedBytes) break;
  }
  for (const auto& [member_id, frames] : additions.stems) {
    pb::Participant participant;
    participant.set_member_id(member_id);
    store::merge_participant(additions.description, participant);
  }
  co_return additions;
}

Future<Status> ChunkMerger::merge_chunks(TakeId take_id, std::string address) {
  const auto request = store::make_take_message<pb::ListBlobsRequest>(take_id);
  const auto stored = co_await catalog_.get_environment().transport.call<pb::TakeStateResponse>(
      address, request, store::kStoreCallTimeout);
  if (!stored) co_return stored.error();
  const Result<store::BlobKeys> keys = store::decode_blob_runs(stored->blobs());
  if (!keys) co_return keys.error();
  if (keys->empty() || !store::is_moved(stored->state())) co_return Status();
  const Result<store::QuorumState> current = co_await catalog_.read_confirmed_state(take_id);
  if (!current) co_return current.error();
  const pb::TakeState state = store::merge_states(stored->state(), current->state);
  if (!store::is_moved(state)) co_return co_await catalog_.write_state(state);

  Result<Additions> additions = co_await fetch_additions(take_id, address, *keys);
  if (!additions) co_return additions.error();
  if (additions->keys.empty())
    co_return Error{ErrorCode::kDataLoss, "a late chunk is corrupt on " + address};
  std::vector<MemberId> refused_ids;
  for (const pb::Participant& participant : additions->description.participants()) {
    const MemberId member_id = participant.member_id();
    const Status status =
        co_await takes_.add_to_take(state, participant, additions->stems[member_id]);
    if (status.has_error(ErrorCode::kPermissionDenied) || status.has_error(ErrorCode::kNotFound)) {
      refused_ids.push_back(member_id);
    } else if (!status) {
      co_return status;
    }
  }
  const Result<TakeListing> listing = co_await takes_.list_take(state);
  if (!listing) co_return listing.error();
  pb::TakeState marker = make_marker(state, store::encode_blob_runs(additions->keys));
  if (!listing->is_deleted) {
    for (const MemberId member_id : refused_ids) {
      if (!listing->erased_member_ids.contains(member_id))
        co_return make_unknown_member_error(member_id);
    }
    const auto manifests = co_await reader_.verify_take(*listing);
    if (!manifests) co_return manifests.error();
    // The marker of an earlier release lists no members.
    for (const pb::Stem& stem : manifests->rbegin()->second.stems())
      marker.mutable_archive()->add_member_ids(stem.member_id());
  }
  co_return co_await catalog_.write_state(
      store::merge_states(marker, make_removal_state(*listing)));
}

}  // namespace cuckoo::archive
