#pragma once

#include <string>

#include "base/time.h"

namespace cuckoo::archive {

struct ArchiveOptions {
  /// Without this, the bucket is only a copy, and the stores keep every take.
  bool is_durable = false;
  /// How long after its end a take stays on the stores. An incomplete one stays until its uploads
  /// have ended, if that is later.
  Duration keep_duration = 24h;
  /// The bucket's URL or path. A copy of a bucket has the same identity, and differs only in this.
  std::string location;
};

}  // namespace cuckoo::archive
