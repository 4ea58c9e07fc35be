#include "coordinator/http/cors.h"

#include <gtest/gtest.h>

namespace cuckoo::coordinator {
namespace {

constexpr const char* kAppOrigin = "https://app.example.com";

http::Response send_cors_request(std::vector<std::string> allowed_origins, http::Request request) {
  const auto refuse_request = [](const http::Request& /*request*/) {
    return make_ready_future(http::Response{.status = 401});
  };
  return add_cors(std::move(allowed_origins), refuse_request)(std::move(request)).take_value();
}

http::Request make_preflight(const std::string& origin) {
  return {.method = "OPTIONS",
          .headers = {{"origin", origin},
                      {"access-control-request-method", "POST"},
                      {"access-control-request-headers", "authorization,instance-id"}}};
}

TEST(CorsTest, AnswersThePreflightOfAnAllowedOriginWithoutCredentials) {
  for (const char* allowed_origin : {kAppOrigin, "*"}) {
    http::Response response = send_cors_request({allowed_origin}, make_preflight(kAppOrigin));
    EXPECT_EQ(response.status, 204);
    EXPECT_EQ(response.headers["access-control-allow-origin"], kAppOrigin);
    EXPECT_EQ(response.headers["access-control-allow-headers"], "authorization,instance-id");
  }
}

TEST(CorsTest, LetsAnAllowedOriginReadAnError) {
  http::Response response = send_cors_request({kAppOrigin}, {.headers = {{"origin", kAppOrigin}}});
  EXPECT_EQ(response.status, 401);
  EXPECT_EQ(response.headers["access-control-allow-origin"], kAppOrigin);
  EXPECT_EQ(response.headers["vary"], "origin");
}

TEST(CorsTest, AllowsNoOtherOrigin) {
  for (const char* origin : {"https://app.example.com.example.org", "http://app.example.com", ""}) {
    const http::Response response = send_cors_request({kAppOrigin}, make_preflight(origin));
    EXPECT_EQ(response.status, 401);
    EXPECT_FALSE(response.headers.contains("access-control-allow-origin"));
  }
  EXPECT_TRUE(send_cors_request({}, make_preflight(kAppOrigin)).headers.empty());
}

TEST(CorsTest, RejectsASettingThatNoBrowserWouldSend) {
  for (const char* origin : {"*", kAppOrigin, "http://localhost:5173", "http://[::1]:8080"})
    EXPECT_TRUE(check_allowed_origin(origin)) << origin;
  for (const char* origin : {"", "null", "app.example.com", "https://app.example.com/", "https://",
                             "https://*.example.com", "https://App.com", "https://app.com:443"})
    EXPECT_FALSE(check_allowed_origin(origin)) << origin;
}

}  // namespace
}  // namespace cuckoo::coordinator
