#pragma once

#include "coordinator/export/block_renderer.h"
#include "coordinator/export/output_file.h"

namespace cuckoo::exporting {

/// A stem, or the mix if `member_id` is empty, and where it goes. `renderer` outlives the encoder.
struct EncoderTarget {
  const BlockRenderer& renderer;
  std::optional<MemberId> member_id;
  std::shared_ptr<OutputFile> file;
};

class FileEncoder {
 public:
  virtual ~FileEncoder() = default;

  /// Call it with each block in order, while that block is loaded. The last completes the file.
  virtual Status write_block(uint32_t block) = 0;

  /// False if it copies stored packets, so that no block needs to be loaded.
  [[nodiscard]] virtual bool needs_samples() const { return true; }
};

std::unique_ptr<FileEncoder> create_file_encoder(AudioFormat format, const EncoderTarget& target);

}  // namespace cuckoo::exporting
