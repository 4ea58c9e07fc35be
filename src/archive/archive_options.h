#pragma once

#include "base/time.h"

namespace cuckoo::archive {

struct ArchiveOptions {
  /// Without this, the bucket is only a copy, and the stores keep every take.
  bool is_durable = false;
  /// How long after its end a take stays on the stores. An incomplete one stays until its uploads
  /// have ended, if that is later.
  Duration keep_duration = 24h;
};

}  // namespace cuckoo::archive
