#include "client/spool_directory/spool_directory.h"

#include <gmock/gmock.h>

#include "platform/files.h"

namespace cuckoo::spool {
namespace {

namespace fs = std::filesystem;

class ThreadedSpoolDirectoryTest : public testing::Test {
 protected:
  std::unique_ptr<SpoolStorage> open_storage() {
    return std::move(*open_spool_directory(loop, *directory / "spool"));
  }

  platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  platform::EventLoop loop;
};

TEST_F(ThreadedSpoolDirectoryTest, RecoversOnlyTheFilesOfEndedApps) {
  auto first = open_storage();
  EXPECT_TRUE(loop.run_until_ready(first->append_to_file("kept", "one ", true)));
  EXPECT_THAT(open_storage()->take_recovered_files(), testing::IsEmpty());
  first->append_to_file("kept", "two", false);
  first->append_to_file("removed", "three", true);
  first->remove_file("removed");
  first.reset();

  auto second = open_storage();
  EXPECT_THAT(second->take_recovered_files(),
              testing::ElementsAre(testing::FieldsAre("kept", "one two")));
  EXPECT_THAT(open_storage()->take_recovered_files(), testing::IsEmpty());
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(*directory / "spool"))
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none);
  second->remove_file("kept");
  second.reset();
  EXPECT_TRUE(fs::is_empty(*directory / "spool"));
}

TEST_F(ThreadedSpoolDirectoryTest, ReportsFailures) {
  const auto storage = open_storage();
  fs::remove_all(*directory / "spool");
  EXPECT_FALSE(loop.run_until_ready(storage->append_to_file("name", "bytes", true)));
  ASSERT_TRUE(platform::write_private_file(*directory / "file", ""));
  EXPECT_THAT(open_spool_directory(loop, *directory / "file").error().message,
              testing::HasSubstr("file"));
}

}  // namespace
}  // namespace cuckoo::spool
