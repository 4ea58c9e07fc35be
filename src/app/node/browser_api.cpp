#include "app/node/browser_api.h"

#include "app/node/room_page.h"
#include "coordinator/http/cors.h"
#include "coordinator/http/path_normalizer.h"
#include "platform/browser/rotating_certificate.h"
#include "platform/server/child_process.h"
#include "protocol/api/api.pb.h"
#include "protocol/api/responses.h"

namespace cuckoo::node {
namespace {

/// The hashes are public, so the request needs no credential.
class CertificateHandler {
 public:
  CertificateHandler(const ServiceContext& context, http::Handler next_handler)
      : scheduler_(context.platform.get_loop()),
        secrets_(context.cluster_secrets),
        next_handler_(std::move(next_handler)) {}

  Future<http::Response> operator()(http::Request request) {
    const auto path = std::string_view(request.target).substr(0, request.target.find('?'));
    if (request.method != "GET" || path != "/v1/webtransport-certificates")
      return next_handler_(std::move(request));
    const int64_t period = platform::get_certificate_period(scheduler_.get_wall_time());
    if (std::exchange(period_, period) != period) {
      api::CertificateHashes body;
      for (const protocol::Key& hash : platform::list_certificate_hashes(secrets_, period))
        body.add_sha256(hash.data(), hash.size());
      response_ = api::make_json_response(body);
      response_.headers["cache-control"] = "no-store";
    }
    return make_ready_future(response_);
  }

 private:
  const Scheduler& scheduler_;
  std::vector<protocol::Key> secrets_;
  http::Handler next_handler_;
  std::optional<int64_t> period_;
  http::Response response_;
};

}  // namespace

Result<http::Handler> add_browser_api(const ServiceContext& context, http::Handler handler) {
  for (const std::string& origin : context.config.allowed_origins) {
    if (const Status status = coordinator::check_allowed_origin(origin); !status)
      return config::make_setting_error("allowed_origins", status.error().message);
  }
  // So it is in an installation, and in a build directory after scripts/build-browser.
  const std::filesystem::path client_directory =
      platform::get_program_path().parent_path().parent_path() / "share/cuckoo/browser";
  handler = add_room_page(client_directory, std::move(handler));
  return coordinator::add_cors(
      context.config.allowed_origins,
      coordinator::add_path_normalization(CertificateHandler(context, std::move(handler))));
}

}  // namespace cuckoo::node
