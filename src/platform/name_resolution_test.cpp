#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <condition_variable>
#include <map>
#include <mutex>

#include "platform/origin_resolution.h"
#include "platform/tcp.h"

namespace cuckoo::platform {
namespace {

/// Answers this program's lookups of names under ".invalid".
struct FakeDns {
  struct Record {
    std::string address = "127.0.0.1";
    int error_code = 0;
    /// A lookup waits until this is cleared, or for 10 s.
    bool is_silent = false;
    int pending_count = 0;
  };

  /// Never destroyed, because a lookup can outlive its test.
  static FakeDns& get_instance() {
    static auto* const instance = new FakeDns;
    return *instance;
  }

  Record update_record(const std::string& host, const std::function<void(Record&)>& update) {
    const std::scoped_lock lock(mutex);
    update(records[host]);
    change.notify_all();
    return records[host];
  }

  Record wait_for_answer(const std::string& host) {
    std::unique_lock lock(mutex);
    Record& record = records[host];
    ++record.pending_count;
    change.wait_for(lock, 10s, [&] { return !record.is_silent; });
    --record.pending_count;
    return record;
  }

  std::mutex mutex;
  std::condition_variable change;
  std::map<std::string, Record> records;
};

class ThreadedNameResolutionTest : public testing::Test {
 protected:
  using Record = FakeDns::Record;

  ~ThreadedNameResolutionTest() override { set_silent(false); }

  static std::string create_host_name() {
    static int host_count = 0;
    return "host-" + std::to_string(++host_count) + ".invalid";
  }

  void set_silent(bool is_silent) {
    dns.update_record(host, [&](Record& record) { record.is_silent = is_silent; });
  }

  int count_pending_lookups() {
    return dns.update_record(host, [](Record&) {}).pending_count;
  }

  bool connect_to(const std::string& name, Duration timeout) {
    const std::string address = name + ":" + std::to_string(listener->get_address().port);
    return static_cast<bool>(
        loop->run_until_ready(connector->connect(address, nullptr, loop->now() + timeout)));
  }

  void start_unanswered_lookup() {
    set_silent(true);
    while (count_pending_lookups() == 0) ASSERT_FALSE(connect_to(host, 10ms));
  }

  FakeDns& dns = FakeDns::get_instance();
  const std::string host = create_host_name();
  std::optional<EventLoop> loop{std::in_place};
  std::unique_ptr<Listener> listener = std::move(*listen_tcp(
      *loop, *parse_socket_address("127.0.0.1:0"), nullptr, [](const StreamPointer&) {}));
  std::shared_ptr<Connector> connector = create_tcp_connector(*loop);
};

TEST_F(ThreadedNameResolutionTest, AnUnansweredNameDelaysNoOther) {
  start_unanswered_lookup();
  EXPECT_TRUE(connect_to(create_host_name(), 30s));
  EXPECT_EQ(count_pending_lookups(), 1);
}

TEST_F(ThreadedNameResolutionTest, DestroyingTheLoopDoesNotWaitForALookup) {
  start_unanswered_lookup();
  connector.reset();
  listener.reset();
  loop.reset();
  EXPECT_EQ(count_pending_lookups(), 1);
}

TEST_F(ThreadedNameResolutionTest, ALateAnswerServesTheNextConnection) {
  start_unanswered_lookup();
  set_silent(false);
  while (count_pending_lookups() != 0) loop->run_until_ready(loop->sleep_for(1ms));
  set_silent(true);
  EXPECT_TRUE(connect_to(host, 5s));
}

TEST_F(ThreadedNameResolutionTest, WaitsForASlowNameOnlyIfNoOtherOriginAccepts) {
  const std::string port = std::to_string(listener->get_address().port);
  const std::string slow_origin = "http://" + host + ":" + port;
  set_silent(true);
  bool has_answered = false;
  loop->run_until_ready(
      wait_for_origin_addresses(*loop, {slow_origin, "http://127.0.0.1:" + port}));
  loop->schedule_after(500ms, [&] {
    EXPECT_GT(count_pending_lookups(), 0);
    has_answered = true;
    set_silent(false);
  });
  loop->run_until_ready(
      wait_for_origin_addresses(*loop, {slow_origin, "http://127.0.0.2:" + port}));
  EXPECT_TRUE(has_answered);
  set_silent(true);
  EXPECT_TRUE(connect_to(host, 5s));
}

TEST_F(ThreadedNameResolutionTest, OnlyATemporaryFailureKeepsTheLastAddresses) {
  ASSERT_TRUE(connect_to(host, 30s));
  dns.update_record(host, [](Record& record) { record.error_code = EAI_AGAIN; });
  EXPECT_TRUE(connect_to(host, 30s));
  for (const Record& answer : {Record{"127.0.0.2"}, Record(), Record{.error_code = EAI_NONAME}}) {
    dns.update_record(host, [&](Record& record) { record = answer; });
    const bool is_reachable = answer.address == "127.0.0.1" && answer.error_code == 0;
    const Time deadline = loop->now() + 30s;
    while (connect_to(host, 30s) != is_reachable) ASSERT_LT(loop->now(), deadline);
  }
}

}  // namespace
}  // namespace cuckoo::platform

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (!std::string_view(host).ends_with(".invalid")) return resolve(host, service, hints, results);
  const auto record = cuckoo::platform::FakeDns::get_instance().wait_for_answer(host);
  if (record.error_code != 0) return record.error_code;
  return resolve(record.address.c_str(), service, hints, results);
}
