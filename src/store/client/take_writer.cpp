#include "store/client/take_writer.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/check.h"
#include "protocol/mixer_rpc.pb.h"
#include "store/client/blob_format.h"
#include "store/client/chunk_replicator.h"
#include "store/client/description_changes.h"
#include "store/client/etcd_confirmation.h"
#include "store/client/fence_gate.h"
#include "store/client/fence_write.h"
#include "store/client/store_transport.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

/// A room's chunks close once in each cycle of this many sends, so a chunk spans 200 ms.
constexpr size_t kSendsPerCycle = 4;
/// Each send wakes the stores, so a mixer with few rooms uses only the first sends of a cycle.
constexpr size_t kMinRoomsPerSend = 32;
/// With more rooms than that, chunks span 400 ms, which halves what they cost besides their bytes.
constexpr size_t kSendsPerBusyCycle = 8;
constexpr Duration kSealCallTimeout = 8s;
/// A declaration has no audio.
constexpr protocol::CaptureClaim kUnfenceableClaim{.fence_number = UINT32_MAX};
/// A member fills this many chunks at once without a charge: one live, and one of late frames.
constexpr ptrdiff_t kRegularChunkCount = 2;

/// The chunks of one block, of which the newest is being filled. They get consecutive ids, which
/// keeps the take's chunk list short.
struct ChunkStream {
  [[nodiscard]] bool is_empty() const { return blob == start_blob(); }

  uint32_t take_number = 0;
  BlobKey key;
  std::string blob;
  /// Every frame searches them, so they are stored inline.
  boost::container::small_vector<FrameRun, kMaxSeats> members;
  /// The chunk's runs that precede those in `members`.
  std::vector<FrameRun> earlier_runs;
  std::vector<pb::TakeState::User> users;
  /// Becomes true, and then null, once a chunk that lists all of `users` is saved.
  std::shared_ptr<bool> are_users_saved;
};

struct RoomStreams {
  boost::container::small_vector<ChunkStream, 1> streams;
  /// The cycle in which the chunks close next.
  uint64_t due_cycle = 0;
};

/// The flag expires if the replicator drops the chunk.
bool is_chunk_pending(const std::weak_ptr<bool>& saved_flag) {
  const std::shared_ptr<bool> is_saved = saved_flag.lock();
  return is_saved && !*is_saved;
}

class ChunkingTakeWriter final : public TakeWriter {
 public:
  ChunkingTakeWriter(Environment environment, SavedHandler saved_handler)
      : transport_(environment),
        environment_(transport_.get_environment()),
        replicator_(environment_, std::move(saved_handler)) {
    send_periodically();
  }

  void set_capture_authority(CaptureAuthority& authority) override {
    gate_.set_authority(authority);
  }

  void append_frame(RoomId room_id, MemberId member_id, Stamp stamp, ByteSpan payload,
                    uint64_t receipt, protocol::CaptureClaim claim) override {
    CUCKOO_CHECK(payload.size() <= kMaxPayloadBytes);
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

  void append_declaration(TakeId take_id, MemberId member_id,
                          const pb::CaptureDeclaration& declaration, uint64_t receipt) override {
    if (!try_charge_blob(take_id, member_id)) return;
    pb::Participant participant;
    participant.set_member_id(member_id);
    participant.set_user_id(resolve_user_id(take_id.room_id, member_id));
    *participant.add_declarations() = declaration;
    // It shares a request with the member's last frames.
    gate_.add_chunk({encode_participant_blob(take_id, participant),
                     {FrameRun{member_id, kUnfenceableClaim, {receipt, 1}}}});
    urgent_room_ids_.push_back(take_id.room_id);
  }

  void save_description(const pb::TakeDescription& description) override {
    if (description.is_sealing())
      return description_changes_.remove_take({description.room_id(), description.number()});
    const std::vector<pb::Chunk> chunks = description_changes_.encode_changes(description);
    auto& saved_flags = description_saved_flags_[description.room_id()];
    std::erase_if(saved_flags, std::not_fn(is_chunk_pending));
    for (const pb::Chunk& chunk : chunks) {
      const auto saved_flag = std::make_shared<bool>(false);
      saved_flags.push_back(saved_flag);
      replicator_.add_chunk(chunk, {}, saved_flag);
    }
    // The stores hear of a take, segment or singer no later than the room's members.
    if (!chunks.empty() && description.stop_sequence() == 0) replicator_.send_batches();
  }

  [[nodiscard]] bool has_unsaved_description(RoomId room_id) const override {
    const auto entry = description_saved_flags_.find(room_id);
    return entry != description_saved_flags_.end() &&
           std::ranges::any_of(entry->second, is_chunk_pending);
  }

  Future<Status> write_fence(TakeId take_id, pb::CaptureFence fence) override {
    return write_capture_fence(environment_.transport, replicator_.get_map(), take_id,
                               std::move(fence));
  }

  Future<Status> confirm_etcd(RoomId room_id) override {
    return store::confirm_etcd(environment_, replicator_.get_map(), room_id);
  }

  void release_room(RoomId room_id) override {
    description_changes_.remove_room(room_id);
    description_saved_flags_.erase(room_id);
    rooms_.erase(room_id);
    last_sealer_addresses_.erase(room_id);
    charged_blob_counts_.erase(charged_blob_counts_.lower_bound({room_id, 0}),
                               charged_blob_counts_.upper_bound({room_id, UINT32_MAX}));
    gate_.drop_room(room_id);
    replicator_.drop_room(room_id);
  }

  Future<Status> seal_take(pb::TakeDescription description) override {
    const RoomId room_id = description.room_id();
    std::vector<std::string> addresses = replicator_.get_writable_addresses(room_id, true);
    if (addresses.empty()) addresses = replicator_.get_writable_addresses(room_id, false);
    if (addresses.empty()) addresses = replicator_.get_full_addresses(room_id);
    if (addresses.empty()) {
      co_await environment_.scheduler.sleep_for(ChunkReplicator::kSendInterval);
      co_return Error{ErrorCode::kUnavailable, "none of the take's replicas accepts writes"};
    }
    std::string address = get_preferred_sealer(*replicator_.get_map(), room_id).address();
    std::string& last_address = last_sealer_addresses_[room_id];
    if (addresses.size() > 1) std::erase(addresses, last_address);
    if (!last_address.empty() || std::ranges::count(addresses, address) == 0) {
      address = addresses[environment_.random.draw_index(addresses.size())];
    }
    last_address = address;
    const TakeId take_id{room_id, description.number()};
    pb::SealRequest request;
    *request.mutable_acknowledged_chunks() =
        encode_blob_runs(replicator_.list_saved_chunks(take_id));
    *request.mutable_description() = std::move(description);
    const auto response =
        co_await environment_.transport.call<pb::Empty>(address, request, kSealCallTimeout);
    if (!response) co_return response.error();
    last_sealer_addresses_.erase(room_id);
    charged_blob_counts_.erase(take_id);
    replicator_.forget_saved_chunks(take_id);
    co_return Status();
  }

  [[nodiscard]] bool is_writable(RoomId room_id) const override {
    return replicator_.is_writable(room_id);
  }
  [[nodiscard]] GroupSet get_unusable_groups() const override {
    return replicator_.get_unusable_groups();
  }
  [[nodiscard]] std::string get_refusal_reason() const override {
    return replicator_.get_refusal_reason();
  }
  void collect_metrics(Metrics& metrics) const override {
    replicator_.collect_metrics(metrics, gate_.count_bytes());
  }

 private:
  bool try_charge_blob(TakeId take_id, MemberId member_id) {
    uint32_t& blob_count = charged_blob_counts_[take_id][member_id];
    if (blob_count == kMaxBlobsPerMember) return false;
    ++blob_count;
    return true;
  }

  /// Returns null if the frame needs a chunk that the member's quota does not cover.
  ChunkStream* get_stream(RoomId room_id, MemberId member_id, Stamp stamp) {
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

  void add_users(RoomId room_id, ChunkStream& stream) const {
    for (const FrameRun& member : stream.members) {
      if (std::ranges::count(stream.users, member.member_id, &pb::TakeState::User::member_id) != 0)
        continue;
      const std::string user_id = resolve_user_id(room_id, member.member_id);
      if (user_id.empty()) continue;
      pb::TakeState::User& user = stream.users.emplace_back();
      user.set_member_id(member.member_id);
      user.set_user_hash(hash_user_id(user_id));
      stream.are_users_saved = std::make_shared<bool>(false);
    }
  }

  void close_chunk(RoomId room_id, ChunkStream& stream) {
    if (stream.is_empty()) return;
    if (stream.users.size() < stream.members.size()) add_users(room_id, stream);
    // The frames stay in this buffer until they are saved. The next chunk has a similar size.
    const size_t expected_size = stream.blob.size() + stream.blob.size() / 4;
    pb::Chunk chunk = finish_chunk(std::exchange(stream.blob, start_blob()),
                                   {room_id, stream.take_number}, stream.key);
    stream.blob.reserve(expected_size);
    ++stream.key.id;
    if (stream.are_users_saved && *stream.are_users_saved) stream.are_users_saved.reset();
    if (stream.are_users_saved)
      chunk.mutable_users()->Add(stream.users.begin(), stream.users.end());
    ClaimedChunk claimed{.chunk = std::move(chunk), .saved_flag = stream.are_users_saved};
    for (const FrameRun& run : std::exchange(stream.earlier_runs, {})) claimed.runs.push_back(run);
    for (FrameRun& member : stream.members) {
      if (member.receipts.count != 0) claimed.runs.push_back(member);
      member.receipts = {};
    }
    gate_.add_chunk(std::move(claimed));
  }

  void close_urgent_chunks() {
    for (const RoomId room_id : std::exchange(urgent_room_ids_, {})) {
      const auto room = rooms_.find(room_id);
      if (room == rooms_.end()) continue;
      for (ChunkStream& stream : room->second.streams) close_chunk(room_id, stream);
    }
  }

  /// Closes an equal share of the rooms in each send. Taking them in the order of their ids keeps
  /// a placement group's rooms together, so that its replicas get few, large requests.
  void close_due_chunks(uint64_t cycle, size_t remaining_send_count) {
    std::vector<RoomId> room_ids;
    for (const auto& [room_id, room] : rooms_) {
      if (room.due_cycle <= cycle) room_ids.push_back(room_id);
    }
    std::ranges::sort(room_ids);
    const size_t share = std::max(room_ids.size() / remaining_send_count, kMinRoomsPerSend);
    room_ids.resize(std::min(room_ids.size(), share));
    for (const RoomId room_id : room_ids) {
      auto& [streams, due_cycle] = rooms_.at(room_id);
      due_cycle = cycle + 1;
      const auto is_idle = std::mem_fn(&ChunkStream::is_empty);
      streams.erase(std::remove_if(streams.begin(), streams.end(), is_idle), streams.end());
      for (ChunkStream& stream : streams) close_chunk(room_id, stream);
      if (streams.empty()) rooms_.erase(room_id);
    }
  }

  Detached send_periodically() {
    for (uint64_t cycle = 0;; ++cycle) {
      size_t send_count = rooms_.size() > kMinRoomsPerSend ? kSendsPerBusyCycle : kSendsPerCycle;
      for (; send_count > 0; --send_count) {
        co_await environment_.scheduler.sleep_for(ChunkReplicator::kSendInterval);
        close_due_chunks(cycle, send_count);
        close_urgent_chunks();
        gate_.check_chunks();
        replicator_.send_batches();
      }
    }
  }

  StoreTransport transport_;
  Environment environment_;
  ChunkReplicator replicator_;
  FenceGate gate_{environment_, replicator_};
  DescriptionChanges description_changes_;
  std::map<RoomId, std::vector<std::weak_ptr<bool>>> description_saved_flags_;
  boost::unordered_flat_map<RoomId, RoomStreams> rooms_;
  std::map<TakeId, std::map<MemberId, uint32_t>> charged_blob_counts_;
  /// Their chunks close at the next send.
  std::vector<RoomId> urgent_room_ids_;
  /// For rooms whose last seal is in progress or has failed.
  std::map<RoomId, std::string> last_sealer_addresses_;
};

}  // namespace

std::unique_ptr<TakeWriter> create_take_writer(Environment environment,
                                               TakeWriter::SavedHandler saved_handler) {
  return std::make_unique<ChunkingTakeWriter>(environment, std::move(saved_handler));
}

}  // namespace cuckoo::store
