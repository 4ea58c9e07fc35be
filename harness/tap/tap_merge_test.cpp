// Splits a simulated run into what taps would have seen, and what a load generator would have seen
// across a network with jitter.

#include "harness/tap/tap_merge.h"

#include <gmock/gmock.h>

#include "harness/checker/test_workload.h"

namespace cuckoo::tap {
namespace {

using checker::Check;
using history::Timestamp;
using history::to_timestamp;

class TapMergeTest : public testing::Test {
 protected:
  void add_network_delay() {
    SeededRandom random(1);
    const auto draw_delay = [&] {
      return to_timestamp(from_seconds(0.02 * random.draw_fraction()));
    };
    for (history::RoomHistory& room : history.rooms) {
      PacketTable& tap = taps.emplace_back().packets;
      const Timestamp clock_offset = to_timestamp(taps.size() * 7s);
      for (history::ClockRecord& sample : room.clock_samples) sample.departure_time += draw_delay();
      for (history::ClientHistory& client : room.clients) {
        for (history::MixRecord& mix : client.mixes) {
          tap.push_back({mix.packet_id, mix.departure_time + clock_offset});
          mix.departure_time += draw_delay();
        }
        for (history::UplinkRecord& uplink : client.uplinks) {
          if (uplink.delivery == history::DeliveryStatus::kDropped) continue;
          tap.push_back({uplink.packet_id, uplink.arrival_time + clock_offset});
          uplink.arrival_time -= draw_delay();
        }
      }
    }
  }

  /// Returns the uplinks of the first room that the emulated link dropped, and marks them
  /// delivered.
  std::vector<history::UplinkRecord> deliver_dropped_uplinks() {
    std::vector<history::UplinkRecord> uplinks;
    for (history::ClientHistory& client : history.rooms.front().clients) {
      for (history::UplinkRecord& uplink : client.uplinks) {
        if (std::exchange(uplink.delivery, {}) == history::DeliveryStatus::kDropped)
          uplinks.push_back(uplink);
      }
    }
    return uplinks;
  }

  [[nodiscard]] checker::Verdict evaluate_history() const {
    return checker::compute_verdict(checker::summarize_history(history, 1));
  }

  history::History history =
      *simulator::simulate_workload(checker::make_test_workload(), {.records_packet_ids = true});
  std::vector<TapFile> taps;
};

TEST_F(TapMergeTest, NetworkJitterFailsTimelinessOnlyWithoutTaps) {
  for (history::RoomHistory& room : history.rooms) room.network_round_trips_us.clear();
  const checker::Summary expected = evaluate_history().summary;
  add_network_delay();
  EXPECT_TRUE(has_violation(evaluate_history(), Check::kTimeliness, "not sent within 5 ms"));
  EXPECT_EQ(*merge_taps(taps, history, 2), 0);
  const checker::Verdict verdict = evaluate_history();
  EXPECT_TRUE(has_passed(verdict));
  for (const Check check : {Check::kTimeliness, Check::kMixComplete, Check::kConcealment}) {
    EXPECT_EQ(verdict.summary.get_check(check).case_count, expected.get_check(check).case_count)
        << checker::kCheckNames[static_cast<size_t>(check)];
  }
}

TEST_F(TapMergeTest, MixThatAnUntappedStandbyRelayedNeedsNoTap) {
  add_network_delay();
  auto& mixes = history.rooms.front().clients.front().mixes;
  history::MixRecord relayed = mixes.back();
  relayed.is_repair = true;
  relayed.packet_id = UINT64_MAX;
  mixes.push_back(relayed);
  ASSERT_TRUE(merge_taps(taps, history, 1));
  EXPECT_TRUE(has_passed(evaluate_history()));
}

TEST_F(TapMergeTest, RareLateMixesStillFailTimeliness) {
  for (history::RoomHistory& room : history.rooms) {
    int remaining_count = 3;
    for (history::MixRecord& mix : room.clients.front().mixes) {
      // Only a mix that lacks a frame is certain to have waited for its deadline.
      if (mix.departure_time > 2s && mix.concealed_seats != 0 && remaining_count-- > 0)
        mix.departure_time += to_timestamp(5100us);
    }
  }
  add_network_delay();
  ASSERT_TRUE(merge_taps(taps, history, 1));
  EXPECT_TRUE(has_violation(evaluate_history(), Check::kTimeliness, "left 5."));
}

TEST_F(TapMergeTest, FramesThatTheNetworkLosesAreNotRequiredInTheMix) {
  add_network_delay();
  const size_t lost_count = deliver_dropped_uplinks().size();
  EXPECT_TRUE(has_violation(evaluate_history(), Check::kMixComplete, "is not in the mix"));
  EXPECT_EQ(*merge_taps(taps, history, 1), lost_count);
  EXPECT_TRUE(has_passed(evaluate_history()));
}

TEST_F(TapMergeTest, FramesThatTheMixerLosesBehindTheTapFailMixComplete) {
  deliver_dropped_uplinks();
  add_network_delay();
  EXPECT_EQ(*merge_taps(taps, history, 1), 0);
  EXPECT_TRUE(has_violation(evaluate_history(), Check::kMixComplete, "is not in the mix"));
}

TEST_F(TapMergeTest, PutsProbesOnTheClockOfTheHistory) {
  add_network_delay();
  taps.front().cpu_probes.push_back({.stalls = {{9s, 10s}}});
  ASSERT_TRUE(merge_taps(taps, history, 1));
  const history::RoomHistory& room = history.rooms.front();
  const history::CpuProbeRecord& probe = history.run.cpu_probes.at(0);
  EXPECT_EQ(probe.node_id, room.mixer_nodes.at(room.clients.front().mixes.front().mixer_id));
  EXPECT_NEAR(to_seconds(probe.stalls.at(0).start), 2, 0.001);
}

TEST_F(TapMergeTest, RefusesTapsThatLackAMixer) {
  add_network_delay();
  taps.pop_back();
  const Result<size_t> result = merge_taps(taps, history, 1);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("no tap file has the mix that mixer-"));
}

}  // namespace
}  // namespace cuckoo::tap
