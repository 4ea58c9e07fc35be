#include "coordinator/downloads/kept_file_keys.h"

#include <fmt/core.h>

#include "coordinator/downloads/file_cache.h"

namespace cuckoo::coordinator {

std::string identify_take_audio(const api::Take& take) {
  std::string text = fmt::format("{} {} {} {} ", take.take_id(), take.revision(),
                                 take.manifest_revision(), take.frame_count());
  // A restore, or a rollback of the stores, can use a revision's number again.
  for (const api::Stem& stem : take.stems()) text += stem.sha256();
  return text;
}

std::string hash_take_state(const TakeSnapshot& snapshot) {
  return hash_file_key(identify_take_audio(snapshot.take) + snapshot.mix.SerializeAsString());
}

std::string make_kept_user_prefix(const std::string& user_id) {
  return kKeptUsersPrefix + hash_file_key(user_id) + "/";
}

}  // namespace cuckoo::coordinator
