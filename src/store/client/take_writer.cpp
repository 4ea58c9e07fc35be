#include "store/client/take_writer.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "base/check.h"
#include "protocol/mixer_rpc.pb.h"
#include "store/client/blob_format.h"
#include "store/client/chunk_replicator.h"
#include "store/client/description_changes.h"
#include "store/client/store_transport.h"
#include "store/client/take_state.h"

namespace cuckoo::store {
namespace {

/// A room's chunks close once in each cycle of this many sends, so a chunk spans 200 ms.
constexpr uint64_t kSendsPerChunk = 4;
/// Each send wakes the stores, so a mixer with few rooms uses only the first sends of a cycle.
constexpr size_t kMinRoomsPerSend = 64;
constexpr Duration kSealCallTimeout = 8s;

/// The chunks of one block, of which the newest is being filled. They get consecutive ids, which
/// keeps the take's chunk list short.
struct ChunkStream {
  uint32_t take_number = 0;
  BlobKey key;
  std::string blob;
  std::vector<uint64_t> receipts;
  /// Those of `users`. Every frame searches them, so they are stored inline.
  boost::container::small_vector<MemberId, 8> member_ids;
  std::vector<pb::TakeState::User> users;
  /// Becomes true, and then null, once a chunk that lists all of `users` is saved.
  std::shared_ptr<bool> are_users_saved;
};

struct RoomStreams {
  boost::container::small_vector<ChunkStream, 1> streams;
  /// The cycle in which the chunks close next.
  uint64_t due_cycle = 0;
};

class ChunkingTakeWriter final : public TakeWriter {
 public:
  ChunkingTakeWriter(Environment environment, SavedHandler saved_handler)
      : transport_(environment),
        environment_(transport_.get_environment()),
        replicator_(environment_, std::move(saved_handler)) {
    send_periodically();
  }

  void append_frame(RoomId room_id, MemberId member_id, Stamp stamp, ByteSpan payload,
                    uint64_t receipt) override {
    CUCKOO_CHECK(payload.size() <= kMaxPayloadBytes);
    ChunkStream& stream = get_stream(room_id, stamp);
    append_chunk_frame(stream.blob, {member_id, stamp.frame_index, as_string_view(payload)});
    stream.receipts.push_back(receipt);
    if (std::ranges::count(stream.member_ids, member_id) == 0) add_user(room_id, member_id, stream);
    if (is_chunk_full(stream.blob)) close_chunk(room_id, stream);
  }

  void append_declaration(TakeId take_id, MemberId member_id,
                          const pb::CaptureDeclaration& declaration, uint64_t receipt) override {
    pb::Participant participant;
    participant.set_member_id(member_id);
    participant.set_user_id(resolve_user_id(take_id.room_id, member_id));
    *participant.add_declarations() = declaration;
    replicator_.add_chunk(encode_participant_blob(take_id, participant), {receipt}, nullptr);
  }

  void save_description(const pb::TakeDescription& description) override {
    if (description.is_sealing())
      return description_changes_.remove_take({description.room_id(), description.number()});
    for (const pb::Chunk& chunk : description_changes_.encode_changes(description))
      replicator_.add_chunk(chunk, {}, nullptr);
  }

  void release_room(RoomId room_id) override {
    description_changes_.remove_room(room_id);
    rooms_.erase(room_id);
    last_sealer_addresses_.erase(room_id);
    replicator_.drop_room(room_id);
  }

  Future<Status> seal_take(pb::TakeDescription description) override {
    const RoomId room_id = description.room_id();
    std::vector<std::string> addresses = replicator_.get_writable_addresses(room_id, true);
    if (addresses.empty()) addresses = replicator_.get_writable_addresses(room_id, false);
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
    replicator_.forget_saved_chunks(take_id);
    co_return Status();
  }

  [[nodiscard]] bool is_writable(RoomId room_id) const override {
    return replicator_.is_writable(room_id);
  }
  [[nodiscard]] std::string get_refusal_reason() const override {
    return replicator_.get_refusal_reason();
  }
  void collect_metrics(Metrics& metrics) const override { replicator_.collect_metrics(metrics); }

 private:
  ChunkStream& get_stream(RoomId room_id, Stamp stamp) {
    auto& streams = rooms_[room_id].streams;
    BlobKey key{stamp.segment, stamp.frame_index / kBlockFrames};
    for (ChunkStream& stream : streams) {
      if (stream.key.has_same_block(key) && stream.take_number == stamp.take_number) return stream;
    }
    key.id = environment_.random() >> 1;
    return streams.emplace_back(ChunkStream{stamp.take_number, key, start_blob()});
  }

  void add_user(RoomId room_id, MemberId member_id, ChunkStream& stream) const {
    const std::string user_id = resolve_user_id(room_id, member_id);
    if (user_id.empty()) return;
    stream.member_ids.push_back(member_id);
    pb::TakeState::User& user = stream.users.emplace_back();
    user.set_member_id(member_id);
    user.set_user_hash(hash_user_id(user_id));
    stream.are_users_saved = std::make_shared<bool>(false);
  }

  void close_chunk(RoomId room_id, ChunkStream& stream) {
    pb::Chunk chunk =
        finish_chunk(std::move(stream.blob), {room_id, stream.take_number}, stream.key);
    if (stream.are_users_saved && *stream.are_users_saved) stream.are_users_saved.reset();
    if (stream.are_users_saved)
      chunk.mutable_users()->Add(stream.users.begin(), stream.users.end());
    replicator_.add_chunk(chunk, stream.receipts, stream.are_users_saved);
    ++stream.key.id;
    // The next chunk reuses the buffer.
    stream.blob = std::move(*chunk.mutable_blob());
    stream.blob = std::string_view(start_blob());
    stream.receipts.clear();
  }

  /// Closes an equal share of the rooms in each send. Taking them in the order of their ids keeps
  /// a placement group's rooms together, so that its replicas get few, large requests.
  void close_due_chunks(uint64_t send_count) {
    const uint64_t cycle = send_count / kSendsPerChunk;
    const size_t remaining_send_count = kSendsPerChunk - send_count % kSendsPerChunk;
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
      const auto is_idle = [](const ChunkStream& stream) { return stream.receipts.empty(); };
      streams.erase(std::remove_if(streams.begin(), streams.end(), is_idle), streams.end());
      for (ChunkStream& stream : streams) close_chunk(room_id, stream);
      if (streams.empty()) rooms_.erase(room_id);
    }
  }

  Detached send_periodically() {
    for (uint64_t send_count = 0;; ++send_count) {
      co_await environment_.scheduler.sleep_for(ChunkReplicator::kSendInterval);
      close_due_chunks(send_count);
      replicator_.send_batches();
    }
  }

  StoreTransport transport_;
  Environment environment_;
  ChunkReplicator replicator_;
  DescriptionChanges description_changes_;
  boost::unordered_flat_map<RoomId, RoomStreams> rooms_;
  /// For rooms whose last seal is in progress or has failed.
  std::map<RoomId, std::string> last_sealer_addresses_;
};

}  // namespace

std::unique_ptr<TakeWriter> create_take_writer(Environment environment,
                                               TakeWriter::SavedHandler saved_handler) {
  return std::make_unique<ChunkingTakeWriter>(environment, std::move(saved_handler));
}

}  // namespace cuckoo::store
