#include "coordinator/export/file_encoder.h"

#include "coordinator/export/flac_writer.h"
#include "coordinator/export/ogg_opus_stream.h"
#include "coordinator/export/opus_mix_encoder.h"
#include "coordinator/export/stem_packets.h"
#include "coordinator/export/wav.h"

namespace cuckoo::exporting {
namespace {

class WavEncoder final : public FileEncoder {
 public:
  explicit WavEncoder(EncoderTarget target) : target_(std::move(target)) {}

  Status write_block(uint32_t block) override {
    std::string bytes = encode_wav_samples(target_.renderer.render_block(target_.member_id, block));
    if (block == 0) bytes.insert(0, encode_wav_header(target_.renderer.get_sample_count()));
    return target_.file->append_bytes(bytes);
  }

 private:
  EncoderTarget target_;
};

class FlacEncoder final : public FileEncoder {
 public:
  explicit FlacEncoder(EncoderTarget target)
      : target_(std::move(target)), writer_(target_.file, /*channel_count=*/1) {}

  Status write_block(uint32_t block) override {
    const Status status =
        writer_.write_samples(target_.renderer.render_block(target_.member_id, block));
    const bool is_last = block + 1 >= target_.renderer.get_block_count();
    return status && is_last ? writer_.finish_file() : status;
  }

 private:
  EncoderTarget target_;
  FlacWriter writer_;
};

class OpusStemEncoder final : public FileEncoder {
 public:
  // Stored frames need no pre-skip, but opusinfo warns about one under 120 samples. So the stream
  // begins with a silent frame that players skip.
  explicit OpusStemEncoder(EncoderTarget target)
      : target_(std::move(target)), stream_(kFrameSamples, target_.renderer.get_sample_count()) {
    stream_.append_packet(kSilencePacket);
  }

  Status write_block(uint32_t block) override {
    const auto packets =
        read_stem_packets(target_.renderer.get_take(), *target_.member_id, block * kBlockFrames,
                          target_.renderer.get_end_frame_index(block));
    if (!packets) return packets.error();
    for (const std::string& packet : *packets) stream_.append_packet(packet);
    return target_.file->append_bytes(stream_.take_pages());
  }

  [[nodiscard]] bool needs_samples() const override { return false; }

 private:
  EncoderTarget target_;
  OggOpusStream stream_;
};

}  // namespace

std::unique_ptr<FileEncoder> create_file_encoder(AudioFormat format, const EncoderTarget& target) {
  if (format == AudioFormat::kWav) return std::make_unique<WavEncoder>(target);
  if (format == AudioFormat::kFlac) return std::make_unique<FlacEncoder>(target);
  if (target.member_id) return std::make_unique<OpusStemEncoder>(target);
  return create_opus_mix_encoder(target);
}

}  // namespace cuckoo::exporting
