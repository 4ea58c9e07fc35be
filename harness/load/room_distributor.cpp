#include "harness/load/room_distributor.h"

#include "harness/load/room_driver.h"

namespace cuckoo::load {

RoomDistributor::RoomDistributor(RunContext& run, const HostLayout& layout,
                                 std::vector<RoomPlan> plans, ClientHost& control_host,
                                 ClientHost& request_host, RoomHandler handler)
    : run_(run),
      plans_(std::move(plans)),
      shard_count_(layout.host_count),
      control_host_(control_host),
      request_host_(request_host),
      handler_(std::move(handler)),
      api_(request_host.get_scheduler(), random_, request_host.get_http_client(),
           run.access.coordinator_addresses, run.access.api_key) {
  for (NodeRef mixer; mixer.index < layout.spec.mixers; ++mixer.index)
    mixer_hosts_[mixer.get_id()] = layout.get_host_index(mixer);
}

Future<Status> RoomDistributor::distribute_rooms() {
  run_.shards->set_room_handler([this](const CreatedRoom& room) {
    if (room.room_index < plans_.size() && received_indexes_.insert(room.room_index).second)
      handler_(plans_[room.room_index], room);
  });
  for (size_t index = run_.shards->get_own_index(); index < plans_.size(); index += shard_count_) {
    ++pending_count_;
    request_host_.post_callback([this, index] { create_room(plans_[index]); });
  }
  while (pending_count_ > 0) co_await control_host_.get_scheduler().sleep_for(100ms);
  auto barrier =
      run_.shards->wait_for_shards("rooms created", from_seconds(run_.workload.duration_s) + 60s);
  const Status status = co_await barrier;
  co_return status_ ? status : status_;
}

Detached RoomDistributor::create_room(const RoomPlan& plan) {
  history::RoomHistory history;
  std::string primary_id =
      co_await create_planned_room(run_, request_host_.get_scheduler(), api_, plan, history);
  const CreatedRoom room{static_cast<uint32_t>(plan.room_index), history.room_id,
                         history.admission};
  control_host_.post_callback([=, this] { hand_over_room(room, primary_id); });
}

Detached RoomDistributor::hand_over_room(CreatedRoom room, std::string primary_id) {
  const auto host = mixer_hosts_.find(primary_id);
  const size_t shard_index =
      host == mixer_hosts_.end() ? run_.shards->get_own_index() : host->second;
  const Status status = co_await run_.shards->send_room(shard_index, room);
  if (!status) status_ = status;
  --pending_count_;
}

}  // namespace cuckoo::load
