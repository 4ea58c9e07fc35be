#pragma once

#include <algorithm>

#include "mixing/mix_engine.h"

namespace cuckoo::simulator {

/// Reports which inputs it was given, and mixes nothing. For runs in which no client decodes.
class NullEngine final : public mixing::MixEngine {
 public:
  explicit NullEngine(size_t channel_capacity) : free_channel_count_(channel_capacity) {}

  std::optional<mixing::ChannelId> open_channel() override {
    if (free_channel_count_ == 0) return std::nullopt;
    return --free_channel_count_;
  }
  void close_channel(mixing::ChannelId /*channel*/) override { ++free_channel_count_; }
  [[nodiscard]] int get_delay_samples() const override { return 0; }

  void mix_rooms(std::span<mixing::RoomJob> rooms) override {
    constexpr uint8_t kFullbandCelt20MsToc = 0xf8;
    for (mixing::RoomJob& room : rooms) {
      room.mixed_mask = room.concealed_mask = 0;
      for (size_t index = 0; index < room.members.size(); ++index) {
        mixing::MemberJob& member = room.members[index];
        if (member.input_state == mixing::InputState::kPresent) room.mixed_mask |= 1U << index;
        if (member.input_state == mixing::InputState::kMissing) room.concealed_mask |= 1U << index;
        member.output = {kFullbandCelt20MsToc};
        member.output_size = kNominalPayloadBytes;
      }
    }
  }

 private:
  size_t free_channel_count_;
};

}  // namespace cuckoo::simulator
