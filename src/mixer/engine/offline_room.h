#pragma once

#include <vector>

#include "audio/opus_codec.h"
#include "mixer/engine/mix_engine.h"

namespace cuckoo::engine {

/// A room that is driven without a mixer, for calibration, benchmarks and tests. It owns its
/// members' channels.
class OfflineRoom {
 public:
  OfflineRoom(MixEngine& engine, size_t member_count) : engine_(engine), members_(member_count) {
    for (MemberJob& member : members_) member.channel = engine.open_channel().value();
  }
  OfflineRoom(OfflineRoom&&) = default;
  ~OfflineRoom() {
    for (const MemberJob& member : members_) engine_.close_channel(member.channel);
  }

  std::span<MemberJob> get_members() { return members_; }

  /// An empty `packet` is a missing one.
  void set_input(size_t member_index, ByteSpan packet) {
    members_[member_index].input_state =
        packet.empty() ? InputState::kMissing : InputState::kPresent;
    members_[member_index].input = packet;
  }

  /// Mixes one frame of this room alone.
  RoomJob mix_frame() {
    RoomJob job{.members = members_};
    engine_.mix_rooms({&job, 1});
    return job;
  }

  [[nodiscard]] audio::Packet get_output(size_t member_index) const {
    const MemberJob& member = members_[member_index];
    return {member.output.begin(), member.output.begin() + member.output_size};
  }

 private:
  MixEngine& engine_;
  std::vector<MemberJob> members_;
};

}  // namespace cuckoo::engine
