#include <algorithm>
#include <vector>

#include "mixing/mix_engine.h"
#include "mixing/opus_codec.h"
#include "mixing/synthetic_voice.h"

namespace cuckoo::mixing {

Duration measure_member_cost(EngineKind kind,
                             const std::function<Duration()>& read_thread_cpu_time) {
  constexpr size_t kRoomSize = 4;
  constexpr size_t kMemberCount = 256;
  constexpr int kFrameCount = 9;
  std::vector<std::vector<Packet>> streams;
  for (uint32_t seed = 0; seed < 13; ++seed) {
    streams.push_back(encode_stream(synthesize_voice(seed, kFrameCount, 0.2F), {.complexity = 5}));
  }
  const std::unique_ptr<MixEngine> engine = create_mix_engine(kind, kMemberCount);
  std::vector<MemberJob> members(kMemberCount);
  for (MemberJob& member : members) {
    member.channel = *engine->open_channel();
    member.input_state = InputState::kPresent;
  }
  std::array<Duration, kFrameCount> costs{};
  for (int frame = 0; frame < kFrameCount; ++frame) {
    for (size_t i = 0; i < kMemberCount; ++i) members[i].input = streams[i % streams.size()][frame];
    const Duration start = read_thread_cpu_time();
    for (size_t first = 0; first < kMemberCount; first += kRoomSize) {
      RoomJob room{.members = std::span(members).subspan(first, kRoomSize)};
      engine->mix_rooms({&room, 1});
    }
    costs[frame] = (read_thread_cpu_time() - start) / kMemberCount;
  }
  std::ranges::sort(costs);
  return costs[kFrameCount / 2];
}

}  // namespace cuckoo::mixing
