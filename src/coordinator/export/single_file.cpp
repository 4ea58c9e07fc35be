#include "coordinator/export/file_encoder.h"
#include "coordinator/export/wav.h"

namespace cuckoo::exporting {
namespace {

class MonoWavRenderer final : public FileRenderer {
 public:
  MonoWavRenderer(BlockRenderer renderer, std::optional<MemberId> member_id)
      : renderer_(std::move(renderer)),
        member_id_(member_id),
        header_(encode_wav_header(renderer_.get_sample_count())) {}

  [[nodiscard]] FileLayout get_layout() const override {
    FileLayout layout =
        FileLayout::make_uniform(header_.size(), renderer_.get_sample_count() * kWavBytesPerSample,
                                 kBlockSamples * kWavBytesPerSample);
    layout.is_concurrent = false;
    return layout;
  }

  Result<std::string> render_chunk(uint32_t chunk) override {
    if (Status status = renderer_.load_block(chunk); !status) return status.error();
    return (chunk == 0 ? header_ : "") +
           encode_wav_samples(renderer_.render_block(member_id_, chunk));
  }

  void release_buffers() override { renderer_.unload_stems(); }

 private:
  BlockRenderer renderer_;
  std::optional<MemberId> member_id_;
  std::string header_;
};

}  // namespace

Result<std::shared_ptr<FileRenderer>> open_wav_renderer(Take take,
                                                        std::optional<MemberId> member_id,
                                                        const MixOptions& options) {
  auto renderer = BlockRenderer::create(std::move(take), member_id, options);
  if (!renderer) return renderer.error();
  return {std::make_shared<MonoWavRenderer>(std::move(*renderer), member_id)};
}

Result<std::shared_ptr<OutputFile>> render_whole_file(Take take, std::optional<MemberId> member_id,
                                                      AudioFormat format,
                                                      const MixOptions& options) {
  auto renderer = BlockRenderer::create(std::move(take), member_id, options);
  if (!renderer) return renderer.error();
  auto file = OutputFile::create_unnamed();
  if (!file) return file;
  const auto encoder = create_file_encoder(format, {*renderer, member_id, *file});
  for (uint32_t block = 0; block < renderer->get_block_count(); ++block) {
    Status status = encoder->needs_samples() ? renderer->load_block(block) : Status();
    if (status) status = encoder->write_block(block);
    if (!status) return status.error();
  }
  return file;
}

}  // namespace cuckoo::exporting
