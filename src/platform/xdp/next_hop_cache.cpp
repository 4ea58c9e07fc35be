#include "platform/xdp/next_hop_cache.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/prefetch.h"

namespace cuckoo::platform {
namespace {

bool is_same_address(const SocketAddress& left, const SocketAddress& right) {
  return left.port == right.port &&
         std::memcmp(left.ip.data(), right.ip.data(), left.ip.size()) == 0;
}

}  // namespace

std::span<NextHopCache::Entry> NextHopCache::get_candidates(const SocketAddress& destination) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = destination.port;
  for (const uint64_t word : std::bit_cast<std::array<uint64_t, 2>>(destination.ip)) {
    hash = (hash ^ word) * kMultiplier;
    hash ^= hash >> 32;
  }
  return std::span(entries_).subspan(hash * kMultiplier >> (64 - kIndexBits), kCandidateCount);
}

void NextHopCache::prefetch_entry(const SocketAddress& destination) {
  prefetch_object(get_candidates(destination).front());
}

const NextHop* NextHopCache::find_next_hop(const SocketAddress& destination, Time now) {
  for (const Entry& entry : get_candidates(destination)) {
    if (!is_same_address(entry.destination, destination)) continue;
    if (now >= entry.expiry_time) return nullptr;
    if (now < next_probe_time_) return &entry.next_hop;
    next_probe_time_ = now + kProbeInterval;
    return nullptr;
  }
  return nullptr;
}

void NextHopCache::record_next_hop(const SocketAddress& destination,
                                   const std::optional<NextHop>& next_hop, Time now) {
  const std::span<Entry> candidates = get_candidates(destination);
  auto entry = std::ranges::find(candidates, destination, &Entry::destination);
  if (entry == candidates.end()) {
    if (!next_hop) return;
    // The first free entry is the cheapest to find again.
    entry = std::ranges::min_element(candidates, {}, [&](const Entry& candidate) {
      return std::max(candidate.expiry_time, now);
    });
  } else if (entry->expiry_time != Time() && entry->next_hop != next_hop) {
    for (Entry& other : entries_) {
      if (other.next_hop == entry->next_hop) other.expiry_time = {};
    }
  }
  if (!next_hop) return;
  *entry = {now + kLifetime, destination, *next_hop};
}

}  // namespace cuckoo::platform
