#pragma once

#include "archive/archive_reader.h"
#include "store/client/annotations.pb.h"

namespace cuckoo::archive {

// A take's annotations are those of its file with the highest number. Each file includes the
// previous one, and is written only if its number is free.

/// `listing` is of the take, and the result is at least as new.
Future<Result<pb::TakeAnnotations>> read_annotations(objects::ObjectStore& bucket,
                                                     TakeListing listing);
/// Returns the bucket's annotations once they include `update`. Fails with kNotFound if the take
/// has a tombstone. If `update` is that of a take that the stores have, it `replaces_damage`: the
/// newest file can then be missing or corrupt.
Future<Result<pb::TakeAnnotations>> write_annotations(objects::ObjectStore& bucket, TakeId take_id,
                                                      pb::TakeAnnotations update,
                                                      bool replaces_damage);

}  // namespace cuckoo::archive
