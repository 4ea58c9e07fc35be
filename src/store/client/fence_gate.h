#pragma once

#include <google/protobuf/arena.h>

#include <boost/container/static_vector.hpp>
#include <deque>
#include <list>
#include <map>

#include "store/client/chunk_replicator.h"
#include "store/client/claimed_chunk.h"
#include "store/client/take_state.h"

namespace cuckoo::store {

/// Passes a chunk to the replicator only after a read of its take's capture fences that began once
/// the chunk was closed. So no store gets a frame that reached this mixer after the commit of a
/// mute that it lacked. See docs/commands.md and models/save_fence.pml.
///
/// A member's frames whose claim is below that member's fence are held until the CaptureAuthority
/// has the fence's number, and are then filtered by its permit. The others go on at once.
class FenceGate {
 public:
  /// `authority` may be null.
  FenceGate(WriterEnvironment environment, ChunkReplicator& replicator, CaptureAuthority* authority)
      : environment_(environment), replicator_(replicator), authority_(authority) {}

  void add_chunk(ClaimedChunk chunk);
  /// Reads the fences for the chunks that wait, and decides on held frames. Call it at every send.
  void check_chunks();
  void drop_room(RoomId room_id);
  [[nodiscard]] size_t count_bytes() const;

 private:
  using Chunks = boost::container::small_vector<ClaimedChunk, 1>;

  /// The process that gave an answer.
  struct Voter {
    std::string node_id;
    ProcessNumbers process_numbers;
  };

  /// The chunks of one take in one read.
  struct TakeCheck {
    TakeId take_id;
    /// Empty once the check has ended.
    Chunks chunks;
    CaptureFences fences;
    size_t pending_count = 0;
    /// No two of them form a quorum.
    boost::container::static_vector<const Voter*, kReplicaCount> voters;
  };

  struct Round {
    std::vector<TakeCheck> checks;
    std::list<Voter> voters;
    size_t pending_call_count = 0;
  };

  /// What one store is asked in a round.
  struct StoreQuery {
    std::string node_id;
    /// Holds the request and the response, which have a message for each take.
    std::unique_ptr<google::protobuf::Arena> arena;
    pb::ReadCaptureFencesRequest* request = nullptr;
    /// Into Round::checks, for each entry of the request.
    std::vector<size_t> check_indexes;
  };

  struct HeldFrames {
    uint32_t fence_number = 0;
    std::deque<ClaimedChunk> chunks;
    /// Of the query that the authority has not answered, or 0.
    uint64_t query_id = 0;
  };

  void start_round();
  Detached read_fences(std::list<Round>::iterator round, std::string address, StoreQuery query);
  /// `answer` is null if the call has failed.
  void apply_answer(TakeCheck& check, const Voter& voter,
                    const pb::ReadCaptureFencesResponse::Entry* answer);
  void split_chunk(ClaimedChunk chunk, const CaptureFences& fences);
  Detached release_frames(TakeId take_id, MemberId member_id, HeldFrames& held);
  void pass_chunk(ClaimedChunk chunk);

  WriterEnvironment environment_;
  ChunkReplicator& replicator_;
  CaptureAuthority* const authority_;
  uint64_t last_query_id_ = 0;
  std::map<TakeId, Chunks> waiting_chunks_;
  std::list<Round> rounds_;
  std::map<std::pair<TakeId, MemberId>, HeldFrames> held_frames_;
};

}  // namespace cuckoo::store
