#include "platform/tcp.h"

#include <gtest/gtest.h>

#include "platform/files.h"
#include "platform/native_address.h"

namespace cuckoo::platform {
namespace {

TEST(ConnectToAnyTest, AnAddressThatNeverAnswersDoesNotHoldUpTheNext) {
  EventLoop loop;
  const SocketAddress any_port = *parse_socket_address("127.0.0.1:0");
  const auto working = listen_tcp(loop, any_port, nullptr, [](const StreamPointer&) {});
  // Linux drops the SYNs for a listener whose accept queue is full.
  const FileDescriptor silent(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  NativeAddress native = to_native_address(any_port);
  socklen_t size = native.get_size();
  ASSERT_EQ(bind(silent.get(), &native.generic, size), 0);
  ASSERT_EQ(listen(silent.get(), 0), 0);
  ASSERT_EQ(getsockname(silent.get(), &native.generic, &size), 0);
  const SocketAddress silent_address = to_socket_address(native);
  const auto filler = loop.run_until_ready(connect_to_any(loop, {silent_address}, Time::max()));
  ASSERT_TRUE(filler);
  ASSERT_FALSE(loop.run_until_ready(connect_to_any(loop, {silent_address}, loop.now() + 50ms)));

  const auto stream = loop.run_until_ready(
      connect_to_any(loop, {silent_address, (*working)->get_address()}, loop.now() + 30s));
  ASSERT_TRUE(stream);
  EXPECT_EQ((*stream)->get_remote_address(), (*working)->get_address());
}

}  // namespace
}  // namespace cuckoo::platform
