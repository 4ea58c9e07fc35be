// Links: cuckoo_mixer_engine
// Sends arbitrary packets, losses and rejoins to a room. Every output must remain valid Opus.

#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>
#include <cmath>

#include "audio/celt/mode.h"
#include "base/check.h"
#include "mixer/engine/offline_room.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace cuckoo;
  constexpr size_t kMemberCount = 3;
  static const auto engine = engine::create_mix_engine(engine::EngineKind::kMdct, kMemberCount);
  engine::OfflineRoom room(*engine, kMemberCount);
  audio::Decoder decoder;
  FuzzedDataProvider provider(data, size);
  for (int frame = 0; frame < 12 && provider.remaining_bytes() > 0; ++frame) {
    std::array<audio::Packet, kMemberCount> packets;
    for (size_t i = 0; i < kMemberCount; ++i) {
      engine::MemberJob& member = room.get_members()[i];
      const int action = provider.ConsumeIntegralInRange(0, 7);
      packets[i] = provider.ConsumeBytes<uint8_t>(
          provider.ConsumeIntegralInRange<size_t>(0, kMaxPayloadBytes + 1));
      if (action > 1 && !packets[i].empty()) packets[i][0] = celt::kTocByte;
      room.set_input(i, packets[i]);
      if (action == 2) member.input_state = engine::InputState::kAbsent;
      if (action == 3) member.gain = provider.ConsumeFloatingPointInRange(0.0F, 4.0F);
      if (action == 4) {
        engine->close_channel(member.channel);
        member.channel = *engine->open_channel();
      }
    }
    const engine::RoomJob job = room.mix_frame();
    CUCKOO_CHECK((job.mixed_mask & job.concealed_mask) == 0);
    audio::PcmFrame samples;
    CUCKOO_CHECK(decoder.decode_frame(room.get_output(0), samples));
    CUCKOO_CHECK(std::ranges::all_of(samples, [](float sample) { return std::isfinite(sample); }));
  }
  return 0;
}
