#include "app/local_cluster/etcd_rejoin.h"

#include <fmt/format.h>

#include "app/config/etcd_connection.h"
#include "base/log.h"
#include "platform/etcd/membership.h"
#include "platform/files.h"
#include "platform/http_client.h"
#include "platform/tcp.h"

namespace cuckoo::local_cluster {
namespace {

/// Exists while the data directory holds a learner, which nothing but a rejoin would promote.
constexpr const char* kRejoinMarkerFile = "rejoining";

bool has_rejoin_marker(const std::filesystem::path& data_directory) {
  std::error_code error;
  return std::filesystem::exists(data_directory / kRejoinMarkerFile, error);
}

Status prepare_learner_directory(const std::filesystem::path& data_directory) {
  std::error_code error;
  std::filesystem::remove_all(data_directory / "member", error);
  if (error) {
    return Error{ErrorCode::kInternal, fmt::format("cannot delete {}/member: {}",
                                                   data_directory.string(), error.message())};
  }
  if (Status status = platform::create_directories(data_directory); !status) return status;
  return platform::write_private_file(data_directory / kRejoinMarkerFile, "");
}

Status remove_rejoin_marker(const std::filesystem::path& data_directory) {
  const std::filesystem::path marker = data_directory / kRejoinMarkerFile;
  std::error_code error;
  std::filesystem::remove(marker, error);
  if (!error) return platform::sync_path(data_directory);
  return Error{ErrorCode::kInternal,
               fmt::format("cannot delete {}: {}", marker.string(), error.message())};
}

/// A new member takes its cluster id from the first peer that answers. With that of a lost etcd,
/// it would never catch up.
Status check_peers_share_cluster(platform::EventLoop& loop, etcd::Client& client,
                                 const platform::TlsContext& tls) {
  const auto peer_urls = loop.run_until_ready(etcd::list_peer_urls(client));
  if (!peer_urls) return {};  // The replacement waits for etcd.
  const auto http_client =
      platform::create_http_client(loop, platform::create_tcp_connector(loop), tls);
  std::map<std::string, std::vector<std::string>> urls_by_cluster_id;
  for (const std::string& url : *peer_urls) {
    const Result<http::Response> response =
        loop.run_until_ready(http_client->send_request(url, {.target = "/members"}, 1s));
    if (response && response->headers.contains("x-etcd-cluster-id"))
      urls_by_cluster_id[response->headers.at("x-etcd-cluster-id")].push_back(url);
  }
  if (urls_by_cluster_id.size() <= 1) return {};
  const auto minority = std::ranges::min_element(
      urls_by_cluster_id, {}, [](const auto& entry) { return entry.second.size(); });
  return Error{ErrorCode::kConflict,
               fmt::format("the member at {} runs on the data of another etcd cluster, as from "
                           "before a loss of etcd; stop it, and rejoin it afterwards",
                           fmt::join(minority->second, ", "))};
}

}  // namespace

bool has_etcd_data(const std::filesystem::path& data_directory) {
  std::error_code error;
  return std::filesystem::exists(data_directory / "member/wal", error) &&
         !has_rejoin_marker(data_directory);
}

Result<std::unique_ptr<platform::ChildProcess>> rejoin_etcd_member(
    const config::NodeConfig& client_config, RejoinOptions options) {
  const std::filesystem::path member_directory = options.data_directory / "member";
  std::error_code error;
  if ((std::filesystem::exists(member_directory, error) || error) &&
      !has_rejoin_marker(options.data_directory)) {
    return Error{ErrorCode::kInvalidArgument,
                 member_directory.string() + " may hold etcd data; move it away if it is damaged"};
  }
  platform::EventLoop loop;
  const auto tls = config::create_etcd_tls_context(client_config);
  if (!tls) return tls.error();
  etcd::Client client(loop, platform::create_tcp_connector(loop), *tls,
                      client_config.etcd_endpoints);
  if (Status status = check_peers_share_cluster(loop, client, *tls); !status) return status.error();
  const Time deadline = loop.now() + options.timeout;
  log_info("replacing etcd member {} with a learner", options.name);
  const Result<etcd::Learner> learner = loop.run_until_ready(
      etcd::replace_with_learner(loop, client, options.name, options.peer_url, deadline));
  if (!learner) return learner.error();
  // The data of an interrupted rejoin is deleted only now that its member has been removed.
  if (const Status status = prepare_learner_directory(options.data_directory); !status)
    return status.error();

  std::vector<std::string>& command = options.etcd.command;
  command.insert(
      command.end(),
      {"--name=" + options.name, "--data-dir=" + options.data_directory.string(),
       "--initial-advertise-peer-urls=" + options.peer_url,
       "--initial-cluster=" + learner->initial_cluster, "--initial-cluster-state=existing"});
  auto process = platform::ChildProcess::start(options.etcd);
  if (!process) return process;
  log_info("waiting for {} to catch up", options.name);
  while (true) {
    const Status status = loop.run_until_ready(etcd::promote_learner(client, *learner));
    if (status) break;
    if ((*process)->wait_for_exit(100ms) || loop.now() > deadline) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("{} was not promoted: {}; read etcd's log, then try again",
                               options.name, status.error().message)};
    }
  }
  if (const Status status = remove_rejoin_marker(options.data_directory); !status)
    return status.error();
  return process;
}

}  // namespace cuckoo::local_cluster
