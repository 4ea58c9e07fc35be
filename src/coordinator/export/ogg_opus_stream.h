#pragma once

#include <ogg/ogg.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace cuckoo::exporting {

/// Wraps 20 ms Opus packets in Ogg pages (RFC 7845).
class OggOpusStream {
 public:
  /// Players drop the first `pre_skip_samples` (1 to 960) and then play `sample_count` samples.
  /// The stream ends with the packet that completes them. A `comment` is NAME=VALUE.
  OggOpusStream(int pre_skip_samples, uint64_t sample_count, const std::string& comment = "",
                int channel_count = 1);
  OggOpusStream(const OggOpusStream&) = delete;
  OggOpusStream& operator=(const OggOpusStream&) = delete;
  ~OggOpusStream();

  /// A page ends after this many packets, which bounds the work of a seek, in silence too.
  static constexpr int kPacketsPerPage = 50;

  /// Drops the headers, and continues as if `page_count` pages of packets had been taken.
  void skip_pages(uint32_t page_count);
  /// Allocates once for this many further bytes of pages.
  void reserve_bytes(size_t byte_count) { pages_.reserve(pages_.size() + byte_count); }
  void append_packet(std::string_view packet);

  /// Of the pages that take_pages() would return.
  [[nodiscard]] size_t get_byte_count() const { return pages_.size(); }
  /// Returns the pages completed since the previous call.
  std::string take_pages();

 private:
  void submit_packet(std::string_view bytes, bool ends_page);

  ogg_stream_state state_{};
  int64_t granule_position_ = 0;
  int64_t final_granule_position_;
  std::string pages_;
};

}  // namespace cuckoo::exporting
