#include <cuckoo/cuckoo.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/check.h"
#include "base/random.h"
#include "platform/tls.h"

namespace cuckoo::capi {
namespace {

void use_openssl() {
  SecureRandom().draw_fraction();
  platform::create_empty_tls_context();
}

void use_openssl_during_exit() {
  cuckoo_destroy_client(nullptr);  // Links the library's entry points.
  // Runs after any handler that OpenSSL registers.
  CUCKOO_CHECK(std::atexit([] {
                 use_openssl();
                 _exit(0);
               }) == 0);
  use_openssl();
  std::exit(1);
}

TEST(ProcessExitDeathTest, OpensslStaysUsableForRunningClients) {
  // A new process, in which no other test has initialized OpenSSL.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(use_openssl_during_exit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace cuckoo::capi
