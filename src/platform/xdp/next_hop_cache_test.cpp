#include "platform/xdp/next_hop_cache.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace cuckoo::platform {
namespace {

class NextHopCacheTest : public testing::Test {
 public:
  static SocketAddress get_client(size_t index) {
    return *parse_socket_address(fmt::format("198.51.{}.{}:40000", index / 256, index % 256));
  }

  /// Looks up twice, because the first lookup can be a probe.
  std::optional<NextHop> find_next_hop(size_t index) {
    cache->find_next_hop(get_client(index), now);
    const NextHop* next_hop = cache->find_next_hop(get_client(index), now);
    return next_hop != nullptr ? std::optional(*next_hop) : std::nullopt;
  }
  void record_next_hop(size_t index, const std::optional<NextHop>& next_hop) {
    cache->record_next_hop(get_client(index), next_hop, now);
  }

  const NextHop gateway{{1}, 64};
  const NextHop other_gateway{{2}, 64};
  std::unique_ptr<NextHopCache> cache = std::make_unique<NextHopCache>();
  Time now{1h};
};

TEST_F(NextHopCacheTest, AnEntryExpiresAndIsForOnePort) {
  EXPECT_FALSE(find_next_hop(0));
  record_next_hop(0, gateway);
  EXPECT_EQ(find_next_hop(0), gateway);
  EXPECT_EQ(cache->find_next_hop({get_client(0).ip, 1}, now), nullptr);
  now += NextHopCache::kLifetime;
  record_next_hop(1, gateway);
  EXPECT_FALSE(find_next_hop(0));
}

TEST_F(NextHopCacheTest, OneLookupPerProbeIntervalMisses) {
  record_next_hop(0, gateway);
  size_t miss_count = 0;
  for (const Time end_time = now + 10 * NextHopCache::kProbeInterval; now < end_time; now += 1ms) {
    record_next_hop(1, gateway);
    miss_count += cache->find_next_hop(get_client(0), now) == nullptr;
  }
  EXPECT_EQ(miss_count, 10);
}

TEST_F(NextHopCacheTest, RefreshingAnExpiredEntryRevealsAChangeToo) {
  record_next_hop(0, gateway);
  now += NextHopCache::kLifetime;
  record_next_hop(1, gateway);
  record_next_hop(0, other_gateway);
  EXPECT_FALSE(find_next_hop(1));
}

TEST_F(NextHopCacheTest, AChangeExpiresOnlyTheEntriesWithTheOldNextHop) {
  for (const std::optional<NextHop>& new_next_hop : {std::optional(NextHop{{3}, 64}), {}}) {
    record_next_hop(0, gateway);
    record_next_hop(1, gateway);
    record_next_hop(2, other_gateway);
    record_next_hop(0, new_next_hop);
    EXPECT_EQ(find_next_hop(0), new_next_hop);
    EXPECT_FALSE(find_next_hop(1));
    EXPECT_EQ(find_next_hop(2), other_gateway);
  }
}

TEST_F(NextHopCacheTest, HoldsAThreadsClientsAndIsNeverWrongWhenFull) {
  for (const size_t client_count : {2000, 50'000}) {
    const auto get_next_hop = [&](size_t index) {
      return index % 2 == 0 ? gateway : other_gateway;
    };
    for (size_t index = 0; index < client_count; ++index)
      record_next_hop(index, get_next_hop(index));
    size_t hit_count = 0;
    for (size_t index = 0; index < client_count; ++index) {
      const std::optional<NextHop> next_hop = find_next_hop(index);
      hit_count += next_hop.has_value();
      ASSERT_TRUE(!next_hop || next_hop == get_next_hop(index));
    }
    EXPECT_GE(hit_count, 1990);
  }
}

}  // namespace
}  // namespace cuckoo::platform
