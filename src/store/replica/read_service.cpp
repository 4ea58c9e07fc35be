#include "store/replica/read_service.h"

#include <fmt/core.h>

#include "base/frame.h"
#include "store/client/store_client.h"
#include "store/replica/archive_queue.h"
#include "store/replica/block_reader.h"

namespace cuckoo::store {
namespace {

/// Each attempt repairs the manifest or one block of the page.
constexpr int kReadAttemptCount = 64;
/// A ReadStemsResponse starts no further block after this many bytes of chunks.
constexpr size_t kStemsResponseBytes = 2 << 20;

/// Returns the first stamp from `stamp` on at which the stem can have a frame.
std::optional<Stamp> find_next_frame(const pb::Stem& stem, Stamp stamp) {
  for (const pb::FrameRange& range : stem.ranges()) {
    if (stamp < Stamp{range.segment(), range.first_frame_index() + range.frame_count()}) {
      return std::max(stamp, Stamp{range.segment(), range.first_frame_index()});
    }
  }
  return stem.are_ranges_truncated() ? std::optional(stamp) : std::nullopt;
}

/// Returns the chunks that must be repaired before `page` is valid.
BlobKeys fill_stem_page(DiskReader& reader, const pb::ReadStemRequest& request,
                        const SealedTake& sealed, const pb::Stem& stem, pb::StemPage& page) {
  const BlobKeys& chunk_keys = sealed.chunk_keys;
  const int max_frame_count = std::clamp(request.max_frame_count(), 1U, kMaxFramesPerPage);
  auto next_stamp = find_next_frame(stem, {request.first_segment(), request.first_frame_index()});
  while (next_stamp) {
    const BlobKey first_key{next_stamp->segment, next_stamp->frame_index / kBlockFrames};
    const auto begin = std::ranges::lower_bound(chunk_keys, first_key);
    if (begin == chunk_keys.end() || begin->is_participant()) break;
    const BlobKey end_key{begin->segment, begin->block_index + 1};
    const BlobKeys keys(begin, std::ranges::lower_bound(chunk_keys, end_key));
    const Block block = read_block(reader, to_take_id(request.state().take()), keys,
                                   sealed.late_chunks, stem.member_id());
    if (!block.missing_keys.empty()) return block.missing_keys;
    for (const ChunkFrame& frame : block.frames) {
      if (Stamp{end_key.segment, frame.frame_index} < next_stamp) continue;
      append_stem_frame(page, {{end_key.segment, frame.frame_index}, frame.payload});
      if (page.frame_indexes_size() < max_frame_count) continue;
      page.set_has_more(find_next_frame(stem, get_next_stamp(page)).has_value());
      return {};
    }
    next_stamp = find_next_frame(stem, {end_key.segment, end_key.block_index * kBlockFrames});
  }
  return {};
}

/// Returns the chunks that must be repaired before `response` is valid.
BlobKeys fill_stem_pages(DiskReader& reader, const pb::ReadStemsRequest& request,
                         const SealedTake& sealed, pb::ReadStemsResponse& response) {
  const auto& member_ids = request.member_ids();
  while (response.stems_size() < member_ids.size()) response.add_stems();
  const BlobKey first_key{request.first_segment(), request.first_block_index()};
  size_t byte_count = 0;
  for (const BlobKeys& keys : split_into_blocks(BlobKeys(
           std::ranges::lower_bound(sealed.chunk_keys, first_key), sealed.chunk_keys.end()))) {
    const uint32_t segment = keys.front().segment;
    if (byte_count >= kStemsResponseBytes) {
      response.set_has_more(true);
      response.set_next_segment(segment);
      response.set_next_block_index(keys.front().block_index);
      break;
    }
    const Block block =
        read_block(reader, to_take_id(request.state().take()), keys, sealed.late_chunks);
    if (!block.missing_keys.empty()) return block.missing_keys;
    byte_count += block.bytes->size();
    for (int index = 0; index < member_ids.size(); ++index) {
      pb::StemPage& page = *response.mutable_stems(index);
      for (const ChunkFrame& frame :
           std::ranges::equal_range(block.frames, member_ids[index], {}, &ChunkFrame::member_id))
        append_stem_frame(page, {{segment, frame.frame_index}, frame.payload});
    }
  }
  return {};
}

}  // namespace

ReadService::ReadService(Replica& replica, BlobCopier& copier, ChangeFeed& change_feed)
    : replica_(replica), copier_(copier), change_feed_(change_feed) {
  replica.environment.transport.set_handler<pb::PlacementMapRequest>(
      std::bind_front(&ReadService::get_placement_map, this));
  replica.add_handler(*this, &ReadService::get_take_state);
  replica.add_handler(*this, &ReadService::list_finished_takes);
  replica.add_handler(*this, &ReadService::read_manifest);
  replica.add_handler(*this, &ReadService::read_stem);
  replica.add_handler(*this, &ReadService::read_stems);
  replica.add_handler(*this, &ReadService::list_revisions);
}

Future<Result<pb::PlacementMap>> ReadService::get_placement_map(pb::PlacementMapRequest) {
  if (!replica_.can_poll()) co_return replica_.make_unloaded_error();
  co_return *replica_.placement.get_map();
}

Future<Result<pb::TakeStateResponse>> ReadService::get_take_state(pb::TakeStateRequest request) {
  pb::TakeStateResponse response;
  const uint32_t group_index = get_group_index(request.take().room_id());
  response.set_trust(replica_.trust.get_group_trust(group_index, Comparison::kStates));
  const auto read_record = [&](DiskReader& reader) {
    // Read first, so that a take which is sealed meanwhile is not missed by both reads.
    response.set_has_open_take(
        reader.read_record(make_take_key(TakeIndex::kOpen, to_take_id(request.take())))
            .has_value());
    *response.mutable_state() = read_state(reader, to_take_id(request.take()));
    // Read last, so that it covers a state that has expired meanwhile.
    response.set_expired_unix_ms(read_expired_unix_ms(reader, request.take().room_id()));
  };
  Status status = co_await replica_.run_read(read_record);
  if (status) status = replica_.check_epoch(request.take().room_id(), request.group_epoch());
  if (status) status = replica_.check_admitted(request.take().room_id());
  response.set_is_room_registered(replica_.rooms.is_registered(request.take().room_id()));
  *response.mutable_process_numbers() = replica_.list_process_numbers(request.take().room_id());
  co_return make_response(status, std::move(response));
}

Future<Result<pb::ListTakesResponse>> ReadService::list_finished_takes(
    pb::ListTakesRequest request) {
  request.set_limit(std::min<uint32_t>(request.limit(), kMaxTakesPerPage));
  pb::ListTakesResponse response;
  response.set_trust(replica_.trust.get_trust());
  *response.mutable_verified_groups() =
      to_group_indexes(replica_.trust.get_state().get_verified_groups(Comparison::kStates));
  const auto read_keys = [&](DiskReader& reader) {
    for (std::string& key : list_sort_keys(reader, request)) response.add_sort_keys(std::move(key));
    response.set_has_moved_takes(reader.read_record(kMovedTakesKey).has_value());
  };
  const uint64_t incarnation = replica_.disk.get_incarnation();
  Status status = co_await replica_.run_read(read_keys);
  if (response.has_moved_takes() && !request.lists_open_takes() && !request.lists_moved_takes())
    co_return make_no_archive_error();
  // The listing omits what is removed, and so can a replica that has missed the take's seal.
  GroupSet groups = replica_.get_held_groups();
  if (request.user_hash().empty()) groups &= GroupSet().set(get_group_index(request.room_id()));
  if (status && !request.lists_open_takes())
    status = co_await change_feed_.confirm_removals(groups);
  if (status) status = replica_.disk.check_incarnation(incarnation);
  response.set_is_room_registered(replica_.rooms.is_registered(request.room_id()));
  response.set_has_unretired_loss(replica_.losses.has_unretired_loss());
  response.set_has_accepted_loss(!replica_.losses.get_losses().empty());
  *response.mutable_process_numbers() = replica_.list_process_numbers(groups);
  for (const pb::PlacementGroup& group : replica_.placement.get_map()->groups()) {
    if (group.epoch() <= request.map_version()) continue;
    co_return Error{ErrorCode::kConflict, "a placement group has moved since map_version"};
  }
  co_return make_response(status, std::move(response));
}

Future<Status> ReadService::read_with_repair(
    pb::TakeState state, uint32_t revision, std::function<BlobKeys(DiskReader&, SealedTake&)> job) {
  const TakeId take_id = to_take_id(state.take());
  // A newer revision that this store knows may not have reached a quorum yet.
  const bool is_named = revision != kNewestRevision;
  if (!is_named) revision = get_revision(state);
  const auto make_revision_error = [&] {
    Error error = make_no_revision_error(take_id, revision, get_revision(state));
    if (!is_named) error.code = ErrorCode::kUnavailable;
    return error;
  };
  if (revision > get_revision(state)) co_return make_revision_error();
  for (int attempt_count = 0; attempt_count < kReadAttemptCount; ++attempt_count) {
    if (!is_readable(state)) co_return make_unreadable_take_error(state);
    BlobKeys missing_keys(1, make_manifest_key(state.manifest_id()));
    bool is_state_current = false;
    bool is_skipped = false;
    bool is_removal_new = false;
    const auto read_take = [&](DiskReader& reader) {
      std::optional<SealedTake> sealed = read_sealed_take(reader, state);
      if (sealed && revision != get_revision(state)) {
        is_skipped = !sealed->earlier_manifest_ids.contains(revision);
        if (is_skipped) return;
        const uint64_t manifest_id = sealed->earlier_manifest_ids.at(revision);
        missing_keys[0] = make_manifest_key(manifest_id);
        sealed = store::read_manifest(reader, take_id, manifest_id);
      }
      if (sealed) {
        erase_members(sealed->manifest, get_erased_members(state));
        missing_keys = job(reader, *sealed);
      }
      // Read last, so that it lists every member who was erased from the chunks.
      const pb::TakeState merged = merge_states(state, read_state(reader, take_id));
      is_state_current = merged.SerializeAsString() == state.SerializeAsString();
      is_removal_new = has_new_removal(state, merged);
      state = merged;
    };
    Status status = co_await replica_.run_read(read_take);
    if (status && is_skipped) co_return make_revision_error();
    if (status && is_removal_new) {
      // The reader's quorum has not seen it, so the next one could miss it.
      const QuorumCaller caller = replica_.make_caller();
      status = co_await caller.write_state(state);
    }
    if (status && !is_state_current) continue;
    if (status) status = co_await copier_.restore_blobs(take_id, missing_keys, CopyPurpose::kRead);
    if (!status || missing_keys.empty()) co_return status;
  }
  co_return Error{ErrorCode::kUnavailable, "the take keeps changing during the read"};
}

Future<Result<pb::Manifest>> ReadService::read_manifest(pb::ReadManifestRequest request) {
  pb::Manifest manifest;
  const auto copy_manifest = [&](DiskReader&, SealedTake& sealed) {
    manifest = std::move(sealed.manifest);
    return BlobKeys();
  };
  const Status status =
      co_await read_with_repair(request.state(), request.revision(), copy_manifest);
  co_return make_response(status, std::move(manifest));
}

Future<Result<pb::ListRevisionsResponse>> ReadService::list_revisions(
    pb::ListRevisionsRequest request) {
  pb::ListRevisionsResponse response;
  const auto copy_revisions = [&](DiskReader&, SealedTake& sealed) {
    response.Clear();
    for (const auto& [revision, id] : sealed.earlier_manifest_ids) response.add_revisions(revision);
    response.add_revisions(sealed.manifest.revision());
    *response.mutable_chunks() = encode_blob_runs(sealed.chunk_keys);
    return BlobKeys();
  };
  const Status status = co_await read_with_repair(request.state(), kNewestRevision, copy_revisions);
  co_return make_response(status, std::move(response));
}

Future<Result<pb::StemPage>> ReadService::read_stem(pb::ReadStemRequest request) {
  const TakeId take_id = to_take_id(request.state().take());
  std::optional<pb::StemPage> page;
  const auto fill_page = [&](DiskReader& reader, SealedTake& sealed) {
    page.reset();
    for (const pb::Stem& stem : sealed.manifest.stems()) {
      if (stem.member_id() != request.member_id()) continue;
      return fill_stem_page(reader, request, sealed, stem, page.emplace());
    }
    return BlobKeys();
  };
  const Status status = co_await read_with_repair(request.state(), request.revision(), fill_page);
  if (!status) co_return status.error();
  if (page) co_return std::move(*page);
  co_return make_no_stem_error(take_id, request.member_id());
}

Future<Result<pb::ReadStemsResponse>> ReadService::read_stems(pb::ReadStemsRequest request) {
  pb::ReadStemsResponse response;
  Status outcome;
  const auto fill_pages = [&](DiskReader& reader, SealedTake& sealed) {
    response.Clear();
    for (const MemberId member_id : request.member_ids()) {
      if (std::ranges::count(sealed.manifest.stems(), member_id, &pb::Stem::member_id) == 0)
        outcome = make_no_stem_error(to_take_id(request.state().take()), member_id);
    }
    return outcome ? fill_stem_pages(reader, request, sealed, response) : BlobKeys();
  };
  const Status status = co_await read_with_repair(request.state(), request.revision(), fill_pages);
  co_return make_response(status ? outcome : status, std::move(response));
}

}  // namespace cuckoo::store
