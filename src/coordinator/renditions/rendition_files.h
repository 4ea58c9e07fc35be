#pragma once

#include "coordinator/renditions/containers.h"
#include "coordinator/renditions/mix_planner.h"

namespace cuckoo::renditions {

struct FileFormat {
  std::string_view extension;
  std::string_view content_type;
  RendererPointer (*create_renderer)(StereoReader, int64_t sample_count, const std::string& title);
};

inline constexpr FileFormat kPeaksFormat{"peaks", "", create_peaks_renderer};

/// Accepts "m4a", "mp3", "opus", "flac" and "wav".
Result<const FileFormat*> find_audio_format(std::string_view extension);

/// Fails with kInvalidArgument if the rendition is longer than six hours.
Result<RendererPointer> open_rendition_file(const std::shared_ptr<const Rendition>& rendition,
                                            const FileFormat& format);

/// Returns the maximum of each of `bucket_count` equal parts of a file of kPeaksFormat.
api::RenditionPeaks reduce_peaks(std::string_view file_bytes, size_t bucket_count);

/// Covers the release, the codec libraries and their arithmetic on this CPU. Processes with the
/// same identity render the same bytes. Blocks for about 100 ms.
Result<std::string> compute_rendition_identity();

}  // namespace cuckoo::renditions
