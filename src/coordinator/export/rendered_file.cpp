#include <mutex>

#include "coordinator/export/file_encoder.h"
#include "coordinator/export/wav.h"

namespace cuckoo::exporting {
namespace {

/// Renders only the blocks that are read, and keeps the last one for the next sequential read.
class LazyWavFile final : public RenderedFile {
 public:
  LazyWavFile(BlockRenderer renderer, std::optional<MemberId> member_id)
      : renderer_(std::move(renderer)),
        member_id_(member_id),
        header_(encode_wav_header(renderer_.get_sample_count())) {}

  [[nodiscard]] uint64_t get_size() const override {
    return header_.size() + renderer_.get_sample_count() * kWavBytesPerSample;
  }

  [[nodiscard]] uint64_t get_retained_bytes() const override {
    // Up to four decoded blocks per stem, and the heap fragmentation that decoding leaves.
    constexpr uint64_t kBytesPerStem = 6 * kBlockSamples * sizeof(float);
    return std::max<size_t>(renderer_.get_stem_count(), 1) * kBytesPerStem;
  }

  Result<std::string> read_range(uint64_t offset, size_t size) override {
    constexpr uint64_t kBlockBytes = kBlockSamples * kWavBytesPerSample;
    const std::scoped_lock lock(mutex_);
    std::string bytes = offset < header_.size() ? header_.substr(offset, size) : "";
    while (bytes.size() < size && offset + bytes.size() < get_size()) {
      const uint64_t data_offset = offset + bytes.size() - header_.size();
      const uint32_t block = data_offset / kBlockBytes;
      if (block != cached_block_) {
        if (Status status = renderer_.load_block(block); !status) return status.error();
        cached_bytes_ = encode_wav_samples(renderer_.render_block(member_id_, block));
        cached_block_ = block;
        // A finished download stays cached, and would keep 2 MB for each singer.
        if (block + 1 == renderer_.get_block_count()) renderer_.unload_stems();
      }
      bytes.append(cached_bytes_, data_offset % kBlockBytes, size - bytes.size());
    }
    return bytes;
  }

 private:
  std::mutex mutex_;
  BlockRenderer renderer_;
  std::optional<MemberId> member_id_;
  std::string header_;
  std::optional<uint32_t> cached_block_;
  std::string cached_bytes_;
};

}  // namespace

Result<std::shared_ptr<RenderedFile>> open_rendered_file(Take take,
                                                         std::optional<MemberId> member_id,
                                                         AudioFormat format,
                                                         const MixOptions& options) {
  auto renderer = BlockRenderer::create(std::move(take), member_id, options);
  if (!renderer) return renderer.error();
  // A backing file can be read only in order.
  if (format == AudioFormat::kWav && options.backing_path.empty()) {
    return {std::make_shared<LazyWavFile>(std::move(*renderer), member_id)};
  }
  const auto file = OutputFile::create_unnamed();
  if (!file) return file.error();
  const auto encoder = create_file_encoder(format, {*renderer, member_id, *file});
  for (uint32_t block = 0; block < renderer->get_block_count(); ++block) {
    Status status = encoder->needs_samples() ? renderer->load_block(block) : Status();
    if (status) status = encoder->write_block(block);
    if (!status) return status.error();
  }
  return {*file};
}

}  // namespace cuckoo::exporting
