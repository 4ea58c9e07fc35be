#include "coordinator/export/file_encoder.h"

#include <unistd.h>

#include <sndfile.hh>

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

/// Does libsndfile's writes itself, because sf_close() ignores a failure of the last ones.
class FlacEncoder final : public FileEncoder {
 public:
  explicit FlacEncoder(EncoderTarget target)
      : target_(std::move(target)),
        handle_(callbacks_, this, SFM_WRITE, SF_FORMAT_FLAC | SF_FORMAT_PCM_16, /*channels=*/1,
                kSampleRate) {
    handle_.command(SFC_SET_CLIPPING, nullptr, SF_TRUE);
  }

  Status write_block(uint32_t block) override {
    const std::vector<float> samples = target_.renderer.render_block(target_.member_id, block);
    const bool is_written =
        handle_.write(samples.data(), std::ssize(samples)) == std::ssize(samples);
    if (!write_status_) return write_status_;
    if (!is_written) return make_error(handle_.strError());
    if (block + 1 < target_.renderer.get_block_count()) return {};
    const int error = sf_close(handle_.takeOwnership());
    return error == 0 ? write_status_ : make_error(sf_error_number(error));
  }

 private:
  static Error make_error(const std::string& cause) {
    return {ErrorCode::kInternal, "cannot write a FLAC file: " + cause};
  }

  static OutputFile& get_file(void* encoder) {
    return *static_cast<FlacEncoder*>(encoder)->target_.file;
  }

  static sf_count_t seek_file(sf_count_t offset, int whence, void* encoder) {
    return ::lseek(get_file(encoder).get_descriptor(), offset, whence);
  }

  static sf_count_t write_bytes(const void* bytes, sf_count_t size, void* encoder) {
    Status& status = static_cast<FlacEncoder*>(encoder)->write_status_;
    if (status)
      status =
          get_file(encoder).append_bytes(std::string_view(static_cast<const char*>(bytes), size));
    return status ? size : 0;
  }

  EncoderTarget target_;
  Status write_status_;
  SF_VIRTUAL_IO callbacks_{
      .get_filelen = [](void* encoder) -> sf_count_t { return get_file(encoder).get_size(); },
      .seek = seek_file,
      .write = write_bytes,
      .tell = [](void* encoder) { return seek_file(0, SEEK_CUR, encoder); }};
  SndfileHandle handle_;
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
