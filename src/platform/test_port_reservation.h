#pragma once

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "platform/files.h"
#include "platform/native_address.h"

namespace cuckoo::platform {

/// Sets the port of `address` to a free one, and returns a socket that is bound to it. A server can
/// listen there, but the kernel assigns the port to no other process while that server restarts.
inline FileDescriptor reserve_tcp_port(SocketAddress& address) {
  const int enabled = 1;
  NativeAddress native = to_native_address(address);
  socklen_t size = native.get_size();
  FileDescriptor descriptor(socket(native.generic.sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  EXPECT_EQ(setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)), 0);
  EXPECT_EQ(bind(descriptor.get(), &native.generic, size), 0);
  EXPECT_EQ(getsockname(descriptor.get(), &native.generic, &size), 0);
  address = to_socket_address(native);
  return descriptor;
}

}  // namespace cuckoo::platform
