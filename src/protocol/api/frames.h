#pragma once

#include <vector>

#include "base/result.h"
#include "protocol/api/api.pb.h"

namespace cuckoo::api {

/// Returns each frame of `page` as Packet{frame_index, payload}.
template <typename Packet>
Result<std::vector<Packet>> extract_packets(Result<FramePage> page) {
  if (!page) return page.error();
  std::vector<Packet> packets;
  packets.reserve(page->frames_size());
  for (Frame& frame : *page->mutable_frames()) {
    packets.push_back({frame.frame_index(), std::move(*frame.mutable_payload())});
  }
  return packets;
}

}  // namespace cuckoo::api
