#include "coordinator/renditions/track.h"

#include <FLAC/stream_decoder.h>

#include <cstring>

#include "base/check.h"
#include "coordinator/renditions/loudness.h"

namespace cuckoo::renditions {
namespace {

constexpr float kSampleScale = 1.0F / 32768;

Error make_damaged_track_error() { return {ErrorCode::kDataLoss, "the song's track is damaged"}; }

/// Decodes a FLAC file, or some of its frames, from memory.
class TrackDecoder {
 public:
  explicit TrackDecoder(std::string_view bytes) : bytes_(bytes) {
    CUCKOO_CHECK(FLAC__stream_decoder_init_stream(decoder_.get(), read_bytes, nullptr,
                                                  tell_position, nullptr, nullptr, write_block,
                                                  nullptr, report_error,
                                                  this) == FLAC__STREAM_DECODER_INIT_STATUS_OK);
    has_failed_ |= FLAC__stream_decoder_process_until_end_of_metadata(decoder_.get()) == 0;
  }

  /// Returns the next frame, which is empty at the end, or null if it is damaged.
  const Stereo* decode_block() {
    block_.left.clear();
    block_.right.clear();
    has_failed_ |= FLAC__stream_decoder_process_single(decoder_.get()) == 0;
    return has_failed_ ? nullptr : &block_;
  }

  /// The offset of the next frame.
  [[nodiscard]] uint64_t get_position() const {
    FLAC__uint64 position = 0;
    FLAC__stream_decoder_get_decode_position(decoder_.get(), &position);
    return position;
  }

 private:
  static TrackDecoder& get_self(void* pointer) { return *static_cast<TrackDecoder*>(pointer); }

  static FLAC__StreamDecoderReadStatus read_bytes(const FLAC__StreamDecoder*, FLAC__byte* buffer,
                                                  size_t* size, void* pointer) {
    TrackDecoder& self = get_self(pointer);
    *size = self.bytes_.copy(reinterpret_cast<char*>(buffer), *size, self.offset_);
    self.offset_ += *size;
    return *size > 0 ? FLAC__STREAM_DECODER_READ_STATUS_CONTINUE
                     : FLAC__STREAM_DECODER_READ_STATUS_END_OF_STREAM;
  }

  static FLAC__StreamDecoderTellStatus tell_position(const FLAC__StreamDecoder*,
                                                     FLAC__uint64* offset, void* pointer) {
    *offset = get_self(pointer).offset_;
    return FLAC__STREAM_DECODER_TELL_STATUS_OK;
  }

  static FLAC__StreamDecoderWriteStatus write_block(const FLAC__StreamDecoder*,
                                                    const FLAC__Frame* frame,
                                                    const FLAC__int32* const* channels,
                                                    void* pointer) {
    if (frame->header.channels != 2) return FLAC__STREAM_DECODER_WRITE_STATUS_ABORT;
    Stereo& block = get_self(pointer).block_;
    for (std::vector<float>* samples : {&block.left, &block.right}) {
      samples->resize(frame->header.blocksize);
      std::ranges::transform(
          std::span(*channels++, samples->size()), samples->begin(),
          [](int32_t value) { return static_cast<float>(value) * kSampleScale; });
    }
    return FLAC__STREAM_DECODER_WRITE_STATUS_CONTINUE;
  }

  static void report_error(const FLAC__StreamDecoder*, FLAC__StreamDecoderErrorStatus,
                           void* pointer) {
    get_self(pointer).has_failed_ = true;
  }

  std::string_view bytes_;
  size_t offset_ = 0;
  Stereo block_;
  bool has_failed_ = false;
  std::unique_ptr<FLAC__StreamDecoder, decltype(&FLAC__stream_decoder_delete)> decoder_{
      FLAC__stream_decoder_new(), FLAC__stream_decoder_delete};
};

}  // namespace

Result<pb::TrackIndex> index_track(std::string_view flac_bytes) {
  TrackDecoder decoder(flac_bytes);
  LoudnessMeter meter;
  pb::TrackIndex index;
  for (size_t sample_count = 0;;) {
    index.add_block_offsets(decoder.get_position());
    const Stereo* block = decoder.decode_block();
    if (block == nullptr || (sample_count == 0 && block->left.empty()))
      return make_damaged_track_error();
    index.set_sample_count(sample_count);
    if (block->left.empty()) return index;
    if (sample_count == 0) index.set_block_samples(block->left.size());
    const std::vector<float> samples = block->interleave_channels();
    for (std::span rest(samples); !rest.empty();) {
      const size_t count = std::min(rest.size() / 2, kHopSamples - sample_count % kHopSamples);
      meter.add_samples(rest.first(2 * count));
      rest = rest.subspan(2 * count);
      sample_count += count;
      if (sample_count % kHopSamples == 0)
        index.add_hop_powers(static_cast<float>(meter.get_power(1)));
    }
  }
}

Result<Stereo> read_track(const Track& track, int64_t first, int64_t count) {
  Stereo samples(count);
  const int64_t end = std::min<int64_t>(first + count, track.index.sample_count());
  if (std::max<int64_t>(first, 0) >= end) return samples;
  const int64_t block_samples = track.index.block_samples();
  const auto& offsets = track.index.block_offsets();
  if (block_samples == 0 || divide_up(end, block_samples) >= offsets.size())
    return make_damaged_track_error();
  const int first_block = static_cast<int>(std::max<int64_t>(first, 0) / block_samples);
  const int end_block = static_cast<int>(divide_up(end, block_samples));
  const Result<std::string> bytes =
      track.read_bytes(offsets[first_block], offsets[end_block] - offsets[first_block]);
  if (!bytes) return bytes.error();
  TrackDecoder decoder(*bytes);
  for (int64_t start = first_block * block_samples; start < end; start += block_samples) {
    const Stereo* block = decoder.decode_block();
    const int64_t copy_start = std::max(start, first);
    const int64_t copy_end = std::min(start + block_samples, end);
    if (block == nullptr || std::ssize(block->left) < copy_end - start)
      return make_damaged_track_error();
    std::copy_n(&block->left[copy_start - start], copy_end - copy_start,
                &samples.left[copy_start - first]);
    std::copy_n(&block->right[copy_start - start], copy_end - copy_start,
                &samples.right[copy_start - first]);
  }
  return samples;
}

}  // namespace cuckoo::renditions
