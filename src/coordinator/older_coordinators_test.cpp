#include "coordinator/test_cluster.h"

namespace cuckoo::coordinator {
namespace {

using OlderCoordinatorTest = ClusterTest;

TEST_F(OlderCoordinatorTest, NoSongIsAddedThatItCouldNotRead) {
  cluster::KeyValueStore& key_value_store = coordinators[origins[0]]->node.key_value_store;
  world.run_for(2s);
  ASSERT_TRUE(world.wait_for(register_older_coordinator(key_value_store)));
  world.run_for(1s);
  http::Request request{
      "POST", "/v1/songs?title=Song", {{"authorization", "Bearer " + kTestApiKey}}};
  request.body_reader = [] { return make_ready_future(Result<std::string>(std::string())); };
  const http::Response response = *world.wait_for(send_request(origins[0], request, 5s));
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body, testing::HasSubstr(kOlderCoordinatorId));
}

}  // namespace
}  // namespace cuckoo::coordinator
