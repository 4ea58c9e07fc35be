#include "store/client/fence_gate.h"

namespace cuckoo::store {

using google::protobuf::Arena;

void FenceGate::add_chunk(ClaimedChunk chunk) {
  const TakeId take_id = chunk.get_take_id();
  // The mixer's memory cap does not allow for the spare capacity of a backlog.
  if (!replicator_.get_health().is_writable(take_id.room_id))
    chunk.chunk.mutable_blob()->shrink_to_fit();
  chunk.creation_time = environment_.scheduler.now();
  waiting_chunks_[take_id].push_back(std::move(chunk));
}

void FenceGate::check_chunks() {
  for (auto entry = held_frames_.begin(); entry != held_frames_.end();) {
    auto& [key, held] = *entry;
    if (authority_ != nullptr && held.query_id == 0 && !held.chunks.empty())
      release_frames(key.first, key.second, held);
    entry = held.chunks.empty() ? held_frames_.erase(entry) : std::next(entry);
  }
  if (!waiting_chunks_.empty()) start_round();
}

void FenceGate::start_round() {
  const MapPointer map = replicator_.get_map();
  Round round;
  round.checks.reserve(waiting_chunks_.size());
  std::map<StoreIndex, StoreQuery> queries;
  for (auto& [take_id, chunks] : waiting_chunks_) {
    if (!replicator_.get_health().is_writable(take_id.room_id)) continue;
    TakeCheck& check = round.checks.emplace_back(TakeCheck{take_id, std::exchange(chunks, {})});
    const pb::PlacementGroup& group = get_group(*map, take_id.room_id);
    for (const StoreIndex index : get_replicas(group)) {
      if (!replicator_.get_health().is_store_writable(index, take_id.room_id)) continue;
      ++check.pending_count;
      StoreQuery& query = queries[index];
      if (query.request == nullptr) {
        query.arena = std::make_unique<Arena>();
        query.request = Arena::CreateMessage<pb::ReadCaptureFencesRequest>(query.arena.get());
        query.check_indexes.reserve(waiting_chunks_.size());
      }
      query.check_indexes.push_back(round.checks.size() - 1);
      auto& entry = *query.request->add_entries();
      entry.set_room_id(take_id.room_id);
      entry.set_take_number(take_id.number);
      entry.set_group_epoch(group.epoch());
    }
  }
  if (queries.empty()) return;
  std::erase_if(waiting_chunks_, [](const auto& entry) { return entry.second.empty(); });
  round.pending_call_count = queries.size();
  const auto entry = rounds_.insert(rounds_.end(), std::move(round));
  for (auto& [index, query] : queries) {
    const pb::PlacedStore& store = map->stores(static_cast<int>(index));
    query.node_id = store.node_id();
    read_fences(entry, store.address(), std::move(query));
  }
}

Detached FenceGate::read_fences(std::list<Round>::iterator round, std::string address,
                                StoreQuery query) {
  auto call = environment_.transport.call_method(
      address, query.request->GetTypeName(), query.request->SerializeAsString(), kStoreCallTimeout);
  const Result<std::string> reply = co_await call;
  auto* response = Arena::CreateMessage<pb::ReadCaptureFencesResponse>(query.arena.get());
  const bool is_answered = reply && response->ParseFromString(*reply) &&
                           response->entries_size() == query.request->entries_size();
  Voter& voter = round->voters.emplace_back(Voter{query.node_id});
  if (is_answered) voter.process_numbers = response->process_numbers();
  for (int index = 0; index < query.request->entries_size(); ++index) {
    apply_answer(round->checks[query.check_indexes[index]], voter,
                 is_answered ? &response->entries(index) : nullptr);
  }
  // One flush per round keeps the requests large. Otherwise the next send takes the chunks.
  const bool has_ended = std::ranges::all_of(
      round->checks, [](const TakeCheck& check) { return check.chunks.empty(); });
  if (--round->pending_call_count == 0) rounds_.erase(round);
  if (has_ended) replicator_.flush_batches();
}

void FenceGate::apply_answer(TakeCheck& check, const Voter& voter,
                             const pb::ReadCaptureFencesResponse::Entry* answer) {
  --check.pending_count;
  if (check.chunks.empty()) return;
  bool has_quorum = false;
  if (answer != nullptr && answer->is_counted()) {
    merge_capture_fences(answer->fences(), check.fences);
    has_quorum = std::ranges::any_of(check.voters, [&](const Voter* other) {
      return !is_process_replaced(voter.node_id, voter.process_numbers, other->process_numbers) &&
             !is_process_replaced(other->node_id, other->process_numbers, voter.process_numbers);
    });
    check.voters.push_back(&voter);
  }
  if (has_quorum) {
    for (ClaimedChunk& chunk : std::exchange(check.chunks, {}))
      split_chunk(std::move(chunk), check.fences);
  } else if (check.pending_count == 0) {
    Chunks& chunks = waiting_chunks_[check.take_id];
    std::ranges::move(chunks, std::back_inserter(check.chunks));
    chunks = std::exchange(check.chunks, {});
  }
}

void FenceGate::split_chunk(ClaimedChunk chunk, const CaptureFences& fences) {
  for (const pb::CaptureFence& fence : fences) {
    const auto is_fenced = [&](const FrameRun& run, Stamp /*stamp*/ = {}) {
      return run.member_id == fence.member_id() && run.claim.fence_number < fence.number();
    };
    if (std::ranges::none_of(chunk.runs, is_fenced)) continue;
    HeldFrames& held = held_frames_[{chunk.get_take_id(), fence.member_id()}];
    held.fence_number = std::max(held.fence_number, fence.number());
    held.chunks.push_back(chunk.select_frames(environment_.random() >> 1, is_fenced));
    chunk = chunk.select_frames(chunk.chunk.id(), std::not_fn(is_fenced));
  }
  pass_chunk(std::move(chunk));
}

Detached FenceGate::release_frames(TakeId take_id, MemberId member_id, HeldFrames& held) {
  CaptureAuthority::Query query{take_id, member_id, held.fence_number};
  for (const ClaimedChunk& chunk : held.chunks) {
    for (const FrameRun& run : chunk.runs) query.instance_ids.insert(run.claim.instance_id);
  }
  // Chunks that are held later can be under a higher fence, and wait for the next query.
  size_t chunk_count = held.chunks.size();
  const uint64_t query_id = held.query_id = ++last_query_id_;
  auto answer = authority_->resolve_fence(std::move(query));
  const std::optional<CaptureAuthority::Permits> permits = co_await answer;
  // Otherwise the room was dropped, and `held` with it.
  const auto entry = held_frames_.find({take_id, member_id});
  if (entry == held_frames_.end() || entry->second.query_id != query_id) co_return;
  held.query_id = 0;
  if (!permits) co_return;
  const auto is_permitted = [&](const FrameRun& run, Stamp stamp) {
    const auto permit = permits->find(run.claim.instance_id);
    if (permit == permits->end()) return false;
    const std::optional<int64_t> tick = permit->second.find_capture_tick(stamp);
    return tick && permit->second.allows_tick(*tick);
  };
  bool has_dropped_frame = false;
  for (; chunk_count > 0; --chunk_count, held.chunks.pop_front()) {
    const ClaimedChunk& chunk = held.chunks.front();
    ClaimedChunk permitted = chunk.select_frames(chunk.chunk.id(), is_permitted);
    has_dropped_frame |= permitted.count_frames() < chunk.count_frames();
    pass_chunk(std::move(permitted));
  }
  replicator_.flush_batches();
  if (has_dropped_frame) authority_->report_dropped_frames(take_id.room_id);
}

void FenceGate::pass_chunk(ClaimedChunk chunk) {
  if (chunk.runs.empty()) return;
  replicator_.add_chunk(std::move(chunk.chunk), chunk.list_receipts(), std::move(chunk.saved_flag),
                        environment_.scheduler.now() - chunk.creation_time);
}

void FenceGate::drop_room(RoomId room_id) {
  waiting_chunks_.erase(waiting_chunks_.lower_bound({room_id, 0}),
                        waiting_chunks_.upper_bound({room_id, UINT32_MAX}));
  std::erase_if(held_frames_,
                [&](const auto& entry) { return entry.first.first.room_id == room_id; });
  for (Round& round : rounds_) {
    for (TakeCheck& check : round.checks) {
      if (check.take_id.room_id == room_id) check.chunks.clear();
    }
  }
}

size_t FenceGate::count_bytes() const {
  size_t byte_count = 0;
  const auto add_chunks = [&](const auto& chunks) {
    for (const ClaimedChunk& chunk : chunks) byte_count += chunk.chunk.blob().size();
  };
  for (const auto& [take_id, chunks] : waiting_chunks_) add_chunks(chunks);
  for (const auto& [key, held] : held_frames_) add_chunks(held.chunks);
  for (const Round& round : rounds_) {
    for (const TakeCheck& check : round.checks) add_chunks(check.chunks);
  }
  return byte_count;
}

}  // namespace cuckoo::store
