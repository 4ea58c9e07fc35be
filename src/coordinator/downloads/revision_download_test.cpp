#include "coordinator/downloads/render_queue.h"
#include "coordinator/downloads/test_workers.h"
#include "coordinator/test_cluster.h"

static const char* libopus_version = "libopus 1.3.1";

/// Replaces the library's function.
extern "C" const char* opus_get_version_string() { return libopus_version; }

namespace cuckoo::coordinator {
namespace {

/// One coordinator with a real render thread, in front of three simulated stores.
class RevisionDownloadTest : public testing::Test {
 protected:
  static constexpr TakeId kTakeId{0xa1, 1};

  /// Adds one Opus packet of 20 ms, whose bytes contain `text`.
  void add_packet(uint32_t frame_index, const std::string& text) {
    const std::string packet = '\xf8' + text;
    ASSERT_TRUE(cluster_.wait_for(
        cluster_.get_client().add_to_take({kTakeId,
                                           store::make_description(kTakeId, 0).participants(0),
                                           {{{kTakeId.number, frame_index}, packet}}})));
  }

  /// Returns the ETag and the body.
  std::pair<std::string, std::string> download_stem(const std::string& query) {
    const std::string path = "/v1/takes/" + format_take_id(kTakeId) + "/stems/1?format=opus";
    http::Response response = wait_for(coordinator_.service->handle_request(
        {"GET", path + query, {{"authorization", "Bearer " + kTestApiKey}}}));
    EXPECT_EQ(response.status, 200) << response.body;
    return {response.headers["etag"], *wait_for(response.body_reader())};
  }

  template <typename T>
  T wait_for(Future<T> future) {
    return workers_.wait_for(cluster_, std::move(future));
  }

  TestWorkers workers_;
  store::StoreCluster cluster_;
  TestCoordinator coordinator_{cluster_.simulation, "coordinator-0", workers_.make_workers(1)};
};

TEST_F(RevisionDownloadTest, EachRevisionHasItsOwnBytesAndEtag) {
  using testing::HasSubstr;
  add_packet(0, "early packet");
  cluster_.wait_for(cluster_.start_seal(store::make_description(kTakeId, 10)));
  const auto first = download_stem("");
  EXPECT_THAT(first.second, HasSubstr("early packet"));
  add_packet(1, "late packet");
  cluster_.run_for(30s);
  const auto second = download_stem("");
  EXPECT_NE(second.first, first.first);
  EXPECT_THAT(second.second, HasSubstr("late packet"));

  cluster_.run_for(10min);  // The cache drops both files.
  EXPECT_EQ(download_stem("&revision=1"), first);
}

TEST_F(RevisionDownloadTest, AnotherVersionOfLibopusChangesTheEtag) {
  add_packet(0, "packet");
  cluster_.wait_for(cluster_.start_seal(store::make_description(kTakeId, 10)));
  const std::string etag = download_stem("").first;
  const char* former_version = std::exchange(libopus_version, "libopus 1.5.2");
  EXPECT_NE(download_stem("").first, etag);
  libopus_version = former_version;
}

TEST_F(RevisionDownloadTest, PreconditionsAreEvaluatedBeforeTheRange) {
  add_packet(0, "packet");
  cluster_.wait_for(cluster_.start_seal(store::make_description(kTakeId, 10)));
  const std::string etag = download_stem("").first;
  const auto get_status = [&](const std::string& name, const std::string& value) {
    return wait_for(coordinator_.service->handle_request(
                        {"GET",
                         "/v1/takes/" + format_take_id(kTakeId) + "/stems/1?format=opus",
                         {{"authorization", "Bearer " + kTestApiKey},
                          {"range", "bytes=999999-"},
                          {name, value}}}))
        .status;
  };
  EXPECT_EQ(get_status("if-match", etag), 416);
  EXPECT_EQ(get_status("if-match", "\"other\""), 412);
  EXPECT_EQ(get_status("if-none-match", etag), 304);
  EXPECT_EQ(get_status("if-match", "W/" + etag + ", W/" + etag), 412);
  EXPECT_EQ(get_status("if-match", "W/" + etag + ", " + etag), 416);
}

TEST_F(RevisionDownloadTest, AFragmentedStemIsRenderedToItsEnd) {
  constexpr uint32_t kEndIndex = 20'200;
  for (uint32_t first_index = 0; first_index < kEndIndex; first_index += 200) {
    store::TakeAddition addition{kTakeId, store::make_description(kTakeId, 0).participants(0)};
    for (uint32_t index = first_index; index < first_index + 200; index += 2)
      addition.frames.push_back({{kTakeId.number, index}, "\xf8"});
    ASSERT_TRUE(cluster_.wait_for(cluster_.get_client().add_to_take(addition)));
  }
  add_packet(kEndIndex, "last packet");
  cluster_.wait_for(cluster_.start_seal(store::make_description(kTakeId, kEndIndex + 1)));
  EXPECT_NE(download_stem("").second.find("last packet"), std::string::npos);
}

TEST_F(RevisionDownloadTest, ARenderingIsCancelledWhenItsQueueIsDestroyed) {
  TakeReader reader(coordinator_.node.process, coordinator_.node.key_value_store,
                    cluster_.get_client());
  FrameReader frame_reader(cluster_.get_client(), reader);
  std::optional<RenderQueue> queue(std::in_place, coordinator_.node.process, frame_reader,
                                   workers_.make_workers(1));
  const exporting::Take take = queue->make_take({}, {}, [] { return false; });
  EXPECT_TRUE(exporting::render_whole_file(take, std::nullopt, exporting::AudioFormat::kOggOpus));
  queue.reset();
  EXPECT_TRUE(exporting::render_whole_file(take, std::nullopt, exporting::AudioFormat::kOggOpus)
                  .has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace cuckoo::coordinator
