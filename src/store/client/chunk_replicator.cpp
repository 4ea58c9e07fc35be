#include "store/client/chunk_replicator.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

namespace cuckoo::store {
namespace {

/// A window grows by half per round trip while answers take less than this.
constexpr Duration kMaxGrowthLatency = kAppendTimeout / 3;
/// A request is encrypted and then copied, which is cheap while it fits in the CPU's cache.
constexpr size_t kMaxBatchBytes = 256 << 10;
constexpr size_t kTypicalBatchChunkCount = 28;
constexpr size_t kMinWindowBytes = 96 << 10;
/// Each send retries this many bytes plus this fraction of the unsaved ones. A backlog of 60 s then
/// clears in under 30 s, at no more than seven times the live rate.
constexpr size_t kBacklogBaseBytes = 256 << 10;
constexpr size_t kBacklogDivisor = 200;
constexpr Duration kMaxLiveChunkAge = 500ms;
constexpr Duration kBacklogRefusalAge = 2s;
/// Exceeds a jumbo frame.
constexpr size_t kProbePaddingBytes = 9 << 10;
/// Reserved in pb::AppendRequest, so that a store skips it.
constexpr uint8_t kPaddingFieldNumber = 14;

/// Appends the tag and the size that precede the bytes of a protobuf field.
void append_field_start(std::string& output, uint8_t field_number, size_t size) {
  constexpr uint8_t kLengthDelimitedWireType = 2;
  std::array<uint8_t, 6> bytes{static_cast<uint8_t>(field_number << 3 | kLengthDelimitedWireType)};
  output.append(bytes.data(),
                google::protobuf::io::CodedOutputStream::WriteVarint32ToArray(size, &bytes[1]));
}

/// Returns the bytes that form an AppendRequest with `chunk` alone when its blob follows them.
std::string serialize_request_start(const pb::Chunk& chunk_without_blob, size_t blob_size) {
  using google::protobuf::io::CodedOutputStream;
  constexpr size_t kMaxFieldStartBytes = 6;
  const size_t fields_size = chunk_without_blob.ByteSizeLong();
  std::string bytes;
  bytes.reserve(fields_size + 2 * kMaxFieldStartBytes);
  append_field_start(bytes, pb::AppendRequest::kChunksFieldNumber,
                     fields_size + 1 + CodedOutputStream::VarintSize64(blob_size) + blob_size);
  chunk_without_blob.AppendToString(&bytes);
  append_field_start(bytes, pb::Chunk::kBlobFieldNumber, blob_size);
  return bytes;
}

}  // namespace

void ChunkReplicator::set_map(MapPointer map) {
  health_.set_map(std::move(map));
  const auto previous_links = std::exchange(links_, {});
  for (const std::shared_ptr<StoreHealth>& store : health_.get_stores()) {
    const auto previous = std::ranges::find(previous_links, store, &StoreLink::store);
    links_.push_back(previous == previous_links.end() ? std::make_shared<StoreLink>() : *previous);
    links_.back()->store = store;
  }
}

void ChunkReplicator::add_chunk(pb::Chunk chunk, const ChunkReceipts& receipts,
                                std::shared_ptr<bool> saved_flag, Duration age) {
  const auto pending = std::make_shared<PendingChunk>();
  pending->room_id = chunk.room_id();
  pending->name = {chunk.take_number(), {chunk.segment(), chunk.block_index(), chunk.id()}};
  pending->creation_time = environment_.scheduler.now() - age;
  pending->receipts = receipts;
  pending->saved_flag = std::move(saved_flag);
  std::string blob = std::exchange(*chunk.mutable_blob(), {});
  std::string request_start = serialize_request_start(chunk, blob.size());
  pending->byte_count = request_start.size() + blob.size();
  pending->bytes =
      std::make_shared<ChunkBytes>(blob_pool_, std::move(request_start), std::move(blob));
  unsaved_bytes_ += pending->byte_count;
  if (age > kMaxLiveChunkAge || !try_start_attempt(pending, environment_.scheduler.now()))
    prepare_backlog(*pending).push_back(pending);
}

std::deque<ChunkReplicator::ChunkPointer>& ChunkReplicator::prepare_backlog(PendingChunk& chunk) {
  // The copy has no spare capacity, for which the mixer's memory cap does not allow.
  chunk.bytes = std::make_shared<ChunkBytes>(*chunk.bytes);
  return backlog_[get_group_index(chunk.room_id)];
}

bool ChunkReplicator::try_start_attempt(const ChunkPointer& chunk, Time now) {
  if (!get_map()) return false;
  const pb::PlacementGroup& group = get_group(*get_map(), chunk->room_id);
  const auto is_open = [&](StoreIndex index) {
    const StoreLink& link = *links_[index];
    return now < link.store->accepting_until && link.window_bytes < link.window_limit;
  };
  const size_t counted_count = std::ranges::count_if(get_replicas(group), [&](StoreIndex index) {
    return is_open(index) &&
           links_[index]->store->is_writable(get_group_index(chunk->room_id), now);
  });
  if (counted_count < kWriteQuorum) return false;
  chunk->synced_count = 0;
  for (const StoreIndex index : get_replicas(group)) {
    if (!is_open(index)) continue;
    StoreLink& link = *links_[index];
    ++chunk->call_count;
    if (link.next_batch.chunks.empty()) {
      link.next_batch.chunks.reserve(kTypicalBatchChunkCount);
      link.next_batch.parts.reserve(1 + 2 * kTypicalBatchChunkCount);
      link.next_batch.header.mutable_group_epochs()->Reserve(kTypicalBatchChunkCount);
    }
    link.next_batch.chunks.push_back(chunk);
    link.next_batch.parts.emplace_back(chunk->bytes, &chunk->bytes->request_start);
    link.next_batch.parts.emplace_back(chunk->bytes, &chunk->bytes->blob);
    link.next_batch.header.add_group_epochs(group.epoch());
    link.next_batch.byte_count += chunk->byte_count;
    link.window_bytes += chunk->byte_count;
    if (link.next_batch.byte_count >= kMaxBatchBytes) {
      send_batch(links_[index], std::exchange(link.next_batch, {}));
    }
  }
  return true;
}

void ChunkReplicator::retry_backlog(Time now) {
  int64_t budget_bytes = kBacklogBaseBytes + unsaved_bytes_ / kBacklogDivisor;
  // Groups take turns, one chunk each, until the budget is spent or all of them are blocked.
  for (size_t blocked_count = 0; budget_bytes > 0 && blocked_count < backlog_.size();) {
    auto entry = backlog_.lower_bound(next_backlog_group_);
    if (entry == backlog_.end()) entry = backlog_.begin();
    auto& [group_index, chunks] = *entry;
    next_backlog_group_ = group_index + 1;
    if (!try_start_attempt(chunks.front(), now)) {
      ++blocked_count;
      continue;
    }
    blocked_count = 0;
    budget_bytes -= static_cast<int64_t>(chunks.front()->byte_count);
    chunks.pop_front();
    if (chunks.empty()) backlog_.erase(entry);
  }
}

void ChunkReplicator::send_batches() {
  const Time now = environment_.scheduler.now();
  retry_backlog(now);
  for (const auto& link : links_) {
    if (link->store->take_probe_turn(now, links_.size())) send_probe(link, now);
  }
  flush_batches();
}

// A path that has stalled may still carry small packets, as with an MTU black hole. So only a probe
// that follows chunks or padding on the connection shows that it has recovered.
void ChunkReplicator::send_probe(const std::shared_ptr<StoreLink>& link, Time now) {
  Batch probe;
  if (link->store->is_path_stalled(now) && link->window_bytes == link->next_batch.byte_count) {
    std::string padding;
    append_field_start(padding, kPaddingFieldNumber, kProbePaddingBytes);
    padding.append(kProbePaddingBytes, '\0');
    probe.byte_count = padding.size();
    probe.parts.push_back(std::make_shared<std::string>(std::move(padding)));
    link->window_bytes += probe.byte_count;
  }
  send_batch(link, std::move(probe));
}

void ChunkReplicator::flush_batches() {
  for (const auto& link : links_) {
    if (!link->next_batch.chunks.empty()) send_batch(link, std::exchange(link->next_batch, {}));
  }
}

Detached ChunkReplicator::send_batch(std::shared_ptr<StoreLink> link, Batch batch) {
  // Concatenated protobuf messages parse as one with the repeated fields appended.
  Transport::RequestParts parts = std::exchange(batch.parts, {});
  parts.insert(parts.begin(), std::make_shared<std::string>(batch.header.SerializeAsString()));
  const std::string method = batch.header.GetTypeName();
  const auto sent_batch = link->sent_batches.insert(link->sent_batches.end(), std::move(batch));
  auto call = environment_.transport.call_with_parts(link->store->address, method,
                                                     std::exchange(parts, {}), kAppendTimeout);
  const Time send_time = environment_.scheduler.now();
  const Result<std::string> reply = co_await call;

  const Duration latency = environment_.scheduler.now() - send_time;
  if (reply.has_error(ErrorCode::kUnknownOutcome)) {
    link->window_limit = kMinWindowBytes;
  } else if (reply && latency < kMaxGrowthLatency) {
    link->window_limit = std::min(link->window_limit + sent_batch->byte_count / 2, kMaxWindowBytes);
  }
  const std::vector<ChunkPointer> chunks = std::move(sent_batch->chunks);
  link->window_bytes -= sent_batch->byte_count;
  link->sent_batches.erase(sent_batch);
  pb::AppendResponse response;
  const bool is_answered = reply && latency <= kAppendTimeout && response.ParseFromString(*reply) &&
                           response.outcomes_size() == std::ssize(chunks);
  link->store->is_full = reply.has_error(ErrorCode::kNoCapacity);
  if (is_answered || link->store->is_full)
    link->store->record_round_trip(environment_.scheduler.now(), latency);
  if (is_answered) {
    record_response(*link->store, response);
  } else if (!reply && !reply.has_error(ErrorCode::kUnknownOutcome)) {
    link->store->accepting_until = Time::min();
  }
  if (chunks.empty()) co_return;
  const auto acknowledgement = std::make_shared<const Acknowledgement>(
      link->store->node_id, std::move(*response.mutable_process_numbers()));
  std::vector<ChunkPointer> saved_chunks;
  saved_chunks.reserve(chunks.size());
  for (size_t index = 0; index < chunks.size(); ++index) {
    const auto outcome = is_answered ? response.outcomes(index) : pb::APPEND_UNCOUNTED;
    if (apply_outcome(chunks[index], outcome, acknowledgement))
      saved_chunks.push_back(chunks[index]);
  }
  report_saved_chunks(saved_chunks);
}

void ChunkReplicator::report_saved_chunks(const std::vector<ChunkPointer>& chunks) {
  std::vector<ReceiptRange> saved_receipts;
  saved_receipts.reserve(chunks.size() * kMaxSeats);
  for (const ChunkPointer& chunk : chunks) {
    saved_receipts.insert(saved_receipts.end(), chunk->receipts.begin(), chunk->receipts.end());
    if (chunk->saved_flag) *chunk->saved_flag = true;
    saved_chunks_.add_chunk(chunk->room_id, chunk->name);
    release_chunk(*chunk);
  }
  for (const ReceiptRange& range : saved_receipts) saved_frame_count_ += range.count;
  if (!saved_receipts.empty()) callbacks_.handle_saved_frames(saved_receipts);
}

void ChunkReplicator::record_response(StoreHealth& store, const pb::AppendResponse& response) {
  const Time now = environment_.scheduler.now();
  store.record_response(response);
  if (response.map_version() > get_map()->version() && now >= next_map_fetch_time_) {
    next_map_fetch_time_ = now + StoreHealth::kProbeInterval;
    callbacks_.fetch_map(store.address);
  }
}

bool ChunkReplicator::apply_outcome(const ChunkPointer& chunk, pb::AppendOutcome outcome,
                                    const AcknowledgementPointer& acknowledgement) {
  if (!chunk->bytes) return false;
  --chunk->call_count;
  if (outcome == pb::APPEND_REFUSED) chunk->is_refused = true;
  if (outcome == pb::APPEND_SYNCED) {
    const auto forms_quorum = [&](const AcknowledgementPointer& other) {
      const auto& [node_id, numbers] = *acknowledgement;
      return !is_process_replaced(node_id, numbers, other->process_numbers) &&
             !is_process_replaced(other->node_id, other->process_numbers, numbers);
    };
    const auto earlier = std::span(chunk->acknowledgements).first(chunk->synced_count);
    if (std::ranges::any_of(earlier, forms_quorum)) return true;
    chunk->acknowledgements[chunk->synced_count++] = acknowledgement;
  }
  if (chunk->call_count == 0 && chunk->is_refused) {
    release_chunk(*chunk);
  } else if (chunk->call_count == 0) {
    ++failed_attempt_count_;
    prepare_backlog(*chunk).push_front(chunk);
  } else if (chunk->synced_count == kWriteQuorum && !chunk->is_refused && chunk->may_retry_early) {
    // One acknowledgement is from a replaced process, and the pending call may have to time out.
    // The retry is a new object, so that the answer to that call does not count for it.
    const auto retry = std::make_shared<PendingChunk>(*chunk);
    chunk->byte_count = 0;
    release_chunk(*chunk);
    retry->call_count = 0;
    retry->may_retry_early = false;
    ++failed_attempt_count_;
    prepare_backlog(*retry).push_front(retry);
  }
  return false;
}

void ChunkReplicator::release_chunk(PendingChunk& chunk) {
  unsaved_bytes_ -= std::exchange(chunk.byte_count, 0);
  chunk.bytes = nullptr;
}

void ChunkReplicator::drop_room(RoomId room_id) {
  saved_chunks_.forget_room(room_id);
  const auto drop_chunk = [&](const ChunkPointer& chunk) {
    if (chunk->room_id == room_id) release_chunk(*chunk);
    return chunk->room_id == room_id;
  };
  for (const auto& link : links_) {
    for (const Batch& batch : link->sent_batches) std::ranges::for_each(batch.chunks, drop_chunk);
  }
  const auto entry = backlog_.find(get_group_index(room_id));
  if (entry == backlog_.end()) return;
  std::erase_if(entry->second, drop_chunk);
  if (entry->second.empty()) backlog_.erase(entry);
}

WriterStatus ChunkReplicator::get_status() const {
  const Time now = environment_.scheduler.now();
  const bool is_behind = get_map() && std::ranges::any_of(backlog_, [&](const auto& entry) {
                           return now - entry.second.front()->creation_time > kBacklogRefusalAge &&
                                  health_.has_healthy_quorum(entry.first, now);
                         });
  return {saved_frame_count_, failed_attempt_count_, unsaved_bytes_, is_behind};
}

}  // namespace cuckoo::store
