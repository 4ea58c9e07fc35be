#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "harness/history/codec.h"
#include "harness/history/history_file.h"
#include "harness/history/recorder.h"
#include "harness/markers/voice.h"

namespace cuckoo::history {
namespace {

using testing::HasSubstr;

constexpr Tick kFrameCount = 100;

Stamp get_stamp(Tick tick) { return {.segment = 4, .frame_index = tick, .take_number = 4}; }

History record_history() {
  History history;
  history.run.workload_name = "test";
  history.run.cpu_seconds["mixer"] = 1.25;
  history.run.faults.push_back({"kill", "mixer:0", NodeRole::kMixer, {"mixer-0"}, {1s}, true});
  RoomHistory& room = history.rooms.emplace_back();
  record_admission(room, 1ms, 3ms, RoomId{UINT64_MAX});
  ClientRecorder recorder(room, {.name = "ana \"\xff\"", .skew_ppm = -42.5}, 5ms);
  for (Tick tick = 0; tick < kFrameCount; ++tick) {
    const std::string payload = std::to_string(tick);
    const Duration time = tick * kFrameDuration;
    recorder.record_capture({tick, get_stamp(tick), as_byte_span(payload)}, time, tick % 7 != 0);
    recorder.record_mix({.tick = tick, .stamp = get_stamp(tick), .deadline = -3ms, .epoch = 77},
                        time + 30ms + tick % 3 * 100us, DeliveryStatus::kDelivered);
  }
  record_take_read(room, 4, TakeContent{.frames = {{2, get_stamp(0), 99}}});
  return history;
}

class HistoryFile : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(write_history(history, path, 2)); }
  void TearDown() override { std::filesystem::remove(path); }

  void overwrite_byte(std::streamoff offset) const {
    std::fstream(path, std::ios::in | std::ios::out).seekp(offset).put('0');
  }

  const History history = record_history();
  const std::filesystem::path path = testing::TempDir() + "history-" + std::to_string(getpid());
};

TEST_F(HistoryFile, ReadsBackWhatWasWritten) {
  const Result<History> read = read_history(path, 2);
  ASSERT_TRUE(read);
  EXPECT_EQ(encode_value(read->run), encode_value(history.run));
  EXPECT_EQ(encode_value(read->rooms), encode_value(history.rooms));
  const ClientHistory& client = read->rooms.at(0).clients.at(0);
  EXPECT_EQ(client.description.skew_ppm, -42.5);
  EXPECT_EQ(client.mixes.at(10).deadline, -3ms);
  EXPECT_EQ(client.mixes.at(10).departure_time, 230100us);
  EXPECT_LT(std::filesystem::file_size(path), kFrameCount * 16);
}

TEST_F(HistoryFile, RefusesAnotherVersion) {
  overwrite_byte(std::ssize(std::string_view("cuckoo history ")));
  EXPECT_THAT(read_history(path, 1).error().message, HasSubstr("format version 9"));
}

TEST_F(HistoryFile, RefusesACorruptFile) {
  overwrite_byte(500);
  EXPECT_THAT(read_history(path, 1).error().message, HasSubstr("block 1 is truncated or corrupt"));
}

TEST_F(HistoryFile, RefusesEveryTruncation) {
  for (uintmax_t size = std::filesystem::file_size(path); size-- > 0;) {
    std::filesystem::resize_file(path, size);
    EXPECT_TRUE(read_history(path, 1).has_error(ErrorCode::kInvalidArgument)) << size;
  }
}

TEST(HistoryDump, WritesOneJsonObjectPerRecord) {
  std::stringstream output;
  dump_room(record_history().rooms.front(), output);
  std::map<std::string, std::vector<nlohmann::json>> lines_by_type;
  for (std::string line; std::getline(output, line);) {
    const auto object = nlohmann::json::parse(line);
    lines_by_type[object["type"]].push_back(object);
  }
  EXPECT_EQ(lines_by_type["captures"].size(), kFrameCount);
  EXPECT_EQ(lines_by_type["mixes"].at(1)["departure_time"], 50.1);
  EXPECT_EQ(lines_by_type["mixes"].at(1)["stamp"], nlohmann::json({4, 4, 1}));
  EXPECT_EQ(lines_by_type["frames"].at(0)["take"], 4);
}

TEST(Recorder, KeepsTheLeastDelayedClockSampleOfEachPeriod) {
  RoomHistory room;
  ClientRecorder recorder(room, {}, 0s);
  recorder.record_clock_sample(1, RoomTime(10ms), 1013ms);
  recorder.record_clock_sample(1, RoomTime(30ms), 1031ms);
  recorder.record_clock_sample(1, RoomTime(50ms), 1052ms);
  recorder.record_clock_sample(1, RoomTime(210ms), 1219ms);
  ASSERT_EQ(room.clock_samples.size(), 2);
  EXPECT_EQ(room.clock_samples[0].departure_time, 1031ms);
}

TEST(Recorder, MeasuresTheNetworkRoundTripWithoutTheEmulatedLink) {
  RoomHistory room;
  ClientRecorder recorder(room, {}, 0s);
  recorder.record_uplink({.mixer_id = 1, .send_time = 100ms, .arrival_time = 130ms});
  recorder.record_uplink({.mixer_id = 1, .send_time = 120ms, .arrival_time = 155ms});
  recorder.record_round_trip(1, 100ms, 7ms, 140ms);
  recorder.record_round_trip(1, 120ms, 1ms, 160ms);
  recorder.record_round_trip(1, 125ms, 5ms, 160ms);
  EXPECT_EQ(room.network_round_trips_us.at(1), 3000);
}

TEST(Recorder, MeasuresTheBackingTrackInAListenersSpeakerOutput) {
  RoomHistory room;
  ClientRecorder recorder(room, {.is_singer = false, .has_audio_path = true, .voice_seed = 3}, 0s);
  recorder.record_join(0s, {}, {});
  markers::Voice backing(3, 0, 1);
  for (Tick tick = 0; tick < 10; ++tick) {
    std::array<float, kFrameSamples> samples{};
    backing.render_samples(get_stamp(tick).get_position_samples() - 12 * 48, samples);
    recorder.record_playout({tick, get_stamp(tick), to_timestamp(tick * kFrameDuration)});
    recorder.record_speaker_output(tick * kFrameDuration, samples);
  }
  const SpeakerMarkerRecord& marker = room.clients.at(0).speaker_markers.at(5);
  EXPECT_TRUE(marker.is_found);
  EXPECT_NEAR(to_milliseconds(marker.offset), 12, 0.05);
}

}  // namespace
}  // namespace cuckoo::history
