#include "coordinator/export/stem_packets.h"

#include <opus.h>

#include <algorithm>
#include <array>

namespace cuckoo::exporting {
namespace {

/// The song positions that one segment played.
struct Pass {
  uint32_t segment = 0;
  uint32_t first_frame_index = 0;
  uint32_t end_frame_index = 0;
};

/// Oldest first.
std::vector<Pass> list_passes(const pb::TakeDescription& description) {
  std::vector<Pass> passes;
  for (int index = 0; index + 1 < description.segments_size(); ++index) {
    const pb::Segment& segment = description.segments(index);
    const Tick end_tick = description.segments(index + 1).start_tick();
    if (segment.take_number() == 0 || end_tick <= segment.start_tick()) continue;
    passes.push_back({segment.sequence(), segment.start_frame_index(),
                      segment.start_frame_index() + (end_tick - segment.start_tick())});
  }
  return passes;
}

bool is_one_opus_frame(ByteSpan packet) {
  const auto size = static_cast<opus_int32>(packet.size());
  std::array<opus_int16, 48> frame_sizes{};
  return size > 0 &&
         opus_packet_get_nb_samples(packet.data(), size, kSampleRate) == kFrameSamples &&
         opus_packet_parse(packet.data(), size, nullptr, nullptr, frame_sizes.data(), nullptr) > 0;
}

}  // namespace

uint32_t get_frame_count(const pb::TakeDescription& description) {
  uint32_t frame_count = 1;  // Players reject a file without samples.
  for (const Pass& pass : list_passes(description)) {
    frame_count = std::max(frame_count, pass.end_frame_index);
  }
  return frame_count;
}

Result<std::vector<std::string>> read_stem_packets(const Take& take, MemberId member_id,
                                                   uint32_t first_frame_index,
                                                   uint32_t end_frame_index) {
  std::vector<std::string> packets(end_frame_index - first_frame_index,
                                   std::string(kSilencePacket));
  for (const Pass& pass : list_passes(take.description)) {
    const uint32_t first = std::max(first_frame_index, pass.first_frame_index);
    const uint32_t end = std::min(end_frame_index, pass.end_frame_index);
    if (first >= end) continue;
    auto frames = take.read_frames({member_id, pass.segment, first, end - first});
    if (!frames) return frames.error();
    for (StoredPacket& frame : *frames) {
      if (frame.frame_index >= first && frame.frame_index < end &&
          is_one_opus_frame(as_byte_span(frame.payload))) {
        packets[frame.frame_index - first_frame_index] = std::move(frame.payload);
      }
    }
  }
  return packets;
}

}  // namespace cuckoo::exporting
