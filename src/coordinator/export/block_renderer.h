#pragma once

#include "audio/file/audio_file.h"
#include "coordinator/export/export.h"

namespace cuckoo::exporting {

inline constexpr uint32_t kBlockFrames = 250;
inline constexpr int64_t kBlockSamples = int64_t{kBlockFrames} * kFrameSamples;

/// Renders a take in blocks of 5 s. A block's samples do not depend on which blocks were rendered
/// before it, so blocks are decoded in parallel and a byte range equals that of the whole file.
class BlockRenderer {
 public:
  /// Renders the stem of `member_id`, or all stems and the mix if it is empty. Validates `take`
  /// and `options`.
  static Result<BlockRenderer> create(Take take, std::optional<MemberId> member_id,
                                      const MixOptions& options);

  /// Decodes what the blocks [first_block, end_block) need and frees the rest. With a backing
  /// file, successive calls must cover the take in order.
  Status load_blocks(uint32_t first_block, uint32_t end_block);
  /// Loads `block`. For a single stem, also loads its neighbours, so that each thread has a block.
  Status load_block(uint32_t block);
  void unload_stems();

  /// Returns a loaded block of a stem, or of the mix if `member_id` is empty.
  [[nodiscard]] std::vector<float> render_block(std::optional<MemberId> member_id,
                                                uint32_t block) const;

  [[nodiscard]] const Take& get_take() const { return take_; }
  [[nodiscard]] size_t get_stem_count() const { return stems_.size(); }
  [[nodiscard]] uint32_t get_block_count() const { return (frame_count_ - 1) / kBlockFrames + 1; }
  [[nodiscard]] uint64_t get_sample_count() const { return uint64_t{frame_count_} * kFrameSamples; }
  [[nodiscard]] uint32_t get_end_frame_index(uint32_t block) const {
    return std::min(frame_count_, (block + 1) * kBlockFrames);
  }

 private:
  struct Track {
    float gain = 1;
    int64_t offset_samples = 0;
    /// A block in which the singer has no frame is empty.
    std::map<uint32_t, std::vector<float>> blocks;

    /// `sum` starts at song position `first_sample`.
    void add_to(std::span<float> sum, int64_t first_sample) const;
  };

  explicit BlockRenderer(Take take);
  Status decode_block(MemberId member_id, uint32_t block, std::vector<float>& samples) const;
  Status load_backing_blocks(uint32_t first_block, uint32_t end_block);

  Take take_;
  uint32_t frame_count_;
  bool renders_mix_ = false;
  std::map<MemberId, Track> stems_;
  Track backing_;
  std::unique_ptr<audio::AudioReader> backing_reader_;
  /// Null after the first blocks.
  std::function<void(const std::string&)> report_timing_warning_;
};

}  // namespace cuckoo::exporting
