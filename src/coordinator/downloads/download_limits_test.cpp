#include <gtest/gtest.h>

#include "coordinator/downloads/download_limiter.h"
#include "coordinator/downloads/render_cache.h"
#include "harness/simulator/simulation.h"

namespace cuckoo::coordinator {
namespace {

TEST(DownloadLimiterTest, OneTakeCannotUseUpTheTotals) {
  DownloadLimiter limiter;
  std::vector<DownloadLimiter::Permit> permits;
  const auto acquire_until_refused = [&](TakeId take_id, bool is_one_file) {
    for (size_t count = 0;; ++count) {
      auto permit = limiter.acquire_permit(take_id, is_one_file ? "0" : std::to_string(count));
      if (!permit) return std::pair(count, permit.error().code);
      permits.push_back(*permit);
    }
  };
  const auto take_refusal =
      std::pair(DownloadLimiter::kMaxRenderingsPerTake, ErrorCode::kRateLimited);
  for (uint32_t number = 0; number < 8; ++number)
    EXPECT_EQ(acquire_until_refused({1, number}, false), take_refusal);
  EXPECT_EQ(acquire_until_refused({2, 0}, false), std::pair(size_t{0}, ErrorCode::kUnavailable));
  EXPECT_EQ(acquire_until_refused({1, 0}, true).first,
            DownloadLimiter::kMaxDownloadsPerTake - DownloadLimiter::kMaxRenderingsPerTake);
  permits.clear();
  EXPECT_EQ(acquire_until_refused({2, 0}, false), take_refusal);
}

TEST(RenderCacheTest, CancelsARenderingOnlyWhenEveryRequestIsAbandoned) {
  simulator::Simulation simulation;
  RenderCache<int> cache(simulation.world.create_process("cache"), [](int) { return 1; });
  std::vector<Promise<Result<int>>> renderings;
  std::vector<AbandonmentCheck> checks;
  std::array<bool, 3> is_abandoned{};
  const auto request_rendering = [&](size_t index) {
    return cache.get_or_render(
        "key", [&, index] { return is_abandoned[index]; },
        [&](AbandonmentCheck check) {
          checks.push_back(std::move(check));
          return renderings.emplace_back().get_future();
        });
  };
  request_rendering(0);
  request_rendering(1);
  is_abandoned[0] = true;
  ASSERT_EQ(checks.size(), 1);
  EXPECT_FALSE(checks[0]());
  is_abandoned[1] = true;
  EXPECT_TRUE(checks[0]());

  Future<Result<int>> later = request_rendering(2);
  renderings[0].resolve(Error{});
  ASSERT_FALSE(later.is_ready()) << "a later request must not share the cancelled rendering";
  renderings.at(1).resolve(7);
  EXPECT_EQ(*later.take_value(), 7);
  is_abandoned[2] = true;
  EXPECT_FALSE(checks[1]()) << "a cached file must stay readable";
  simulation.world.kill_all();
}

}  // namespace
}  // namespace cuckoo::coordinator
