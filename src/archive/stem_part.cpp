#include "archive/stem_part.h"

#include <fmt/format.h>

#include "base/bytes.h"
#include "coordinator/export/ogg_opus_stream.h"
#include "protocol/api/target.h"
#include "protocol/capture.h"

namespace cuckoo::archive {
namespace {

/// The encoder's delay in its restricted low-delay mode.
constexpr int kPartPreSkipSamples = 120;
constexpr std::string_view kPositionsComment = "CUCKOO_POSITIONS=";

/// Stops at the first corrupt page. A packet is valid only during its call.
void visit_ogg_packets(std::string_view file,
                       const std::function<void(std::string_view)>& visitor) {
  constexpr size_t kPieceBytes = 64 << 10;
  ogg_sync_state sync{};
  ogg_sync_init(&sync);
  ogg_stream_state stream{};
  ogg_stream_init(&stream, 0);
  for (int outcome = 0; outcome >= 0;) {
    ogg_page page{};
    outcome = ogg_sync_pageout(&sync, &page);
    if (outcome == 0) {
      const size_t size = file.copy(ogg_sync_buffer(&sync, kPieceBytes), kPieceBytes);
      if (size == 0) break;
      ogg_sync_wrote(&sync, static_cast<long>(size));
      file.remove_prefix(size);
    } else if (outcome == 1) {
      if (ogg_page_bos(&page) != 0) ogg_stream_reset_serialno(&stream, ogg_page_serialno(&page));
      outcome = ogg_stream_pagein(&stream, &page);
      for (ogg_packet packet{}; ogg_stream_packetout(&stream, &packet) == 1;)
        visitor(as_string_view(ByteSpan(packet.packet, packet.bytes)));
    }
  }
  ogg_stream_clear(&stream);
  ogg_sync_clear(&sync);
}

/// Removes a number and `delimiter` from the front of `text`.
std::optional<uint32_t> consume_number(std::string_view& text, char delimiter) {
  const size_t size = text.find(delimiter);
  if (size == std::string_view::npos) return std::nullopt;
  const auto number = api::parse_number<uint32_t>(text.substr(0, size));
  text.remove_prefix(size + 1);
  return number;
}

}  // namespace

std::string encode_stem_part(std::span<const store::StemFrame> frames) {
  protocol::FrameRanges ranges;
  for (const store::StemFrame& frame : frames)
    protocol::append_position(ranges, frame.stamp.segment, frame.stamp.frame_index);
  std::string comment(kPositionsComment);
  for (const pb::FrameRange& range : ranges) {
    comment +=
        fmt::format("{}:{}+{};", range.segment(), range.first_frame_index(), range.frame_count());
  }
  exporting::OggOpusStream stream(kPartPreSkipSamples,
                                  frames.size() * kFrameSamples - kPartPreSkipSamples, comment);
  size_t byte_count = 0;
  // Page headers and segment tables add less than 3 bytes per packet.
  for (const store::StemFrame& frame : frames) byte_count += frame.payload.size() + 3;
  stream.reserve_bytes(byte_count);
  for (const store::StemFrame& frame : frames) stream.append_packet(frame.payload);
  return stream.take_pages();
}

std::optional<pb::StemPage> parse_stem_part(std::string_view file) {
  pb::StemPage frames;
  frames.mutable_payloads()->reserve(file.size());
  std::string tags;
  int header_count = 0;  // OpusHead and OpusTags.
  visit_ogg_packets(file, [&](std::string_view packet) {
    if (header_count == 2) {
      frames.add_payload_sizes(packet.size());
      frames.mutable_payloads()->append(packet);
    } else if (++header_count == 2) {
      tags = packet;
    }
  });
  const size_t comment_offset = tags.find(kPositionsComment);
  if (frames.payload_sizes().empty() || comment_offset == std::string::npos) return std::nullopt;
  auto positions = std::string_view(tags).substr(comment_offset + kPositionsComment.size());
  while (!positions.empty()) {
    const auto segment = consume_number(positions, ':');
    const auto first_frame_index = consume_number(positions, '+');
    const auto frame_count = consume_number(positions, ';');
    if (!segment || !first_frame_index || !frame_count ||
        std::cmp_greater(*frame_count, frames.payload_sizes_size() - frames.segments_size()))
      return std::nullopt;
    for (uint32_t offset = 0; offset < *frame_count; ++offset) {
      frames.add_segments(*segment);
      frames.add_frame_indexes(*first_frame_index + offset);
    }
  }
  if (frames.segments_size() != frames.payload_sizes_size()) return std::nullopt;
  return frames;
}

void visit_blocks(MemberId member_id, const pb::StemPage& frames,
                  const std::function<void(uint32_t segment, const store::Block&)>& visitor) {
  const std::vector<store::StemFrame> frame_list = store::list_stem_frames(frames);
  store::Block block;
  for (auto frame = frame_list.begin(); frame != frame_list.end(); block.frames.clear()) {
    const uint32_t segment = frame->stamp.segment;
    for (; frame != frame_list.end() && frame->stamp.segment == segment &&
           block.frames.size() < store::kBlockFrames;
         ++frame)
      block.frames.push_back({member_id, frame->stamp.frame_index, frame->payload});
    visitor(segment, block);
  }
}

}  // namespace cuckoo::archive
