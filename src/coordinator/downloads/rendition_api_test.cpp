#include <fmt/core.h>

#include "audio/opus_codec.h"
#include "audio/synthetic_voice.h"
#include "coordinator/downloads/download_guard.h"
#include "coordinator/downloads/download_limiter.h"
#include "coordinator/downloads/kept_file_cleaner.h"
#include "coordinator/downloads/kept_file_keys.h"
#include "coordinator/downloads/test_workers.h"
#include "coordinator/export/flac_writer.h"
#include "coordinator/test_cluster.h"
#include "tests/known_issue.h"

namespace cuckoo::coordinator {
namespace {

using RequestKind = objects::ObjectStore::Request::Kind;

/// Two coordinators with real render threads, in front of simulated stores and a bucket.
class ThreadedRenditionApiTest : public testing::Test {
 protected:
  static constexpr TakeId kTakeId{0xa1, 1};
  static constexpr uint32_t kFrameCount = 600;
  static constexpr std::string_view kSongId = "0123456789abcdef";

  explicit ThreadedRenditionApiTest(uint32_t frame_count = kFrameCount) {
    pb::TakeDescription description = store::make_description(kTakeId, frame_count);
    description.mutable_song()->set_id(std::string(kSongId));
    for (const pb::Participant& participant : description.participants()) {
      const auto packets =
          audio::encode_stream(audio::synthesize_voice(participant.member_id(), 100, 0.3F),
                               {.prediction_disabled = true});
      for (uint32_t first = 0; first < frame_count; first += packets.size()) {
        store::TakeAddition addition{kTakeId, participant};
        for (uint32_t index = 0; index < packets.size(); ++index)
          addition.frames.push_back(
              {{kTakeId.number, first + index}, as_string_view(packets[index])});
        EXPECT_TRUE(wait_for(cluster_.get_client().add_to_take(addition)));
      }
    }
    wait_for(cluster_.start_seal(description));
  }

  template <typename T>
  T wait_for(Future<T> future) {
    return workers_.wait_for(cluster_, std::move(future));
  }

  void run_until(const std::function<bool()>& is_done) {
    for (int step = 0; step < 50'000 && !is_done(); ++step) workers_.run_step(cluster_);
    ASSERT_TRUE(is_done());
  }

  /// `path` is relative to the take unless it starts with "/v1". Leaves a streamed body unread.
  Future<http::Response> start_request(size_t coordinator, const std::string& method,
                                       const std::string& path, const std::string& range = "",
                                       const std::string& body = "") {
    http::Request request{
        method,
        path.starts_with("/v1") ? path : "/v1/takes/" + format_take_id(kTakeId) + path,
        {{"authorization", "Bearer " + kTestApiKey}},
        body};
    if (!range.empty()) request.headers["range"] = "bytes=" + range;
    return coordinators_[coordinator].service->handle_request(request);
  }

  /// Sets the status to 0 if the body ends early.
  static Future<http::Response> read_body(Future<http::Response> reply) {
    http::Response response = co_await reply;
    while (response.body_reader) {
      const Result<std::string> part = co_await response.body_reader();
      if (!part) response.status = 0;
      if (!part || part->empty()) break;
      response.body += *part;
    }
    response.body_reader = nullptr;
    co_return response;
  }

  Future<http::Response> send_request(size_t coordinator, const std::string& method,
                                      const std::string& path, const std::string& range = "",
                                      const std::string& body = "") {
    return read_body(start_request(coordinator, method, path, range, body));
  }

  /// Starts a download of each of `paths`, all from temporary files, and stalls them while `change`
  /// runs. Returns their statuses, as read_body() does.
  std::vector<int> download_across_change(const std::vector<std::string>& paths,
                                          const std::function<void()>& change) {
    std::vector<http::Response> responses;
    for (const std::string& path : paths) {
      EXPECT_EQ(get(0, path).status, 200);
      responses.push_back(wait_for(start_request(0, "GET", path)));
    }
    workers_.wait_until_idle(cluster_);
    change();
    cluster_.run_for(DownloadGuard::kCheckInterval);
    std::vector<int> statuses;
    statuses.reserve(responses.size());
    for (const http::Response& response : responses)
      statuses.push_back(wait_for(read_body(make_ready_future(response))).status);
    return statuses;
  }

  http::Response get(size_t coordinator, const std::string& path, const std::string& range = "") {
    return wait_for(send_request(coordinator, "GET", path, range));
  }

  api::RenditionDescription get_description(size_t coordinator = 0) {
    api::RenditionDescription description;
    EXPECT_TRUE(api::parse_json(get(coordinator, "/rendition/description").body,
                                api::UnknownFields::kReject, description));
    return description;
  }

  double get_metric(size_t coordinator, const std::string& name) {
    Metrics metrics;
    coordinators_[coordinator].service->collect_metrics(metrics);
    return std::ranges::find(metrics, "cuckoo_coordinator_" + name, &Metrics::value_type::name)
        ->value;
  }

  [[nodiscard]] size_t count_keys(const std::string& text) const {
    return std::ranges::count_if(bucket_.objects, [&](const auto& object) {
      return object.first.find(text) != std::string::npos;
    });
  }

  /// Returns the file once it is kept.
  http::Response render_and_keep(const std::string& path = "/rendition?format=wav") {
    http::Response response = get(0, path);
    EXPECT_EQ(response.status, 200);
    run_until([&] { return count_keys(response.headers["etag"].substr(1, 32) + ".entry") == 1; });
    cluster_.run_for(1s);
    return response;
  }

  /// Stores the take's song without an index, as an earlier release did.
  void store_song() {
    const auto file = *exporting::OutputFile::create_unnamed();
    exporting::FlacWriter writer(file, 2);
    ASSERT_TRUE(writer.write_samples(audio::synthesize_voice(9, 200, 0.5F)) &&
                writer.finish_file());
    const std::string track = *file->read_range(0, SIZE_MAX);
    api::StoredSong song;
    song.set_id(std::string(kSongId));
    song.set_title("A/B");
    song.set_track_hash(objects::hash_content(track));
    song.set_track_bytes(track.size());
    bucket_.objects[fmt::format("songs/v1/entries/{}", kSongId)] = song.SerializeAsString();
    bucket_.objects[fmt::format("songs/v1/tracks/{}", kSongId)] = track;
  }

  TestWorkers workers_;
  store::StoreCluster cluster_;
  simulator::Bucket bucket_{cluster_.simulation.network};
  std::array<TestCoordinator, 2> coordinators_{
      TestCoordinator{cluster_.simulation, "coordinator-0", workers_.make_workers(4), &bucket_},
      TestCoordinator{cluster_.simulation, "coordinator-1", workers_.make_workers(4), &bucket_}};
};

TEST_F(ThreadedRenditionApiTest, AHundredListenersCostOneRenderingInEveryFormat) {
  for (const std::string path :
       {"/rendition?format=m4a", "/rendition?format=mp3", "/rendition?format=opus",
        "/rendition?format=flac", "/rendition?format=wav", "/mix"}) {
    SCOPED_TRACE(path);
    const double chunk_count = get_metric(0, "rendered_chunks_total");
    std::vector<Future<http::Response>> replies;
    replies.reserve(100);
    for (int index = 0; index < 100; ++index)
      replies.push_back(
          send_request(0, "GET", path, index == 0 ? "" : fmt::format("{}-", 2000 * index)));
    const std::string whole = wait_for(replies[0]).body;
    for (int index = 1; index < 100; ++index) {
      const http::Response response = wait_for(replies[index]);
      ASSERT_EQ(response.status, 206);
      ASSERT_TRUE(response.body == whole.substr(size_t{2000} * index));
    }
    EXPECT_EQ(get_metric(0, "rendered_chunks_total") - chunk_count, 3);
  }
}

/// Seven minutes, so its levels are first sampled.
class ThreadedLongRenditionApiTest : public ThreadedRenditionApiTest {
 protected:
  ThreadedLongRenditionApiTest() : ThreadedRenditionApiTest(21'000) {}
};

TEST_F(ThreadedLongRenditionApiTest, AColdFlacAnswersARangeWithAnEndBeforeItIsRendered) {
  http::Response stream = wait_for(start_request(0, "GET", "/rendition?format=flac", "0-"));
  EXPECT_EQ(stream.status, 200);
  http::Response part = get(0, "/rendition?format=flac", "100-65535");
  EXPECT_EQ(part.status, 206);
  EXPECT_EQ(part.headers["content-range"], "bytes 100-65535/*");
  EXPECT_EQ(part.headers["content-length"], "65436");
  EXPECT_EQ(part.headers["etag"], stream.headers["etag"]);
  EXPECT_LT(get_metric(0, "rendered_chunks_total"), 84);

  http::Response probe = get(0, "/rendition?format=flac", "0-1");
  EXPECT_KNOWN_ISSUE("MISS-92", EXPECT_LT(get_metric(0, "rendered_chunks_total"), 84));
  const std::string whole = wait_for(read_body(make_ready_future(stream))).body;
  EXPECT_EQ(probe.headers["content-range"], fmt::format("bytes 0-1/{}", whole.size()));
  EXPECT_TRUE(part.body == whole.substr(100, 65'436));
}

TEST_F(ThreadedLongRenditionApiTest, TheDescriptionIsServedFromTheScanOfAllFrames) {
  EXPECT_EQ(get_description().duration_ms(), 420'000);
}

TEST_F(ThreadedRenditionApiTest, ARangeThatEndsAfterAColdFlacGetsItsSize) {
  http::Response response = get(0, "/rendition?format=flac", "10-99999999");
  const size_t size = 10 + response.body.size();
  EXPECT_EQ(response.headers["content-range"], fmt::format("bytes 10-{}/{}", size - 1, size));
  EXPECT_EQ(get(1, "/rendition?format=flac", "99999990-99999999").status, 416);
}

TEST_F(ThreadedRenditionApiTest, AColdFlacHasALengthIfTheClientCouldNotSeeACut) {
  for (const size_t coordinator : {0, 1}) {
    http::Request request{"GET",
                          "/v1/takes/" + format_take_id(kTakeId) + "/rendition?format=flac",
                          {{"authorization", "Bearer " + kTestApiKey}}};
    if (coordinator == 1) request.headers["range"] = "bytes=0-";
    request.needs_content_length = true;
    http::Response response =
        wait_for(read_body(coordinators_[coordinator].service->handle_request(request)));
    EXPECT_TRUE(response.body.starts_with("fLaC"));
    EXPECT_EQ(response.headers["content-length"], std::to_string(response.body.size()));
  }
}

TEST_F(ThreadedRenditionApiTest, AKeptFileIsServedWithoutAWorkerOnAnyCoordinator) {
  http::Response rendered = render_and_keep();
  const std::string peaks = get(0, "/rendition/peaks?bucket_count=3").body;
  run_until([&] { return count_keys(".entry") == 2; });
  ASSERT_EQ(get(1, "/rendition?format=wav", "0-1").body, "RI");

  workers_.is_paused = true;
  http::Response kept = get(1, "/rendition?format=wav");
  EXPECT_TRUE(kept.body == rendered.body);
  EXPECT_EQ(kept.headers["etag"], rendered.headers["etag"]);
  EXPECT_EQ(get(1, "/rendition/peaks?bucket_count=3").body, peaks);
  workers_.is_paused = false;
  EXPECT_EQ(get_metric(1, "rendered_files_total"), 0);

  workers_.wait_until_idle(cluster_);
  EXPECT_GT(get_metric(1, "cached_file_bytes"), 0);
  cluster_.run_for(63s);
  run_until(
      [&] { return get_metric(0, "cached_file_bytes") + get_metric(1, "cached_file_bytes") == 0; });
}

TEST_F(ThreadedRenditionApiTest, ADamagedKeptFileIsNeverServedAndIsReplaced) {
  const std::string expected = render_and_keep().body;
  const auto part = std::ranges::find_if(
      bucket_.objects, [](const auto& object) { return object.first.ends_with(".0"); });
  const std::string part_key = part->first;
  part->second[300'000] ^= 1;
  EXPECT_TRUE(get(1, "/rendition?format=wav").body == expected);
  run_until([&] { return count_keys(".entry") == 1 && bucket_.objects[part_key] == expected; });

  cluster_.run_for(2min);
  bucket_.objects.erase(part_key);
  EXPECT_TRUE(get(0, "/rendition?format=wav").body == expected);
}

TEST_F(ThreadedRenditionApiTest, ADownloadOutlastsTheRemovalOfItsKeptFileByAnEdit) {
  const std::string expected = render_and_keep().body;
  const http::Response response = wait_for(start_request(1, "GET", "/rendition?format=wav"));
  ASSERT_EQ(wait_for(send_request(0, "PUT", "/saved-mix", "", R"({"fade_in_ms": 900})")).status,
            200);
  render_and_keep();
  ASSERT_EQ(count_keys(".entry"), 1);
  EXPECT_TRUE(wait_for(read_body(make_ready_future(response))).body == expected);
}

TEST_F(ThreadedRenditionApiTest, AKeptFileWithADamagedSizeIsRenderedAgain) {
  const std::string expected = render_and_keep().body;
  const auto entry = std::ranges::find_if(
      bucket_.objects, [](const auto& object) { return object.first.ends_with(".entry"); });
  entry->second[1] ^= 1;
  const http::Response response = get(1, "/rendition?format=wav");
  EXPECT_EQ(response.status, 200);
  EXPECT_TRUE(response.body == expected);
}

TEST_F(ThreadedRenditionApiTest, ASilentBucketDoesNotUseUpTheDownloadPermits) {
  constexpr uint32_t kBatchSize = 40;
  constexpr uint32_t kTakeCount = 4 * kBatchSize;
  static_assert(kTakeCount > DownloadLimiter::kMaxRenderings);
  for (uint32_t index = 0; index < kTakeCount; ++index)
    wait_for(cluster_.start_seal(store::make_description({0xb00 + index, 1}, 5)));
  bucket_.faults.delay_probability = 1;
  for (uint32_t first_index = 0; first_index < kTakeCount; first_index += kBatchSize) {
    std::vector<Future<http::Response>> replies;
    for (uint32_t index = first_index; index < first_index + kBatchSize; ++index) {
      const std::string take_path = "/v1/takes/" + format_take_id({0xb00 + index, 1});
      replies.push_back(send_request(0, "GET", take_path + "/rendition/description"));
    }
    for (const Future<http::Response>& reply : replies) ASSERT_EQ(wait_for(reply).status, 200);
    cluster_.run_for(1s);
    workers_.wait_until_idle(cluster_);
  }
  EXPECT_EQ(get(0, "/stems/1").status, 200);
}

TEST_F(ThreadedRenditionApiTest, AFileOfKnownSizeIsServedWithoutTemporarySpace) {
  bucket_.request_hook = [](const simulator::Bucket::Request& request) {
    return request.kind == RequestKind::kPut ? Error{ErrorCode::kUnavailable, "full"} : Status();
  };
  const std::string expected = get(0, "/rendition?format=wav").body;
  // The first coordinator creates the identity, and fails to write its claim.
  cluster_.run_for(300ms);
  get_description(1);
  const std::string temporary_directory = std::filesystem::temp_directory_path();
  workers_.wait_until_idle(cluster_);
  const double cached_bytes = get_metric(1, "cached_file_bytes");
  setenv("TMPDIR", "/dev/null", 1);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_TRUE(get(1, "/rendition?format=wav").body == expected);
    workers_.wait_until_idle(cluster_);
  }
  EXPECT_GT(get_metric(1, "rendered_chunks_total"), 4);
  EXPECT_EQ(get_metric(1, "cached_file_bytes"), cached_bytes);
  setenv("TMPDIR", temporary_directory.c_str(), 1);
}

TEST_F(ThreadedRenditionApiTest, AnEditMakesANewVersionAndRemovesTheKeptFiles) {
  const std::string version = get_description().version();
  http::Response before = render_and_keep("/rendition?version=" + version);
  ASSERT_EQ(wait_for(send_request(1, "PUT", "/saved-mix", "", R"({"trim_end_ms": 3000})")).status,
            200);
  EXPECT_EQ(get(0, "/rendition?version=" + version).status, 409);
  http::Response after = render_and_keep("/rendition");
  EXPECT_NE(after.headers["etag"], before.headers["etag"]);
  EXPECT_EQ(count_keys(".entry"), 1);
  EXPECT_EQ(get_description().duration_ms(), 3000);
}

TEST_F(ThreadedRenditionApiTest, ErasureAndDeletionRemoveTheKeptFilesBeforeTheySucceed) {
  const http::Response before = render_and_keep();
  bucket_.faults.is_down = true;
  EXPECT_EQ(wait_for(send_request(1, "DELETE", "/v1/users/user-1")).status, 504);
  bucket_.faults.is_down = false;
  EXPECT_EQ(wait_for(send_request(1, "DELETE", "/v1/users/user-1")).status, 200);
  EXPECT_EQ(count_keys(kKeptTakesPrefix) + count_keys(make_kept_user_prefix("user-1")), 0);
  EXPECT_FALSE(render_and_keep().body == before.body);
  EXPECT_EQ(get_description().mix().singers_size(), 1);
  run_until([&] { return count_keys(".entry") == 2; });

  EXPECT_EQ(wait_for(send_request(1, "DELETE", "")).status, 200);
  EXPECT_EQ(count_keys(kKeptTakesPrefix), 0);
  EXPECT_EQ(get(0, "/rendition?format=wav").status, 404);
}

TEST_F(ThreadedRenditionApiTest, ARevocationErasureOrDeletionEndsTheDownloadsThatItConcerns) {
  using testing::ElementsAre;
  const auto make_change = [&](const char* method, const char* path, const char* body = "") {
    return [=, this] { EXPECT_EQ(wait_for(send_request(1, method, path, "", body)).status, 200); };
  };
  api::Link link;
  ASSERT_TRUE(api::parse_json(wait_for(send_request(1, "POST", "/links")).body,
                              api::UnknownFields::kReject, link));
  const std::vector<std::string> link_paths = {link.rendition_path(), link.mix_path(), "/mix"};
  EXPECT_THAT(
      download_across_change(link_paths, make_change("PUT", "/saved-mix", R"({"fade_in_ms":9})")),
      ElementsAre(200, 200, 200));
  EXPECT_THAT(download_across_change(
                  link_paths, make_change("POST", "/revocations", R"({"revokes_all":true})")),
              ElementsAre(0, 0, 200));
  EXPECT_THAT(download_across_change({"/rendition", "/mix", "/stems/1", "/stems/2"},
                                     make_change("DELETE", "/v1/users/user-1")),
              ElementsAre(0, 0, 0, 200));
  EXPECT_THAT(download_across_change({"/rendition", "/stems/2"}, make_change("DELETE", "")),
              ElementsAre(0, 0));
}

TEST_F(ThreadedRenditionApiTest, ARequestThatStallsAcrossARevocationGetsNoAudio) {
  render_and_keep();
  simulator::Process& process = coordinators_[0].node.process;
  for (Duration delay = 0s;; delay += 50us) {
    api::Link link;
    ASSERT_TRUE(api::parse_json(wait_for(send_request(1, "POST", "/links")).body,
                                api::UnknownFields::kReject, link));
    auto reply = start_request(0, "GET", link.rendition_path() + "&format=wav", "0-99");
    cluster_.run_for(delay);
    if (reply.is_ready()) break;
    process.pause();
    ASSERT_EQ(
        wait_for(send_request(1, "POST", "/revocations", "", R"({"revokes_all":true})")).status,
        200);
    cluster_.run_for(DownloadGuard::kCheckInterval);
    process.resume();
    ASSERT_NE(wait_for(std::move(reply)).status, 206) << "paused after " << delay / 1us << " us";
  }
}

TEST_F(ThreadedRenditionApiTest, AWriteThatEndsAfterAnErasureOnAnotherCoordinatorIsRemoved) {
  // The write of the entry takes effect only after the erasure has cleaned the take.
  std::optional<simulator::Bucket::Request> delayed_write;
  bucket_.request_hook = [&](const simulator::Bucket::Request& request) -> Status {
    if (request.kind != RequestKind::kPut || !request.key.ends_with(".entry")) return {};
    delayed_write = request;
    coordinators_[0].node.process.pause();
    return {};
  };
  ASSERT_EQ(get(0, "/rendition").status, 200);
  run_until([&] { return delayed_write.has_value(); });
  EXPECT_THAT(wait_for(send_request(1, "DELETE", "/v1/users/user-1")).body,
              testing::HasSubstr(R"("location":"rendition")"));
  ASSERT_EQ(count_keys(kKeptTakesPrefix), count_keys(kKeptWriterPrefix));
  ASSERT_TRUE(bucket_.apply_request(*delayed_write));
  coordinators_[0].node.process.resume();
  run_until([&] { return count_keys(kKeptTakesPrefix) == 0; });
  EXPECT_THAT(wait_for(send_request(1, "DELETE", "/v1/users/user-1")).body,
              testing::HasSubstr(R"("is_complete":true)"));
}

TEST_F(ThreadedRenditionApiTest, ARepeatedErasureRemovesWhatAWriterLeftThatWasKilledSince) {
  std::optional<simulator::Bucket::Request> delayed_write;
  bucket_.request_hook = [&](const simulator::Bucket::Request& request) -> Status {
    if (request.kind != RequestKind::kPut || !request.key.ends_with(".0")) return {};
    delayed_write = request;
    coordinators_[0].node.process.pause();
    return {};
  };
  ASSERT_EQ(get(0, "/rendition").status, 200);
  run_until([&] { return delayed_write.has_value(); });
  const auto is_erasure_complete = [&] {
    return wait_for(send_request(1, "DELETE", "/v1/users/user-1"))
               .body.find(R"("is_complete":true)") != std::string::npos;
  };
  EXPECT_FALSE(is_erasure_complete());
  ASSERT_TRUE(bucket_.apply_request(*delayed_write));
  // The writer's registration expires.
  cluster_.run_for(1min);
  EXPECT_TRUE(is_erasure_complete());
  EXPECT_EQ(count_keys(kKeptTakesPrefix), 0);
}

TEST_F(ThreadedRenditionApiTest, AnErasureCleansTheUsersTakesConcurrently) {
  for (RoomId room_id = 0xb0; room_id < 0xb8; ++room_id) {
    const std::string take_id = format_take_id({room_id, 1});
    bucket_.objects[kKeptTakesPrefix + take_id + "/state/file.0"] = "audio";
    bucket_.objects[make_kept_user_prefix("user-1") + take_id] = "";
  }
  size_t early_list_count = 0;
  bucket_.request_hook = [&](const simulator::Bucket::Request& request) {
    if (request.kind == RequestKind::kList && request.key.starts_with(kKeptTakesPrefix) &&
        count_keys(kKeptUsersPrefix) == 8)
      ++early_list_count;
    return Status();
  };
  EXPECT_EQ(wait_for(send_request(1, "DELETE", "/v1/users/user-1")).status, 200);
  EXPECT_GT(early_list_count, 1) << "a take was listed only once the previous one was clean";
  EXPECT_EQ(count_keys("renditions/"), 0);
}

TEST_F(ThreadedRenditionApiTest, TheAccessCheckOfAStalledDownloadFailsWithinItsInterval) {
  const http::Response response = wait_for(start_request(0, "GET", "/rendition"));
  workers_.wait_until_idle(cluster_);
  const auto is_received = [] { return false; };
  EXPECT_TRUE(wait_for(response.await_access_check(is_received)));
  auto check = response.await_access_check(is_received);
  ASSERT_TRUE(wait_for(cluster_.get_client().erase_user("user-1")));
  cluster_.run_for(DownloadGuard::kCheckInterval - 500ms);
  ASSERT_TRUE(check.is_ready());
  EXPECT_FALSE(check.take_value());
}

TEST_F(ThreadedRenditionApiTest, ARenderingThatEndsAfterAnErasureWritesNothing) {
  // The plan is cached, so the next request starts its rendering while the workers are paused.
  render_and_keep("/rendition?format=opus");
  workers_.wait_until_idle(cluster_);
  const auto put_count = bucket_.request_counts[RequestKind::kPut];
  const double chunk_count = get_metric(0, "rendered_chunks_total");
  workers_.is_paused = true;
  Future<http::Response> reply = send_request(0, "GET", "/rendition", "0-1");
  cluster_.run_for(1s);
  EXPECT_EQ(wait_for(send_request(1, "DELETE", "/v1/users/user-1")).status, 200);
  workers_.is_paused = false;
  wait_for(std::move(reply));
  workers_.wait_until_idle(cluster_);
  EXPECT_EQ(get_metric(0, "rendered_chunks_total") - chunk_count, 3);
  EXPECT_EQ(bucket_.request_counts[RequestKind::kPut], put_count);
}

TEST_F(ThreadedRenditionApiTest, ARequestThatAnErasureOvertakesIsToldToRetry) {
  ASSERT_EQ(get(0, "/rendition/description").status, 200);
  workers_.wait_until_idle(cluster_);
  workers_.is_paused = true;
  const std::vector<std::string> paths = {"/rendition", "/mix", "/mix?format=flac", "/peaks"};
  std::vector<Future<http::Response>> replies;
  replies.reserve(paths.size());
  for (const std::string& path : paths) replies.push_back(send_request(0, "GET", path));
  cluster_.run_for(1s);
  EXPECT_EQ(wait_for(send_request(1, "DELETE", "/v1/users/user-1")).status, 200);
  workers_.is_paused = false;
  for (Future<http::Response>& reply : replies)
    EXPECT_THAT(wait_for(std::move(reply)).status, testing::AnyOf(503, 0));
  for (const std::string& path : paths) EXPECT_EQ(get(0, path).status, 200);
}

TEST_F(ThreadedRenditionApiTest, TheSweepRemovesOnlyTheFilesOfATakeThatTheStoresHaveDropped) {
  render_and_keep();
  const auto kept_objects = bucket_.objects;
  const std::string other_take = format_take_id({0xf000'0000'0000'00a1, 7});
  bucket_.objects[kKeptTakesPrefix + other_take + "/state/file.0"] = "audio";
  bucket_.objects[make_kept_user_prefix("user-1") + other_take] = "";
  cluster_.run_for(KeptFileCleaner::kFirstSweepDelay + 10s);
  EXPECT_TRUE(bucket_.objects == kept_objects);
}

TEST_F(ThreadedRenditionApiTest, ASongOfAnEarlierReleaseIsIndexedAtItsFirstUse) {
  const api::RenditionDescription before = get_description();
  EXPECT_FALSE(before.has_backing());
  store_song();
  cluster_.run_for(11s);
  const api::RenditionDescription after = get_description();
  EXPECT_TRUE(after.has_backing());
  EXPECT_NE(after.version(), before.version());
  EXPECT_EQ(count_keys("songs/v1/indexes/"), 1);
  http::Response file = get(0, "/rendition?format=opus");
  EXPECT_THAT(file.headers["content-disposition"],
              testing::MatchesRegex(".*''A_B%20-%20.*\\.opus"));
  EXPECT_NE(file.body.find("TITLE=A/B"), std::string::npos);

  bucket_.faults.is_down = true;
  EXPECT_EQ(get(1, "/rendition").status, 503) << "it must not leave out the backing";
}

TEST_F(ThreadedRenditionApiTest, ADamagedTrackIsNeverServedAndADamagedIndexIsReplaced) {
  store_song();
  const std::string path = fmt::format("/v1/songs/{}/track", kSongId);
  const std::string index_key = fmt::format("songs/v1/indexes/{}", kSongId);
  std::string& track = bucket_.objects[fmt::format("songs/v1/tracks/{}", kSongId)];
  // First without an index, and then with one.
  for (int round = 0; round < 2; ++round) {
    track[20'000] ^= 1;
    EXPECT_THAT(get(0, path).body, testing::HasSubstr("data_loss"));
    EXPECT_THAT(get(0, "/rendition").body, testing::HasSubstr("data_loss"));
    track[20'000] ^= 1;
    EXPECT_TRUE(get(0, path).body == track);
    run_until([&] { return bucket_.objects.contains(index_key); });
  }
  const std::string index = bucket_.objects[index_key];
  bucket_.objects[index_key][2] ^= 1;
  EXPECT_EQ(get(1, "/rendition").status, 200);
  run_until([&] { return bucket_.objects[index_key] == index; });
}

TEST_F(ThreadedRenditionApiTest, TheSweepRemovesTheFilesThatHaveADeletedSong) {
  store_song();
  ASSERT_EQ(get(0, "/rendition").status, 200);
  run_until([&] { return count_keys(".entry") == 1; });
  cluster_.run_for(1s);
  ASSERT_EQ(count_keys(".entry"), 1);
  ASSERT_EQ(wait_for(send_request(1, "DELETE", fmt::format("/v1/songs/{}", kSongId))).status, 200);
  cluster_.run_for(KeptFileCleaner::kFirstSweepDelay + 10s);
  EXPECT_EQ(count_keys(kKeptTakesPrefix), 0);
}

}  // namespace
}  // namespace cuckoo::coordinator
