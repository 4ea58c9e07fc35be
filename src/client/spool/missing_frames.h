#pragma once

#include "client/spool/spool_format.h"

namespace cuckoo::spool {

/// Adds to the missing ranges of `checkpoint` the frames that it declares from `pending_stamp` on,
/// and that `payloads`, the frames of a recovered log, lacks. An earlier recovery has noted those
/// before `pending_stamp`.
void add_missing_frames(pb::SpoolCheckpoint& checkpoint, Stamp pending_stamp,
                        const std::map<Stamp, std::string>& payloads);

}  // namespace cuckoo::spool
