#include "app/local_cluster/etcd_rejoin.h"

#include <fmt/format.h>

#include "app/config/etcd_connection.h"
#include "base/log.h"
#include "platform/etcd/membership.h"
#include "platform/tcp.h"

namespace cuckoo::local_cluster {

bool has_etcd_data(const std::filesystem::path& data_directory) {
  std::error_code error;
  return std::filesystem::exists(data_directory / "member/wal", error);
}

Result<std::unique_ptr<platform::ChildProcess>> rejoin_etcd_member(
    const config::NodeConfig& client_config, RejoinOptions options) {
  const std::filesystem::path member_directory = options.data_directory / "member";
  std::error_code error;
  if (std::filesystem::exists(member_directory, error) || error) {
    return Error{ErrorCode::kInvalidArgument,
                 member_directory.string() + " may hold etcd data; move it away if it is damaged"};
  }
  platform::EventLoop loop;
  const auto tls = config::create_etcd_tls_context(client_config);
  if (!tls) return tls.error();
  etcd::Client client(loop, platform::create_tcp_connector(loop), *tls,
                      client_config.etcd_endpoints);
  const Time deadline = loop.now() + options.timeout;
  log_info("replacing etcd member {} with a learner", options.name);
  const Result<etcd::Learner> learner = loop.run_until_ready(
      etcd::replace_with_learner(loop, client, options.name, options.peer_url, deadline));
  if (!learner) return learner.error();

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
    if (status) return process;
    if ((*process)->wait_for_exit(100ms) || loop.now() > deadline) {
      return Error{
          ErrorCode::kUnavailable,
          fmt::format("{} was not promoted: {}; read etcd's log, then delete {} and try again",
                      options.name, status.error().message, member_directory.string())};
    }
  }
}

}  // namespace cuckoo::local_cluster
