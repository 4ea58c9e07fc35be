#include "platform/server/cpu_quota.h"

#include <gtest/gtest.h>

#include <fstream>

#include "platform/files.h"

namespace cuckoo::platform {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& content) const {
    std::filesystem::create_directories((*root / name).parent_path());
    std::ofstream(*root / name) << content << '\n';
  }

  const TemporaryDirectory root = *create_temporary_directory();
};

TEST_F(CpuQuotaTest, TheLowestQuotaOfAV2CgroupAndItsAncestorsApplies) {
  write_file("proc/self/mountinfo", "30 22 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw");
  write_file("proc/self/cgroup", "0::/pod/mixer");
  write_file("sys/fs/cgroup/pod/mixer/cpu.max", "max 100000");
  EXPECT_EQ(read_cpu_quota(*root), std::nullopt);
  write_file("sys/fs/cgroup/pod/cpu.max", "250000 100000");
  EXPECT_EQ(read_cpu_quota(*root), 2.5);
  write_file("sys/fs/cgroup/pod/mixer/cpu.max", "25000 50000");
  EXPECT_EQ(read_cpu_quota(*root), 0.5);
}

TEST_F(CpuQuotaTest, AContainerSeesItsOwnCgroupAtTheMountPoint) {
  write_file("proc/self/mountinfo",
             "40 30 0:30 /docker/a /sys/fs/cgroup/cpuset ro - cgroup cgroup rw,cpuset\n"
             "41 30 0:31 /docker/a /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct");
  write_file("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/docker/a");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(read_cpu_quota(*root), std::nullopt);
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "200000");
  EXPECT_EQ(read_cpu_quota(*root), 2);
}

}  // namespace
}  // namespace cuckoo::platform
