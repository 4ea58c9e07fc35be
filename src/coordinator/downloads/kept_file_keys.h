#pragma once

#include "coordinator/downloads/take_snapshots.h"

// Where renditions are kept in the object store:
//   renditions/v1/takes/TAKE/STATE/FILE.entry   pb::KeptFile, written last
//   renditions/v1/takes/TAKE/STATE/FILE.N       Part N of the file
//   renditions/v1/users/USER_HASH/TAKE          Empty, written first, for each singer
//   renditions/v1/takes/TAKE/STATE/writer-ID-N  Empty, while the coordinator whose NodeRecord has
//                                               the incarnation ID writes its Nth file
// The FILE of a rendition with a backing ends with kKeptBackingSuffix.

namespace cuckoo::coordinator {

inline const std::string kKeptTakesPrefix = "renditions/v1/takes/";
inline const std::string kKeptUsersPrefix = "renditions/v1/users/";
inline const std::string kKeptWriterPrefix = "writer-";
inline const std::string kKeptBackingSuffix = "-backing";

/// Returns a text that changes with the take's revision and its erasures.
std::string identify_take_audio(const api::Take& take);
/// Changes with the take's revision, its erasures and its saved mix.
std::string hash_take_state(const TakeSnapshot& snapshot);

inline std::string make_kept_take_prefix(TakeId take_id) {
  return kKeptTakesPrefix + format_take_id(take_id) + "/";
}
std::string make_kept_user_prefix(const std::string& user_id);

}  // namespace cuckoo::coordinator
