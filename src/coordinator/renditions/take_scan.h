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
  /// kHopFrames for each hop of the scan. Empty after scan_whole_range() or a long scan.
  std::vector<std::string> packets;
  /// Of one frame of each hop.
  std::vector<double> powers;
  /// The gated power of the phrases. 0 if the stem has only silence or noise.
  double voice_power = 0;
  PhraseThresholds thresholds;
};

/// The levels of a take's stems. See journal/renditions.md.
struct TakeScan {
  /// Returns the index in `hops` of each block whose hops are all scanned.
  [[nodiscard]] std::vector<size_t> list_blocks() const;
  /// Reads `take` only if the scan keeps no packets. Otherwise, those that it lacks are empty.
  [[nodiscard]] Result<std::vector<std::string>> read_packets(const exporting::Take& take,
                                                              MemberId member_id,
                                                              FrameSpan span) const;

  /// Ascending.
  std::vector<uint32_t> hops;
  std::map<MemberId, StemScan> stems;
  /// No phrase starts before this frame. Empty if no stem has a voice.
  std::optional<uint32_t> first_note_index;
  /// Whether it has skipped frames in its range.
  bool is_sampled = false;
};

/// Scans a take of up to six minutes everywhere. Of a longer one, scans `range`, or if that has
/// over six minutes of frames, a sample of it that includes both of its ends and all that precedes
/// its first note, and depends only on the arguments. The backing has `backing_frame_count` frames.
Result<TakeScan> scan_take(const exporting::Take& take, FrameSpan range,
                           uint32_t backing_frame_count);
/// Scans all of `range`, for a time in proportion to its length. Does not find the first note.
Result<TakeScan> scan_whole_range(const exporting::Take& take, FrameSpan range,
                                  uint32_t backing_frame_count);

/// Returns the mean of `hop_powers` in each of `blocks`.
std::vector<double> compute_block_powers(std::span<const size_t> blocks,
                                         std::span<const double> hop_powers);

}  // namespace cuckoo::renditions
