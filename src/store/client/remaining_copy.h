#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace cuckoo::store {

/// Every location that can hold a user's data after an erasure, or bring it back. The archive is
/// not among them, because an erasure fails unless the object store has confirmed it.
enum class CopyLocation {
  /// The user has a seat, or a room's record still has their id.
  kRoom,
  kOpenTake,
  /// A store of the placement map has not confirmed that its files are purged.
  kStore,
  kDamagedFiles,
  /// Chunks of a moved take that the archive lacks, and whose users are not indexed.
  kLateChunks,
  /// A disk that was away during an accepted loss.
  kFormerDisk,
  /// A coordinator is writing a rendition to the object store.
  kRendition,
  kCdn,
};

/// Returns the name that the API gives `location`.
std::string_view get_location_name(CopyLocation location);

struct RemainingCopy {
  CopyLocation location;
  /// What remains, and what removes it. It has no user id.
  std::string message;
};
using RemainingCopies = std::vector<RemainingCopy>;

}  // namespace cuckoo::store
