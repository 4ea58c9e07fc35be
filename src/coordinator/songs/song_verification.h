#pragma once

#include <functional>

#include "objects/object_store.h"

namespace cuckoo::coordinator {

using SongDamageReporter = std::function<void(const std::string& song_id, const Error&)>;

/// Checks each song's entry, title, lyrics, track and uploaded file against their hashes, and
/// returns the number of songs. Hashes on the caller's thread. Fails if the object store does.
Future<Result<uint64_t>> verify_songs(objects::ObjectStore& store,
                                      SongDamageReporter report_damage);

}  // namespace cuckoo::coordinator
