#include "app/local_cluster/port_allocator.h"

#include <fmt/format.h>
#include <sys/un.h>

#include "base/random.h"
#include "platform/native_address.h"

namespace cuckoo::local_cluster {
namespace {

/// Below the ephemeral ports, which some hosts start at 16384: an outgoing connection could take
/// one of those between its allocation and its use.
constexpr size_t kFirstAutomaticPort = 15000;
constexpr size_t kAutomaticPortSpread = 1000;

Status check_port_is_free(const SocketAddress& address) {
  const platform::NativeAddress native = platform::to_native_address(address);
  for (const int type : {SOCK_STREAM, SOCK_DGRAM}) {
    const platform::FileDescriptor probe(socket(native.generic.sa_family, type | SOCK_CLOEXEC, 0));
    const int ignores_time_wait = type == SOCK_STREAM;
    setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &ignores_time_wait, sizeof(int));
    if (bind(probe.get(), &native.generic, native.get_size()) != 0) {
      const ErrorCode code = errno == EADDRINUSE ? ErrorCode::kConflict : ErrorCode::kUnavailable;
      return platform::make_errno_error("listen on " + format_socket_address(address), code);
    }
  }
  return {};
}

}  // namespace

PortAllocator::PortAllocator(const SocketAddress& base)
    : base_(base),
      next_port_(base.port != 0
                     ? base.port
                     : kFirstAutomaticPort + SecureRandom().draw_index(kAutomaticPortSpread)) {}

Result<SocketAddress> PortAllocator::allocate_ports(size_t count) {
  for (size_t run_length = 0; run_length < count; ++next_port_) {
    const bool is_own = locks_.contains(next_port_);
    Result<SocketAddress> address = reserve_port(next_port_);
    const bool is_skipped = address.has_error(ErrorCode::kConflict) && (is_own || base_.port == 0);
    if (!address && !is_skipped) return address;
    run_length = address ? run_length + 1 : 0;
  }
  return SocketAddress{base_.ip, static_cast<uint16_t>(next_port_ - count)};
}

Result<SocketAddress> PortAllocator::reserve_port(size_t port) {
  if (port > UINT16_MAX) return Error{ErrorCode::kInvalidArgument, "the ports exceed 65535"};
  const SocketAddress address{base_.ip, static_cast<uint16_t>(port)};
  // The lock is a name in the abstract socket namespace, which the kernel frees with the process.
  platform::FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!lock) return platform::make_errno_error("open a socket");
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "cuckoo-port-{}", port);
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&name), sizeof(name)) != 0) {
    return Error{ErrorCode::kConflict, fmt::format("another cluster uses port {}", port)};
  }
  if (const Status status = check_port_is_free(address); !status) return status.error();
  locks_[port] = std::move(lock);
  return address;
}

}  // namespace cuckoo::local_cluster
