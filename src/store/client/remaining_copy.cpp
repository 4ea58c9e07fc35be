#include "store/client/remaining_copy.h"

namespace cuckoo::store {

std::string_view get_location_name(CopyLocation location) {
  switch (location) {
    case CopyLocation::kRoom:
      return "room";
    case CopyLocation::kOpenTake:
      return "open_take";
    case CopyLocation::kStore:
      return "store";
    case CopyLocation::kDamagedFiles:
      return "damaged_files";
    case CopyLocation::kLateChunks:
      return "late_chunks";
    case CopyLocation::kFormerDisk:
      return "former_disk";
    case CopyLocation::kRendition:
      return "rendition";
    case CopyLocation::kCdn:
      return "cdn";
  }
  return "";
}

}  // namespace cuckoo::store
