#include "harness/process/partition_proxy.h"

#include <fmt/format.h>

#include <fstream>
#include <iterator>
#include <set>

#include "harness/process/partitioned_connector.h"

namespace cuckoo::process {
namespace {

Detached copy_stream(runtime::StreamPointer source, runtime::StreamPointer destination) {
  for (Status status; status;) {
    const Result<std::string_view> bytes = co_await source->read_some();
    if (!bytes || bytes->empty()) break;
    status = co_await destination->write_all(std::string(*bytes));
  }
  source->close();
  destination->close();
}

}  // namespace

Status PartitionProxy::add_route(const SocketAddress& address, const SocketAddress& destination,
                                 const CallerLookup& find_caller) {
  auto listener =
      listen_tcp(loop_, address, nullptr, [=, this](const runtime::StreamPointer& stream) {
        forward_stream(stream, destination, find_caller(stream->get_remote_address()));
      });
  if (!listener) return listener.error();
  listeners_.push_back(std::move(*listener));
  return {};
}

void PartitionProxy::start() {
  thread_ = std::jthread([this] { loop_.run(); });
}

Detached PartitionProxy::forward_stream(runtime::StreamPointer incoming, SocketAddress destination,
                                        const FaultSwitches* switches) {
  // An unknown caller is disconnected soon, and identified when it connects again.
  if (switches == nullptr) incoming->set_deadline(loop_.now() + 2s);
  const auto connector = switches != nullptr ? create_partitioned_connector(loop_, *switches)
                                             : create_tcp_connector(loop_);
  const Result<runtime::StreamPointer> outgoing =
      co_await connector->connect(format_socket_address(destination), nullptr, loop_.now() + 60s);
  if (!outgoing) co_return;
  copy_stream(incoming, *outgoing);
  copy_stream(*outgoing, incoming);
}

bool owns_tcp_port(pid_t pid, uint16_t port) {
  constexpr size_t kLocalAddressColumn = 1;
  constexpr size_t kInodeColumn = 9;
  std::set<std::filesystem::path> open_files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end;
       entry != end; entry.increment(error)) {
    open_files.insert(read_symlink(*entry, error));
  }
  std::ifstream sockets("/proc/net/tcp");
  const std::string port_suffix = fmt::format(":{:04X}", port);
  for (std::string line; std::getline(sockets, line);) {
    std::istringstream words(line);
    const std::vector<std::string> columns(std::istream_iterator<std::string>(words), {});
    if (columns.at(kLocalAddressColumn).ends_with(port_suffix) &&
        open_files.contains("socket:[" + columns.at(kInodeColumn) + "]")) {
      return true;
    }
  }
  return false;
}

}  // namespace cuckoo::process
