#pragma once

#include "benchmarks/api/benchmark_cluster.h"
#include "client/session/control_channel.h"

namespace cuckoo::benchmarks {

/// A singer who captures nothing, and exchanges media packets only at the end of a take.
///
/// A primary sends 50 mixes a second to a member whom it has heard in the last 10 s, which one
/// machine cannot do for 150,000 members. Between settlements, mixers see the member as absent.
struct SilentMember {
  std::unique_ptr<session::ControlChannel> control_channel;
  uint64_t instance_id = 0;
  pb::Member member;
  std::string member_key;
  pb::Placement placement;
  uint32_t next_serial = 0;

  /// Joins, or resumes if it has joined before.
  Future<Result<pb::JoinGrant>> join_room();
};

struct StoppedTake {
  TakeId id;
  /// Of the stop event, which starts the take's last segment.
  uint32_t stop_sequence = 0;
};

/// Opens a media session with the primary, sends the member's declaration until it is saved, and
/// then reports the take as settled until that is acknowledged. Follows a change of primary as a
/// session does. Fails if the take is sealed first. `member` must outlive the call.
Future<Status> settle_take(ClusterClients& clients, SilentMember& member, StoppedTake take);

}  // namespace cuckoo::benchmarks
