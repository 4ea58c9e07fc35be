#include "objects/backends/s3_store.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "objects/backends/lifecycle_rules.h"
#include "objects/backends/threaded_store.h"
#include "platform/server/http_server.h"
#include "platform/test_port_reservation.h"

namespace cuckoo::objects {
namespace {

/// Answers with `statuses` in turn, and then with 200.
struct ScriptedS3Server {
  ScriptedS3Server() {
    const http::Handler handler = [this](const http::Request&) {
      ++request_count;
      http::Response response{.body = "content"};
      if (!statuses.empty()) response.status = statuses.front();
      if (!statuses.empty()) statuses.pop_front();
      return make_ready_future(std::move(response));
    };
    listener = std::move(*platform::start_http_server(loop, {.address = address}, handler));
  }

  platform::EventLoop loop;
  SocketAddress address = *parse_socket_address("127.0.0.1:0");
  platform::FileDescriptor port_reservation = platform::reserve_tcp_port(address);
  std::deque<int> statuses;
  int request_count = 0;
  std::unique_ptr<platform::Listener> listener;
  std::unique_ptr<ObjectStore> store = std::move(*open_s3_store(
      loop, {.url = "http://" + format_socket_address(address) + "/bucket", .credentials = "a:b"}));
};

TEST(S3Retries, FollowATransientErrorIfThatIsSafe) {
  ScriptedS3Server server;
  server.statuses = {503, 500, 502};
  EXPECT_EQ(*server.loop.run_until_ready(server.store->get_object("a")), "content");
  server.statuses = {503};
  EXPECT_TRUE(server.loop.run_until_ready(server.store->put_object("a", "x")));
  // A proxy's timeout says nothing about the write.
  server.statuses = {504};
  EXPECT_TRUE(server.loop.run_until_ready(server.store->put_object("a", "x"))
                  .has_error(ErrorCode::kUnknownOutcome));
  server.statuses = {500, 412};
  EXPECT_TRUE(server.loop.run_until_ready(server.store->put_object_if_absent("a", "x"))
                  .has_error(ErrorCode::kUnknownOutcome));
  server.statuses = {403};
  EXPECT_FALSE(server.loop.run_until_ready(server.store->get_object("a")));
  EXPECT_EQ(server.request_count, 10);
}

TEST(S3Retries, EndWithTheirBudget) {
  ScriptedS3Server server;
  server.statuses.assign(1000, 503);
  std::vector<Future<Result<std::string>>> reads;
  reads.reserve(60);
  for (int count = 0; count < 60; ++count) reads.push_back(server.store->get_object("a"));
  for (const auto& read : reads) EXPECT_FALSE(server.loop.run_until_ready(read));
  EXPECT_EQ(server.request_count, 60 + 100);
}

TEST(ThreadedStoreTimeout, FollowsProgressInsteadOfDuration) {
  constexpr Duration kTimeout = 20ms;
  platform::EventLoop loop;
  std::atomic<CallProgress*> started_progress = nullptr;
  const auto transfer_until_abandoned = [&](const ObjectStore::Request&, CallProgress& progress) {
    started_progress = &progress;
    while (!progress.is_abandoned) std::this_thread::sleep_for(1ms);
    return Result<ObjectStore::Response>(ObjectStore::Response());
  };
  const auto store = create_threaded_store(loop, 1, kTimeout, transfer_until_abandoned);
  auto write = store->put_object("a", "x");
  // No timer runs before the loop does.
  while (started_progress == nullptr) std::this_thread::sleep_for(1ms);
  // However late the loop is, one of these steps lies between any two checks of the progress.
  const auto report_progress = [&]() -> Future<bool> {
    for (int count = 0; count < 20 && !write.is_ready(); ++count) {
      started_progress.load()->byte_count += kMinProgressBytes;
      co_await loop.sleep_for(kTimeout / 4);
    }
    co_return !write.is_ready();
  };
  EXPECT_TRUE(loop.run_until_ready(report_progress()));
  EXPECT_TRUE(loop.run_until_ready(write).has_error(ErrorCode::kUnknownOutcome));
}

bool is_rule_accepted(const std::string& elements) {
  pugi::xml_document document;
  const std::string text = "<C><Rule><ID>a</ID>" + elements + "</Rule></C>";
  EXPECT_TRUE(document.load_string(text.c_str()));
  return static_cast<bool>(check_lifecycle_rules(document.child("C"), "cluster-a/archive/"));
}

TEST(LifecycleRules, AreRefusedOnlyIfTheyCanAffectAnArchivedObject) {
  const std::string enabled = "<Status>Enabled</Status>";
  const std::string expiration = "<Expiration><Days>9</Days></Expiration>";
  for (const char* filter : {"", "<Filter/>", "<Prefix>cluster</Prefix>",
                             "<Filter><Prefix>cluster-a/archive/takes/0</Prefix></Filter>",
                             "<Filter><ObjectSizeGreaterThan>9</ObjectSizeGreaterThan></Filter>"})
    EXPECT_FALSE(is_rule_accepted(fmt::format("{}{}{}", enabled, filter, expiration))) << filter;
  for (const char* filter :
       {"<Prefix>logs/</Prefix>", "<Filter><Prefix>cluster-a/renditions/</Prefix></Filter>",
        "<Filter><And><Prefix>cluster-b/</Prefix></And></Filter>",
        "<Filter><Tag><Key>k</Key><Value>v</Value></Tag></Filter>"})
    EXPECT_TRUE(is_rule_accepted(fmt::format("{}{}{}", enabled, filter, expiration))) << filter;
  EXPECT_TRUE(is_rule_accepted("<Status>Disabled</Status>" + expiration));
  EXPECT_TRUE(is_rule_accepted(enabled + "<Expiration><ExpiredObjectDeleteMarker>true"
                                         "</ExpiredObjectDeleteMarker></Expiration>"));
  for (const std::string name : {"STANDARD_IA", "GLACIER_IR", "GLACIER", "DEEP_ARCHIVE",
                                 "INTELLIGENT_TIERING", "CLOUDTIER"}) {
    const std::string rule = fmt::format(
        "{}<Transition><Days>9</Days><StorageClass>{}</StorageClass></Transition>", enabled, name);
    EXPECT_EQ(is_rule_accepted(rule), name == "STANDARD_IA" || name == "GLACIER_IR") << name;
  }
}

}  // namespace
}  // namespace cuckoo::objects
