#include <gmock/gmock.h>

#include <csignal>

#include "harness/simulator/bucket.h"
#include "objects/backends/directory_store.h"
#include "objects/backends/s3_store.h"
#include "platform/files.h"
#include "platform/server/child_process.h"
#include "platform/test_port_reservation.h"

namespace cuckoo::objects {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct SimulatedBackend {
  template <typename T>
  T wait_for(Future<T> future) {
    return world.wait_for(future);
  }
  simulator::World world;
  simulator::Network network{world};
  simulator::Bucket bucket{network};
  std::unique_ptr<ObjectStore> store =
      std::make_unique<simulator::BucketClient>(bucket, world.create_process("client"));
};

struct DirectoryBackend {
  template <typename T>
  T wait_for(Future<T> future) {
    return loop.run_until_ready(future);
  }
  platform::EventLoop loop;
  platform::TemporaryDirectory parent = *platform::create_temporary_directory();
  std::filesystem::path directory = *parent / "objects";
  std::unique_ptr<ObjectStore> store = std::move(*open_directory_store(loop, directory));
};

/// scripts/run-process-tests installs the server.
struct S3Backend : DirectoryBackend {
  S3Backend() {
    create_directories(*parent / "minio/bucket");
    server = std::move(*platform::ChildProcess::start(
        {.command = {platform::get_program_path().parent_path() / "minio", "server", "--quiet",
                     "--certs-dir", *parent / "certs", "--address", format_socket_address(address),
                     *parent / "minio"},
         .default_environment = {"MINIO_ROOT_USER=user", "MINIO_ROOT_PASSWORD=password",
                                 "MINIO_BROWSER=off", "MINIO_UPDATE=off"}}));
    store = open_store("bucket/some/prefix");
    const Time deadline = loop.now() + 2min;
    while (!wait_for(store->put_object("ready", "")) && loop.now() < deadline)
      wait_for(loop.sleep_for(100ms));
  }

  std::unique_ptr<ObjectStore> open_store(const std::string& path,
                                          const std::string& credentials = "user:password",
                                          Duration timeout = 2min) {
    return std::move(
        *open_s3_store(loop, {.url = "http://" + format_socket_address(address) + "/" + path,
                              .credentials = credentials,
                              .timeout = timeout}));
  }

  SocketAddress address = *parse_socket_address("127.0.0.1:0");
  platform::FileDescriptor port_reservation = platform::reserve_tcp_port(address);
  std::unique_ptr<platform::ChildProcess> server;
};

template <typename Backend>
void check_reads_and_writes(Backend& backend) {
  ObjectStore& store = *backend.store;
  const auto get = [&](const std::string& key, std::optional<ObjectRange> range = {}) {
    return backend.wait_for(store.get_object(key, range));
  };
  EXPECT_TRUE(backend.wait_for(store.check_settings()));
  EXPECT_TRUE(get("a/b").has_error(ErrorCode::kNotFound));
  ASSERT_TRUE(backend.wait_for(store.put_object_if_absent("a/b", "first")));
  EXPECT_TRUE(backend.wait_for(store.put_object_if_absent("a/b", "second"))
                  .has_error(ErrorCode::kConflict));
  EXPECT_EQ(*get("a/b"), "first");
  ASSERT_TRUE(backend.wait_for(store.put_object("a/b", "0123456789")));
  EXPECT_EQ(*get("a/b", {{2, 3}}), "234");
  EXPECT_EQ(*get("a/b", {{8, UINT64_MAX}}), "89");
  EXPECT_TRUE(get("a/b", {{10, 1}}).has_error(ErrorCode::kInvalidArgument));
  EXPECT_TRUE(get("a").has_error(ErrorCode::kNotFound));
  ASSERT_TRUE(backend.wait_for(store.put_object("empty", "")));
  EXPECT_EQ(*get("empty"), "");
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(backend.wait_for(store.delete_object("a/b")));
  EXPECT_TRUE(get("a/b").has_error(ErrorCode::kNotFound));
  for (const char* key : {"", "../a", "a/../b", "/a", "a/", "a//b", ".incoming/a", "a b", "a?b"})
    EXPECT_TRUE(backend.wait_for(store.put_object(key, "")).has_error(ErrorCode::kInvalidArgument));
}

template <typename Backend>
void check_lists(Backend& backend) {
  ObjectStore& store = *backend.store;
  const std::vector<std::string> keys = {"l/a-b", "l/a.c/d", "l/a/b/c", "l/a/c", "l/a0", "l/b"};
  for (const std::string& key : keys) ASSERT_TRUE(backend.wait_for(store.put_object(key, "x")));
  for (const size_t limit : {1, 2, 6}) {
    std::vector<std::string> listed_keys;
    for (ObjectPage page{.has_more = true}; page.has_more;) {
      page = *backend.wait_for(
          store.list_objects("l/", listed_keys.empty() ? "" : listed_keys.back(), limit));
      ASSERT_EQ(page.keys.size(), limit);
      listed_keys.insert(listed_keys.end(), page.keys.begin(), page.keys.end());
    }
    EXPECT_EQ(listed_keys, keys);
  }
  EXPECT_THAT(backend.wait_for(store.list_objects("l/a/"))->keys, ElementsAre("l/a/b/c", "l/a/c"));
  EXPECT_THAT(backend.wait_for(store.list_objects("l/a", "l/a/bb"))->keys,
              ElementsAre("l/a/c", "l/a0"));
  EXPECT_THAT(backend.wait_for(store.list_objects("missing/"))->keys, IsEmpty());
  EXPECT_TRUE(backend.wait_for(store.list_objects("../")).has_error(ErrorCode::kInvalidArgument));
}

template <typename Backend>
void check_concurrent_creations(Backend& backend) {
  std::vector<Future<Status>> writes;
  writes.reserve(16);
  for (int index = 0; index < 16; ++index)
    writes.push_back(backend.store->put_object_if_absent("race/key", std::to_string(index)));
  std::vector<std::string> written_contents;
  for (int index = 0; index < 16; ++index) {
    if (backend.wait_for(writes[index])) written_contents.push_back(std::to_string(index));
  }
  EXPECT_THAT(written_contents,
              ElementsAre(*backend.wait_for(backend.store->get_object("race/key"))));
}

template <typename Backend>
void check_contract(Backend&& backend) {
  check_reads_and_writes(backend);
  check_lists(backend);
  check_concurrent_creations(backend);
}

TEST(SimulatedBucket, ObeysTheContract) { check_contract(SimulatedBackend()); }

TEST(SimulatedBucket, AppliesADelayedWriteAfterItsTimeout) {
  SimulatedBackend backend;
  backend.bucket.faults.delay_probability = 1;
  EXPECT_TRUE(
      backend.wait_for(backend.store->put_object("a", "x")).has_error(ErrorCode::kUnknownOutcome));
  EXPECT_THAT(backend.bucket.objects, IsEmpty());
  backend.world.run_for(1h);
  EXPECT_EQ(backend.bucket.objects.size(), 1);
}

TEST(RealProcessS3Store, ObeysTheContract) { check_contract(S3Backend()); }

TEST(RealProcessS3Store, FailuresAreNotAbsence) {
  S3Backend backend;
  const auto wrong_secret = backend.open_store("bucket", "user:wrong");
  const auto wrong_bucket = backend.open_store("missing");
  const auto with_timeout = backend.open_store("bucket", "user:password", 100ms);
  for (ObjectStore* store : {wrong_secret.get(), wrong_bucket.get()}) {
    EXPECT_TRUE(backend.wait_for(store->get_object("a")).has_error(ErrorCode::kUnavailable));
    EXPECT_TRUE(backend.wait_for(store->list_objects("")).has_error(ErrorCode::kUnavailable));
    EXPECT_TRUE(backend.wait_for(store->delete_object("a")).has_error(ErrorCode::kUnavailable));
    EXPECT_TRUE(backend.wait_for(store->check_settings()).has_error(ErrorCode::kUnavailable));
  }

  // The upload stops midway, once the socket's buffers are full.
  backend.server->pause();
  EXPECT_FALSE(
      backend.wait_for(with_timeout->put_object("some/prefix/a", std::string(64 << 20, 'x'))));
  backend.wait_for(backend.loop.sleep_for(100ms));
  backend.server->send_signal(SIGCONT);
  const Result<std::string> content = backend.wait_for(backend.store->get_object("a"));
  EXPECT_TRUE(content ? content->size() == 64 << 20 : content.has_error(ErrorCode::kNotFound));
}

TEST(S3Options, NeedABucketAndTlsOffLoopback) {
  platform::EventLoop loop;
  for (const char* url : {"https://s3.example.com/takes", "http://[::1]:9/takes/a/b/"})
    EXPECT_TRUE(open_s3_store(loop, {url})) << url;
  for (const char* url : {"", "https://s3.example.com/", "http://s3.example.com/takes",
                          "http://127.0.0.1.example.com/takes", "https://user@s3.example.com/takes",
                          "https://s3.example.com/takes/../a", "https://s3.example.com/takes?a"})
    EXPECT_FALSE(open_s3_store(loop, {url})) << url;
}

TEST(ThreadedDirectoryStore, ObeysTheContract) { check_contract(DirectoryBackend()); }

TEST(ThreadedDirectoryStore, WritesBesideDeletesAndLeavesNoDirectory) {
  DirectoryBackend backend;
  const auto write_and_delete = [](ObjectStore& store, std::string key) -> Future<> {
    for (int count = 0; count < 10; ++count) {
      const Status put_status = co_await store.put_object(key, "x");
      const Status delete_status = co_await store.delete_object(key);
      EXPECT_TRUE(put_status && delete_status);
    }
    co_return Unit();
  };
  std::vector<Future<>> loops;
  for (const char* key : {"a/b/1", "a/b/2", "a/b/3"})
    loops.push_back(write_and_delete(*backend.store, key));
  for (const Future<>& loop : loops) backend.wait_for(loop);
  EXPECT_FALSE(exists(backend.directory / "a"));
  EXPECT_TRUE(is_empty(backend.directory / ".incoming"));
}

TEST(ThreadedDirectoryStore, DoesNotAnswerForAMissingDirectory) {
  DirectoryBackend backend;
  remove_all(backend.directory);
  EXPECT_TRUE(backend.wait_for(backend.store->get_object("a")).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(backend.wait_for(backend.store->list_objects("")).has_error(ErrorCode::kUnavailable));
  EXPECT_FALSE(backend.wait_for(backend.store->put_object("a/b", "x")));
}

}  // namespace
}  // namespace cuckoo::objects
