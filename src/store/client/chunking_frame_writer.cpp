#include "store/client/chunking_frame_writer.h"

#include "base/check.h"
#include "base/prefetch.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

/// A room's chunks close once in each cycle of this many sends, so a chunk spans 200 ms.
constexpr size_t kSendsPerCycle = 4;
/// Each send wakes the stores, so a mixer with few rooms uses only the first sends of a cycle.
constexpr size_t kMinRoomsPerSend = 32;
/// With more rooms than that, chunks span 400 ms, which halves what they cost besides their bytes.
constexpr size_t kSendsPerBusyCycle = 8;
/// A declaration has no audio.
constexpr protocol::CaptureClaim kUnfenceableClaim{.fence_number = UINT32_MAX};
/// A member fills this many chunks at once without a charge: one live, and one of late frames.
constexpr ptrdiff_t kRegularChunkCount = 2;

}  // namespace

ChunkingFrameWriter::ChunkingFrameWriter(WriterEnvironment environment, WriterCallbacks callbacks)
    : transport_(environment.transport),
      environment_{environment.scheduler, environment.random, transport_},
      callbacks_(std::move(callbacks)) {}

void ChunkingFrameWriter::append_frame(RoomId room_id, MemberId member_id, Stamp stamp,
                                       ByteSpan payload, uint64_t receipt,
                                       protocol::CaptureClaim claim) {
  CUCKOO_CHECK(payload.size() <= kMaxPayloadBytes);
  if (!std::exchange(has_prefetched_, true)) prefetch_streams();
  ChunkStream* const open_stream = get_stream(room_id, member_id, stamp);
  if (open_stream == nullptr) return;
  ChunkStream& stream = *open_stream;
  append_chunk_frame(stream.blob, {member_id, stamp.frame_index, as_string_view(payload)});
  auto member = std::ranges::find(stream.members, member_id, &FrameRun::member_id);
  if (member == stream.members.end()) {
    member = stream.members.insert(member, {member_id});
    add_users(room_id, stream);
  }
  if (member->receipts.get_end() != receipt || member->claim != claim) {
    if (member->receipts.count != 0) stream.earlier_runs.push_back(*member);
    *member = {member_id, claim, {receipt}};
  }
  ++member->receipts.count;
  if (is_chunk_full(stream.blob)) close_chunk(room_id, stream);
}

void ChunkingFrameWriter::append_declaration(TakeId take_id, MemberId member_id,
                                             const pb::CaptureDeclaration& declaration,
                                             uint64_t receipt) {
  if (!try_charge_blob(take_id, member_id)) return;
  pb::Participant participant;
  participant.set_member_id(member_id);
  participant.set_user_id(callbacks_.resolve_user_id(take_id.room_id, member_id));
  *participant.add_declarations() = declaration;
  // It shares a request with the member's last frames.
  gate_.add_chunk({encode_participant_blob(take_id, participant),
                   {FrameRun{member_id, kUnfenceableClaim, {receipt, 1}}}});
  urgent_room_ids_.push_back(take_id.room_id);
}

void ChunkingFrameWriter::prefetch_streams() const {
  constexpr size_t kBytesPerMember = (kSendInterval / kFrameDuration + 1) * kNominalPayloadBytes;
  for (const auto& entry : rooms_) prefetch_object(entry);
  for (const auto& [room_id, room] : rooms_) {
    for (const ChunkStream& stream : room.streams) {
      const size_t end = std::min(stream.blob.size() + stream.members.size() * kBytesPerMember,
                                  stream.blob.capacity());
      prefetch_range(stream.blob.data() + stream.blob.size(), stream.blob.data() + end + 1);
    }
  }
}

bool ChunkingFrameWriter::try_charge_blob(TakeId take_id, MemberId member_id) {
  uint32_t& blob_count = charged_blob_counts_[take_id][member_id];
  if (blob_count == kMaxBlobsPerMember) return false;
  ++blob_count;
  return true;
}

ChunkingFrameWriter::ChunkStream* ChunkingFrameWriter::get_stream(RoomId room_id,
                                                                  MemberId member_id, Stamp stamp) {
  auto& streams = rooms_[room_id].streams;
  const TakeId take_id{room_id, stamp.take_number};
  BlobKey key{stamp.segment, stamp.frame_index / kBlockFrames};
  const auto has_own_frame = [&](const ChunkStream& stream) {
    const auto member = std::ranges::find(stream.members, member_id, &FrameRun::member_id);
    return member != stream.members.end() && member->receipts.count != 0;
  };
  for (ChunkStream& stream : streams) {
    if (!stream.key.has_same_block(key) || stream.take_number != stamp.take_number) continue;
    const bool is_regular = std::ssize(streams) <= kRegularChunkCount || !stream.is_empty() ||
                            std::ranges::count_if(streams, has_own_frame) < kRegularChunkCount;
    return is_regular || try_charge_blob(take_id, member_id) ? &stream : nullptr;
  }
  if (!try_charge_blob(take_id, member_id)) return nullptr;
  key.id = environment_.random() >> 1;
  return &streams.emplace_back(ChunkStream{stamp.take_number, key, start_blob()});
}

void ChunkingFrameWriter::add_users(RoomId room_id, ChunkStream& stream) const {
  for (const FrameRun& member : stream.members) {
    if (std::ranges::count(stream.users, member.member_id, &pb::TakeState::User::member_id) != 0)
      continue;
    const std::string user_id = callbacks_.resolve_user_id(room_id, member.member_id);
    if (user_id.empty()) continue;
    pb::TakeState::User& user = stream.users.emplace_back();
    user.set_member_id(member.member_id);
    user.set_user_hash(hash_user_id(user_id));
    stream.are_users_saved = std::make_shared<bool>(false);
  }
}

void ChunkingFrameWriter::close_chunk(RoomId room_id, ChunkStream& stream) {
  if (stream.is_empty()) return;
  if (stream.users.size() < stream.members.size()) add_users(room_id, stream);
  // The frames stay in this buffer until they are saved. The next chunk has a similar size.
  const size_t expected_size = stream.blob.size() + stream.blob.size() / 4;
  pb::Chunk chunk =
      finish_chunk(std::exchange(stream.blob, replicator_.get_blob_pool().take_blob(expected_size)),
                   {room_id, stream.take_number}, stream.key);
  ++stream.key.id;
  if (stream.are_users_saved && *stream.are_users_saved) stream.are_users_saved.reset();
  if (stream.are_users_saved) chunk.mutable_users()->Add(stream.users.begin(), stream.users.end());
  ClaimedChunk claimed{.chunk = std::move(chunk), .saved_flag = stream.are_users_saved};
  for (const FrameRun& run : std::exchange(stream.earlier_runs, {})) claimed.runs.push_back(run);
  for (FrameRun& member : stream.members) {
    if (member.receipts.count != 0) claimed.runs.push_back(member);
    member.receipts = {};
  }
  gate_.add_chunk(std::move(claimed));
}

void ChunkingFrameWriter::close_urgent_chunks() {
  for (const RoomId room_id : std::exchange(urgent_room_ids_, {})) {
    const auto room = rooms_.find(room_id);
    if (room == rooms_.end()) continue;
    for (ChunkStream& stream : room->second.streams) close_chunk(room_id, stream);
  }
}

void ChunkingFrameWriter::close_due_chunks() {
  std::vector<RoomId> room_ids;
  room_ids.reserve(rooms_.size());
  for (const auto& [room_id, room] : rooms_) {
    if (room.due_cycle <= cycle_) room_ids.push_back(room_id);
  }
  std::ranges::sort(room_ids);
  const size_t share = std::max(room_ids.size() / remaining_send_count_, kMinRoomsPerSend);
  room_ids.resize(std::min(room_ids.size(), share));
  for (const RoomId room_id : room_ids) {
    auto& [streams, due_cycle] = rooms_.at(room_id);
    due_cycle = cycle_ + 1;
    const auto is_idle = std::mem_fn(&ChunkStream::is_empty);
    streams.erase(std::remove_if(streams.begin(), streams.end(), is_idle), streams.end());
    for (ChunkStream& stream : streams) close_chunk(room_id, stream);
    if (streams.empty()) rooms_.erase(room_id);
  }
}

void ChunkingFrameWriter::send_chunks() {
  if (remaining_send_count_ == 0) {
    ++cycle_;
    remaining_send_count_ = rooms_.size() > kMinRoomsPerSend ? kSendsPerBusyCycle : kSendsPerCycle;
  }
  has_prefetched_ = false;
  close_due_chunks();
  --remaining_send_count_;
  close_urgent_chunks();
  gate_.check_chunks();
  replicator_.send_batches();
}

void ChunkingFrameWriter::release_room(RoomId room_id) {
  rooms_.erase(room_id);
  charged_blob_counts_.erase(charged_blob_counts_.lower_bound({room_id, 0}),
                             charged_blob_counts_.upper_bound({room_id, UINT32_MAX}));
  gate_.drop_room(room_id);
  replicator_.drop_room(room_id);
}

void ChunkingFrameWriter::forget_take(TakeId take_id) {
  charged_blob_counts_.erase(take_id);
  replicator_.get_saved_chunks().forget_take(take_id);
}

WriterStatus ChunkingFrameWriter::get_status() const {
  WriterStatus status = replicator_.get_status();
  status.unsaved_bytes += gate_.count_bytes();
  return status;
}

std::unique_ptr<FrameWriter> create_frame_writer(WriterEnvironment environment,
                                                 WriterCallbacks callbacks) {
  return std::make_unique<ChunkingFrameWriter>(environment, std::move(callbacks));
}

}  // namespace cuckoo::store
