#include "coordinator/export/stem_packets.h"

#include <opus.h>

#include <algorithm>
#include <array>

#include "coordinator/export/voice_activity.h"

namespace cuckoo::exporting {
namespace {

/// One packet per position, which is empty where there is none.
using PacketRow = std::vector<std::string>;

/// Returns the size of the largest frame, or nothing unless `payload` is 20 ms of valid Opus.
std::optional<int> find_max_frame_size(std::string_view payload) {
  const ByteSpan packet = as_byte_span(payload);
  const auto size = static_cast<opus_int32>(packet.size());
  std::array<opus_int16, 48> frame_sizes{};
  if (size == 0 || opus_packet_get_nb_samples(packet.data(), size, kSampleRate) != kFrameSamples ||
      opus_packet_parse(packet.data(), size, nullptr, nullptr, frame_sizes.data(), nullptr) <= 0)
    return std::nullopt;
  return std::ranges::max(frame_sizes);
}

/// Returns the packets of `pass` for the positions [row_start, row_end).
Result<PacketRow> read_pass(const Take& take, const Pass& pass, uint32_t row_start,
                            uint32_t row_end) {
  const uint32_t first = std::max(row_start, pass.first_frame_index);
  const uint32_t end = std::min(row_end, pass.end_frame_index);
  auto frames = take.read_frames({pass.member_id, pass.segment, first, end - first});
  if (!frames) return frames.error();
  PacketRow row(row_end - row_start);
  for (StoredPacket& frame : *frames) {
    if (frame.frame_index >= first && frame.frame_index < end && find_max_frame_size(frame.payload))
      row[frame.frame_index - row_start] = std::move(frame.payload);
  }
  return row;
}

/// Replaces the packets of `earlier` where `later` was sung, and adds those that it lacks.
void overlay_pass(const PacketRow& later, PacketRow& earlier) {
  std::vector<bool> are_sung;
  for (size_t index = 0; index < later.size() && are_sung.empty(); ++index) {
    if (!later[index].empty() && !earlier[index].empty())
      are_sung = find_sung_frames(later, earlier);
  }
  for (size_t index = 0; index < later.size(); ++index) {
    if (!later[index].empty() && (earlier[index].empty() || are_sung[index]))
      earlier[index] = later[index];
  }
}

/// Returns the 1-based index of the last choice of `pass` that covers `frame_index`, or 0.
size_t get_choice_priority(const Take& take, const Pass& pass, uint32_t frame_index) {
  for (size_t priority = take.passes.chosen.size(); priority > 0; --priority) {
    const Pass& choice = take.passes.chosen[priority - 1];
    if (choice.member_id == pass.member_id && choice.segment == pass.segment &&
        choice.overlaps_range(frame_index, frame_index + 1))
      return priority;
  }
  return 0;
}

}  // namespace

bool has_audio_data(std::string_view packet) { return find_max_frame_size(packet) >= 2; }

Result<std::vector<std::string>> read_stem_packets(const Take& take, MemberId member_id,
                                                   uint32_t first_frame_index,
                                                   uint32_t end_frame_index) {
  if (Status status = take.check_cancelled(); !status) return status.error();
  const auto is_within = [member_id](uint32_t first, uint32_t end) {
    return [=](const Pass& pass) {
      return pass.member_id == member_id && pass.overlaps_range(first, end);
    };
  };
  const bool has_alternatives =
      std::ranges::count_if(take.passes.stored, is_within(first_frame_index, end_frame_index)) > 1;
  const uint32_t context = has_alternatives ? kVoiceContextFrames : 0;
  const uint32_t row_start = first_frame_index - std::min(first_frame_index, context);
  const uint32_t row_end = end_frame_index + context;

  PacketRow sung(row_end - row_start);
  PacketRow packets(end_frame_index - first_frame_index);
  std::vector<size_t> priorities(packets.size());
  for (const Pass& pass : take.passes.stored) {
    if (!is_within(row_start, row_end)(pass)) continue;
    const Result<PacketRow> row = read_pass(take, pass, row_start, row_end);
    if (!row) return row.error();
    overlay_pass(*row, sung);
    for (uint32_t index = first_frame_index; index < end_frame_index; ++index) {
      const std::string& packet = (*row)[index - row_start];
      const size_t priority = get_choice_priority(take, pass, index);
      if (packet.empty() || priority <= priorities[index - first_frame_index]) continue;
      priorities[index - first_frame_index] = priority;
      packets[index - first_frame_index] = packet;
    }
  }
  for (uint32_t index = first_frame_index; index < end_frame_index; ++index) {
    std::string& packet = packets[index - first_frame_index];
    if (packet.empty()) packet = std::move(sung[index - row_start]);
    if (packet.empty()) packet = kSilencePacket;
  }
  return packets;
}

}  // namespace cuckoo::exporting
