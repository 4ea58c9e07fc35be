#pragma once

#include <memory>

#include "coordinator/export/file_renderer.h"
#include "coordinator/renditions/stereo.h"

// Each function returns a renderer of a signal's first `sample_count` samples as one kind of file.
// Except in FLAC, every chunk of about 5 s has a size that is known in advance and is encoded by
// itself, so any byte range can be served at once. A compressed file has `title` as a tag, unless
// that is empty.

namespace cuckoo::renditions {

using RendererPointer = std::shared_ptr<exporting::FileRenderer>;

RendererPointer create_m4a_renderer(StereoReader read_samples, int64_t sample_count,
                                    const std::string& title);
RendererPointer create_mp3_renderer(StereoReader read_samples, int64_t sample_count,
                                    const std::string& title);
RendererPointer create_opus_renderer(StereoReader read_samples, int64_t sample_count,
                                     const std::string& title);
RendererPointer create_flac_renderer(StereoReader read_samples, int64_t sample_count,
                                     const std::string& title);
RendererPointer create_wav_renderer(StereoReader read_samples, int64_t sample_count,
                                    const std::string& title);
/// Each frame's largest magnitude, as a 16-bit sample.
RendererPointer create_peaks_renderer(StereoReader read_samples, int64_t sample_count,
                                      const std::string& title);

/// Renders each chunk with a function that is thread-safe.
class ChunkFunctionRenderer final : public exporting::FileRenderer {
 public:
  ChunkFunctionRenderer(exporting::FileLayout layout,
                        std::function<Result<std::string>(uint32_t)> render_chunk)
      : layout_(std::move(layout)), render_chunk_(std::move(render_chunk)) {}

  [[nodiscard]] exporting::FileLayout get_layout() const override { return layout_; }
  Result<std::string> render_chunk(uint32_t chunk) override { return render_chunk_(chunk); }

 private:
  exporting::FileLayout layout_;
  std::function<Result<std::string>(uint32_t)> render_chunk_;
};

/// Each value in `byte_count` bytes, most significant first.
inline std::string encode_big_endian(int byte_count, std::initializer_list<int64_t> values) {
  std::string bytes;
  for (const int64_t value : values) {
    for (int shift = 8 * (byte_count - 1); shift >= 0; shift -= 8)
      bytes.push_back(static_cast<char>(value >> shift));
  }
  return bytes;
}

}  // namespace cuckoo::renditions
