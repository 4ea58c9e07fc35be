#include "coordinator/export/ogg_opus_stream.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "base/frame.h"
#include "coordinator/export/little_endian.h"

namespace cuckoo::exporting {

OggOpusStream::OggOpusStream(int pre_skip_samples, uint64_t sample_count,
                             const std::string& comment, int channel_count)
    : final_granule_position_(pre_skip_samples + sample_count) {
  constexpr int kSerialNumber = 0x4355434B;  // Constant, so that every rendering is identical.
  CUCKOO_CHECK(ogg_stream_init(&state_, kSerialNumber) == 0);
  const std::string head =
      "OpusHead" + encode_integer<uint8_t>(1) +  // Version
      encode_integer<uint8_t>(channel_count) + encode_integer<uint16_t>(pre_skip_samples) +
      encode_integer<uint32_t>(kSampleRate) + encode_integer<int16_t>(0) +  // Output gain
      encode_integer<uint8_t>(0);  // Channel mapping family
  submit_packet(head, true);
  const std::string vendor = "Cuckoo Stage";
  std::string tags = "OpusTags" + encode_integer<uint32_t>(vendor.size()) + vendor +
                     encode_integer<uint32_t>(comment.empty() ? 0 : 1);  // Comment count
  if (!comment.empty()) tags += encode_integer<uint32_t>(comment.size()) + comment;
  submit_packet(tags, true);
}

OggOpusStream::~OggOpusStream() { ogg_stream_clear(&state_); }

void OggOpusStream::skip_pages(uint32_t page_count) {
  pages_.clear();
  state_.pageno += page_count;
  granule_position_ = int64_t{page_count} * kPacketsPerPage * kFrameSamples;
}

void OggOpusStream::append_packet(std::string_view packet) {
  granule_position_ = std::min(granule_position_ + kFrameSamples, final_granule_position_);
  submit_packet(packet, granule_position_ % (kPacketsPerPage * kFrameSamples) == 0 ||
                            granule_position_ == final_granule_position_);
}

std::string OggOpusStream::take_pages() { return std::exchange(pages_, {}); }

void OggOpusStream::submit_packet(std::string_view bytes, bool ends_page) {
  ogg_packet packet = {.packet = const_cast<uint8_t*>(as_byte_span(bytes).data()),
                       .bytes = std::ssize(bytes),
                       .e_o_s = granule_position_ == final_granule_position_,
                       .granulepos = granule_position_};
  CUCKOO_CHECK(ogg_stream_packetin(&state_, &packet) == 0);
  constexpr int kMaxPageBytes = 255 * 255;
  ogg_page page{};
  while (ends_page && ogg_stream_flush_fill(&state_, &page, kMaxPageBytes) != 0) {
    pages_ += as_string_view(ByteSpan(page.header, page.header_len));
    pages_ += as_string_view(ByteSpan(page.body, page.body_len));
  }
}

}  // namespace cuckoo::exporting
