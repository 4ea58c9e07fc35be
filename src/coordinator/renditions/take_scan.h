#pragma once

#include "coordinator/export/export.h"
#include "coordinator/renditions/loudness.h"
#include "coordinator/renditions/phrase_gate.h"

namespace cuckoo::renditions {

/// Song positions [first, end), in frames.
struct FrameSpan {
  uint32_t first = 0;
  uint32_t end = 0;
};

struct StemScan {
  /// kHopFrames for each hop of the scan.
  std::vector<std::string> packets;
  /// Of one frame of each hop.
  std::vector<double> powers;
  /// The gated power of the phrases. 0 if the stem has only silence or noise.
  double voice_power = 0;
  PhraseThresholds thresholds;
};

/// The levels of a take's stems: everywhere in a take of up to six minutes, and otherwise in a
/// sample of its positions that depends only on the take. See journal/renditions.md.
struct TakeScan {
  /// Returns the index in `hops` of each block whose hops are all scanned.
  [[nodiscard]] std::vector<size_t> list_blocks() const;
  /// Returns empty packets where the scan has none.
  [[nodiscard]] std::vector<std::string> get_packets(MemberId member_id, FrameSpan span) const;

  /// Ascending.
  std::vector<uint32_t> hops;
  std::map<MemberId, StemScan> stems;
  /// No phrase starts before this frame. Empty if no stem has a voice.
  std::optional<uint32_t> first_note_index;
};

/// A long take is sampled only within `range`. The backing has `backing_frame_count` frames.
Result<TakeScan> scan_take(const exporting::Take& take, FrameSpan range,
                           uint32_t backing_frame_count);

/// Returns the mean of `hop_powers` in each of `blocks`.
std::vector<double> compute_block_powers(std::span<const size_t> blocks,
                                         std::span<const double> hop_powers);

}  // namespace cuckoo::renditions
