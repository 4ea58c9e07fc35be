#include "platform/browser/quic_frames.h"

#include <gtest/gtest.h>

namespace cuckoo::platform {
namespace {

using Frames = std::vector<uint8_t>;

TEST(QuicFramesTest, ReplacesOnlyNewConnectionIdFrames) {
  // ACK with two ranges and ECN counts, STREAM and DATAGRAM, all with the byte 0x18 inside.
  const Frames others{0x03, 0x18, 0, 1,    0x18, 0x40, 0x18, 0x18, 0x18, 0x18,
                      0x18, 0x0E, 0, 0x18, 1,    0x18, 0x31, 2,    0x18, 0x18};
  Frames frames = others;
  frames.insert(frames.end(), {0x18, 2, 1, 3});
  frames.resize(frames.size() + 3 + 16, 0xAA);
  frames.insert(frames.end(), {0x30, 0x18, 0xFF});
  Frames expected = others;
  expected.push_back(0x01);
  expected.resize(frames.size() - 3);
  expected.insert(expected.end(), {0x30, 0x18, 0xFF});
  EXPECT_TRUE(remove_connection_id_frames(frames));
  EXPECT_EQ(frames, expected);
}

TEST(QuicFramesTest, RefusesAnUnknownOrIncompleteFrame) {
  for (Frames frames :
       {Frames{0x1F}, Frames{0x40, 0x18}, Frames{0x18, 1, 0, 8, 0}, Frames{0x31, 2, 0},
        Frames{0x02, 0, 0, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0xFF, 0}})
    EXPECT_FALSE(remove_connection_id_frames(frames)) << testing::PrintToString(frames);
}

}  // namespace
}  // namespace cuckoo::platform
