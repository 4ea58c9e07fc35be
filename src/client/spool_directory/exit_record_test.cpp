#include "client/spool_directory/exit_record.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "client/spool/spool_format.h"
#include "platform/files.h"

namespace cuckoo::spool {
namespace {

/// Returns the marked slot of a record whose process chose `slot_index` last, and was killed.
std::optional<uint32_t> read_slot_after_kill(std::optional<uint32_t> slot_index) {
  const platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  const std::string name = format_exit_record_name(1);
  const pid_t pid = fork();
  if (pid == 0) {
    ExitRecord record;
    record.set_slot(7);
    if (!record.create_file(*directory / name)) _exit(1);
    record.set_slot(slot_index);
    _exit(raise(SIGKILL));
  }
  int status = 0;
  EXPECT_EQ(waitpid(pid, &status, 0), pid);
  EXPECT_TRUE(WIFSIGNALED(status));
  return parse_logs({{name, *platform::read_file(*directory / name)}}).at(1).exit_slot;
}

TEST(ExitRecordTest, AKillMarksOnlyTheLastChosenSlot) {
  EXPECT_EQ(read_slot_after_kill(0), 0);
  EXPECT_EQ(read_slot_after_kill(kExitRecordSlots - 1), kExitRecordSlots - 1);
  EXPECT_EQ(read_slot_after_kill(std::nullopt), std::nullopt);
}

TEST(ExitRecordTest, ReportsAFileThatCannotBeCreated) {
  const platform::TemporaryDirectory directory = *platform::create_temporary_directory();
  EXPECT_FALSE(ExitRecord().create_file(*directory / "absent" / "record"));
}

}  // namespace
}  // namespace cuckoo::spool
