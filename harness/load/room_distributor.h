#pragma once

#include <set>

#include "client/api_client/api_client.h"
#include "harness/load/host_layout.h"
#include "harness/load/room_plan.h"
#include "harness/load/run_context.h"
#include "harness/load/shard_group.h"
#include "harness/load/testbed.h"

namespace cuckoo::load {

/// Creates one shard's share of the rooms, and hands each to the shard on the host of its primary,
/// so that its media stays off the network. Use it on `control_host`, and keep it for as long as
/// the hosts run.
class RoomDistributor {
 public:
  /// Called once for each room that this shard is to drive, or that it was refused.
  using RoomHandler = std::function<void(const RoomPlan&, const CreatedRoom&)>;

  /// `plans` has the rooms of all shards. The requests are sent and timed on `request_host`.
  RoomDistributor(RunContext& run, const HostLayout& layout, std::vector<RoomPlan> plans,
                  ClientHost& control_host, ClientHost& request_host, RoomHandler handler);

  /// Resolves once the rooms of all shards have been handed over.
  Future<Status> distribute_rooms();

 private:
  /// Runs on `request_host_`.
  Detached create_room(const RoomPlan& plan);
  Detached hand_over_room(CreatedRoom room, std::string primary_id);

  RunContext& run_;
  std::vector<RoomPlan> plans_;
  size_t shard_count_;
  ClientHost& control_host_;
  ClientHost& request_host_;
  RoomHandler handler_;
  std::map<std::string, size_t> mixer_hosts_;
  SecureRandom random_;
  api_client::ApiClient api_;
  std::set<uint32_t> received_indexes_;
  size_t pending_count_ = 0;
  Status status_;
};

}  // namespace cuckoo::load
