#include "coordinator/test_cluster.h"
#include "protocol/capture.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::coordinator {
namespace {

/// One coordinator in front of three simulated stores.
class TakeApiTest : public testing::Test {
 protected:
  static constexpr RoomId kRoomId = 0xa1;
  const std::string room_path = "/v1/rooms/" + format_room_id(kRoomId);

  TakeApiTest() { cluster.run_for(1s); }

  static std::string get_take_path(uint32_t number) {
    return "/v1/takes/" + format_take_id({kRoomId, number});
  }

  void finish_take(uint32_t number, uint32_t frame_count = 10) {
    cluster.append_range({kRoomId, number}, 0, frame_count);
    ASSERT_TRUE(cluster.wait_until_saved());
    cluster.wait_for(cluster.start_seal(store::make_description({kRoomId, number}, frame_count)));
    set_open_takes({});
  }

  void set_open_takes(const std::vector<uint32_t>& numbers, bool is_sealing = false) {
    pb::RoomRecord record;
    record.mutable_state()->mutable_placement()->add_mixers();
    record.mutable_state()->add_segments();
    for (const uint32_t number : numbers) {
      *record.add_open_takes() = store::make_description({kRoomId, number}, 10);
      record.mutable_open_takes()->rbegin()->set_stop_sequence(number + 1);
      record.mutable_open_takes()->rbegin()->set_is_sealing(is_sealing);
    }
    ASSERT_TRUE(cluster.wait_for(coordinator.node.key_value_store.commit(
        {.puts = {{cluster::get_room_key(kRoomId), record.SerializeAsString()}}})));
    cluster.run_for(200ms);
  }

  template <typename Body>
  Result<Body> call_api(const std::string& method, const std::string& target,
                        const std::string& api_key = kTestApiKey) {
    const http::Response response = cluster.wait_for(coordinator.service->handle_request(
        {method, target, {{"authorization", "Bearer " + api_key}}}));
    if (response.status >= 400) return api::parse_error_response(response);
    Body body;
    EXPECT_TRUE(api::parse_json(response.body, api::UnknownFields::kReject, body));
    return body;
  }

  template <typename Page>
  Page merge_pages(const std::string& target_prefix) {
    Page merged;
    do {
      const auto page =
          call_api<Page>("GET", target_prefix + "page_token=" + merged.next_page_token());
      merged.clear_next_page_token();
      merged.MergeFrom(*page);
    } while (merged.has_next_page_token());
    return merged;
  }

  store::StoreCluster cluster;
  TestCoordinator coordinator{cluster.simulation, "coordinator-0"};
};

TEST_F(TakeApiTest, PagesMergeOpenAndFinishedTakesInOrder) {
  for (const uint32_t number : {10, 30, 40}) finish_take(number);
  set_open_takes({20, 30, 50});
  const auto page = merge_pages<api::TakePage>(room_path + "/takes?limit=1&");
  std::vector<std::string> takes;
  for (const api::TakeSummary& take : page.takes()) {
    takes.push_back(take.take_id().substr(17) + " " + api::format_enum(take.state()));
  }
  EXPECT_THAT(takes, testing::ElementsAre("10 finished", "20 saving", "30 saving", "40 finished",
                                          "50 saving"));
}

TEST_F(TakeApiTest, FramePagesHoldEveryFrameOnce) {
  finish_take(1, 2500);
  const auto page = merge_pages<api::FramePage>(get_take_path(1) + "/frames?");
  std::vector<store::FrameId> frames;
  for (const api::Frame& frame : page.frames()) {
    frames.push_back({{kRoomId, 1}, frame.member_id(), frame.segment(), frame.frame_index()});
    ASSERT_EQ(frame.payload(), store::make_payload(frames.back()));
  }
  EXPECT_TRUE(std::ranges::equal(frames, cluster.appended_frames));

  const auto range = call_api<api::FramePage>(
      "GET", get_take_path(1) + "/stems/2/frames?segment=1&first_frame_index=7&frame_count=2400");
  ASSERT_EQ(range->frames_size(), 2400);
  EXPECT_EQ(range->frames(2399).frame_index(), 2406);
}

TEST_F(TakeApiTest, FramesAreReadableAtEveryPositionThatAnUploadCanHave) {
  constexpr uint32_t kEndIndex = protocol::kMaxCapturedFrameIndex;
  cluster.append_range({kRoomId, 1}, kEndIndex - 1, kEndIndex);
  finish_take(1);
  const auto page = call_api<api::FramePage>(
      "GET", get_take_path(1) + "/stems/2/frames?segment=1&frame_count=250&first_frame_index=" +
                 std::to_string(kEndIndex - 1));
  ASSERT_TRUE(page) << page.error().message;
  EXPECT_EQ(page->frames_size(), 1);
}

TEST_F(TakeApiTest, AFragmentedStemListsEveryRange) {
  constexpr uint32_t kRangeCount = 13'000;
  pb::TakeDescription description = store::make_description({kRoomId, 1}, 2 * kRangeCount + 50);
  pb::CaptureDeclaration& declaration = *description.mutable_participants(0)->add_declarations();
  declaration.set_version(1);
  for (uint32_t index = 0; index < 2 * kRangeCount; ++index) {
    protocol::append_position(*declaration.mutable_ranges(), 1, index);
    if (index % 2 == 0) cluster.append_frame({{kRoomId, 1}, 1, 1, index});
  }
  description.mutable_participants(0)->add_declarations()->set_instance_id(2);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.wait_for(cluster.start_seal(description));
  set_open_takes({});

  const api::Stem stem = call_api<api::Take>("GET", get_take_path(1))->stems(0);
  ASSERT_EQ(stem.ranges_size(), kRangeCount);
  ASSERT_EQ(stem.holes_size(), kRangeCount);
  ASSERT_EQ(stem.missing_ranges_size(), kRangeCount);
  for (uint32_t index = 0; index < kRangeCount; ++index) {
    ASSERT_EQ(stem.ranges(index).first_frame_index(), 2 * index);
    ASSERT_EQ(stem.holes(index).first_frame_index(), 2 * index + 1);
    ASSERT_EQ(stem.missing_ranges(index).first_frame_index(), 2 * index + 1);
  }
  EXPECT_EQ(stem.undeclared_from().frame_index(), 2 * kRangeCount);
}

TEST_F(TakeApiTest, AnAbandonedTakeListsHolesUpToTheFurthestFrameOfAnyStem) {
  pb::TakeDescription description = store::make_description({kRoomId, 1}, 5000);
  description.set_abandoned_tick(description.segments(0).start_tick());
  for (uint32_t index = 0; index < 100; ++index) {
    if (index < 20 || index >= 50) cluster.append_frame({{kRoomId, 1}, 1, 1, index});
    if (index < 60) cluster.append_frame({{kRoomId, 1}, 2, 1, index});
  }
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.wait_for(cluster.start_seal(description));
  set_open_takes({});

  std::vector<std::array<uint32_t, 3>> holes;
  const api::Take take = *call_api<api::Take>("GET", get_take_path(1));
  for (const api::Stem& stem : take.stems()) {
    for (const api::FrameRun& hole : stem.holes())
      holes.push_back({stem.member_id(), hole.first_frame_index(), hole.frame_count()});
  }
  EXPECT_EQ(holes, (decltype(holes){{1, 20, 30}, {2, 60, 40}}));
}

TEST_F(TakeApiTest, RevisionIsAnnouncedOnceAndEarlierOnesStayReadable) {
  finish_take(1, 2500);
  const std::string cursor = call_api<api::EventPage>("GET", "/v1/events")->cursor();
  const std::string frames_path = get_take_path(1) + "/frames?";
  const std::string token = call_api<api::FramePage>("GET", frames_path)->next_page_token();
  cluster.append_range({kRoomId, 1}, 2500, 2510);
  const auto events = call_api<api::EventPage>("GET", "/v1/events?wait_s=25&cursor=" + cursor);
  ASSERT_EQ(events->events_size(), 1);
  EXPECT_EQ(events->events(0).type(), api::EVENT_TAKE_REVISED);
  EXPECT_EQ(events->events(0).take_id(), format_take_id({kRoomId, 1}));
  EXPECT_EQ(events->events(0).revision(), 2);

  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1))->revision(), 2);
  EXPECT_EQ(merge_pages<api::FramePage>(frames_path).frames_size(), 5020);
  EXPECT_EQ(merge_pages<api::FramePage>(frames_path + "revision=1&").frames_size(), 5000);
  EXPECT_EQ(call_api<api::FramePage>("GET", frames_path + "page_token=" + token)->frames_size(),
            2500 - store::kMaxFramesPerPage);
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1) + "?revision=1")->stems(0).frame_count(),
            2500);
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1) + "?revision=3").error().code,
            ErrorCode::kNotFound);
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1) + "?revision=0").error().code,
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(call_api<api::EventPage>("GET", "/v1/events?wait_s=25&cursor=" + events->cursor())
                ->events_size(),
            0);
}

TEST_F(TakeApiTest, TakeIsCompleteOnlyIfEveryParticipantIs) {
  for (const uint32_t complete_count : {1, 2}) {
    pb::TakeDescription description = store::make_description({kRoomId, complete_count}, 10);
    for (uint32_t index = 0; index < complete_count; ++index)
      description.mutable_participants(index)->set_is_complete(true);
    cluster.wait_for(cluster.start_seal(description));
    const auto take = call_api<api::Take>("GET", get_take_path(complete_count));
    EXPECT_EQ(take->is_complete(), complete_count == 2);
    EXPECT_EQ(take->stems(1).has_undeclared_from(), complete_count == 1);
  }
}

TEST_F(TakeApiTest, OpenTakeIsShownButNotReadOrDeleted) {
  set_open_takes({1});
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1))->state(), api::TAKE_STATE_SAVING);
  EXPECT_TRUE(
      call_api<pb::Empty>("GET", get_take_path(1) + "/frames").has_error(ErrorCode::kConflict));
  EXPECT_TRUE(call_api<pb::Empty>("DELETE", get_take_path(1)).has_error(ErrorCode::kConflict));
}

TEST_F(TakeApiTest, OneSingersFramesTellAnOpenTakeFromAnUnknownOne) {
  set_open_takes({1});
  const std::string suffix = "/stems/1/frames?segment=1&first_frame_index=0&frame_count=5";
  EXPECT_EQ(call_api<pb::Empty>("GET", get_take_path(1) + suffix).error().code,
            ErrorCode::kConflict);
  EXPECT_EQ(call_api<pb::Empty>("GET", get_take_path(2) + suffix).error().code,
            ErrorCode::kNotFound);
}

TEST_F(TakeApiTest, SealedTakeIsFinishedOnlyOnceItsRoomRecordMarksIt) {
  finish_take(1);
  set_open_takes({1});
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1))->state(), api::TAKE_STATE_SAVING);
  set_open_takes({});
  cluster.simulation.etcd.kill_all_members();
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1))->state(), api::TAKE_STATE_FINISHED);
}

TEST_F(TakeApiTest, LaterPagesOfFramesDoNotWaitForEtcd) {
  finish_take(1, 2500);
  const std::string frames_path = get_take_path(1) + "/frames?page_token=";
  const std::string token = call_api<api::FramePage>("GET", frames_path)->next_page_token();
  set_open_takes({2});
  EXPECT_EQ(call_api<api::FramePage>("GET", get_take_path(2) + "/frames?page_token=" + token)
                .error()
                .code,
            ErrorCode::kConflict);

  cluster.simulation.network.add_partition({"coordinator-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  const Time start_time = coordinator.node.get_environment().scheduler.now();
  EXPECT_EQ(call_api<api::FramePage>("GET", frames_path + token)->frames_size(),
            2500 - store::kMaxFramesPerPage);
  EXPECT_LT(coordinator.node.get_environment().scheduler.now() - start_time, 100ms);
}

TEST_F(TakeApiTest, TakeWhoseMixerDiedAfterTheSealHasOneStateWithAndWithoutEtcd) {
  finish_take(1);
  set_open_takes({1, 5}, true);
  const auto partition =
      cluster.simulation.network.add_partition({"coordinator-0"}, {"etcd-0", "etcd-1", "etcd-2"});
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1))->state(), api::TAKE_STATE_FINISHED);
  cluster.simulation.network.heal_partition(partition);
  cluster.run_for(5s);
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1))->state(), api::TAKE_STATE_FINISHED);
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(5))->state(), api::TAKE_STATE_SAVING);
  const auto page = call_api<api::TakePage>("GET", room_path + "/takes");
  ASSERT_EQ(page->takes_size(), 2);
  EXPECT_EQ(page->takes(0).state(), api::TAKE_STATE_FINISHED);
  EXPECT_EQ(page->takes(1).state(), api::TAKE_STATE_SAVING);

  // The room's next primary repeats the seal, which must succeed after a deletion too.
  ASSERT_TRUE(call_api<pb::Empty>("DELETE", get_take_path(1)));
  EXPECT_NO_THROW(cluster.wait_for(cluster.start_seal(store::make_description({kRoomId, 1}, 10))));
  set_open_takes({});
  EXPECT_TRUE(call_api<api::Take>("GET", get_take_path(1)).has_error(ErrorCode::kNotFound));
}

TEST_F(TakeApiTest, DeletedTakeIsNotFoundWhileItsRoomRecordListsIt) {
  finish_take(1);
  set_open_takes({1, 5}, true);
  EXPECT_TRUE(
      call_api<api::Take>("GET", get_take_path(1) + "?revision=9").has_error(ErrorCode::kNotFound));
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(5) + "?revision=1")->state(),
            api::TAKE_STATE_SAVING);
  ASSERT_TRUE(call_api<pb::Empty>("DELETE", get_take_path(1)));
  EXPECT_TRUE(call_api<api::Take>("GET", get_take_path(1)).has_error(ErrorCode::kNotFound));
  const auto page = call_api<api::TakePage>("GET", room_path + "/takes");
  ASSERT_EQ(page->takes_size(), 1);
  EXPECT_EQ("/v1/takes/" + page->takes(0).take_id(), get_take_path(5));
}

TEST_F(TakeApiTest, OpenTakeIsNeverUnknownBetweenALossOfEtcdAndItsSeal) {
  for (const uint32_t number : {1, 3}) finish_take(number);
  cluster.append_range({kRoomId, 5}, 0, 10);
  ASSERT_TRUE(cluster.wait_until_saved());
  cluster.replace_etcd();
  cluster.run_for(10s);
  for (const char* method : {"GET", "DELETE"}) {
    EXPECT_TRUE(call_api<api::Take>(method, get_take_path(5)).has_error(ErrorCode::kUnavailable));
    EXPECT_TRUE(call_api<api::Take>(method, get_take_path(7)).has_error(ErrorCode::kNotFound));
  }
  for (const api::TakeState state : {api::TAKE_STATE_SAVING, api::TAKE_STATE_FINISHED}) {
    const auto page = merge_pages<api::TakePage>(room_path + "/takes?limit=1&");
    ASSERT_EQ(page.takes_size(), 3);
    EXPECT_EQ("/v1/takes/" + page.takes(2).take_id(), get_take_path(5));
    EXPECT_EQ(page.takes(1).state(), api::TAKE_STATE_FINISHED);
    EXPECT_EQ(page.takes(2).state(), state);
    cluster.run_for(1min);
  }
  EXPECT_TRUE(call_api<api::Take>("GET", get_take_path(5)));
}

TEST_F(TakeApiTest, OpenTakeIsShownAfterAStallOfEtcd) {
  set_open_takes({1});
  for (size_t index = 0; index < 3; ++index) {
    simulator::Process& member = cluster.simulation.etcd.get_member(index);
    member.pause();
    coordinator.node.process.schedule_after(800ms, [&member] { member.resume(); });
  }
  const auto take = call_api<api::Take>("GET", get_take_path(1));
  ASSERT_TRUE(take) << take.error().message;
  EXPECT_EQ(take->state(), api::TAKE_STATE_SAVING);
}

TEST_F(TakeApiTest, DeletedTakeIsNotFound) {
  finish_take(1);
  EXPECT_TRUE(call_api<pb::Empty>("DELETE", get_take_path(1)));
  EXPECT_TRUE(call_api<pb::Empty>("DELETE", get_take_path(1)));
  EXPECT_TRUE(call_api<api::Take>("GET", get_take_path(1)).has_error(ErrorCode::kNotFound));
  EXPECT_EQ(call_api<api::TakePage>("GET", room_path + "/takes")->takes_size(), 0);
}

TEST_F(TakeApiTest, TakeSaysThatItsMissingFramesMayBeOnAStoreThatCannotReadThem) {
  finish_take(1);
  EXPECT_FALSE(call_api<api::Take>("GET", get_take_path(1))->has_unreachable_frames());
  cluster.append_range({kRoomId, 2}, 0, 10);
  cluster.run_for(1s);
  cluster.stores[0].disk.set_read_errors(true);
  for (const size_t index : {1, 2}) ASSERT_TRUE(cluster.stores[index].disk.truncate_blobs(1));
  cluster.wait_for(cluster.start_seal(store::make_description({kRoomId, 2}, 10)));
  set_open_takes({});
  EXPECT_TRUE(call_api<api::Take>("GET", get_take_path(2))->has_unreachable_frames());
}

TEST_F(TakeApiTest, UnreachableStoresAreNotReportedAsAMissingTake) {
  finish_take(1);
  for (size_t index = 0; index < 3; ++index) cluster.kill_store(index);
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1)).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(call_api<api::TakePage>("GET", room_path + "/takes").error().code,
            ErrorCode::kUnavailable);
}

TEST_F(TakeApiTest, ErasureIsIncompleteWhileTheUserIsInAnOpenTake) {
  finish_take(1);
  set_open_takes({5});
  const auto erasure = call_api<api::Erasure>("DELETE", "/v1/users/user-1");
  EXPECT_EQ(erasure->erased_take_count(), 1);
  EXPECT_FALSE(erasure->is_complete());
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1))->manifest_revision(), 2);
  set_open_takes({});
  EXPECT_TRUE(call_api<api::Erasure>("DELETE", "/v1/users/user-1")->is_complete());
  EXPECT_EQ(merge_pages<api::TakePage>("/v1/users/user-1/takes?").takes_size(), 0);
  EXPECT_EQ(merge_pages<api::TakePage>("/v1/users/user-2/takes?").takes_size(), 1);
}

TEST_F(TakeApiTest, ErasureIsIncompleteFromAnAcceptedLossUntilTheFormerDisksAreRetired) {
  for (const bool is_retired : {false, true}) {
    cluster.options.accepts_data_loss = !is_retired;
    cluster.options.retires_former_disks = is_retired;
    cluster.start_store(0);
    cluster.run_for(10s);
    EXPECT_EQ(call_api<api::Erasure>("DELETE", "/v1/users/user-1")->is_complete(), is_retired);
  }
}

TEST_F(TakeApiTest, OnlyTheApiKeyGetsTheCauseOfAServerError) {
  finish_take(1);
  const std::string query =
      "?token=" + call_api<api::Link>("POST", get_take_path(1) + "/links")->token();
  for (size_t index = 0; index < 2; ++index) cluster.kill_store(index);
  EXPECT_THAT(call_api<api::Take>("GET", get_take_path(1)).error().message,
              testing::HasSubstr("store-"));
  for (const char* route : {"", "/mix", "/peaks", "/stems/1"}) {
    const Error error = call_api<pb::Empty>("GET", get_take_path(1) + route + query, "").error();
    EXPECT_EQ(error.code, ErrorCode::kUnavailable);
    EXPECT_EQ(error.message, "the service is temporarily unavailable; try again later");
  }
}

TEST_F(TakeApiTest, OnlyALinkIgnoresUnknownQueryParameters) {
  finish_take(1);
  const std::string token = call_api<api::Link>("POST", get_take_path(1) + "/links")->token();
  EXPECT_TRUE(call_api<api::Take>("GET", get_take_path(1) + "?fbclid=a&token=" + token, ""));
  EXPECT_THAT(call_api<api::Take>("GET", get_take_path(1) + "?fbclid=a").error().message,
              testing::HasSubstr("unknown query parameter fbclid"));
}

TEST_F(TakeApiTest, LinkHidesANameThatDefaultedToTheUserId) {
  cluster.append_range({kRoomId, 1}, 0, 10);
  ASSERT_TRUE(cluster.wait_until_saved());
  pb::TakeDescription description = store::make_description({kRoomId, 1}, 10);
  description.mutable_participants(0)->set_name("user-1");
  description.mutable_participants(1)->set_name("user-2");
  description.mutable_participants(1)->set_is_name_public(true);
  cluster.wait_for(cluster.start_seal(description));
  const std::string query =
      "?token=" + call_api<api::Link>("POST", get_take_path(1) + "/links")->token();
  const auto take = call_api<api::Take>("GET", get_take_path(1) + query, "");
  EXPECT_EQ(take->description().participants(0).name(), "Singer 1");
  EXPECT_EQ(take->description().participants(1).name(), "user-2");
}

TEST_F(TakeApiTest, OnlyTheApiKeyReadsTheListeners) {
  cluster.append_range({kRoomId, 1}, 0, 10);
  ASSERT_TRUE(cluster.wait_until_saved());
  pb::TakeDescription description = store::make_description({kRoomId, 1}, 10);
  description.add_listeners()->set_member_id(9);
  cluster.wait_for(cluster.start_seal(description));
  const std::string query =
      "?token=" + call_api<api::Link>("POST", get_take_path(1) + "/links")->token();
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(1))->description().listeners_size(), 1);
  const auto take = call_api<api::Take>("GET", get_take_path(1) + query, "");
  EXPECT_EQ(take->description().listeners_size(), 0);
}

TEST_F(TakeApiTest, LinkReadsItsTakeWithoutUserIdsAndChangesNothing) {
  finish_take(1);
  finish_take(5);
  const std::string query =
      "?token=" + call_api<api::Link>("POST", get_take_path(1) + "/links")->token();
  const auto take = call_api<api::Take>("GET", get_take_path(1) + query, "");
  EXPECT_EQ(take->description().participants(0).user_id(), "");
  EXPECT_EQ(call_api<api::Take>("GET", get_take_path(5) + query, "").error().code,
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(call_api<pb::Empty>("DELETE", get_take_path(1) + query, "").error().code,
            ErrorCode::kUnauthenticated);
}

}  // namespace
}  // namespace cuckoo::coordinator
