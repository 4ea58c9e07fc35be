#include <FLAC/metadata.h>
#include <FLAC/stream_encoder.h>

#include <cstring>

#include "base/check.h"
#include "base/frame.h"
#include "coordinator/export/true_peak.h"
#include "coordinator/export/wav.h"
#include "coordinator/renditions/containers.h"

namespace cuckoo::renditions {
namespace {

using exporting::FileLayout;
using exporting::kWavBytesPerSample;

constexpr int64_t kPcmChunkSamples = int64_t{5} * kSampleRate;

Result<Stereo> read_pcm_chunk(const StereoReader& read_samples, int64_t sample_count,
                              uint32_t chunk) {
  const int64_t first = chunk * kPcmChunkSamples;
  return read_samples(first, std::min(kPcmChunkSamples, sample_count - first));
}

/// Never seeks back, so the header has the length but no checksum of the audio.
class FlacRenderer final : public exporting::FileRenderer {
 public:
  FlacRenderer(StereoReader read_samples, int64_t sample_count, const std::string& title)
      : read_samples_(std::move(read_samples)), sample_count_(sample_count) {
    FLAC__stream_encoder_set_compression_level(encoder_.get(), 3);
    FLAC__stream_encoder_set_sample_rate(encoder_.get(), kSampleRate);
    FLAC__stream_encoder_set_total_samples_estimate(encoder_.get(), sample_count);
    FLAC__StreamMetadata* tags = tags_.get();
    FLAC__StreamMetadata_VorbisComment_Entry entry{};
    if (!title.empty() && FLAC__metadata_object_vorbiscomment_entry_from_name_value_pair(
                              &entry, "TITLE", title.c_str()) != 0) {
      FLAC__metadata_object_vorbiscomment_append_comment(tags, entry, /*copy=*/0);
      FLAC__stream_encoder_set_metadata(encoder_.get(), &tags, 1);
    }
    CUCKOO_CHECK(FLAC__stream_encoder_init_stream(encoder_.get(), write_bytes, nullptr, nullptr,
                                                  nullptr,
                                                  &bytes_) == FLAC__STREAM_ENCODER_INIT_STATUS_OK);
  }

  [[nodiscard]] FileLayout get_layout() const override {
    return {.chunk_count = static_cast<uint32_t>(divide_up(sample_count_, kPcmChunkSamples))};
  }

  Result<std::string> render_chunk(uint32_t chunk) override {
    const Result<Stereo> samples = read_pcm_chunk(read_samples_, sample_count_, chunk);
    if (!samples) return samples.error();
    const std::string pcm = exporting::encode_wav_samples(samples->interleave_channels());
    std::vector<FLAC__int32> integers(pcm.size() / kWavBytesPerSample);
    for (size_t index = 0; index < integers.size(); ++index) {
      int16_t value = 0;
      std::memcpy(&value, &pcm[index * sizeof value], sizeof value);
      integers[index] = value;
    }
    const bool is_last = chunk + 1 == get_layout().chunk_count;
    if (FLAC__stream_encoder_process_interleaved(encoder_.get(), integers.data(),
                                                 integers.size() / 2) == 0 ||
        (is_last && FLAC__stream_encoder_finish(encoder_.get()) == 0))
      return Error{ErrorCode::kInternal, "libFLAC's encoder failed"};
    return std::exchange(bytes_, {});
  }

 private:
  static FLAC__StreamEncoderWriteStatus write_bytes(const FLAC__StreamEncoder*,
                                                    const FLAC__byte* bytes, size_t size, uint32_t,
                                                    uint32_t, void* output) {
    static_cast<std::string*>(output)->append(reinterpret_cast<const char*>(bytes), size);
    return FLAC__STREAM_ENCODER_WRITE_STATUS_OK;
  }

  StereoReader read_samples_;
  int64_t sample_count_;
  std::string bytes_;
  std::unique_ptr<FLAC__StreamMetadata, decltype(&FLAC__metadata_object_delete)> tags_{
      FLAC__metadata_object_new(FLAC__METADATA_TYPE_VORBIS_COMMENT), FLAC__metadata_object_delete};
  /// Its defaults are two channels of 16 bits.
  std::unique_ptr<FLAC__StreamEncoder, decltype(&FLAC__stream_encoder_delete)> encoder_{
      FLAC__stream_encoder_new(), FLAC__stream_encoder_delete};
};

}  // namespace

RendererPointer create_flac_renderer(StereoReader read_samples, int64_t sample_count,
                                     const std::string& title) {
  return std::make_shared<FlacRenderer>(std::move(read_samples), sample_count, title);
}

RendererPointer create_wav_renderer(StereoReader read_samples, int64_t sample_count,
                                    const std::string& /*title*/) {
  const std::string header = exporting::encode_wav_header(sample_count, /*channel_count=*/2);
  return std::make_shared<ChunkFunctionRenderer>(
      FileLayout::make_uniform(header.size(), 2 * kWavBytesPerSample * sample_count,
                               2 * kWavBytesPerSample * kPcmChunkSamples),
      [=, read_samples = std::move(read_samples)](uint32_t chunk) -> Result<std::string> {
        const Result<Stereo> samples = read_pcm_chunk(read_samples, sample_count, chunk);
        if (!samples) return samples.error();
        return (chunk == 0 ? header : "") +
               exporting::encode_wav_samples(samples->interleave_channels());
      });
}

RendererPointer create_peaks_renderer(StereoReader read_samples, int64_t sample_count,
                                      const std::string& /*title*/) {
  return std::make_shared<ChunkFunctionRenderer>(
      FileLayout::make_uniform(0, kWavBytesPerSample * divide_up(sample_count, kFrameSamples),
                               kWavBytesPerSample * kPcmChunkSamples / kFrameSamples),
      [=, read_samples = std::move(read_samples)](uint32_t chunk) -> Result<std::string> {
        const Result<Stereo> samples = read_pcm_chunk(read_samples, sample_count, chunk);
        if (!samples) return samples.error();
        std::vector<float> peaks;
        for (size_t first = 0; first < samples->left.size(); first += kFrameSamples) {
          const size_t count = std::min<size_t>(kFrameSamples, samples->left.size() - first);
          peaks.push_back(std::max(exporting::find_peak({&samples->left[first], count}),
                                   exporting::find_peak({&samples->right[first], count})));
        }
        return exporting::encode_wav_samples(peaks);
      });
}

}  // namespace cuckoo::renditions
