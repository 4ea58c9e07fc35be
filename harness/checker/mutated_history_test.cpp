// Plants the bugs that no interface exposes by editing the history of a passing simulated run.

#include <gtest/gtest.h>

#include <set>

#include "harness/checker/faults.h"
#include "harness/checker/test_workload.h"
#include "harness/history/codec.h"
#include "tests/known_issue.h"

namespace cuckoo::checker {
namespace {

using history::ClientHistory;
using history::DeliveryStatus;
using history::History;
using history::RoomHistory;

class MutatedHistory : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(has_passed(evaluate_and_restore())); }

  /// Evaluates `edited`, then undoes the edits.
  Verdict evaluate_and_restore() {
    return compute_verdict(summarize_history(std::exchange(edited, original), 1));
  }

  testing::AssertionResult is_caught(Check check, std::string_view text) {
    return has_violation(evaluate_and_restore(), check, text);
  }

  RoomHistory& get_room() { return edited.rooms.front(); }
  history::TakeHistory& get_take() { return get_room().takes.at(0); }
  ClientHistory& get_singer() {
    return *std::ranges::find_if(get_room().clients,
                                 [](const auto& client) { return client.description.is_singer; });
  }

  history::CommandRecord& get_command(pb::CommandKind kind) {
    return *std::ranges::find(get_room().commands, kind, &history::CommandRecord::kind);
  }

  /// Removes the singer's last frames from its acknowledgements and from the take, and ends the
  /// singer when the last of them was captured.
  void lose_last_frames(size_t frame_count) {
    ClientHistory& singer = get_singer();
    const Stamp last_stamp = singer.saves.back().stamp;
    singer.end_time =
        std::ranges::find(singer.captures, last_stamp, &history::CaptureRecord::stamp)->time;
    singer.saves.resize(singer.saves.size() - frame_count);
    std::erase_if(get_take().content.frames, [&](const history::TakeFrameRecord& frame) {
      return frame.member_id == singer.joins.front().member_id &&
             frame.stamp > singer.saves.back().stamp;
    });
    get_take().content.holes.push_back(
        {singer.joins.front().member_id, last_stamp.segment, 0, UINT32_MAX});
  }

  uint32_t get_standby_id() { return get_room().placements.back().mixer_ids.at(1); }

  /// Adds a fault on the first room's primary.
  history::FaultRecord& add_mixer_fault(std::string action, history::Interval interval) {
    return edited.run.faults.emplace_back(history::FaultRecord{
        .action = std::move(action),
        .node_ids = {get_room().mixer_nodes.at(get_singer().mixes.front().mixer_id)},
        .interval = interval,
        .has_fired = true});
  }

  /// Applies `edit` to every member's record of the last segment.
  void edit_last_segment(const std::function<void(history::SegmentRecord&)>& edit) {
    for (ClientHistory& client : get_room().clients) edit(client.segments.back());
  }

  const History original = *simulator::simulate_workload(make_test_workload());
  History edited = original;
};

TEST_F(MutatedHistory, FailsMonotonic) {
  get_singer().playouts[200].stamp = get_singer().playouts[199].stamp;
  EXPECT_TRUE(is_caught(Check::kMonotonic, "after"));

  get_singer().playouts.back().stamp.segment += 100;
  EXPECT_TRUE(is_caught(Check::kMonotonic, "which no command started"));

  get_command(pb::COMMAND_PLAY).id ^= 1;
  EXPECT_TRUE(is_caught(Check::kMonotonic, "which no command started"));
}

TEST_F(MutatedHistory, FailsTheLimitsOnTakeoversAndReconnects) {
  edited.run.expectations.max_reconnects_per_client = 0;
  get_singer().reconnects.push_back({history::to_timestamp(3s)});
  EXPECT_TRUE(is_caught(Check::kFailoverGap, "reconnect 1 exceeds"));

  edited.run.expectations.max_takeovers_per_room = 0;
  ++get_singer().mixes.back().epoch_counter;
  ++get_singer().mixes.back().mixer_id;
  EXPECT_TRUE(is_caught(Check::kFailoverGap, "takeover 1 exceeds"));
}

TEST_F(MutatedHistory, LimitsTheGapAroundABackupWithoutAFault) {
  const Tick first_tick = get_singer().mixes.at(200).tick;
  get_singer().mixes.at(200).is_backup = true;
  for (history::PlayoutRecord& playout : get_singer().playouts) {
    if (playout.tick - first_tick < 20) playout.is_concealed = true;
  }
  EXPECT_TRUE(is_caught(Check::kFailoverGap, "no real audio"));
}

TEST_F(MutatedHistory, SubtractsOnlyLinkLossesAtTheEdgesOfAGap) {
  // The singer is lost for 20 ticks. Its link drops `dropped`, and jitter delays the others.
  const auto has_gap = [this](std::set<Tick> dropped) {
    ClientHistory& singer = get_singer();
    const history::MixRecord first_mix = singer.mixes.at(200);
    add_mixer_fault("pause", {first_mix.departure_time, first_mix.departure_time + 1ms});
    for (history::UplinkRecord& uplink : singer.uplinks) {
      const Tick index = uplink.tick - first_mix.tick;
      if (index >= 20) continue;
      uplink.arrival_time = singer.mixes.at(200 + index).departure_time + 7ms;
      uplink.delivery =
          dropped.contains(index) ? DeliveryStatus::kDropped : DeliveryStatus::kDelivered;
    }
    for (ClientHistory& client : get_room().clients) {
      for (history::PlayoutRecord& playout : client.playouts) {
        if (playout.tick - first_mix.tick < 20)
          playout.mixed_seats &= ~(1U << singer.captures.front().seat_index);
      }
    }
    return is_caught(Check::kFailoverGap, "no real audio");
  };
  EXPECT_TRUE(has_gap({}));
  EXPECT_TRUE(has_gap({6, 7, 8, 9, 10, 11, 12, 13}));
  EXPECT_FALSE(has_gap({0, 1, 2, 3, 16, 17, 18, 19}));
}

TEST_F(MutatedHistory, ExemptsFramesFromMixCompleteOnlyAcrossAPartitionFromClients) {
  for (const bool is_cut_from_clients : {false, true}) {
    add_mixer_fault("partition", {2s, 5s}).is_cut_from_clients = is_cut_from_clients;
    for (history::MixRecord& mix : get_singer().mixes) {
      if (mix.departure_time > 3s && mix.departure_time < 4s) mix.mixed_seats = 0;
    }
    EXPECT_EQ(is_caught(Check::kMixComplete, "is not in the mix"), !is_cut_from_clients);
  }
}

TEST_F(MutatedHistory, JudgesTimelinessAroundAFalseTakeoverAndOnASlowMixer) {
  const auto drop_mixes = [this] {
    auto& mixes = get_singer().mixes;
    const Timestamp start = mixes.at(200).departure_time;
    mixes.erase(mixes.begin() + 200, mixes.begin() + 205);
    return start;
  };
  const Timestamp start = drop_mixes();
  for (ClientHistory& client : get_room().clients) {
    for (history::MixRecord& mix : client.mixes) {
      if (mix.departure_time < start + 90ms) continue;
      ++mix.epoch_counter;
      ++mix.mixer_id;
    }
  }
  EXPECT_TRUE(is_caught(Check::kTimeliness, "not sent within 5 ms"));
  for (const std::string action : {"slow_cpu", "pause"}) {
    add_mixer_fault(action, {drop_mixes(), start + 100ms});
    EXPECT_EQ(is_caught(Check::kTimeliness, "not sent within 5 ms"), action == "slow_cpu");
  }
}

TEST_F(MutatedHistory, FailsCommandOrderOnRejectionsWithoutACause) {
  const auto is_rejection_caught = [this](pb::CommandKind kind, ErrorCode code, size_t count) {
    const history::CommandRecord& play = get_command(pb::COMMAND_PLAY);
    const Timestamp time = play.request.interval.end + 1ms;
    auto& commands = get_room().commands;
    commands.insert(commands.begin() + (&play - commands.data()) + 1, count,
                    {.id = 2,
                     .kind = static_cast<uint32_t>(kind),
                     .request = {{time, time + 1ms}, static_cast<uint32_t>(code)}});
    return is_caught(Check::kCommandOrder, "without a cause");
  };
  EXPECT_TRUE(is_rejection_caught(pb::COMMAND_SEEK, ErrorCode::kConflict, 1));
  EXPECT_TRUE(is_rejection_caught(pb::COMMAND_STOP, ErrorCode::kConflict, 1));
  EXPECT_FALSE(is_rejection_caught(pb::COMMAND_PLAY, ErrorCode::kConflict, 1));
  EXPECT_TRUE(is_rejection_caught(pb::COMMAND_SEEK, ErrorCode::kRateLimited, 5));
  EXPECT_FALSE(is_rejection_caught(pb::COMMAND_SEEK, ErrorCode::kRateLimited, 11));
  EXPECT_TRUE(is_rejection_caught(pb::COMMAND_SEEK, ErrorCode::kPermissionDenied, 1));
}

TEST_F(MutatedHistory, TimedOutCommandsExplainALaterRateLimitOnlyIfTheyWereAppliedThen) {
  for (const bool is_applied : {false, true}) {
    const auto add_seek = [this](uint64_t id, Timestamp time, ErrorCode code) {
      get_room().commands.push_back({.id = id,
                                     .kind = pb::COMMAND_SEEK,
                                     .request = {{time, time + 1ms}, static_cast<uint32_t>(code)}});
    };
    auto& events = get_singer().events;
    for (uint64_t id = 1; id <= 10; ++id) {
      add_seek(id, 20s, ErrorCode::kUnknownOutcome);
      if (is_applied)
        events.push_back({.time = 30s, .sequence = events.back().sequence + 10, .command_id = id});
    }
    add_seek(11, 30s, ErrorCode::kRateLimited);
    // Only the earliest violations have an example, so their numbers are compared.
    History explained = edited;
    explained.rooms.front().commands.pop_back();
    const auto count_violations = [](const History& history) {
      return summarize_history(history, 1).get_check(Check::kCommandOrder).violation_count;
    };
    EXPECT_EQ(count_violations(std::exchange(edited, original)) - count_violations(explained),
              is_applied ? 0 : 1);
  }
}

TEST_F(MutatedHistory, OneLateCommandDoesNotMakeABurstOfThoseAnsweredBeforeIt) {
  const auto add_seek = [this](uint64_t id, Timestamp time, ErrorCode code) {
    get_room().commands.push_back({.id = id,
                                   .kind = pb::COMMAND_SEEK,
                                   .request = {{time, time + 1ms}, static_cast<uint32_t>(code)},
                                   .sequence = 1000 + static_cast<uint32_t>(id)});
  };
  add_seek(1, 20s, ErrorCode::kUnknownOutcome);
  for (int id = 2; id <= 11; ++id) add_seek(id, 20s + id * 1s, ErrorCode());
  auto& events = get_singer().events;
  events.push_back({.time = 40s, .sequence = events.back().sequence + 10, .command_id = 1});
  add_seek(12, 40s, ErrorCode::kRateLimited);
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "without a cause"));
}

TEST(ReturningPairTest, ItsLagIsComparedWithThatBeforeItsOutage) {
  workload::Workload workload = make_test_workload();
  workload.duration_s = 22;
  const History original = *simulator::simulate_workload(workload);
  for (const Timestamp lag_rise : {Timestamp(0ms), Timestamp(30ms)}) {
    History edited = original;
    edited.run.faults.push_back({.action = "pause",
                                 .role = history::NodeRole::kStore,
                                 .node_ids = {"store-0"},
                                 .interval = {16s, 21s},
                                 .has_fired = true});
    edited.rooms.resize(1);
    for (ClientHistory& client : edited.rooms.front().clients) {
      for (history::PlayoutRecord& playout : client.playouts) {
        playout.is_concealed |= playout.time > 5s && playout.time < 17s;
        if (playout.time >= 17s) playout.time += lag_rise;
      }
    }
    const Verdict verdict = compute_verdict(summarize_history(edited, 1));
    EXPECT_EQ(static_cast<bool>(has_violation(verdict, Check::kStoreIsolation, "lag p99")),
              lag_rise > 0ms);
  }
}

TEST_F(MutatedHistory, TakeMayWaitOnlyForTheBacklogOfASingerWhoReturnedInTheGracePeriod) {
  const auto is_late = [this](Timestamp return_time, Timestamp finish_time) {
    get_singer().client_events.push_back({history::ClientEventKind::kOutage, {7s, return_time}});
    get_singer().saves.back().time = 45s;
    get_take().finish_time = finish_time;
    return is_caught(Check::kAllSaved, "not finished within 30 s");
  };
  EXPECT_FALSE(is_late(25s, 46s));
  EXPECT_TRUE(is_late(25s, 76s));
  EXPECT_TRUE(is_late(31s, 46s));
}

TEST_F(MutatedHistory, TakeMayWaitForASingerWhoReturnedJustAfterTheStores) {
  const auto is_late = [this](Timestamp outage_start, Timestamp return_time) {
    edited.run.faults.push_back({"pause",
                                 "store:all",
                                 history::NodeRole::kStore,
                                 {"store-0", "store-1", "store-2"},
                                 {outage_start, 100s},
                                 true});
    get_singer().client_events.push_back({history::ClientEventKind::kOutage, {7s, return_time}});
    get_singer().saves.back().time = 140s;
    get_take().finish_time = 141s;
    return is_caught(Check::kAllSaved, "not finished within 30 s");
  };
  EXPECT_FALSE(is_late(9s, 104s));
  EXPECT_TRUE(is_late(9s, 106s));
  EXPECT_TRUE(is_late(31s, 104s));
}

TEST_F(MutatedHistory, FailsAdmissionSoonAfterStoreFaultsAndWithoutAnEtcdLeader) {
  edited.run.faults.push_back({"slow_disk",
                               "store:all",
                               history::NodeRole::kStore,
                               {"store-0", "store-1"},
                               {0s, 1s},
                               true});
  edited.rooms.push_back({.room_index = 9,
                          .seat_count = 2,
                          .admission = {{7s, 7s}, static_cast<uint32_t>(ErrorCode::kNoCapacity)}});
  EXPECT_TRUE(is_caught(Check::kAdmission, "was refused"));

  edited.run.leaderless_intervals.push_back({0s, 1s});
  get_room().admission.interval.end += 1s;
  EXPECT_TRUE(is_caught(Check::kAdmission, "time to an answer"));
}

TEST_F(MutatedHistory, CountsCasesOnlyUnderThePromisedConditions) {
  const auto count_cases = [this](Check check) {
    return evaluate_and_restore().summary.get_check(check).case_count;
  };
  for (const std::string action : {"kill", "wipe"}) {
    edited.run.faults.push_back(
        {action, "store:0", history::NodeRole::kStore, {"store-0"}, {5s, 6s}, true});
    EXPECT_EQ(count_cases(Check::kSavedDurable) > 0, action == "wipe");
  }
  for (const uint32_t seat_count : {13, 14}) {
    edited.run.advertised_seats = seat_count;
    add_mixer_fault("pause", {5s, 5001ms});
    EXPECT_EQ(count_cases(Check::kSurvivors) > 0, seat_count == 13);
  }
  for (RoomHistory& room : edited.rooms) {
    for (ClientHistory& client : room.clients) client.mixes.clear();
  }
  EXPECT_TRUE(is_caught(Check::kConcealment, "no cases"));
}

TEST_F(MutatedHistory, FailsCommandOrder) {
  get_singer().events.erase(get_singer().events.begin() + 2);
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "after sequence number"));

  get_singer().events.push_back(get_singer().events.front());
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "applied a snapshot"));

  get_singer().events.back().event_hash ^= 1;
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "differs from another member's"));

  for (ClientHistory& client : get_room().clients) {
    client.events.back().command_id = get_command(pb::COMMAND_PLAY).id;
  }
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "was applied as events"));

  get_command(pb::COMMAND_PLAY).request.error_code = static_cast<uint32_t>(ErrorCode::kConflict);
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "was rejected"));

  get_command(pb::COMMAND_PLAY).id ^= 1;
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "members saw otherwise"));

  std::swap(get_command(pb::COMMAND_PLAY).request, get_room().commands.back().request);
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "but follows it"));

  get_room().commands.push_back(
      {.id = 1, .request = {{1s, 2s}, static_cast<uint32_t>(ErrorCode::kUnavailable)}});
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "on a healthy cluster"));

  for (history::EventRecord& event : get_singer().events) event.time += 1s;
  EXPECT_TRUE(is_caught(Check::kCommandOrder, "command latency p99"));

  for (const int outage_ms : {600, 1200}) {
    const history::CommandRecord& play = get_command(pb::COMMAND_PLAY);
    std::ranges::find(get_singer().events, play.id, &history::EventRecord::command_id)->time += 2s;
    const Timestamp send_time = play.request.interval.start;
    edited.run.leaderless_intervals.assign(2, {send_time, send_time + outage_ms * 1ms});
    EXPECT_EQ(evaluate_and_restore().get_exit_status(), outage_ms < 1000 ? 1 : 0);
  }
}

TEST_F(MutatedHistory, FailsSeekPosition) {
  ++get_singer().segments.back().start_tick;
  EXPECT_TRUE(is_caught(Check::kSeekPosition, "was announced before"));

  edit_last_segment([](auto& segment) { segment.time -= 900ms; });
  EXPECT_TRUE(is_caught(Check::kSeekPosition, "was first announced 1"));

  for (ClientHistory& client : get_room().clients) {
    for (history::SegmentRecord& segment : client.segments) segment.time += 1s;
  }
  EXPECT_TRUE(is_caught(Check::kSeekPosition, "was first announced -"));

  edit_last_segment([](auto& segment) { ++segment.left_frame_index; });
  EXPECT_TRUE(is_caught(Check::kSeekPosition, "leaves frame"));

  for (RoomHistory& room : edited.rooms) {
    for (history::CommandRecord& command : room.commands) ++command.frame_index;
  }
  EXPECT_TRUE(is_caught(Check::kSeekPosition, "enters frame"));

  ++get_singer().captures[200].stamp.segment;
  EXPECT_TRUE(is_caught(Check::kSeekPosition, "captured tick"));

  for (size_t row = 200; row < 202; ++row) --get_singer().mixes[row].stamp.frame_index;
  const Verdict verdict = evaluate_and_restore();
  EXPECT_TRUE(has_violation(verdict, Check::kSeekPosition, "mixed tick"));
  EXPECT_TRUE(has_violation(verdict, Check::kSeekPosition, "blends seat"));
}

TEST_F(MutatedHistory, FailsTheTakeChecks) {
  get_take().content.frames.push_back(get_take().content.frames.front());
  EXPECT_TRUE(is_caught(Check::kExactlyOnce, "twice"));

  get_take().content.frames.push_back(edited.rooms[1].takes.at(0).content.frames.back());
  EXPECT_TRUE(is_caught(Check::kExactlyOnce, "was not captured there"));

  get_take().read_hashes.push_back(get_take().read_hashes.front() + 1);
  EXPECT_TRUE(is_caught(Check::kExactlyOnce, "two reads"));

  for (const history::CaptureRecord& capture : get_singer().captures) {
    get_singer().uplinks.push_back({capture.tick, 1, 20s, 20s});
  }
  EXPECT_TRUE(is_caught(Check::kSavedDurable, "uploaded again"));

  get_take().read_errors.emplace_back("too few replicas");
  EXPECT_TRUE(is_caught(Check::kSavedDurable, "too few replicas"));

  get_take().finish_time += 31s;
  EXPECT_TRUE(is_caught(Check::kAllSaved, "not finished within 30 s"));

  for (history::SaveRecord& save : get_singer().saves) save.time += 1s;
  EXPECT_TRUE(is_caught(Check::kAllSaved, "save latency p99"));

  get_take().content.frames.erase(get_take().content.frames.begin() + 10);
  EXPECT_TRUE(is_caught(Check::kAllSaved, "not listed in its manifest"));

  edited.run.mixer_memory.push_back({"mixer-0", 1s, 2'000'000, 1'000'000});
  EXPECT_TRUE(is_caught(Check::kStoreIsolation, "memory"));
}

TEST_F(MutatedHistory, TakeMayWaitOnlyForAStoreThatARestartedOneCouldNotCompareWith) {
  const auto is_late = [this](const char* first_action, Duration silence_start,
                              Duration silence_end) {
    const auto add_fault = [&](const char* action, const char* node_id, Period period) {
      edited.run.faults.push_back(
          {.action = action,
           .role = history::NodeRole::kStore,
           .node_ids = {node_id},
           .interval = {history::to_timestamp(period.start), history::to_timestamp(period.end)},
           .has_fired = true});
    };
    add_fault(first_action, "store-0", {1s, 2s});
    add_fault("pause", "store-1", {silence_start, silence_end});
    get_take().finish_time = 100s;
    return is_caught(Check::kAllSaved, "not finished within 30 s");
  };
  EXPECT_FALSE(is_late("wipe", 6s, 90s));
  EXPECT_TRUE(is_late("wipe", 6s, 60s));
  EXPECT_TRUE(is_late("wipe", 9s, 90s));
  EXPECT_TRUE(is_late("wipe", 6s, history::kNever));
  EXPECT_FALSE(is_late("kill", 2400ms, 90s));
  EXPECT_TRUE(is_late("kill", 2400ms, 60s));
  EXPECT_TRUE(is_late("kill", 3s, 90s));
  EXPECT_TRUE(is_late("pause", 2400ms, 90s));
}

class RevisedTake : public MutatedHistory {
 protected:
  /// Makes the singer's last frame arrive after an outage, at 20 s, and in revision 2.
  history::TakeContent& revise_take() {
    ClientHistory& singer = get_singer();
    singer.client_events.push_back({history::ClientEventKind::kOutage, {edited.run.duration, 20s}});
    singer.saves.back().time = 20s;
    history::TakeHistory& take = get_take();
    history::TakeContent& first = take.older_revisions.emplace_back(take.content);
    std::erase_if(first.frames, [&](const history::TakeFrameRecord& frame) {
      return frame.member_id == singer.joins.front().member_id &&
             frame.stamp == singer.saves.back().stamp;
    });
    take.content.revision = 2;
    take.newest_revisions = {{{49s, 49s}, 1}, {{52s, 52s}, 2}};
    return first;
  }
};

TEST_F(RevisedTake, FailsExactlyOnce) {
  revise_take();
  EXPECT_TRUE(has_passed(evaluate_and_restore()));

  revise_take();
  get_take().newest_revisions.front().request = {51s, 51s};
  EXPECT_TRUE(is_caught(Check::kExactlyOnce, "in no revision 30 s after"));

  revise_take();
  get_take().newest_revisions = {{{21s, 21s}, 2}, {{22s, 22s}, 1}};
  EXPECT_TRUE(is_caught(Check::kExactlyOnce, "went back from revision 2 to 1"));

  revise_take().frames.pop_front();
  EXPECT_TRUE(is_caught(Check::kExactlyOnce, "acknowledged before the seal of revision 1"));

  revise_take().frames.back().stamp.frame_index += 1000;
  EXPECT_TRUE(is_caught(Check::kExactlyOnce, "changed in revision 2"));

  history::TakeContent second_read = revise_take();
  second_read.holes.emplace_back();
  get_take().older_revisions.push_back(second_read);
  EXPECT_TRUE(is_caught(Check::kExactlyOnce, "two reads of revision 1"));
}

TEST_F(RevisedTake, FailsAllSavedIfSealedWithoutAConnectedMembersTail) {
  revise_take();
  get_singer().client_events.clear();
  EXPECT_TRUE(is_caught(Check::kAllSaved, "was connected"));
}

TEST_F(MutatedHistory, FailsAllSavedOnAWrongIsComplete) {
  get_take().content.complete_members.clear();
  EXPECT_TRUE(is_caught(Check::kAllSaved, "is_complete is false"));

  get_singer().declarations.clear();
  EXPECT_TRUE(is_caught(Check::kAllSaved, "never declared"));

  get_singer().end_reason = history::EndReason::kCrashed;
  lose_last_frames(60);
  EXPECT_TRUE(is_caught(Check::kAllSaved, "is_complete is true"));
}

TEST_F(MutatedHistory, LetsARelaunchedAppLoseOnlyItsLastSecond) {
  for (const size_t frame_count : {45, 55}) {
    ClientHistory& singer = get_singer();
    singer.end_reason = history::EndReason::kCrashed;
    lose_last_frames(frame_count);
    singer.relaunch_time = 20s;
    EXPECT_EQ(is_caught(Check::kAllSaved, "never acknowledged"), frame_count > 50);
  }
}

TEST_F(MutatedHistory, AcceptsAFrameFromAStandbyOnlyIfItCouldBeRelayed) {
  struct Case {
    bool is_alarmed = true;
    bool is_backup = false;
    history::Timestamp delay{};
  };
  // The singer sends one frame only to a standby, but the mixes still have it.
  const auto is_reported = [this](Case planted) {
    ClientHistory& singer = get_singer();
    const auto capture = std::ranges::find_if(singer.captures, [&](const auto& candidate) {
      return candidate.is_voiced && candidate.tick > singer.mixes.at(200).tick;
    });
    for (history::UplinkRecord& uplink : singer.uplinks) {
      if (uplink.tick != capture->tick) continue;
      uplink.mixer_id = get_standby_id();
      uplink.delivery = DeliveryStatus::kDelivered;
      uplink.arrival_time = uplink.send_time + planted.delay;
      uplink.is_alarmed = planted.is_alarmed;
    }
    for (ClientHistory& listener : get_room().clients) {
      for (history::MixRecord& mix : listener.mixes) {
        if (&listener == &singer || mix.tick != capture->tick) continue;
        mix.mixed_seats |= 1U << capture->seat_index;
        mix.is_backup = planted.is_backup;
      }
    }
    return is_caught(Check::kConcealment, "had not arrived");
  };
  EXPECT_FALSE(is_reported({}));
  EXPECT_TRUE(is_reported({.is_alarmed = false}));
  EXPECT_TRUE(is_reported({.is_backup = true}));
  EXPECT_TRUE(is_reported({.delay = 500ms}));
  for (const char* action : {"kill", "pause", "slow_cpu"}) {
    add_mixer_fault(action, {1s, 7s}).node_ids = {get_room().mixer_nodes.at(get_standby_id())};
    EXPECT_EQ(is_reported({}), action != std::string_view("slow_cpu")) << action;
  }
  for (const bool is_cut_from_mixers : {false, true}) {
    add_mixer_fault("partition", {1s, 7s}).is_cut_from_mixers = is_cut_from_mixers;
    EXPECT_EQ(is_reported({}), is_cut_from_mixers);
  }
}

TEST_F(MutatedHistory, FailsTheMixAndAdmissionChecks) {
  get_singer().mixes.push_back(get_singer().mixes[100]);
  EXPECT_TRUE(is_caught(Check::kMixComplete, "two mix frames"));

  for (history::MixRecord& mix : get_singer().mixes) mix.concealed_seats = 0;
  EXPECT_TRUE(is_caught(Check::kConcealment, "was not concealed"));

  for (history::MixRecord& mix : get_singer().mixes) mix.mixed_seats |= mix.concealed_seats;
  EXPECT_TRUE(is_caught(Check::kConcealment, "had not arrived"));

  for (ClientHistory& client : get_room().clients) client.playouts.resize(50);
  EXPECT_TRUE(is_caught(Check::kLag, "concealed percentage"));

  get_room().admission.interval.end += 1s;
  EXPECT_TRUE(is_caught(Check::kAdmission, "time to an answer"));

  get_singer().end_reason = history::EndReason::kFailed;
  EXPECT_TRUE(is_caught(Check::kAdmission, "evicted"));

  for (history::MixRecord& mix : get_singer().mixes) mix.payload_size /= 2;
  EXPECT_TRUE(is_caught(Check::kAdmission, "average 80 bytes"));

  edited.run.expectations.min_refused_rooms = 1;
  EXPECT_TRUE(is_caught(Check::kAdmission, "0 rooms were refused"));

  edited.rooms.clear();
  EXPECT_TRUE(is_caught(Check::kLag, "no cases"));
}

TEST_F(MutatedHistory, MakesTheRunInvalid) {
  edited.run.faults.push_back({.action = "kill", .has_fired = false});
  EXPECT_EQ(evaluate_and_restore().get_exit_status(), 3);

  edited.run.schedule_accuracy = {.frame_count = 1000, .late_frame_count = 1};
  EXPECT_EQ(evaluate_and_restore().get_exit_status(), 0);
  edited.run.schedule_accuracy = {.frame_count = 1000, .late_frame_count = 2};
  EXPECT_EQ(evaluate_and_restore().get_exit_status(), 3);

  edited.run.shard_count = 2;
  EXPECT_EQ(evaluate_and_restore().get_exit_status(), 3);
}

TEST_F(MutatedHistory, FailsAnInvalidRunOnWrongResultsOnly) {
  const auto get_invalid_run_status = [this] {
    edited.run.faults.push_back({.action = "kill", .has_fired = false});
    return evaluate_and_restore().get_exit_status();
  };
  get_take().content.frames.pop_back();
  EXPECT_EQ(get_invalid_run_status(), 1);
  get_take().content.frames.push_back(get_take().content.frames.front());
  EXPECT_EQ(get_invalid_run_status(), 1);
  get_singer().playouts[200].stamp = get_singer().playouts[199].stamp;
  EXPECT_EQ(get_invalid_run_status(), 1);
  get_singer().events.back().event_hash ^= 1;
  EXPECT_EQ(get_invalid_run_status(), 1);
  edited.run.node_crashes.emplace_back("mixer-0 exited");
  EXPECT_EQ(get_invalid_run_status(), 1);

  get_take() = {.number = get_take().number};
  EXPECT_EQ(get_invalid_run_status(), 3);
  for (history::EventRecord& event : get_singer().events) event.time += 1s;
  EXPECT_EQ(get_invalid_run_status(), 3);
}

TEST(SeveralRuns, CountIfOverHalfPassedAndNoneFailed) {
  EXPECT_EQ(combine_exit_statuses({0, 3, 0}), 0);
  EXPECT_EQ(combine_exit_statuses({0, 3}), 3);
  EXPECT_EQ(combine_exit_statuses({0, 0, 1}), 1);
}

TEST_F(MutatedHistory, GivesTheSameSummaryFromThreadsAndShards) {
  for (RoomHistory& room : edited.rooms) room.takes.clear();
  edited.run.schedule_accuracy = {};
  const std::string expected = history::encode_value(summarize_history(edited, 1));
  EXPECT_TRUE(history::encode_value(summarize_history(edited, 3)) == expected);

  History shard{edited.run, {edited.rooms.back()}};
  edited.rooms.pop_back();
  Summary total = summarize_history(edited, 1);
  EXPECT_FALSE(merge_shard(total, summarize_history(shard, 1)));
  shard.run.shard_index = 1;
  shard.run.faults.emplace_back();
  EXPECT_FALSE(merge_shard(total, summarize_history(shard, 1)));
  shard.run.faults.pop_back();
  ASSERT_TRUE(merge_shard(total, summarize_history(shard, 1)));
  total.shard_indexes = {0};
  EXPECT_TRUE(history::encode_value(total) == expected);
}

TEST(Histogram, RoundsPercentilesUpByAtMostTwoThousandths) {
  Histogram histogram;
  EXPECT_EQ(histogram.get_percentile_ms(0.5), 0);
  for (int value_ms = 1; value_ms <= 10'000; ++value_ms) histogram.add_value(value_ms * 1ms);
  for (const double fraction : {0.001, 0.25, 0.5, 0.99}) {
    EXPECT_GE(histogram.get_percentile_ms(fraction), fraction * 10'000);
    EXPECT_LE(histogram.get_percentile_ms(fraction), fraction * 10'020);
  }
  EXPECT_EQ(histogram.get_percentile_ms(1), 10'000);
}

TEST_F(MutatedHistory, NoAnswerBetweenTwoOutages) {
  get_room().clock_samples.clear();
  for (ClientHistory& client : get_room().clients) {
    client.mixes.clear();
    const history::Timestamp join_time = client.joins.front().time;
    client.client_events = {
        {history::ClientEventKind::kOutage, {join_time, join_time + 1s}},
        {history::ClientEventKind::kOutage, {client.end_time - 1s, client.end_time}}};
  }
  EXPECT_TRUE(is_caught(Check::kTimeliness, "no mixer ever answered"));
}

TEST_F(MutatedHistory, MisalignedOutputNextToAModifiedFrame) {
  const auto is_caught_after = [this](bool is_concealed, Timestamp stretch) {
    ClientHistory& singer = get_singer();
    singer.description.has_audio_path = true;
    for (const int index : {199, 201, 202}) {
      singer.playouts[index].tick = singer.playouts[200].tick + index - 200;
      singer.playouts[index].time = singer.playouts[200].time + (index - 200) * 20ms;
    }
    singer.playouts[199].is_concealed = is_concealed;
    singer.playouts[199].time -= stretch;
    singer.speaker_markers.push_back(
        {.tick = singer.playouts[200].tick, .is_found = true, .offset = 25ms});
    return is_caught(Check::kAlignment, "speaker output");
  };
  EXPECT_TRUE(is_caught_after(false, 0ms));
  EXPECT_TRUE(is_caught_after(true, 0ms));
  EXPECT_TRUE(is_caught_after(false, 1ms));
}

TEST_F(MutatedHistory, ConstantDelayOfATappedMixer) {
  const auto is_delay_caught = [this](history::PacketId packet_id) {
    for (auto& [mixer_id, round_trip_us] : get_room().network_round_trips_us) round_trip_us += 6000;
    for (ClientHistory& client : get_room().clients) {
      for (history::MixRecord& mix : client.mixes) mix.packet_id = packet_id;
    }
    return is_caught(Check::kTimeliness, "not sent within 5 ms");
  };
  EXPECT_TRUE(is_delay_caught(0));
  EXPECT_KNOWN_ISSUE("CHECK-3", EXPECT_TRUE(is_delay_caught(1)));
}

}  // namespace
}  // namespace cuckoo::checker
