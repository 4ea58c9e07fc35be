// Measures a mix engine's CPU time per member-frame with about 1,000 members on one thread.

#include <fmt/format.h>
#include <hwy/targets.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>
#include <random>

#include "audio/file/audio_file.h"
#include "mixer/engine/calibration.h"

namespace cuckoo::engine {
namespace {

struct Case {
  std::string_view name;
  /// 0 for the sizes of workloads/reference.toml.
  size_t room_size = 0;
  size_t members_per_call = 48;
  double loss_rate = 0;
  /// The peak of each voice.
  float peak = 0.25F;
  audio::EncoderSettings uplink = audio::kUplinkEncoderSettings;
};

constexpr std::array kCases = {
    Case{.name = "reference"},
    // As in a mixer under workloads/reference.toml, where most mixes need their peak measured.
    Case{.name = "reference-in-mixer", .members_per_call = 36, .loss_rate = 0.005, .peak = 0.7F},
    Case{.name = "reference-4-rooms-per-call", .members_per_call = 16},
    Case{.name = "reference-1-room-per-call", .members_per_call = 4},
    Case{.name = "2", .room_size = 2},
    Case{.name = "2-loss-30", .room_size = 2, .loss_rate = 0.3},
    Case{.name = "3", .room_size = 3},
    Case{.name = "8", .room_size = 8},
    Case{.name = "8-loud", .room_size = 8, .peak = 1},
    Case{.name = "8-loud-loss-30", .room_size = 8, .loss_rate = 0.3, .peak = 1},
    Case{.name = "8-loud-predicted", .room_size = 8, .peak = 1, .uplink = {.complexity = 10}},
    Case{.name = "seat-price",
         .room_size = 8,
         .members_per_call = 24,
         .loss_rate = 0.1,
         .peak = 0.9F,
         .uplink = {.complexity = 10, .bitrate = 80'000}},
    Case{.name = "8-wideband", .room_size = 8, .uplink = {.bandwidth = OPUS_BANDWIDTH_WIDEBAND}},
    Case{.name = "8-wideband-loss-30",
         .room_size = 8,
         .loss_rate = 0.3,
         .uplink = {.bandwidth = OPUS_BANDWIDTH_WIDEBAND}},
};

void run_case(const Case& test_case, EngineKind kind, std::vector<float> voice) {
  const float gain = test_case.peak / std::max(std::ranges::max(voice), -std::ranges::min(voice));
  for (float& sample : voice) sample *= gain;
  std::mt19937 random(1);
  // Many distinct packets keep the branch predictor from memorizing them.
  std::vector<audio::Packet> packets;
  for (size_t offset = 0; offset < kFrameSamples; offset += 241) {
    for (audio::Packet& packet :
         audio::encode_stream(std::span(voice).subspan(offset), test_case.uplink)) {
      if (std::bernoulli_distribution(test_case.loss_rate)(random)) packet.clear();
      packets.push_back(std::move(packet));
    }
  }

  CostScenario scenario{.packets = packets, .frame_count = kind == EngineKind::kMdct ? 400 : 40};
  std::discrete_distribution<size_t> reference_sizes({0, 0, 30, 24, 18, 11, 8, 4, 5});
  size_t member_count = 0;
  while (member_count < 1000) {
    scenario.room_sizes.push_back(test_case.room_size > 0 ? test_case.room_size
                                                          : reference_sizes(random));
    member_count += scenario.room_sizes.back();
  }
  scenario.rooms_per_call =
      std::max<size_t>(test_case.members_per_call * scenario.room_sizes.size() / member_count, 1);
  const std::vector<Duration> costs = measure_frame_costs(kind, scenario, [] {
    return from_seconds(static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  });
  const auto get_percentile = [&](size_t percent) {
    return 1e6 * to_seconds(costs[costs.size() * percent / 100]);
  };
  fmt::print("{:28} p10 {:6.2f}  p90 {:6.2f}  median {:6.2f} us per member-frame\n", test_case.name,
             get_percentile(10), get_percentile(90), get_percentile(50));
}

}  // namespace
}  // namespace cuckoo::engine

int main(int argc, char** argv) {
  using namespace cuckoo;
  CLI::App app("Measures a mix engine's CPU time per member-frame");
  std::string voice_path;
  std::string engine_name;
  std::string case_name;
  std::vector<std::string> case_names;
  case_names.reserve(engine::kCases.size());
  for (const engine::Case& test_case : engine::kCases) case_names.emplace_back(test_case.name);
  app.add_option("voice", voice_path, "An audio file")->required();
  app.add_option("engine", engine_name)->required()->check(CLI::IsMember({"mdct", "libopus"}));
  app.add_option("case", case_name, "By default, all")->check(CLI::IsMember(case_names));
  app.add_flag_callback("--no-avx512", [] { hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL); });
  CLI11_PARSE(app, argc, argv);
  const auto voice = audio::read_audio_file(voice_path);
  if (!voice || voice->size() < kSampleRate) {
    fmt::print(stderr, "{}\n", voice ? voice_path + " must last 1 s" : voice.error().message);
    return 2;
  }
  for (const engine::Case& test_case : engine::kCases) {
    if (case_name.empty() || test_case.name == case_name)
      engine::run_case(test_case, engine::parse_engine_kind(engine_name).value(), *voice);
  }
}
