#pragma once

#include "store/client/store_client.h"

namespace cuckoo::store {

/// Returns the messages of the erasure's remaining copies in `location`.
inline std::vector<std::string> list_copies(const Result<UserErasure>& erasure,
                                            CopyLocation location) {
  std::vector<std::string> messages;
  for (const RemainingCopy& copy : erasure->remaining_copies) {
    if (copy.location == location) messages.push_back(copy.message);
  }
  return messages;
}

inline bool has_copy(const Result<UserErasure>& erasure, CopyLocation location) {
  return !list_copies(erasure, location).empty();
}

/// Returns the ids of the stores whose damaged files the erasure names.
inline std::vector<std::string> list_damaged_store_ids(const Result<UserErasure>& erasure) {
  constexpr size_t kIdOffset = std::string_view("store ").size();
  std::vector<std::string> ids = list_copies(erasure, CopyLocation::kDamagedFiles);
  for (std::string& text : ids)
    text = text.substr(kIdOffset, text.find(' ', kIdOffset) - kIdOffset);
  return ids;
}

}  // namespace cuckoo::store
