#include "app/config/node_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace cuckoo::config {
namespace {

std::vector<Setting> bind_common_settings(NodeConfig& config) {
  return {
      {"id", &config.id, "Unique and stable across restarts. Default: ROLE-HOSTNAME-PORT"},
      {"rack", &config.rack, "Failure domain. Default: the host name"},
      {"listen", &config.listen, "IP:PORT for connections from other nodes"},
      {"advertise", &config.advertise, "HOST:PORT that other nodes connect to. Default: listen"},
      {"cluster_secret_file", &config.cluster_secret_file,
       "Required. Secrets, one per line: the first is used and all are accepted"},
      {"metrics_listen", &config.metrics_listen,
       "IP:PORT for /metrics, /healthz and /readyz. Default: not served"},
      {"metrics_token_file", &config.metrics_token_file,
       "Bearer tokens for /metrics, one per line. Required off loopback"},
      {"log_format", &config.log_format, "json or text"},
  };
}

std::vector<Setting> bind_role_settings(NodeConfig& config) {
  if (config.role == Role::kMixer) {
    return {
        {"media_listen", &config.media_listen,
         "UDP IP:PORT, at most one per address family. Mix thread N uses PORT + N"},
        {"media_advertise", &config.media_advertise,
         "IP:PORT that clients send to, per address family. Default: media_listen"},
        {"xdp_interface", &config.xdp_interface,
         "Interface on which mix thread N uses AF_XDP, on queue N. Default: UDP sockets only"},
        {"tunnel_listen", &config.tunnel_listen,
         "TCP IP:PORT for clients without UDP, per address family. Default: media_listen"},
        {"tunnel_advertise", &config.tunnel_advertise,
         "IP:PORT that those clients connect to. Default: the advertised media IP, with the port "
         "of tunnel_listen if that is set"},
        {"browser_port", &config.browser_port,
         "UDP and TCP port for browsers, on each IP of media_listen. 0: browsers cannot connect"},
        {"websocket_url", &config.websocket_url,
         "ws[s]://HOST[:PORT][/PATH] by which browsers without UDP reach browser_port"},
        {"tls_cert_file", &config.tls_cert_file,
         "PEM certificate chain for websocket_url, reread every minute. Omit it behind a proxy"},
        {"tls_key_file", &config.tls_key_file, "PEM private key of tls_cert_file"},
        {"threads", &config.threads, "Mix threads. 0: one per core in the affinity mask"},
        {"engine", &config.engine, "Mix engine. Default: the fastest"},
        {"thread_seat_limit", &config.thread_seat_limit,
         "Seats per mix thread, failover reserve included. 0: measured at start-up"},
        {"failover_reserve", &config.failover_reserve,
         "The loss that free seats are kept for: rack (the default), two_mixers or one_mixer"},
        {"delay_rule", &config.delay_rule, "cost (the default) or fixed"},
        {"fixed_margin_ms", &config.fixed_margin_ms, "Margin of the fixed rule. 0: its default"},
        {"late_frame_cost_ms", &config.late_frame_cost_ms,
         "Delay that the cost rule equates with 1% late frames. 0: set by the room's preset"},
        {"drain_timeout_s", &config.drain_timeout_s,
         "How long SIGTERM waits for rooms to move to other mixers"},
        {"extra_silence_timeout_s", &config.extra_silence_timeout_s,
         "Added to the 60 s that a silent member keeps the seat and the 30 s that an abandoned "
         "song plays on"},
    };
  }
  if (config.role == Role::kStore) {
    return {
        {"data_dir", &config.data_dir, "Required. Directory of this store's data"},
        {"retention_days", &config.retention_days,
         "Finished takes older than this are deleted. 0: never"},
        {"absent_timeout_s", &config.absent_timeout_s,
         "Silence after which a store's data is copied to other stores"},
        {"lost_timeout_s", &config.lost_timeout_s,
         "Silence after which a store is no longer waited for"},
        {"repair_mb_per_s", &config.repair_mb_per_s, "Limit on copying from other stores"},
        {"scrub_mb_per_s", &config.scrub_mb_per_s,
         "Rate of verifying checksums while nothing is saved"},
        {"scrub_interval_s", &config.scrub_interval_s, "Time between passes that verify checksums"},
    };
  }
  std::vector<Setting> settings{
      {"api_listen", &config.api_listen, "IP:PORT of the HTTP API"},
      {"api_key_file", &config.api_key_file, "Required. API keys, one per line"},
      {"tls_cert_file", &config.tls_cert_file, "PEM certificate chain. Required off loopback"},
      {"tls_key_file", &config.tls_key_file, "PEM private key of tls_cert_file"},
      {"behind_tls_proxy", &config.behind_tls_proxy,
       "Serve plain HTTP off loopback, because a proxy terminates TLS"},
      {"max_overrun_s", &config.max_overrun_s,
       "In a song without a length, frames sung this long after the stop are refused. At least "
       "900"},
      {"allowed_origins", &config.allowed_origins,
       "Origins whose pages may call the API, such as https://app.example.com, or *"},
      {"webhook_dir", &config.webhook_dir,
       "Directory with one NAME.toml per webhook endpoint, the same on all coordinators"},
      {"public_url", &config.public_url,
       "Where listeners reach the API, such as https://stage.example.com. For link previews"},
      {"cdn_max_age_s", &config.cdn_max_age_s,
       "How long a CDN may cache a link's revisions, and so delay an erasure. 0: not at all"},
      {"former_link_secret_file", &config.former_link_secret_file,
       "Former cluster secrets, one per line, whose links still work"},
      {"archive", &config.archive,
       "Copy finished takes to the object store, and move them there if it is durable"},
      {"archive_keep_s", &config.archive_keep_s,
       "How long a complete take stays on the stores before it moves"},
      {"objects_dir_is_durable", &config.objects_dir_is_durable,
       "objects_dir is replicated, and may hold the only copy of a take"},
  };
  std::ranges::move(bind_object_store_settings(config), std::back_inserter(settings));
  return settings;
}

}  // namespace

std::string get_role_name(Role role) {
  return std::array{"mixer", "store", "coordinator"}.at(static_cast<size_t>(role));
}

NodeConfig::NodeConfig(Role role)
    : role(role), listen(fmt::format("127.0.0.1:{}", 7410 + 10 * static_cast<int>(role))) {}

std::vector<Setting> bind_etcd_settings(NodeConfig& config) {
  return {
      {"etcd_endpoints", &config.etcd_endpoints, "Client URLs of the etcd members"},
      {"etcd_ca_file", &config.etcd_ca_file, "PEM authority that signed etcd's certificates"},
      {"etcd_cert_file", &config.etcd_cert_file, "PEM client certificate. Required off loopback"},
      {"etcd_key_file", &config.etcd_key_file, "PEM private key of etcd_cert_file"},
  };
}

std::vector<Setting> bind_object_store_settings(NodeConfig& config) {
  return {
      {"objects_dir", &config.objects_dir,
       "Directory that all coordinators share as their object store"},
      {"s3_url", &config.s3_url, "https://HOST[:PORT]/BUCKET[/PREFIX] of an S3 object store"},
      {"s3_region", &config.s3_region, "The bucket's region"},
      {"s3_credentials_file", &config.s3_credentials_file,
       "One line: ACCESS_KEY_ID:SECRET_ACCESS_KEY. Required with s3_url"},
      {"s3_ca_file", &config.s3_ca_file, "PEM authorities for s3_url. Default: the system's"},
  };
}

std::vector<Setting> bind_node_settings(NodeConfig& config) {
  std::vector<Setting> settings;
  for (const auto bind : {bind_common_settings, bind_etcd_settings, bind_role_settings}) {
    std::ranges::move(bind(config), std::back_inserter(settings));
  }
  return settings;
}

std::vector<Setting> bind_all_settings(NodeConfig& config) {
  std::vector<Setting> settings = bind_node_settings(config);
  const Role own_role = config.role;
  for (const Role role : {Role::kMixer, Role::kStore, Role::kCoordinator}) {
    config.role = role;
    if (role != own_role)
      std::ranges::move(bind_role_settings(config), std::back_inserter(settings));
  }
  config.role = own_role;
  return settings;
}

Error make_setting_error(std::string_view key, std::string_view message) {
  return {ErrorCode::kInvalidArgument,
          fmt::format("{} ({}): {}", key, get_flag_name(key), message)};
}

std::string get_flag_name(std::string_view key) {
  std::string name = "--" + std::string(key);
  std::ranges::replace(name, '_', '-');
  return name;
}

}  // namespace cuckoo::config
