#include "mixer/link_exchange.h"

namespace cuckoo::mixer {
namespace {

constexpr Duration kLinkExchangeInterval = kMaintenanceInterval;
constexpr Duration kLinkExchangeTimeout = 1s;

void send_link_shares(MixerContext& context, const RoomTable& rooms) {
  google::protobuf::Arena arena;
  std::map<std::string_view, pb::LinkSharesRequest*> requests;
  for (const RoomId room_id : std::exchange(context.unshared_link_room_ids, {})) {
    RoomController* room = rooms.find_room(room_id);
    if (room == nullptr) continue;
    const std::vector<pb::LinkShare>& shares = room->get_take_links().export_shares();
    if (shares.empty()) continue;
    for (const pb::MixerEndpoint& mixer : room->get_state().placement().mixers()) {
      const pb::NodeRecord* node = context.directory.find_node(mixer.node_id());
      if (node == nullptr || node->id() == context.directory.get_self().id()) continue;
      pb::LinkSharesRequest*& request = requests[node->rpc_address()];
      if (request == nullptr)
        request = google::protobuf::Arena::CreateMessage<pb::LinkSharesRequest>(&arena);
      pb::LinkSharesRequest::Room& entry = *request->add_rooms();
      entry.set_room_id(room_id);
      entry.mutable_shares()->Add(shares.begin(), shares.end());
    }
  }
  for (const auto& [address, request] : requests) {
    context.environment.transport.call<pb::Empty>(std::string(address), *request,
                                                  kLinkExchangeTimeout);
  }
}

}  // namespace

Detached exchange_link_shares(MixerContext& context, const RoomTable& rooms) {
  context.environment.transport.set_handler<pb::LinkSharesRequest>(
      [&rooms](const pb::LinkSharesRequest& request) {
        for (const pb::LinkSharesRequest::Room& entry : request.rooms()) {
          if (RoomController* room = rooms.find_room(entry.room_id()))
            room->get_take_links().merge_shares(entry.shares());
        }
        return make_ready_future(Result(pb::Empty()));
      });
  for (;;) {
    co_await context.environment.scheduler.sleep_for(kLinkExchangeInterval);
    send_link_shares(context, rooms);
  }
}

}  // namespace cuckoo::mixer
