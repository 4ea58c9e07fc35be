#pragma once

#include <vector>

#include "cluster/keys.h"

namespace cuckoo::cluster {

/// Returns prefixes that together cover the keys that a listing of `prefix` needs.
///
/// For each page, etcd visits every remaining key of the range, so the time of a listing is
/// quadratic in its keys. That matters for the events, of which a long outage leaves a key for each
/// command. Their names start with a room id.
inline std::vector<std::string> split_prefix(const std::string& prefix) {
  if (prefix != kEventPrefix) return {prefix};
  std::vector<std::string> prefixes = {kEventBarrierKey, kEventStartKey, kEventArchivePrefix};
  for (const char digit : std::string_view("0123456789abcdef"))
    prefixes.push_back(kEventSegmentPrefix + digit);
  return prefixes;
}

}  // namespace cuckoo::cluster
