#include "client/api_client/control_channel.h"

#include <fmt/core.h>

#include "client/api_client/coordinator_pool.h"
#include "protocol/capture.h"
#include "protocol/packet_type.h"

namespace cuckoo::api_client {
namespace {

/// 200 kbit/s.
constexpr Duration kSlowUplinkTimePerByte = 40us;

class HttpControlChannel final : public session::ControlChannel {
 public:
  explicit HttpControlChannel(CoordinatorPool pool) : pool_(std::move(pool)) {}

  Future<Result<pb::JoinGrant>> join_room(pb::JoinRequest request) override {
    instance_id_ = request.instance_id();
    request.set_protocol_version(protocol::kProtocolVersion);
    // A coordinator that is not upgraded yet rejects an unknown field, but ignores a header.
    const bool is_requested = request.is_requested_by_primary();
    request.clear_is_requested_by_primary();
    const bool requests_token_first = request.requests_token_first();
    request.clear_requests_token_first();
    http::Request http_request = make_post_request("/v1/member/join", request);
    if (is_requested) http_request.headers["requested-by-primary"] = "true";
    if (requests_token_first) http_request.headers["token-first"] = "true";
    return pool_.call_api<pb::JoinGrant>(std::move(http_request),
                                         {.confirms_unauthenticated = true});
  }

  Future<Result<pb::RoomEvent>> send_command(pb::Command command) override {
    http::Request request = make_post_request("/v1/member/commands", command);
    request.headers["instance-id"] = fmt::format("{:016x}", instance_id_);
    return pool_.call_api<pb::RoomEvent>(std::move(request), {.requires_certain_rejection = true});
  }

  Future<Result<pb::UploadResponse>> send_upload(std::string upload_token,
                                                 pb::UploadRequest request) override {
    http::Request upload{.method = "POST",
                         .target = std::string(protocol::kUploadPath),
                         .headers = {{"authorization", "Bearer " + upload_token},
                                     {"content-type", std::string(protocol::kUploadContentType)}},
                         .body = request.SerializeAsString()};
    // A second copy must not compete with the first for a slow uplink.
    const Duration hedge_delay = 2s + std::ssize(upload.body) * kSlowUplinkTimePerByte;
    return pool_.call_api<pb::UploadResponse>(
        std::move(upload),
        {.hedge_delay = hedge_delay, .timeout = 3 * hedge_delay, .retries_conflict = true});
  }

  [[nodiscard]] bool is_offline() const override { return pool_.is_offline(); }
  [[nodiscard]] std::optional<int64_t> get_server_unix_ms() const override {
    return pool_.get_server_unix_ms();
  }

 private:
  CoordinatorPool pool_;
  /// Of the last join request.
  uint64_t instance_id_ = 0;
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
