#pragma once

#include "coordinator/http/api_router.h"
#include "coordinator/index/room_index.h"
#include "coordinator/placement/mixer_monitor.h"
#include "coordinator/status/node_roster.h"
#include "coordinator/status/takeover_counter.h"
#include "protocol/api/api.pb.h"
#include "store/client/store_client.h"

namespace cuckoo::coordinator {

/// The routes for the cluster's status and its nodes.
class ClusterApi {
 public:
  ClusterApi(Environment environment, const cluster::NodeDirectory& directory,
             MixerMonitor& monitor, const RoomIndex& index, store::StoreClient& store,
             NodeRoster& roster, std::function<bool()> is_overloaded)
      : environment_(environment),
        directory_(directory),
        monitor_(monitor),
        index_(index),
        store_(store),
        roster_(roster),
        is_overloaded_(std::move(is_overloaded)),
        takeovers_(environment, monitor, index) {}

  void add_routes(ApiRouter& router);

 private:
  /// Every read of the stores' states goes through this, so no status is older than a drain's or
  /// a retirement's answer.
  Future<Status> refresh_store_statuses();
  ApiReply get_status();
  ApiReply report_status(Future<> refreshed, Time min_store_status_time);
  [[nodiscard]] std::map<std::string, pb::NodeRecord> list_nodes() const;
  api::Node describe_node(const pb::NodeRecord& record, bool is_silent);
  ApiReply retire_node(ApiRequest request);
  ApiReply drain_node(const ApiRequest& request);
  ApiReply drain_mixer(pb::NodeRecord record);
  ApiReply drain_store(pb::NodeRecord record);

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  MixerMonitor& monitor_;
  const RoomIndex& index_;
  store::StoreClient& store_;
  NodeRoster& roster_;
  std::function<bool()> is_overloaded_;
  TakeoverCounter takeovers_;
  /// The last answer, which is shown while a silent store delays the next.
  std::vector<pb::StoreStatus> store_statuses_;
  /// When that answer was requested.
  Time store_status_time_ = Time::min();
};

}  // namespace cuckoo::coordinator
