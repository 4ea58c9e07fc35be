#include "app/decoder/flac_decoder.h"

#include <FLAC/stream_decoder.h>

#include "app/decoder/input_file.h"

namespace cuckoo::decoder {
namespace {

struct FlacState {
  std::string_view unread_bytes;
  MonoWriter& writer;
  /// Per channel. 0 if the file does not state it.
  uint64_t stated_sample_count = 0;
  uint64_t sample_count = 0;
  bool has_skipped_bytes = false;
  Status status;
};

FLAC__StreamDecoderReadStatus read_flac_bytes(const FLAC__StreamDecoder* /*decoder*/,
                                              FLAC__byte* buffer, size_t* size, void* state) {
  std::string_view& bytes = static_cast<FlacState*>(state)->unread_bytes;
  *size = bytes.copy(reinterpret_cast<char*>(buffer), *size);
  bytes.remove_prefix(*size);
  return *size == 0 ? FLAC__STREAM_DECODER_READ_STATUS_END_OF_STREAM
                    : FLAC__STREAM_DECODER_READ_STATUS_CONTINUE;
}

FLAC__StreamDecoderWriteStatus write_flac_frame(const FLAC__StreamDecoder* /*decoder*/,
                                                const FLAC__Frame* frame,
                                                const FLAC__int32* const* channels, void* context) {
  FlacState& state = *static_cast<FlacState*>(context);
  const FLAC__FrameHeader& header = frame->header;
  std::vector<float> samples;
  for (size_t index = 0; index < header.blocksize; ++index) {
    for (const FLAC__int32* channel : std::span(channels, header.channels))
      samples.push_back(static_cast<float>(channel[index]) * 0x1p-31F);
  }
  state.sample_count += header.blocksize;
  // Bytes after the last frame are tags.
  state.status =
      state.has_skipped_bytes
          ? make_file_error(fmt::format("it is corrupt at {:.1f} s", state.writer.get_written_s()))
          : state.writer.write_interleaved(samples, static_cast<int>(header.sample_rate),
                                           static_cast<int>(header.channels));
  return state.status ? FLAC__STREAM_DECODER_WRITE_STATUS_CONTINUE
                      : FLAC__STREAM_DECODER_WRITE_STATUS_ABORT;
}

void record_flac_error(const FLAC__StreamDecoder* /*decoder*/,
                       FLAC__StreamDecoderErrorStatus /*error*/, void* state) {
  static_cast<FlacState*>(state)->has_skipped_bytes = true;
}

}  // namespace

std::optional<Status> decode_32_bit_flac(std::string_view bytes, MonoWriter& writer) {
  // The sample rate (20 bits), channels (3), bits per sample minus 1 (5) and samples (36).
  const uint64_t stream_format = read_integer(bytes, 18, 8, std::endian::big);
  if (!bytes.starts_with("fLaC") || (stream_format >> 36 & 31) != 31) return std::nullopt;
  FlacState state{bytes, writer, stream_format % (uint64_t{1} << 36)};
  const std::unique_ptr<FLAC__StreamDecoder, decltype(&FLAC__stream_decoder_delete)> decoder(
      FLAC__stream_decoder_new(), FLAC__stream_decoder_delete);
  FLAC__stream_decoder_init_stream(decoder.get(), read_flac_bytes, nullptr, nullptr, nullptr,
                                   nullptr, write_flac_frame, nullptr, record_flac_error, &state);
  FLAC__stream_decoder_process_until_end_of_stream(decoder.get());
  if (!state.status || state.sample_count >= state.stated_sample_count) return state.status;
  return make_file_error(fmt::format("it is truncated or corrupt: it has {} of {} samples",
                                     state.sample_count, state.stated_sample_count));
}

}  // namespace cuckoo::decoder
