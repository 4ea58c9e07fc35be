#include "client/api_client/control_channel.h"

#include <fmt/core.h>

#include "client/api_client/coordinator_pool.h"
#include "protocol/capture.h"
#include "protocol/packet_type.h"

namespace cuckoo::api_client {
namespace {

/// 200 kbit/s.
constexpr Duration kSlowUplinkTimePerByte = 40us;

Future<Result<pb::JoinGrant>> store_upload_token(Future<Result<pb::JoinGrant>> reply,
                                                 std::shared_ptr<std::string> upload_token) {
  Result<pb::JoinGrant> grant = co_await reply;
  if (grant) *upload_token = grant->upload_token();
  co_return std::move(grant);
}

class HttpControlChannel final : public session::ControlChannel {
 public:
  explicit HttpControlChannel(CoordinatorPool pool) : pool_(std::move(pool)) {}

  Future<Result<pb::JoinGrant>> join_room(pb::JoinRequest request) override {
    instance_id_ = request.instance_id();
    request.set_protocol_version(protocol::kProtocolVersion);
    request.set_protocol_revision(protocol::kProtocolRevision);
    http::Request join = make_post_request("/v1/member/join", request);
    // With it, a run that still has its seat resumes after its ticket has expired.
    if (request.is_resumption() && !upload_token_->empty())
      join.headers["upload-token"] = *upload_token_;
    return store_upload_token(
        pool_.call_api<pb::JoinGrant>(std::move(join), {.confirms_unauthenticated = true}),
        upload_token_);
  }

  Future<Result<pb::RoomEvent>> send_command(pb::Command command) override {
    http::Request request = make_post_request("/v1/member/commands", command);
    request.headers["instance-id"] = fmt::format("{:016x}", instance_id_);
    return pool_.call_api<pb::RoomEvent>(
        std::move(request),
        {.requires_certain_rejection = true, .is_credential_judged_by_primary = true});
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
  /// Of the last grant. A pending join can outlive this object.
  std::shared_ptr<std::string> upload_token_ = std::make_shared<std::string>();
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
