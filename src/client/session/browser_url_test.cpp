#include "client/session/browser_url.h"

#include <gtest/gtest.h>

namespace cuckoo::session {
namespace {

class BrowserUrlTest : public testing::Test {
 protected:
  BrowserUrlTest() {
    mixer_.add_media_addresses("192.0.2.1:7501");
    mixer_.add_media_addresses("[2001:db8::1]:7601");
    mixer_.set_browser_port(7450);
  }

  std::optional<std::string> find_url(const char* address, const char* tunnel = nullptr) {
    Path path{*parse_socket_address(address)};
    if (tunnel != nullptr) path.tunnel = *parse_socket_address(tunnel);
    return find_browser_url(placement_, path);
  }

  pb::Placement placement_;
  pb::MixerEndpoint& mixer_ = *placement_.add_mixers();
};

TEST_F(BrowserUrlTest, NamesTheThreadByItsFirstAddressInEveryFamily) {
  EXPECT_EQ(find_url("192.0.2.1:7501"), "https://192.0.2.1:7450/v1/media/7501");
  EXPECT_EQ(find_url("[2001:db8::1]:7601"), "https://[2001:db8::1]:7450/v1/media/7501");
  EXPECT_EQ(find_url("192.0.2.1:7501", "[2001:db8::1]:443"),
            "ws://[2001:db8::1]:7450/v1/media/7501");
}

TEST_F(BrowserUrlTest, UsesTheWebSocketUrlOnlyInPlaceOfATunnel) {
  mixer_.set_websocket_url("wss://example.com/mixer-1");
  EXPECT_EQ(find_url("192.0.2.1:7501", "192.0.2.1:443"), "wss://example.com/mixer-1/v1/media/7501");
  EXPECT_EQ(find_url("192.0.2.1:7501"), "https://192.0.2.1:7450/v1/media/7501");
}

TEST_F(BrowserUrlTest, HasNoUrlForAnotherThreadOrWithoutABrowserPort) {
  EXPECT_EQ(find_url("192.0.2.1:7502"), std::nullopt);
  mixer_.clear_browser_port();
  EXPECT_EQ(find_url("192.0.2.1:7501"), std::nullopt);
}

}  // namespace
}  // namespace cuckoo::session
