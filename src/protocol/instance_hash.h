#pragma once

#include <xxhash.h>

#include <string_view>

namespace cuckoo::protocol {

/// Names one run of a user's app without storing the user id. The instance id alone does not,
/// because a member can copy another's.
inline uint64_t hash_instance(std::string_view user_id, uint64_t instance_id) {
  return XXH3_64bits_withSeed(user_id.data(), user_id.size(), instance_id);
}

/// `entry` has an instance_id and an instance_hash.
bool is_instance_of_user(const auto& entry, std::string_view user_id) {
  return entry.instance_hash() == hash_instance(user_id, entry.instance_id());
}

}  // namespace cuckoo::protocol
