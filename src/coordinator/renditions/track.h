#pragma once

#include <string>

#include "coordinator/renditions/renditions.pb.h"
#include "coordinator/renditions/stereo.h"

namespace cuckoo::renditions {

/// A stored song's track: FLAC with 48 kHz, 16 bits, two channels and one block size.
struct Track {
  pb::TrackIndex index;
  /// Blocks, and is called from several threads.
  std::function<Result<std::string>(uint64_t offset, uint64_t size)> read_bytes;
};

/// Decodes the whole track.
Result<pb::TrackIndex> index_track(std::string_view flac_bytes);

/// Reads only the blocks of that range. See StereoReader.
Result<Stereo> read_track(const Track& track, int64_t first, int64_t count);

}  // namespace cuckoo::renditions
