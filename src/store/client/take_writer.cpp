#include "store/client/take_writer.h"

#include <map>

#include "protocol/mixer_rpc.pb.h"
#include "store/client/chunking_frame_writer.h"
#include "store/client/description_changes.h"
#include "store/client/etcd_confirmation.h"
#include "store/client/fence_write.h"
#include "store/client/placement_cache.h"

namespace cuckoo::store {
namespace {

constexpr Duration kSealCallTimeout = 8s;
constexpr Duration kDescriptionRetryInterval = 1s;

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
        frame_writer_(
            {environment.scheduler, environment.random, environment.transport},
            {std::move(saved_handler), std::bind_front(&ChunkingTakeWriter::resolve_user_id, this),
             std::bind_front(&ChunkingTakeWriter::fetch_map, this)}) {
    send_periodically();
  }

  void set_other_writers(FrameWriterSet& writers) override {
    other_writers_ = &writers;
    if (placement_.get_map()) writers.set_map(placement_.get_map());
  }

  void fetch_map(const std::string& address) override { placement_.fetch_map(address); }

  void append_frame(RoomId room_id, MemberId member_id, Stamp stamp, ByteSpan payload,
                    uint64_t receipt, protocol::CaptureClaim claim) override {
    frame_writer_.append_frame(room_id, member_id, stamp, payload, receipt, claim);
  }

  void append_declaration(TakeId take_id, MemberId member_id,
                          const pb::CaptureDeclaration& declaration, uint64_t receipt) override {
    frame_writer_.append_declaration(take_id, member_id, declaration, receipt);
  }

  std::function<void()> prepare_room_registration(RoomId room_id) override {
    std::map<std::string, pb::RegisterRoomRequest> requests;
    if (const MapPointer& map = replicator_.get_map()) {
      for (const StoreIndex index : get_replicas(get_group(*map, room_id))) {
        pb::RegisterRoomRequest& request = requests[map->stores(index).address()];
        request.set_room_id(room_id);
        request.set_registration_token(
            replicator_.get_health().get_stores()[index]->registration_token);
      }
    }
    return [this, requests = std::move(requests)] {
      for (const auto& [address, request] : requests)
        std::ignore = environment_.transport.call<pb::Empty>(address, request, kStoreCallTimeout);
    };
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
      // Members keep their frames, but can upload them only to a take that some server knows.
      send_without_quorum(chunk, saved_flag);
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
    last_sealer_addresses_.erase(room_id);
    frame_writer_.release_room(room_id);
    if (other_writers_ != nullptr) other_writers_->release_room(room_id);
  }

  Future<Status> seal_take(pb::TakeDescription description) override {
    const RoomId room_id = description.room_id();
    const TakeId take_id{room_id, description.number()};
    BlobKeys other_keys;
    if (other_writers_ != nullptr) other_keys = co_await other_writers_->list_saved_chunks(take_id);
    std::vector<std::string> addresses =
        replicator_.get_health().get_writable_addresses(room_id, true);
    if (addresses.empty())
      addresses = replicator_.get_health().get_writable_addresses(room_id, false);
    if (addresses.empty()) addresses = replicator_.get_health().get_full_addresses(room_id);
    if (addresses.empty()) {
      co_await environment_.scheduler.sleep_for(FrameWriter::kSendInterval);
      co_return Error{ErrorCode::kUnavailable, "none of the take's replicas accepts writes"};
    }
    std::string address = get_preferred_sealer(*replicator_.get_map(), room_id).address();
    std::string& last_address = last_sealer_addresses_[room_id];
    if (addresses.size() > 1) std::erase(addresses, last_address);
    if (!last_address.empty() || std::ranges::count(addresses, address) == 0) {
      address = addresses[environment_.random.draw_index(addresses.size())];
    }
    last_address = address;
    pb::SealRequest request;
    *request.mutable_acknowledged_chunks() =
        encode_blob_runs(unite_keys(frame_writer_.list_saved_chunks(take_id), other_keys));
    *request.mutable_description() = std::move(description);
    const auto response =
        co_await environment_.transport.call<pb::Empty>(address, request, kSealCallTimeout);
    if (!response) co_return response.error();
    last_sealer_addresses_.erase(room_id);
    frame_writer_.forget_take(take_id);
    if (other_writers_ != nullptr) other_writers_->forget_take(take_id);
    co_return Status();
  }

  [[nodiscard]] bool is_writable(RoomId room_id) const override {
    return replicator_.get_health().is_writable(room_id);
  }
  [[nodiscard]] bool can_save_frames(RoomId room_id) const override {
    // An idle writer probes rarely, so a standby learns from its own probes of a stall at a store.
    return is_writable(room_id) &&
           !replicator_.get_health().is_group_blocked(get_group_index(room_id)) &&
           (other_writers_ == nullptr || !other_writers_->is_room_blocked(room_id));
  }
  [[nodiscard]] GroupSet get_unusable_groups() const override {
    return replicator_.get_health().get_unusable_groups() | get_other_blocked_groups();
  }
  [[nodiscard]] std::string get_refusal_reason() const override {
    std::string reason = replicator_.get_health().get_refusal_reason();
    if (reason.empty() && get_other_blocked_groups().all())
      return "a writer thread is not running, or its connections to the stores are stalled";
    if (reason.empty() && add_other_statuses(replicator_.get_status()).is_behind)
      return "the stores are behind with saving frames";
    return reason;
  }
  void collect_metrics(Metrics& metrics) const override {
    const WriterStatus status = add_other_statuses(frame_writer_.get_status());
    metrics.push_back({"cuckoo_writer_saved_frames_total", "Frames synced on two replicas.",
                       static_cast<double>(status.saved_frame_count)});
    metrics.push_back({"cuckoo_writer_unsaved_bytes", "Bytes of chunks that are not saved yet.",
                       static_cast<double>(status.unsaved_bytes)});
    metrics.push_back({"cuckoo_writer_failed_attempts_total",
                       "Attempts in which fewer than two replicas synced a chunk.",
                       static_cast<double>(status.failed_attempt_count)});
  }

 private:
  [[nodiscard]] WriterStatus add_other_statuses(WriterStatus status) const {
    if (other_writers_ != nullptr) status += other_writers_->get_status();
    return status;
  }

  [[nodiscard]] GroupSet get_other_blocked_groups() const {
    return other_writers_ != nullptr ? other_writers_->get_blocked_groups() : GroupSet();
  }

  void publish_map() {
    frame_writer_.set_map(placement_.get_map());
    if (other_writers_ != nullptr) other_writers_->set_map(placement_.get_map());
  }

  /// While `chunk` waits for a quorum, sends it to the replicas that answer, until one has it. It
  /// stays unsaved.
  Detached send_without_quorum(pb::Chunk chunk, std::weak_ptr<bool> saved_flag) {
    while (is_chunk_pending(saved_flag)) {
      std::vector<Future<Result<pb::AppendResponse>>> calls = append_without_quorum(chunk);
      for (auto& call : calls) {
        const Result<pb::AppendResponse> response = co_await call;
        if (response && std::ranges::count(response->outcomes(), pb::APPEND_WRONG_EPOCH) == 0)
          co_return;
      }
      co_await environment_.scheduler.sleep_for(kDescriptionRetryInterval);
    }
  }

  /// Makes no call if the group of `chunk` has a write quorum.
  std::vector<Future<Result<pb::AppendResponse>>> append_without_quorum(const pb::Chunk& chunk) {
    std::vector<Future<Result<pb::AppendResponse>>> calls;
    if (!replicator_.get_map() || is_writable(chunk.room_id())) return calls;
    const pb::PlacementGroup& group = get_group(*replicator_.get_map(), chunk.room_id());
    pb::AppendRequest request;
    *request.add_chunks() = chunk;
    request.add_group_epochs(group.epoch());
    for (const StoreIndex index : get_replicas(group)) {
      const StoreHealth& store = *replicator_.get_health().get_stores()[index];
      if (environment_.scheduler.now() >= store.accepting_until) continue;
      calls.push_back(environment_.transport.call<pb::AppendResponse>(store.address, request,
                                                                      kStoreCallTimeout));
    }
    return calls;
  }

  Detached send_periodically() {
    while (true) {
      co_await environment_.scheduler.sleep_for(FrameWriter::kSendInterval);
      frame_writer_.send_chunks();
    }
  }

  StoreTransport transport_;
  Environment environment_;
  ChunkingFrameWriter frame_writer_;
  ChunkReplicator& replicator_ = frame_writer_.get_replicator();
  FrameWriterSet* other_writers_ = nullptr;
  PlacementCache placement_{environment_, [this] { publish_map(); }};
  DescriptionChanges description_changes_;
  std::map<RoomId, std::vector<std::weak_ptr<bool>>> description_saved_flags_;
  /// For rooms whose last seal is in progress or has failed.
  std::map<RoomId, std::string> last_sealer_addresses_;
};

}  // namespace

std::unique_ptr<TakeWriter> create_take_writer(Environment environment,
                                               TakeWriter::SavedHandler saved_handler) {
  return std::make_unique<ChunkingTakeWriter>(environment, std::move(saved_handler));
}

}  // namespace cuckoo::store
