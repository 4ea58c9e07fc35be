#pragma once

#include <vector>

#include "base/frame.h"
#include "store/client/manifest.pb.h"

namespace cuckoo::store {

struct StemFrame {
  Stamp stamp;
  std::string_view payload;
};

inline void append_stem_frame(pb::StemPage& page, const StemFrame& frame) {
  page.add_segments(frame.stamp.segment);
  page.add_frame_indexes(frame.stamp.frame_index);
  page.add_payload_sizes(frame.payload.size());
  page.mutable_payloads()->append(frame.payload);
}

/// The payloads point into `page`.
inline std::vector<StemFrame> list_stem_frames(const pb::StemPage& page) {
  std::vector<StemFrame> frames(
      std::min({page.segments_size(), page.frame_indexes_size(), page.payload_sizes_size()}));
  std::string_view payloads = page.payloads();
  for (int index = 0; index < std::ssize(frames); ++index) {
    frames[index] = {{page.segments(index), page.frame_indexes(index)},
                     payloads.substr(0, page.payload_sizes(index))};
    payloads.remove_prefix(frames[index].payload.size());
  }
  return frames;
}

/// Returns the `first_stamp` of the page after `page`, which must have has_more set.
inline Stamp get_next_stamp(const pb::StemPage& page) {
  return {*page.segments().rbegin(), *page.frame_indexes().rbegin() + 1};
}

}  // namespace cuckoo::store
