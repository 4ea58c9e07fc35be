#include "platform/bound_socket.h"

#include <fmt/core.h>

#include "base/check.h"
#include "platform/native_address.h"

namespace cuckoo::platform {

Result<FileDescriptor> bind_socket(IpProtocol protocol, const SocketAddress& address,
                                   bool is_ipv6_only) {
  const bool is_tcp = protocol == IpProtocol::kTcp;
  const std::string action =
      fmt::format("listen on {} {}", is_tcp ? "TCP" : "UDP", format_socket_address(address));
  const NativeAddress native = to_native_address(address);
  FileDescriptor file(
      socket(native.generic.sa_family, (is_tcp ? SOCK_STREAM : SOCK_DGRAM) | SOCK_CLOEXEC, 0));
  const auto enable_option = [&](int level, int name) {
    constexpr int kEnabled = 1;
    return setsockopt(file.get(), level, name, &kEnabled, sizeof(kEnabled)) == 0;
  };
  if (!file || (is_tcp && !enable_option(SOL_SOCKET, SO_REUSEADDR)) ||
      (is_ipv6_only && !enable_option(IPPROTO_IPV6, IPV6_V6ONLY)) ||
      bind(file.get(), &native.generic, native.get_size()) != 0 ||
      (is_tcp && listen(file.get(), SOMAXCONN) != 0))
    return make_errno_error(action);
  return file;
}

SocketAddress get_bound_address(int descriptor) {
  NativeAddress native{};
  socklen_t size = sizeof(native);
  CUCKOO_CHECK(getsockname(descriptor, &native.generic, &size) == 0);
  return to_socket_address(native);
}

}  // namespace cuckoo::platform
