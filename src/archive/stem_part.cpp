#include "archive/stem_part.h"

#include <fmt/format.h>

#include "coordinator/export/ogg_opus_stream.h"
#include "protocol/api/target.h"
#include "protocol/capture.h"

namespace cuckoo::archive {
namespace {

/// The encoder's delay in its restricted low-delay mode.
constexpr int kPartPreSkipSamples = 120;
constexpr std::string_view kPositionsComment = "CUCKOO_POSITIONS=";

/// Stops at the first corrupt page. The packets point into `payloads`.
std::vector<std::string_view> read_ogg_packets(std::string_view file, std::string& payloads) {
  payloads.reserve(file.size());  // So that appending never moves it.
  ogg_sync_state sync{};
  ogg_sync_init(&sync);
  file.copy(ogg_sync_buffer(&sync, std::ssize(file)), file.size());
  ogg_sync_wrote(&sync, std::ssize(file));
  ogg_stream_state stream{};
  ogg_stream_init(&stream, 0);
  std::vector<std::string_view> packets;
  for (ogg_page page{}; ogg_sync_pageout(&sync, &page) == 1;) {
    if (ogg_page_bos(&page) != 0) ogg_stream_reset_serialno(&stream, ogg_page_serialno(&page));
    if (ogg_stream_pagein(&stream, &page) != 0) break;
    for (ogg_packet packet{}; ogg_stream_packetout(&stream, &packet) == 1;) {
      payloads.append(reinterpret_cast<const char*>(packet.packet), packet.bytes);
      packets.emplace_back(payloads.end() - packet.bytes, payloads.end());
    }
  }
  ogg_stream_clear(&stream);
  ogg_sync_clear(&sync);
  return packets;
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
  for (const store::StemFrame& frame : frames) stream.append_packet(frame.payload);
  return stream.take_pages();
}

std::optional<pb::StemPage> parse_stem_part(std::string_view file) {
  std::string payloads;
  const std::vector<std::string_view> packets = read_ogg_packets(file, payloads);
  size_t packet_index = 2;  // After OpusHead and OpusTags.
  if (packets.size() <= packet_index) return std::nullopt;
  const size_t comment_offset = packets[1].find(kPositionsComment);
  if (comment_offset == std::string::npos) return std::nullopt;
  auto positions = packets[1].substr(comment_offset + kPositionsComment.size());
  pb::StemPage frames;
  frames.mutable_payloads()->reserve(payloads.size());
  while (!positions.empty()) {
    const auto segment = consume_number(positions, ':');
    const auto first_frame_index = consume_number(positions, '+');
    const auto frame_count = consume_number(positions, ';');
    if (!segment || !first_frame_index || !frame_count ||
        *frame_count > packets.size() - packet_index)
      return std::nullopt;
    for (uint32_t offset = 0; offset < *frame_count; ++offset) {
      store::append_stem_frame(frames,
                               {{*segment, *first_frame_index + offset}, packets[packet_index++]});
    }
  }
  if (packet_index != packets.size()) return std::nullopt;
  return frames;
}

void visit_blocks(MemberId member_id, const pb::StemPage& frames,
                  const std::function<void(uint32_t segment, const store::Block&)>& visitor) {
  const std::vector<store::StemFrame> frame_list = store::list_stem_frames(frames);
  for (auto frame = frame_list.begin(); frame != frame_list.end();) {
    const uint32_t segment = frame->stamp.segment;
    store::Block block;
    for (; frame != frame_list.end() && frame->stamp.segment == segment; ++frame)
      block.frames.push_back({member_id, frame->stamp.frame_index, frame->payload});
    visitor(segment, block);
  }
}

}  // namespace cuckoo::archive
