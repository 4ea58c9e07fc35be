#pragma once

#include "app/config/settings.h"

namespace cuckoo::config {

enum class Role { kMixer, kStore, kCoordinator };

std::string get_role_name(Role role);

/// The settings of one node, as given. bind_node_settings() describes each.
struct NodeConfig {
  /// Sets the role's default addresses.
  explicit NodeConfig(Role role);

  Role role;
  std::string id;
  std::string rack;
  std::string listen;
  std::string advertise;
  std::filesystem::path cluster_secret_file;
  std::vector<std::string> etcd_endpoints{"http://127.0.0.1:2379"};
  std::filesystem::path etcd_ca_file;
  std::filesystem::path etcd_cert_file;
  std::filesystem::path etcd_key_file;
  std::string metrics_listen;
  std::filesystem::path metrics_token_file;
  std::string log_format = "json";

  std::vector<std::string> media_listen{"127.0.0.1:7500"};
  std::vector<std::string> media_advertise;
  std::vector<std::string> tunnel_listen;
  std::vector<std::string> tunnel_advertise;
  uint32_t browser_port = 0;
  std::string websocket_url;
  std::string xdp_interface;
  uint32_t threads = 0;
  std::string engine;
  uint32_t thread_seat_limit = 0;
  std::string failover_reserve;
  std::string delay_rule;
  uint32_t fixed_margin_ms = 0;
  uint32_t late_frame_cost_ms = 0;
  uint32_t drain_timeout_s = 60;
  uint32_t extra_silence_timeout_s = 0;

  std::filesystem::path data_dir;
  uint32_t retention_days = 0;
  uint32_t absent_timeout_s = 0;
  uint32_t lost_timeout_s = 0;
  uint32_t repair_mb_per_s = 0;
  uint32_t scrub_mb_per_s = 0;
  uint32_t scrub_interval_s = 0;

  std::string api_listen = "127.0.0.1:7400";
  std::filesystem::path api_key_file;
  std::filesystem::path tls_cert_file;
  std::filesystem::path tls_key_file;
  bool behind_tls_proxy = false;
  uint32_t max_overrun_s = 3600;
  std::vector<std::string> allowed_origins;
  std::filesystem::path webhook_dir;
  std::string public_url;
  uint32_t cdn_max_age_s = 0;
  std::filesystem::path former_link_secret_file;
  std::filesystem::path objects_dir;
  bool objects_dir_is_durable = false;
  std::string s3_url;
  std::string s3_region = "us-east-1";
  std::filesystem::path s3_credentials_file;
  std::filesystem::path s3_ca_file;
  bool archive = false;
  uint32_t archive_keep_s = 86400;
};

/// Returns the settings that config.role has. Each is both a TOML key and a flag.
std::vector<Setting> bind_node_settings(NodeConfig& config);
/// The settings of every role.
std::vector<Setting> bind_all_settings(NodeConfig& config);

/// Returns the subset that says how to reach etcd.
std::vector<Setting> bind_etcd_settings(NodeConfig& config);
/// Returns the subset of a coordinator's that says how to reach the object store.
std::vector<Setting> bind_object_store_settings(NodeConfig& config);

/// Returns a kInvalidArgument error that names the setting `key` and its flag.
Error make_setting_error(std::string_view key, std::string_view message);

/// Returns "--data-dir" for "data_dir".
std::string get_flag_name(std::string_view key);

}  // namespace cuckoo::config
