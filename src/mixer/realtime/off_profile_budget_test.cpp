#include "mixer/realtime/off_profile_budget.h"

#include <gtest/gtest.h>

#include "audio/opus_codec.h"
#include "audio/synthetic_voice.h"

namespace cuckoo::mixer {
namespace {

std::vector<audio::Packet> encode_test_voice(const audio::EncoderSettings& settings) {
  std::vector<float> voice = audio::synthesize_voice(1, 100, 0.5F);
  voice.resize(voice.size() + 20 * size_t{kFrameSamples});
  return audio::encode_stream(voice, settings);
}

TEST(OffProfileBudgetTest, RecognizesTheStandardProfile) {
  EXPECT_TRUE(
      std::ranges::all_of(encode_test_voice(audio::kUplinkEncoderSettings), is_standard_frame));
  for (const audio::EncoderSettings& settings :
       {audio::EncoderSettings{.complexity = 10},
        {.prediction_disabled = true, .bitrate = 80'000},
        {.prediction_disabled = true, .bandwidth = OPUS_BANDWIDTH_WIDEBAND}}) {
    EXPECT_LT(std::ranges::count_if(encode_test_voice(settings), is_standard_frame), 50);
  }
}

TEST(OffProfileBudgetTest, AdmitsSendersOnlyIntoUnusedSeats) {
  const audio::Packet costly(200, 0xf8);
  const audio::Packet standard = encode_test_voice(audio::kUplinkEncoderSettings).front();
  OffProfileBudget budget;
  std::array<OffProfileBudget::Sender, 20> senders{};
  const auto count_admitted = [&](Tick tick, int64_t unused_seat_count, bool is_prepaid = false) {
    return std::ranges::count_if(senders, [&](OffProfileBudget::Sender& sender) {
      return budget.admit_frame(sender, tick, costly, unused_seat_count, is_prepaid);
    });
  };
  EXPECT_EQ(count_admitted(1, 3), 3 * protocol::kOffProfileSendersPerSeat);
  EXPECT_EQ(count_admitted(2, 3), 3 * protocol::kOffProfileSendersPerSeat);
  EXPECT_EQ(count_admitted(3, 1), protocol::kOffProfileSendersPerSeat);
  EXPECT_EQ(count_admitted(4, -5), 0);
  EXPECT_EQ(count_admitted(5, -5, true), senders.size());

  OffProfileBudget::Sender newcomer;
  for (const Tick tick : {10, 100}) {
    for (OffProfileBudget::Sender& sender : senders)
      EXPECT_TRUE(budget.admit_frame(sender, tick, standard, 0, false));
    EXPECT_EQ(budget.admit_frame(newcomer, tick, costly, 1, false), tick == 100);
  }
}

}  // namespace
}  // namespace cuckoo::mixer
