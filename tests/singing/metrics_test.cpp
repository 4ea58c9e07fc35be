#include "tests/singing/singing_fixture.h"

namespace cuckoo::test {
namespace {

class MixerMetricsTest : public SingingFixture {
 protected:
  double sum_metric(const std::string& name) {
    Metrics metrics;
    for (const MixerHost& host : cluster.mixers) host.mixer->collect_metrics(metrics);
    double sum = 0;
    for (const auto& metric : metrics) {
      if (metric.name == "cuckoo_mixer_" + name) sum += metric.value;
    }
    return sum;
  }
};

TEST_F(MixerMetricsTest, CountsOnlyAbnormalSkew) {
  for (const double skew_ppm : {-100, 100, -700, 700}) {
    add_member({.sound_card = {.skew_ppm = skew_ppm}});
  }
  start_song();
  cluster.run_for(30s);
  EXPECT_EQ(sum_metric("drifting_members"), 2);
}

TEST_F(MixerMetricsTest, CountsARoomWhoseDeadlineNearsItsCap) {
  add_member({});
  add_member({});
  start_song();
  cluster.run_for(5s);
  EXPECT_EQ(sum_metric("rooms_near_deadline_cap"), 0);
  members[0].link.set_profile({.delay_ms = 190});
  cluster.run_for(10s);
  EXPECT_EQ(sum_metric("rooms_near_deadline_cap"), 1);
}

TEST_F(MixerMetricsTest, CountsTheFramesOfASingerWhoReceivesASeekLate) {
  add_member({});
  add_member({});
  start_song();
  apply_command(pb::COMMAND_SEEK, 500);
  cluster.run_for(5s);
  EXPECT_EQ(sum_metric("misaligned_frames_total"), 0);
  cluster.simulation.network.add_partition({"mixer-0", "mixer-1", "mixer-2"},
                                           {members[0].process.get_host()}, /*is_one_way=*/true);
  apply_command(pb::COMMAND_SEEK, 100);
  cluster.run_for(2s);
  EXPECT_GT(sum_metric("misaligned_frames_total"), 5);
}

}  // namespace
}  // namespace cuckoo::test
