#include "client/latest_value.h"

#include <gtest/gtest.h>

#include <thread>

namespace cuckoo::client {
namespace {

TEST(LatestValueThreadedTest, ReadsWholeValuesInOrder) {
  constexpr int kLastValue = 200'000;
  LatestValue<std::pair<int, int>> latest;
  const std::jthread writer([&] {
    for (int value = 1; value <= kLastValue; ++value) latest.write_value({value, -value});
  });
  for (int previous = 0; previous < kLastValue;) {
    const auto [value, negated] = latest.read_value();
    ASSERT_EQ(value, -negated);
    ASSERT_GE(value, previous);
    previous = value;
  }
}

}  // namespace
}  // namespace cuckoo::client
