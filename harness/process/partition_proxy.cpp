#include "harness/process/partition_proxy.h"

#include <fmt/format.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

#include "base/check.h"
#include "harness/process/partitioned_connector.h"
#include "platform/files.h"
#include "platform/native_address.h"

namespace cuckoo::process {
namespace {

Detached copy_stream(platform::StreamPointer source, platform::StreamPointer destination) {
  for (Status status; status;) {
    const Result<std::string_view> bytes = co_await source->read_some();
    if (!bytes || bytes->empty()) break;
    status = co_await destination->write_all(std::string(*bytes));
  }
  source->close();
  destination->close();
}

/// Returns 0 if there is no such IPv4 connection. Reading /proc/net/tcp instead would block the
/// proxy for over 100 ms on a machine with 30,000 sockets, and etcd's connections would time out.
uint32_t find_socket_inode(const SocketAddress& source, const SocketAddress& destination) {
  const sockaddr_in local = platform::to_native_address(source).ipv4;
  const sockaddr_in remote = platform::to_native_address(destination).ipv4;
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof(request),
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = AF_INET,
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_sport = local.sin_port,
                    .idiag_dport = remote.sin_port,
                    .idiag_src = {local.sin_addr.s_addr},
                    .idiag_dst = {remote.sin_addr.s_addr},
                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const platform::FileDescriptor netlink(
      socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  CUCKOO_CHECK(send(netlink.get(), &request, sizeof(request), 0) > 0);
  CUCKOO_CHECK(recv(netlink.get(), &reply, sizeof(reply), 0) > 0);
  return reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY ? reply.body.idiag_inode : 0;
}

}  // namespace

Status PartitionProxy::add_route(const SocketAddress& address, const SocketAddress& destination,
                                 const CallerLookup& find_caller) {
  auto listener =
      listen_tcp(loop_, address, nullptr, [=, this](const platform::StreamPointer& stream) {
        forward_stream(stream, destination, find_caller(stream->get_remote_address(), address));
      });
  if (!listener) return listener.error();
  listeners_.push_back(std::move(*listener));
  return {};
}

void PartitionProxy::start() {
  thread_ = std::jthread([this] { loop_.run(); });
}

Detached PartitionProxy::forward_stream(platform::StreamPointer incoming, SocketAddress destination,
                                        const FaultSwitches* switches) {
  // An unknown caller is disconnected soon, and identified when it connects again.
  if (switches == nullptr) incoming->set_deadline(loop_.now() + 2s);
  const auto connector = switches != nullptr ? create_partitioned_connector(loop_, *switches)
                                             : create_tcp_connector(loop_);
  const Result<platform::StreamPointer> outgoing =
      co_await connector->connect(format_socket_address(destination), nullptr, loop_.now() + 60s);
  if (!outgoing) co_return;
  copy_stream(incoming, *outgoing);
  copy_stream(*outgoing, incoming);
}

bool owns_tcp_connection(pid_t pid, const SocketAddress& source, const SocketAddress& destination) {
  const std::filesystem::path socket_name =
      fmt::format("socket:[{}]", find_socket_inode(source, destination));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end;
       entry != end; entry.increment(error)) {
    if (read_symlink(*entry, error) == socket_name) return true;
  }
  return false;
}

}  // namespace cuckoo::process
