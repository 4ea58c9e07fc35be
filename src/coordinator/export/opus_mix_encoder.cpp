#include "coordinator/export/opus_mix_encoder.h"

#include <cstring>

#include "coordinator/export/lookahead_limiter.h"
#include "coordinator/export/ogg_opus_stream.h"
#include "coordinator/export/true_peak.h"
#include "coordinator/export/wav.h"

namespace cuckoo::exporting {
namespace {

/// Encodes the mix once, and measures the true peak of what a player decodes.
class OpusEncodingPass {
 public:
  OpusEncodingPass(uint64_t sample_count, float gain)
      : stream_(audio::kCodecDelaySamples, sample_count), gain_(gain) {}

  /// Returns the completed pages. `wav_samples` has whole frames.
  std::string encode_samples(std::string_view wav_samples) {
    audio::PcmFrame frame;
    std::array<int16_t, kFrameSamples> integers{};
    for (; !wav_samples.empty(); wav_samples.remove_prefix(sizeof integers)) {
      std::memcpy(integers.data(), wav_samples.data(), sizeof integers);
      std::ranges::transform(integers, frame.begin(), [&](int16_t sample) {
        return static_cast<float>(sample) * (gain_ / 32768);
      });
      const ByteSpan packet = encoder_.encode_frame(frame);
      stream_.append_packet(as_string_view(packet));
      decoder_.decode_frame(packet, frame);
      std::copy(decoded_.end() - kOverlapSamples, decoded_.end(), decoded_.begin());
      std::ranges::copy(frame, decoded_.begin() + kOverlapSamples);
      peak_ = find_true_peak(decoded_, kTruePeakContextSamples, kFrameSamples, peak_);
    }
    return stream_.take_pages();
  }

  [[nodiscard]] float get_gain() const { return gain_; }
  /// Returns kMixCeiling if the peak is lower.
  [[nodiscard]] float get_peak() const { return peak_; }

 private:
  static constexpr int kOverlapSamples = 2 * kTruePeakContextSamples;

  audio::Encoder encoder_{kOpusMixSettings};
  audio::Decoder decoder_;
  OggOpusStream stream_;
  float gain_;
  std::array<float, kOverlapSamples + kFrameSamples> decoded_{};
  float peak_ = kMixCeiling;
};

class OpusMixEncoder final : public FileEncoder {
 public:
  explicit OpusMixEncoder(EncoderTarget target)
      : target_(std::move(target)), pass_(std::in_place, target_.renderer.get_sample_count(), 1) {}

  Status write_block(uint32_t block) override {
    if (block == 0) {
      const auto file = OutputFile::create_unnamed();
      if (!file) return file.error();
      sample_file_ = *file;
    }
    const bool is_last = block + 1 == target_.renderer.get_block_count();
    std::vector<float> samples = target_.renderer.render_block(std::nullopt, block);
    // One more frame flushes the encoder's look-ahead.
    if (is_last) samples.resize(samples.size() + kFrameSamples);
    const std::string bytes = encode_wav_samples(samples);
    Status status = sample_file_->append_bytes(bytes);
    if (status) status = target_.file->append_bytes(pass_->encode_samples(bytes));
    while (status && is_last && pass_->get_peak() > kMixCeiling) status = encode_at_lower_gain();
    return status;
  }

 private:
  Status encode_at_lower_gain() {
    // Each pass has other coding noise. With 0.5 dB of margin, a third pass is rare.
    constexpr float kMargin = 0.944F;
    constexpr size_t kBlockBytes = kBlockSamples * kWavBytesPerSample;
    const float gain = pass_->get_gain() * kMargin * kMixCeiling / pass_->get_peak();
    pass_.emplace(target_.renderer.get_sample_count(), gain);
    Status status = target_.file->clear_content();
    for (uint64_t offset = 0; status && offset < sample_file_->get_size(); offset += kBlockBytes) {
      const Result<std::string> bytes = sample_file_->read_range(offset, kBlockBytes);
      if (!bytes) return bytes.error();
      status = target_.renderer.get_take().check_cancelled();
      if (status) status = target_.file->append_bytes(pass_->encode_samples(*bytes));
    }
    return status;
  }

  EncoderTarget target_;
  std::optional<OpusEncodingPass> pass_;
  /// The limited mix, because a backing file can be read only once.
  std::shared_ptr<OutputFile> sample_file_;
};

}  // namespace

std::unique_ptr<FileEncoder> create_opus_mix_encoder(const EncoderTarget& target) {
  return std::make_unique<OpusMixEncoder>(target);
}

}  // namespace cuckoo::exporting
