#pragma once

#include <algorithm>

#include "mixer/engine/mix_engine.h"

namespace cuckoo::simulator {

/// Reports which inputs it was given, and mixes nothing. For runs in which no client decodes.
class NullEngine final : public engine::MixEngine {
 public:
  explicit NullEngine(size_t channel_capacity) : free_channel_count_(channel_capacity) {}

  std::optional<engine::ChannelId> open_channel() override {
    if (free_channel_count_ == 0) return std::nullopt;
    return --free_channel_count_;
  }
  void close_channel(engine::ChannelId /*channel*/) override { ++free_channel_count_; }
  [[nodiscard]] int get_delay_samples() const override { return 0; }

  void mix_rooms(std::span<engine::RoomJob> rooms) override {
    constexpr uint8_t kFullbandCelt20MsToc = 0xf8;
    for (engine::RoomJob& room : rooms) {
      room.mixed_mask = room.concealed_mask = 0;
      for (size_t index = 0; index < room.members.size(); ++index) {
        engine::MemberJob& member = room.members[index];
        if (member.input_state == engine::InputState::kPresent) room.mixed_mask |= 1U << index;
        if (member.input_state == engine::InputState::kMissing) room.concealed_mask |= 1U << index;
        member.output = {kFullbandCelt20MsToc};
        member.output_size = std::min<size_t>(member.output_size_limit, kNominalPayloadBytes);
      }
    }
  }

 private:
  size_t free_channel_count_;
};

}  // namespace cuckoo::simulator
