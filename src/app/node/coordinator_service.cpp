#include "app/config/addresses.h"
#include "app/config/object_store.h"
#include "app/config/secret_file.h"
#include "app/node/browser_api.h"
#include "app/node/render_threads.h"
#include "app/node/service.h"
#include "app/node/webhook_endpoints.h"
#include "coordinator/coordinator.h"
#include "platform/server/http_server.h"
#include "platform/server/scheduling.h"

namespace cuckoo::node {
namespace {

Result<platform::HttpServerOptions> choose_api_options(const config::NodeConfig& config) {
  const Result<SocketAddress> address =
      config::parse_address_setting("api_listen", config.api_listen);
  if (!address) return address.error();
  if (config.tls_cert_file.empty() && config.tls_key_file.empty()) {
    if (config::is_loopback(*address) || config.behind_tls_proxy) return {{.address = *address}};
    return config::make_setting_error(
        "tls_cert_file",
        "is required because api_listen is not on loopback, and API keys and media keys would "
        "cross the network in clear text; if a proxy terminates TLS, set behind_tls_proxy");
  }
  const Status status = config::check_file_is_private("tls_key_file", config.tls_key_file);
  if (!status) return status.error();
  const Result<platform::TlsContext> tls = platform::create_server_tls_context(
      {.certificate_file = config.tls_cert_file, .key_file = config.tls_key_file});
  if (!tls) return Error{tls.error().code, "tls_cert_file or tls_key_file: " + tls.error().message};
  return {{.address = *address, .tls = *tls}};
}

class CoordinatorService final : public Service {
 public:
  Status start(const ServiceContext& context) {
    const auto api_keys = config::load_secrets("api_key_file", context.config.api_key_file);
    if (!api_keys) return api_keys.error();
    const auto server_options = choose_api_options(context.config);
    if (!server_options) return server_options.error();
    const Result<http::Handler> handler = add_browser_api(context, [this](http::Request request) {
      return coordinator_->handle_request(std::move(request));
    });
    if (!handler) return handler.error();

    platform::EventLoop& loop = context.platform.get_loop();
    coordinator::CoordinatorOptions options;
    options.cluster_secret = context.cluster_secrets.front();
    options.accepted_secrets = {context.cluster_secrets.begin() + 1, context.cluster_secrets.end()};
    if (const auto& path = context.config.former_link_secret_file; !path.empty()) {
      const auto secrets = load_secret_keys("former_link_secret_file", path);
      if (!secrets) return secrets.error();
      options.former_link_secrets = *secrets;
    }
    options.api_keys = *api_keys;
    options.max_overrun = context.config.max_overrun_s * 1s;
    // A mixer saves a connected singer's frames for that long after the stop.
    if (options.max_overrun < 15min)
      return config::make_setting_error("max_overrun_s", "must be at least 900");
    auto webhooks = load_webhook_endpoints(loop, context.config.webhook_dir);
    if (!webhooks) return webhooks.error();
    options.webhooks = std::move(*webhooks);
    options.public_url = context.config.public_url;
    if (const auto url = http::parse_base_url(options.public_url);
        !url && !options.public_url.empty())
      return config::make_setting_error("public_url", url.error().message);
    options.cdn_max_age = context.config.cdn_max_age_s * 1s;
    auto object_store = config::open_object_store(loop, context.config);
    if (!object_store) return object_store.error();
    object_store_ = std::move(*object_store);
    options.object_store = object_store_.get();
    if (context.config.archive) {
      if (!object_store_)
        return config::make_setting_error("archive", "needs s3_url or objects_dir");
      options.archive = {
          .is_durable = !context.config.s3_url.empty() || context.config.objects_dir_is_durable,
          .keep_duration = context.config.archive_keep_s * 1s,
          .location = context.config.s3_url + context.config.objects_dir.string()};
    }
    // One more for the first bytes of a response, and one for temporary files.
    const size_t worker_count = std::clamp<size_t>(platform::get_allowed_cores().size(), 2, 8) + 2;
    options.render_workers = render_threads_.emplace(loop, worker_count).get_workers();
    coordinator_ =
        coordinator::create_coordinator(context.environment, context.directory, std::move(options));
    auto server = platform::start_http_server(loop, *server_options, *handler);
    if (!server) return server.error();
    server_ = std::move(*server);
    return {};
  }

  [[nodiscard]] bool is_ready() const override { return coordinator_->is_ready(); }
  Future<> drain() override { return coordinator_->drain(); }
  void collect_metrics(Metrics& metrics) const override { coordinator_->collect_metrics(metrics); }

 private:
  std::optional<RenderThreads> render_threads_;
  std::unique_ptr<objects::ObjectStore> object_store_;
  std::unique_ptr<coordinator::Coordinator> coordinator_;
  std::unique_ptr<platform::Listener> server_;
};

}  // namespace

Result<std::unique_ptr<Service>> create_coordinator_service(const ServiceContext& context) {
  return start_service<CoordinatorService>(context);
}

}  // namespace cuckoo::node
