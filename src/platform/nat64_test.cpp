#include "platform/nat64.h"

#include <gtest/gtest.h>

namespace cuckoo::platform {
namespace {

SocketAddress parse_ipv6(const std::string& ip) { return *parse_socket_address("[" + ip + "]:7"); }

TEST(Nat64Test, EveryPrefixLengthIsFoundAndEmbedsAnAddress) {
  const SocketAddress ipv4_address = *parse_socket_address("198.51.100.7:7");
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"2001:db8:c000:aa::", "2001:db8:c633:6407::"},
      {"2001:db8:1c0:0:aa::", "2001:db8:1c6:3364:7::"},
      {"2001:db8:1:c000:0:ab00::", "2001:db8:1:c633:64:700::"},
      {"2001:db8:1:2c0:0:aa::", "2001:db8:1:2c6:33:6407::"},
      {"2001:db8:1:2:c0:0:aa00:0", "2001:db8:1:2:c6:3364:700:0"},
      {"64:ff9b::c000:aa", "64:ff9b::c633:6407"},
      // The prefix has the well-known address too.
      {"2001:db8:c000:aa::c000:ab", "2001:db8:c000:aa::c633:6407"}};
  for (const auto& [answer, expected] : cases) {
    const auto prefix =
        find_nat64_prefix({*parse_socket_address("192.0.0.170:0"), parse_ipv6(answer)});
    ASSERT_TRUE(prefix) << answer;
    EXPECT_EQ(prefix->embed_address(ipv4_address), parse_ipv6(expected)) << answer;
    EXPECT_EQ(prefix->extract_address(parse_ipv6(expected)), ipv4_address) << answer;
    EXPECT_FALSE(prefix->extract_address(parse_ipv6("2001:db9::1"))) << answer;
  }
}

TEST(Nat64Test, AnswerWithoutAWellKnownAddressHasNoPrefix) {
  EXPECT_FALSE(
      find_nat64_prefix({*parse_socket_address("192.0.0.170:0"), parse_ipv6("2001:db8::1")}));
}

}  // namespace
}  // namespace cuckoo::platform
