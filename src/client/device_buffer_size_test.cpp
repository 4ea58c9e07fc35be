#include "client/device_buffer_size.h"

#include <gtest/gtest.h>

namespace cuckoo::client {
namespace {

TEST(DeviceBufferSize, KeepsItsSizeThroughRareUnderruns) {
  DeviceBufferSize size;
  for (int index = 0; index < 100; ++index)
    EXPECT_FALSE(size.record_underruns(Time(index * 3s), 1));
  EXPECT_EQ(size.get_duration(), 10ms);
}

TEST(DeviceBufferSize, DoublesAtEveryThirdFrequentUnderrunUpToItsLimit) {
  DeviceBufferSize size;
  for (int count = 1; count <= 30; ++count) {
    EXPECT_EQ(size.record_underruns(Time(count * 100ms), 1), count % 3 == 0 && count <= 12);
    EXPECT_EQ(size.get_duration(), 10ms * (1 << std::min(count / 3, 4)));
  }
}

}  // namespace
}  // namespace cuckoo::client
