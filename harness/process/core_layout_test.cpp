#include "harness/process/core_layout.h"

#include <gmock/gmock.h>

#include <numeric>
#include <sstream>

namespace cuckoo::process {
namespace {

using testing::UnorderedElementsAre;

constexpr const char* kInterrupts = R"(   CPU0  CPU1  CPU2  CPU4  CPU5
 24:     0   900     0     0     0  PCI-MSIX 0-edge virtio2-input.0
 36:     0     0     3     0 70000  PCI-MSIX 1-edge virtio1-req.0
LOC:     1     1 99999 99999     1  Local timer interrupts
)";

TEST(CoreLayout, KeepsMixersOffTheCoresThatServeDevices) {
  std::istringstream interrupts(kInterrupts);
  const CoreLayout layout = plan_core_layout({1, 2, 4, 5}, 2, interrupts);
  EXPECT_THAT(layout.mixer_cores, UnorderedElementsAre(2, 4));
  EXPECT_THAT(layout.shared_cores, UnorderedElementsAre(1, 5));
}

TEST(CoreLayout, SharesAllCoresIfMixersNeedMoreThanHalf) {
  std::istringstream interrupts(kInterrupts);
  const CoreLayout layout = plan_core_layout({1, 2, 4, 5}, 3, interrupts);
  EXPECT_THAT(layout.mixer_cores, testing::IsEmpty());
  EXPECT_THAT(layout.shared_cores, UnorderedElementsAre(1, 2, 4, 5));
}

TEST(CoreLayout, OnlyARunThatFillsTheMachineSeparatesEtcdFromTheClients) {
  std::vector<int> cores(32);
  std::iota(cores.begin(), cores.end(), 0);
  std::istringstream interrupts;
  EXPECT_THAT(plan_core_layout(cores, 6, interrupts).control_cores, testing::IsEmpty());
  CoreLayout layout = plan_core_layout(cores, 12, interrupts);
  EXPECT_THAT(layout.control_cores, UnorderedElementsAre(28, 29, 30, 31));
  std::ranges::copy(layout.control_cores, std::back_inserter(layout.client_cores));
  EXPECT_EQ(layout.client_cores, layout.shared_cores);
}

}  // namespace
}  // namespace cuckoo::process
