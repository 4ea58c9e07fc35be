#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "app/decoder/libav.h"

namespace cuckoo::decoder {

/// Covers a codec's delay and padding, and the rounding of timestamps.
inline constexpr double kTimestampToleranceS = 0.15;

/// A cover picture does not count.
inline bool is_video(const AVStream* stream) {
  return stream->codecpar->codec_type == AVMEDIA_TYPE_VIDEO &&
         (stream->disposition & AV_DISPOSITION_ATTACHED_PIC) == 0;
}

/// The stream that is decoded, with its container and its codec.
struct AudioTrack {
  LibavPointer<AVFormatContext, avformat_close_input> container;
  AVStream* stream = nullptr;
  LibavPointer<AVCodecContext, avcodec_free_context> codec;

  [[nodiscard]] bool is_container(const char* name) const {
    return container->iformat == av_find_input_format(name);
  }

  [[nodiscard]] std::span<AVStream*> get_streams() const {
    return {container->streams, container->nb_streams};
  }

  [[nodiscard]] bool has_video() const { return std::ranges::any_of(get_streams(), is_video); }

  [[nodiscard]] double convert_to_seconds(int64_t timestamp) const {
    return static_cast<double>(timestamp) * av_q2d(stream->time_base);
  }

  [[nodiscard]] std::string_view get_codec_configuration() const {
    return {reinterpret_cast<const char*>(codec->extradata),
            static_cast<size_t>(codec->extradata_size)};
  }

  /// Returns the decoding time of packet `index` of `any_stream`, if an MP4 sample table has it.
  [[nodiscard]] std::optional<int64_t> get_mp4_timestamp(AVStream* any_stream, int index) const {
    const AVIndexEntry* entry = avformat_index_get_entry(any_stream, index);
    if (!is_container("mov") || entry == nullptr) return std::nullopt;
    return entry->timestamp;
  }
};

}  // namespace cuckoo::decoder
