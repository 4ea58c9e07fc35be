#include "client/api_client/control_channel.h"

#include "client/api_client/coordinator_pool.h"

namespace cuckoo::api_client {
namespace {

class HttpControlChannel final : public session::ControlChannel {
 public:
  explicit HttpControlChannel(CoordinatorPool pool) : pool_(std::move(pool)) {}

  Future<Result<pb::JoinGrant>> join_room(pb::JoinRequest request) override {
    return pool_.call_api<pb::JoinGrant>(make_post_request("/v1/member/join", request));
  }

  Future<Result<pb::RoomEvent>> send_command(pb::Command command) override {
    return pool_.call_api<pb::RoomEvent>(make_post_request("/v1/member/commands", command),
                                         {.requires_certain_rejection = true});
  }

 private:
  CoordinatorPool pool_;
};

}  // namespace

std::unique_ptr<session::ControlChannel> create_control_channel(Scheduler& scheduler,
                                                                http::Client& http_client,
                                                                std::vector<std::string> origins,
                                                                const std::string& ticket) {
  return std::make_unique<HttpControlChannel>(CoordinatorPool(
      scheduler, http_client, std::move(origins), ticket, std::hash<std::string>()(ticket)));
}

}  // namespace cuckoo::api_client
