// What members hear when their own links are slow, blocked or break.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "harness/checker/checker.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"
#include "protocol/media_packets.h"
#include "tests/known_issue.h"

namespace cuckoo::random_faults {
namespace {

using checker::Check;

/// One room whose first singer has the link `own`, and the others a clean one.
struct LinkScenario {
  /// Keys of [links.own] besides the delay and jitter.
  std::string own_link;
  /// Keys of [[rooms]], then further tables.
  std::string more;
  std::string room = "singers = { 2 = 1 }\nlinks = { clean = 1 }\naudio_fraction = 0";
  int duration_s = 40;
  int seed = 1;
};

class ClientLinkTest : public testing::Test {
 protected:
  /// Expects every promise that does not depend on the link's speed.
  void simulate_scenario(const LinkScenario& scenario) {
    const auto workload = workload::parse_workload(fmt::format(
        "name = 'link'\nseed = {}\nduration_s = {}\n"
        "[links.clean]\ndelay_ms = 15\njitter_ms = 1\n"
        "[links.own]\ndelay_ms = 15\njitter_ms = 1\n{}\n"
        "[[rooms]]\ncount = 1\nstart_s = 0\nvoice_activity = 1\nfirst_singer_link = 'own'\n{}\n{}",
        scenario.seed, scenario.duration_s, scenario.own_link, scenario.room, scenario.more));
    ASSERT_TRUE(workload) << workload.error().message;
    auto history = simulator::simulate_workload(*workload);
    ASSERT_TRUE(history) << history.error().message;
    history_ = std::move(*history);
    summary_ = checker::summarize_history(history_, 1);
    for (const Check check : {Check::kAlignment, Check::kMonotonic, Check::kMixComplete,
                              Check::kCommandOrder, Check::kExactlyOnce}) {
      const checker::CheckResult& result = summary_.get_check(check);
      EXPECT_EQ(result.violation_count, 0) << result.examples.front().second;
    }
  }

  [[nodiscard]] const history::ClientHistory& get_singer(int index) const {
    return *std::ranges::find(history_.rooms.front().clients, fmt::format("singer-{}", index),
                              [](const auto& client) { return client.description.name; });
  }

  struct Hearing {
    double concealed_percent = 0;
    double longest_gap_s = 0;
    double median_lag_ms = 0;
  };

  /// How `listener_index` heard what `singer_index` sang from `start` to `end` of the run.
  Hearing measure_hearing(int singer_index, int listener_index, Duration start, Duration end) {
    std::map<Tick, history::PlayoutRecord> playouts;
    for (const auto& playout : get_singer(listener_index).playouts)
      playouts[playout.tick] = playout;
    Hearing hearing;
    checker::Share concealed;
    std::vector<double> lags_ms;
    double gap_s = 0;
    for (const history::CaptureRecord& capture : get_singer(singer_index).captures) {
      if (capture.time < start || capture.time >= end) continue;
      const history::PlayoutRecord& playout = playouts[capture.tick];
      const bool is_heard = (playout.mixed_seats >> capture.seat_index & 1) != 0;
      concealed.add_case(!is_heard);
      if (is_heard) lags_ms.push_back(to_milliseconds(playout.time - capture.time));
      gap_s = is_heard ? 0 : gap_s + to_seconds(kFrameDuration);
      hearing.longest_gap_s = std::max(hearing.longest_gap_s, gap_s);
    }
    EXPECT_GE(concealed.total, (end - start) / kFrameDuration * 9 / 10);
    std::ranges::sort(lags_ms);
    hearing.concealed_percent = concealed.get_percent();
    if (!lags_ms.empty()) hearing.median_lag_ms = lags_ms[lags_ms.size() / 2];
    fmt::print(
        "{} to {}, {:.0f}-{:.0f} s: {:.1f}% concealed, longest gap {:.2f} s, lag {:.0f} ms\n",
        singer_index, listener_index, to_seconds(start), to_seconds(end), hearing.concealed_percent,
        hearing.longest_gap_s, hearing.median_lag_ms);
    return hearing;
  }

  /// `exactly_once` has compared each frame of the take with the captured original.
  void expect_complete_take() {
    const checker::GroupFigures totals = summary_.compute_totals();
    const history::RoomHistory& room = history_.rooms.front();
    EXPECT_GT(totals.frames_captured, 0);
    EXPECT_EQ(totals.frames_saved, totals.frames_captured);
    ASSERT_EQ(room.takes.size(), 1);
    EXPECT_EQ(room.takes.front().content.frames.size(), totals.frames_captured);
  }

  [[nodiscard]] size_t count_reduced_mixes(int singer_index, Duration start) const {
    return std::ranges::count_if(get_singer(singer_index).mixes, [=](const auto& mix) {
      return mix.departure_time >= start && mix.payload_size >= protocol::kMinReducedPayloadBytes &&
             mix.payload_size < kNominalPayloadBytes;
    });
  }

  history::History history_;
  checker::Summary summary_;
};

std::string make_event(std::string_view action, double at_s, std::string_view keys = "") {
  return fmt::format("[[client_events]]\nat_s = {}\naction = '{}'\non_link = 'own'\n{}\n", at_s,
                     action, keys);
}

class BottleneckTest : public ClientLinkTest, public testing::WithParamInterface<int> {};

TEST_P(BottleneckTest, AVoiceRecoversWithinFiveSecondsOfAnUplinkStall) {
  simulate_scenario(
      {fmt::format("uplink_kbit_s = {}", GetParam()), make_event("stall", 6, "duration_s = 0.2")});
  EXPECT_LE(measure_hearing(0, 1, 11200ms, 16s).concealed_percent, 5);
  EXPECT_LE(measure_hearing(0, 1, 11200ms, 39s).concealed_percent, 5);
  expect_complete_take();
}

TEST_P(BottleneckTest, TheMixRecoversWithinFiveSecondsOfADownlinkStall) {
  simulate_scenario({fmt::format("downlink_kbit_s = {}", GetParam()),
                     make_event("stall", 6, "duration_s = 0.2")});
  EXPECT_LE(measure_hearing(1, 0, 11200ms, 16s).concealed_percent, 5);
  EXPECT_LE(measure_hearing(1, 0, 11200ms, 39s).concealed_percent, 5);
}

TEST_P(BottleneckTest, RepeatsDoNotFloodALossyLink) {
  simulate_scenario(
      {fmt::format("uplink_kbit_s = {0}\ndownlink_kbit_s = {0}\nloss_percent = 1", GetParam()),
       make_event("stall", 20, "duration_s = 0.5")});
  for (const int singer_index : {0, 1}) {
    EXPECT_LE(measure_hearing(singer_index, 1 - singer_index, 8s, 19s).concealed_percent, 5);
    EXPECT_LE(measure_hearing(singer_index, 1 - singer_index, 25500ms, 39s).concealed_percent, 5);
  }
  expect_complete_take();
}

TEST_F(ClientLinkTest, FalseAlarmsAndRepeatsBuildNoLastingQueueOnALossyLink) {
  constexpr int kSeedCount = 12;
  for (const int kbit_s : {130, 200}) {
    double concealed_percent = 0;
    for (int seed = 1; seed <= kSeedCount; ++seed) {
      simulate_scenario(
          {.own_link =
               fmt::format("uplink_kbit_s = {0}\ndownlink_kbit_s = {0}\nloss_percent = 1", kbit_s),
           .duration_s = 21,
           .seed = seed});
      concealed_percent += measure_hearing(0, 1, 8s, 19s).concealed_percent / kSeedCount;
    }
    EXPECT_LE(concealed_percent, 3) << kbit_s << " kbit/s";
  }
}

TEST_P(BottleneckTest, ALinkThatCarriesOneCopyKeepsTheFullBitrate) {
  for (const int seed : {1, 2, 3}) {
    simulate_scenario(
        {.own_link = fmt::format("uplink_kbit_s = {0}\ndownlink_kbit_s = {0}", GetParam()),
         .more = make_event("stall", 10, "duration_s = 0.2"),
         .room = "singers = { 2 = 1 }\nlinks = { clean = 1 }\naudio_fraction = 1",
         .duration_s = 16,
         .seed = seed});
    const checker::CheckResult& result = summary_.get_check(Check::kAdmission);
    EXPECT_EQ(result.violation_count, 0) << result.examples.front().second;
  }
}

INSTANTIATE_TEST_SUITE_P(KilobitsPerSecond, BottleneckTest, testing::Values(130, 160, 200, 400));

TEST_F(ClientLinkTest, At64KilobitsBothVoicesAreHeardAndTheOriginalsAreSaved) {
  simulate_scenario({.own_link = "uplink_kbit_s = 64\ndownlink_kbit_s = 64",
                     .more = "song_s = 25",
                     .duration_s = 240});
  EXPECT_LE(measure_hearing(0, 1, 12s, 25s).concealed_percent, 10);
  EXPECT_LE(measure_hearing(1, 0, 12s, 25s).concealed_percent, 10);
  EXPECT_GT(count_reduced_mixes(0, 12s), 0);
  expect_complete_take();
}

TEST_F(ClientLinkTest, TwoSingersShareABottleneckFairly) {
  for (const int kbit_s : {150, 260}) {
    simulate_scenario({.own_link = fmt::format("uplink_kbit_s = {}\nshared = true", kbit_s),
                       .more = "song_s = 40",
                       .room = "singers = { 2 = 1 }\nlinks = { own = 1 }\naudio_fraction = 0",
                       .duration_s = 300});
    EXPECT_LE(measure_hearing(0, 1, 10s, 39s).concealed_percent, 5) << kbit_s;
    EXPECT_LE(measure_hearing(1, 0, 10s, 39s).concealed_percent, 5) << kbit_s;
    const auto first_bytes = static_cast<double>(get_singer(0).uplink_bytes);
    const auto second_bytes = static_cast<double>(get_singer(1).uplink_bytes);
    fmt::print("{} kbit/s: the shares are {:.2f} to 1\n", kbit_s, first_bytes / second_bytes);
    EXPECT_NEAR(first_bytes / (first_bytes + second_bytes), 0.5, 0.05) << kbit_s;
    expect_complete_take();
  }
}

TEST_F(ClientLinkTest, ALongerRouteIsNotTakenForCongestion) {
  simulate_scenario({.more = make_event("change_link", 15, "link = 'far'") +
                             "[links.far]\ndelay_ms = 90\njitter_ms = 1"});
  EXPECT_EQ(count_reduced_mixes(0, 0s), 0);
  EXPECT_LE(measure_hearing(0, 1, 17s, 39s).concealed_percent, 1);
}

TEST_F(ClientLinkTest, AShallowQueueThatOverflowsLowersTheBitrate) {
  simulate_scenario(
      {"uplink_kbit_s = 80\nqueue_bytes = 1500", "song_s = 25", LinkScenario().room, 150});
  EXPECT_LE(measure_hearing(0, 1, 8s, 25s).concealed_percent, 5);
  expect_complete_take();
}

TEST_F(ClientLinkTest, AFullQueueThatWasTakenForALongerRouteLowersTheBitrate) {
  constexpr int kSeedCount = 4;
  double concealed_percent = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    simulate_scenario(
        {.more =
             make_event("change_link", 5, "link = 'slow'") +
             "[links.slow]\ndelay_ms = 15\njitter_ms = 1\nuplink_kbit_s = 92\nqueue_bytes = 1700",
         .duration_s = 26,
         .seed = seed});
    concealed_percent += measure_hearing(0, 1, 15s, 25s).concealed_percent / kSeedCount;
  }
  EXPECT_LE(concealed_percent, 5);
}

TEST_F(ClientLinkTest, TheFullBitrateReturnsWithTheCapacity) {
  simulate_scenario(
      {.more = make_event("change_link", 5, "link = 'slow'\nduration_s = 10") +
               "[links.slow]\ndelay_ms = 15\nuplink_kbit_s = 80\ndownlink_kbit_s = 80"});
  EXPECT_GT(count_reduced_mixes(0, 5s), 0);
  EXPECT_EQ(count_reduced_mixes(0, 30s), 0);
  expect_complete_take();
}

TEST_F(ClientLinkTest, TheDataSaverKeepsALossyLinkBelow110Kilobits) {
  simulate_scenario({"loss_percent = 1", "data_saver = true"});
  const history::ClientHistory& singer = get_singer(0);
  // Each tick has one packet, with 28 bytes of IP and UDP headers.
  const auto to_kbit_s = [&](uint64_t byte_count) {
    return (static_cast<double>(byte_count) / static_cast<double>(singer.playouts.size()) + 28) *
           0.4;
  };
  EXPECT_LT(to_kbit_s(singer.uplink_bytes), 110);
  EXPECT_LT(to_kbit_s(singer.downlink_bytes), 110);
  expect_complete_take();
}

/// Includes one IP and UDP header per frame.
double compute_uplink_kbit_s(const history::ClientHistory& singer) {
  return (static_cast<double>(singer.uplink_bytes) / static_cast<double>(singer.playouts.size()) +
          28) *
         0.4;
}

TEST_F(ClientLinkTest, JitterKeepsTheUplinkWithinItsRates) {
  for (const bool saves_data : {false, true}) {
    for (const auto& [delay_ms, jitter_ms, loss_percent] :
         {std::tuple(32, 8, 3), {40, 15, 3}, {32, 2, 5}}) {
      simulate_scenario(
          {.more = fmt::format(
               "data_saver = {}\n[links.mobile]\ndelay_ms = {}\njitter_ms = {}\nloss_percent = {}",
               saves_data, delay_ms, jitter_ms, loss_percent),
           .room = "singers = { 2 = 1 }\nlinks = { mobile = 1 }\naudio_fraction = 0",
           .duration_s = 60});
      const double kbit_s = compute_uplink_kbit_s(get_singer(1));
      fmt::print("data saver {}: {:.0f} kbit/s\n", saves_data, kbit_s);
      EXPECT_LT(kbit_s, saves_data ? 110 : 175);
      expect_complete_take();
    }
  }
}

TEST_F(ClientLinkTest, FalseAlarmsAddLittleToTheGapOfAFailover) {
  constexpr int kSeedCount = 6;
  double mean_gap_ms = 0;
  for (int seed = 1; seed <= kSeedCount; ++seed) {
    simulate_scenario(
        {.more = "[links.mobile]\ndelay_ms = 32\nuplink_extra_delay_ms = 8\njitter_ms = 6\n"
                 "[[faults]]\nat_s = 20\naction = 'kill'\ntarget = 'mixer:busiest'",
         .room = "singers = { 4 = 1 }\nlinks = { mobile = 1 }\naudio_fraction = 0",
         .duration_s = 22,
         .seed = seed});
    mean_gap_ms += summary_.faults.at(0).gap.get_percentile_ms(1) / kSeedCount;
  }
  fmt::print("{:.0f} ms\n", mean_gap_ms);
  EXPECT_LT(mean_gap_ms, 115);
}

LinkScenario make_long_jittery_scenario(bool saves_data, int loss_percent = 3) {
  return {.more = fmt::format(
              "data_saver = {}\n[links.mobile]\ndelay_ms = 85\njitter_ms = 15\nloss_percent = {}",
              saves_data, loss_percent),
          .room = "singers = { 2 = 1 }\nlinks = { mobile = 1 }\naudio_fraction = 0",
          .duration_s = 60};
}

TEST_F(ClientLinkTest, UplinkRateWithJitterAndALongRoundTrip) {
  simulate_scenario(make_long_jittery_scenario(false));
  const double kbit_s = compute_uplink_kbit_s(get_singer(1));
  fmt::print("{:.0f} kbit/s, {:.1f}% concealed\n", kbit_s,
             measure_hearing(0, 1, 5s, 59s).concealed_percent);
  EXPECT_KNOWN_ISSUE("MISS-25", EXPECT_LT(kbit_s, 175));
  expect_complete_take();
}

TEST_F(ClientLinkTest, RepeatsRepairLossWithJitterAndALongRoundTrip) {
  constexpr int kSeedCount = 8;
  LinkScenario scenario = make_long_jittery_scenario(false, 10);
  double concealed_percent = 0;
  for (scenario.seed = 1; scenario.seed <= kSeedCount; ++scenario.seed) {
    simulate_scenario(scenario);
    concealed_percent += measure_hearing(1, 0, 5s, 59s).concealed_percent / kSeedCount;
  }
  EXPECT_LT(concealed_percent, 3);
}

TEST_F(ClientLinkTest, DataSaverWithJitterAndALongRoundTrip) {
  simulate_scenario(make_long_jittery_scenario(true));
  const double kbit_s = compute_uplink_kbit_s(get_singer(1));
  fmt::print("{:.0f} kbit/s\n", kbit_s);
  EXPECT_KNOWN_ISSUE("MISS-25", EXPECT_LT(kbit_s, 110));
}

/// The keys of a link that a singer changes to in mid-song, or has from the start.
class BrokenPathTest : public ClientLinkTest, public testing::WithParamInterface<const char*> {};

TEST_P(BrokenPathTest, AudioIsBackWithinThreeSeconds) {
  for (const bool prefers_ipv6 : {false, true}) {
    simulate_scenario(
        {.more = fmt::format(
             "prefers_ipv6 = {}\n{}[links.broken]\ndelay_ms = 15\njitter_ms = 1\n{}", prefers_ipv6,
             make_event("change_link", 10, "link = 'broken'"), GetParam()),
         .duration_s = 20});
    for (const int index : {0, 1}) {
      EXPECT_LT(measure_hearing(index, 1 - index, 9s, 14s).longest_gap_s, 3);
      EXPECT_LE(measure_hearing(index, 1 - index, 13s, 19s).concealed_percent, 1);
    }
    expect_complete_take();
  }
}

TEST_P(BrokenPathTest, AMemberJoinsAndSurvivesAMixersCrash) {
  simulate_scenario({.own_link = GetParam(),
                     .more = "[[faults]]\nat_s = 15\naction = 'kill'\ntarget = 'room:primary'",
                     .duration_s = 25});
  ASSERT_FALSE(get_singer(0).mixes.empty());
  EXPECT_LT(get_singer(0).mixes.front().departure_time - get_singer(0).joins.front().time, 3s);
  for (const int index : {0, 1})
    EXPECT_LE(measure_hearing(index, 1 - index, 5s, 24s).longest_gap_s, 0.3);
  expect_complete_take();
}

INSTANTIATE_TEST_SUITE_P(Links, BrokenPathTest,
                         testing::Values("blocks_ipv4 = true", "blocks_ipv6 = true",
                                         "blocks_udp = true",
                                         "blocks_udp = true\nblocks_ipv4 = true",
                                         "max_udp_bytes = 69"));

TEST_F(ClientLinkTest, ANewSocketReplacesABrokenOneWithinThreeSeconds) {
  for (const char* own_link : {"blocks_ipv6 = true", "blocks_udp = true"}) {
    simulate_scenario(
        {own_link, make_event("break_sockets", 10) + make_event("break_sockets", 30)});
    for (const int index : {0, 1}) {
      const Hearing hearing = measure_hearing(index, 1 - index, 5s, 39s);
      EXPECT_GT(hearing.longest_gap_s, 0.5);
      EXPECT_LT(hearing.longest_gap_s, 3);
    }
    expect_complete_take();
  }
}

TEST_F(ClientLinkTest, AMemberReturnsToUdpWithoutAGap) {
  // On this link only TCP holds packets back, and only UDP drops them.
  simulate_scenario({"blocks_udp = true\nloss_percent = 1",
                     make_event("change_link", 15, "link = 'open'") +
                         "[links.open]\ndelay_ms = 15\njitter_ms = 1\nloss_percent = 1"});
  const auto count_mixes = [&](history::DeliveryStatus status, Duration start, Duration end) {
    return std::ranges::count_if(get_singer(0).mixes, [=](const auto& mix) {
      return mix.delivery == status && mix.departure_time >= start && mix.departure_time < end;
    });
  };
  EXPECT_GT(count_mixes(history::DeliveryStatus::kHeld, 3s, 15s), 0);
  EXPECT_EQ(count_mixes(history::DeliveryStatus::kHeld, 18s, 39s), 0);
  EXPECT_GT(count_mixes(history::DeliveryStatus::kDropped, 18s, 39s), 0);
  EXPECT_LE(measure_hearing(0, 1, 15s, 19s).longest_gap_s, 0.1);
}

TEST_F(ClientLinkTest, ASingerOnLossyTcpDoesNotDelayTheOthers) {
  LinkScenario scenario{.room = "singers = { 3 = 1 }\nlinks = { clean = 1 }\naudio_fraction = 0"};
  simulate_scenario(scenario);
  const Hearing baseline = measure_hearing(1, 2, 10s, 39s);
  scenario.own_link = "blocks_udp = true\nloss_percent = 5";
  simulate_scenario(scenario);
  const Hearing hearing = measure_hearing(1, 2, 10s, 39s);
  EXPECT_LE(hearing.median_lag_ms, baseline.median_lag_ms + 3);
  EXPECT_LE(hearing.concealed_percent, baseline.concealed_percent + 0.2);
  EXPECT_LE(measure_hearing(0, 1, 10s, 39s).concealed_percent, 25);
}

}  // namespace
}  // namespace cuckoo::random_faults
