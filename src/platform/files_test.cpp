#include "platform/files.h"

#include <gtest/gtest.h>
#include <pwd.h>
#include <unistd.h>

namespace cuckoo::platform {
namespace {

TEST(StateDirectory, IsInTheAccountsHomeDirectoryWithoutTheVariables) {
  const passwd* account = getpwuid(getuid());
  if (account == nullptr || access(account->pw_dir, W_OK) != 0)
    GTEST_SKIP() << "the account has no writable home directory";
  const auto expected_path = std::filesystem::path(account->pw_dir) / ".local/state";
  // The child process keeps the change of the environment from other tests.
  const auto check_without_variables = [&] {
    unsetenv("HOME");
    unsetenv("XDG_STATE_HOME");
    _exit(get_state_directory() == expected_path ? 0 : 1);
  };
  EXPECT_EXIT(check_without_variables(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace cuckoo::platform
