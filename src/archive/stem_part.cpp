#include "archive/stem_part.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "base/bytes.h"
#include "coordinator/export/ogg_opus_stream.h"
#include "protocol/api/target.h"
#include "protocol/capture.h"

namespace cuckoo::archive {
namespace {

/// The encoder's delay in its restricted low-delay mode.
constexpr int kPartPreSkipSamples = 120;
constexpr std::string_view kPositionsComment = "CUCKOO_POSITIONS=";
constexpr int kPartBlockFrames = exporting::OggOpusStream::kPacketsPerPage;

/// `file` can start at any page. Stops at the first corrupt one. A packet is valid only during
/// its call.
void visit_ogg_packets(std::string_view file,
                       const std::function<void(std::string_view)>& visitor) {
  constexpr size_t kPieceBytes = 64 << 10;
  ogg_sync_state sync{};
  ogg_sync_init(&sync);
  ogg_stream_state stream{};
  ogg_stream_init(&stream, 0);
  bool is_first_page = true;
  for (int outcome = 0; outcome >= 0;) {
    ogg_page page{};
    outcome = ogg_sync_pageout(&sync, &page);
    if (outcome == 0) {
      const size_t size = file.copy(ogg_sync_buffer(&sync, kPieceBytes), kPieceBytes);
      if (size == 0) break;
      ogg_sync_wrote(&sync, static_cast<long>(size));
      file.remove_prefix(size);
    } else if (outcome == 1) {
      if (std::exchange(is_first_page, false))
        ogg_stream_reset_serialno(&stream, ogg_page_serialno(&page));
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

void append_payload(pb::StemPage& frames, std::string_view payload) {
  frames.add_payload_sizes(payload.size());
  frames.mutable_payloads()->append(payload);
}

/// `bytes` start at `offset` in the part.
uint64_t hash_part_block(const pb::PartIndex& index, int block, std::string_view bytes,
                         uint64_t offset) {
  bytes = bytes.substr(index.block_offsets(block) - offset,
                       index.block_offsets(block + 1) - index.block_offsets(block));
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace

EncodedPart encode_stem_part(std::span<const store::StemFrame> frames) {
  pb::PartIndex index;
  protocol::FrameRanges& ranges = *index.mutable_ranges();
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
  for (size_t number = 0; number < frames.size(); ++number) {
    if (number % kPartBlockFrames == 0) index.add_block_offsets(stream.get_byte_count());
    stream.append_packet(frames[number].payload);
  }
  std::string content = stream.take_pages();
  index.add_block_offsets(content.size());
  for (int block = 0; block + 1 < index.block_offsets_size(); ++block)
    index.add_block_hashes(hash_part_block(index, block, content, 0));
  return {std::move(content), std::move(index)};
}

std::optional<pb::StemPage> parse_stem_part(std::string_view file) {
  pb::StemPage frames;
  frames.mutable_payloads()->reserve(file.size());
  std::string tags;
  int header_count = 0;  // OpusHead and OpusTags.
  visit_ogg_packets(file, [&](std::string_view packet) {
    if (header_count == 2) {
      append_payload(frames, packet);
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

std::string encode_part_index(const std::string& part_file, const pb::PartIndex& index) {
  const std::string body = index.SerializeAsString();
  return objects::hash_content(part_file + body) + body;
}

std::optional<pb::PartIndex> parse_part_index(const std::string& part_file,
                                              std::string_view content) {
  constexpr size_t kChecksumBytes = 64;
  const std::string body(content.substr(std::min(kChecksumBytes, content.size())));
  pb::PartIndex index;
  if (!content.starts_with(objects::hash_content(part_file + body)) || !index.ParseFromString(body))
    return std::nullopt;
  int64_t frame_count = 0;
  for (const pb::FrameRange& range : index.ranges()) frame_count += range.frame_count();
  if (frame_count > kMaxPartFrames ||
      index.block_hashes_size() != (frame_count + kPartBlockFrames - 1) / kPartBlockFrames ||
      index.block_offsets_size() != index.block_hashes_size() + 1 ||
      !std::ranges::is_sorted(index.block_offsets()))
    return std::nullopt;
  return index;
}

BlockRange find_part_blocks(const pb::PartIndex& index, Stamp first_stamp, int frame_count) {
  uint32_t skipped_count = 0;
  for (const pb::FrameRange& range : index.ranges()) {
    if (first_stamp < Stamp{range.segment(), range.first_frame_index()}) break;
    skipped_count +=
        range.segment() < first_stamp.segment
            ? range.frame_count()
            : std::min(range.frame_count(), first_stamp.frame_index - range.first_frame_index());
  }
  const auto first_number = static_cast<int>(skipped_count);
  const int first = first_number / kPartBlockFrames;
  const int end = std::min((first_number + frame_count + kPartBlockFrames - 1) / kPartBlockFrames,
                           index.block_hashes_size());
  const uint32_t offset = index.block_offsets(first);
  return {first, end, {offset, index.block_offsets(end) - offset}};
}

std::optional<pb::StemPage> parse_part_blocks(const pb::PartIndex& index, BlockRange blocks,
                                              std::string_view bytes) {
  if (bytes.size() != blocks.bytes.length) return std::nullopt;
  for (int block = blocks.first; block < blocks.end; ++block) {
    if (hash_part_block(index, block, bytes, blocks.bytes.offset) != index.block_hashes(block))
      return std::nullopt;
  }
  pb::StemPage frames;
  frames.mutable_payloads()->reserve(bytes.size());
  visit_ogg_packets(bytes, [&](std::string_view packet) { append_payload(frames, packet); });
  int number = 0;
  for (const pb::FrameRange& range : index.ranges()) {
    const auto count = static_cast<int>(range.frame_count());
    const int end_offset = std::min(count, blocks.end * kPartBlockFrames - number);
    for (int offset = std::max(0, blocks.first * kPartBlockFrames - number); offset < end_offset;
         ++offset) {
      frames.add_segments(range.segment());
      frames.add_frame_indexes(range.first_frame_index() + offset);
    }
    number += count;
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
