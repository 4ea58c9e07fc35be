#include <gtest/gtest-spi.h>

#include "cluster/keys.h"
#include "tests/upload/upload_fixture.h"

namespace cuckoo::test {
namespace {

using ErasedUserRollbackTest = UploadFixture;

// Expected failure (SEC-17): a mixer of f00763d matches a revocation only by user_id.
TEST_F(ErasedUserRollbackTest, KnownIssueEarlierMixersCannotMatchTheRevocation) {
  const auto read_revoked_user_id = [&] {
    pb::RoomRecord record;
    record.ParseFromString(
        simulation.etcd.get_key_space().get_entry(cluster::get_room_key(take_id.room_id)).value);
    return record.revocations().at(0).user_id();
  };
  apply_command(pb::COMMAND_REMOVE, "ana");
  ASSERT_EQ(read_revoked_user_id(), "ana");
  const http::Request erasure{
      "DELETE", "/v1/users/ana", {{"authorization", "Bearer " + access.api_key}}};
  ASSERT_EQ(
      world.wait_for(http_client.send_request(access.coordinator_addresses[0], erasure, 9s), 10s)
          ->status,
      200);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(read_revoked_user_id(), "ana") << "SEC-17", "SEC-17");
}

}  // namespace
}  // namespace cuckoo::test
