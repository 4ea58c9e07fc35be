#include "platform/server/library_pages.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "platform/server/child_process.h"
#include "protocol/crypto.h"

namespace cuckoo::platform {
namespace {

TEST(LibraryPagesTest, ReleaseReducesResidentMemoryAndLibrariesStillWork) {
  const protocol::Key expected_digest = protocol::compute_sha256(as_byte_span("input"));
  const uint64_t bytes_before = measure_process_usage(getpid()).memory_bytes;
  release_library_pages();
  EXPECT_LT(measure_process_usage(getpid()).memory_bytes + (1 << 20), bytes_before);
  EXPECT_EQ(protocol::compute_sha256(as_byte_span("input")), expected_digest);
}

}  // namespace
}  // namespace cuckoo::platform
