#include "store/client/take_addition.h"

#include <fmt/core.h>

#include <map>

#include "protocol/capture.h"
#include "store/client/blob_format.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

constexpr size_t kMaxAdditionRequestBytes = 1 << 20;

/// The description that permits the frames comes first. The participant entry comes last, so that a
/// declaration is not stored before its frames.
std::vector<pb::Chunk> encode_addition(const TakeAddition& addition) {
  const pb::Participant& participant = addition.participant;
  std::vector<pb::Chunk> chunks;
  if (const std::optional<ProvenCapture>& capture = addition.proven_capture) {
    chunks.push_back(encode_timeline_blob(addition.take_id, capture->timeline));
    if (capture->participant)
      chunks.push_back(encode_participant_blob(addition.take_id, *capture->participant));
  }
  const auto add_chunk = [&](BlobKey key, std::string blob) {
    chunks.push_back(finish_member_chunk(std::move(blob), addition.take_id, key, participant));
  };
  std::map<BlobKey, std::string> blobs;
  for (const StemFrame& frame : addition.frames) {
    const BlobKey key{frame.stamp.segment, frame.stamp.frame_index / kBlockFrames};
    std::string& blob = blobs.try_emplace(key, start_blob()).first->second;
    if (is_chunk_full(blob)) add_chunk(key, std::exchange(blob, start_blob()));
    append_chunk_frame(blob, {participant.member_id(), frame.stamp.frame_index, frame.payload});
  }
  for (auto& [key, blob] : blobs) add_chunk(key, std::move(blob));
  chunks.push_back(encode_participant_blob(addition.take_id, participant));
  return chunks;
}

Future<Status> check_addition_allowed(TakeCatalog& catalog, TakeId take_id, MemberId member_id,
                                      uint32_t max_fence_number) {
  const Result<QuorumState> current = co_await catalog.read_state(take_id);
  if (!current) co_return current.error();
  if (!current->state.is_deleted() &&
      std::ranges::count(get_erased_members(current->state), member_id) == 0) {
    if (get_fence_number(current->state.capture_fences(), member_id) <= max_fence_number)
      co_return Status();
    co_return Error{ErrorCode::kUnavailable,
                    fmt::format("a command may have ended the member's capture in take {}, and "
                                "its position was lost with etcd's data",
                                format_take_id(take_id))};
  }
  const Status status = co_await catalog.confirm_state(*current);
  if (!status) co_return status;
  if (is_moved(current->state)) co_return make_unreadable_take_error(current->state);
  if (current->state.is_deleted()) {
    co_return Error{ErrorCode::kNotFound, "take " + format_take_id(take_id) + " is deleted"};
  }
  co_return make_erased_member_error(take_id, member_id);
}

/// A deletion or erasure that overtakes the check still wins, because replicas apply it to every
/// blob of the take.
Future<Status> save_addition(TakeCatalog& catalog, TakeId take_id, MemberId member_id,
                             uint32_t max_fence_number, std::vector<pb::Chunk> chunks) {
  Status status = co_await check_addition_allowed(catalog, take_id, member_id, max_fence_number);
  if (!status) co_return status;
  for (auto chunk = chunks.begin(); status && chunk != chunks.end();) {
    pb::AppendRequest request;
    request.set_uploading_member_id(member_id);
    for (size_t byte_count = 0; chunk != chunks.end() && byte_count < kMaxAdditionRequestBytes;) {
      byte_count += chunk->blob().size();
      *request.add_chunks() = std::move(*chunk++);
    }
    auto append = catalog.append_chunks(std::move(request));
    status = co_await append;
  }
  co_return status || status.has_error(ErrorCode::kRateLimited)
      ? status
      : to_unknown_outcome(status.error());
}

}  // namespace

Status validate_addition(const TakeAddition& addition) {
  if (addition.participant.user_id().empty()) {
    return Error{ErrorCode::kInvalidArgument, "participant.user_id is empty"};
  }
  for (const StemFrame& frame : addition.frames) {
    if (frame.payload.size() > kMaxPayloadBytes ||
        frame.stamp.frame_index >= protocol::kMaxCapturedFrameIndex ||
        frame.stamp.segment == UINT32_MAX) {
      return Error{ErrorCode::kInvalidArgument,
                   fmt::format("the frame with segment {}, frame_index {} and {} payload bytes is "
                               "out of range",
                               frame.stamp.segment, frame.stamp.frame_index, frame.payload.size())};
    }
  }
  return {};
}

Future<Status> add_to_take(TakeCatalog& catalog, const TakeAddition& addition) {
  const Status status = validate_addition(addition);
  if (!status) return make_ready_future(status);
  const std::optional<ProvenCapture>& capture = addition.proven_capture;
  const uint32_t max_fence_number =
      capture && capture->participant ? capture->participant->fence_number() : UINT32_MAX;
  return save_addition(catalog, addition.take_id, addition.participant.member_id(),
                       max_fence_number, encode_addition(addition));
}

}  // namespace cuckoo::store
