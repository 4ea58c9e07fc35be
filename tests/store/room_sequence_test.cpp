// The stores' part of a mixer's save lease.

#include <gmock/gmock.h>

#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

class RoomSequenceTest : public testing::Test {
 protected:
  /// Returns the successful replies.
  std::vector<uint32_t> exchange_sequence(uint32_t sequence, Duration verification_age) {
    std::vector<uint32_t> sequences;
    for (auto& reply :
         cluster.get_writer().exchange_room_sequence(1, sequence, verification_age, 1s)) {
      if (const Result<uint32_t> result = cluster.wait_for(std::move(reply)))
        sequences.push_back(*result);
    }
    return sequences;
  }

  StoreCluster cluster;
};

TEST_F(RoomSequenceTest, RestartedStoreAnswersOnlyAfterALaterVerification) {
  EXPECT_THAT(exchange_sequence(9, 0s), testing::ElementsAre(9, 9, 9));
  cluster.kill_store(0);
  cluster.start_store(0);
  for (Duration age = 100ms; age < 20s; age += 250ms) {
    EXPECT_THAT(exchange_sequence(7, age + 1s), testing::Each(9));
    cluster.run_for(250ms);
  }
  EXPECT_THAT(exchange_sequence(7, Duration::max()), testing::ElementsAre(9, 9));
  EXPECT_THAT(exchange_sequence(9, 250ms), testing::ElementsAre(9, 9, 9));
  EXPECT_THAT(exchange_sequence(7, Duration::max()), testing::ElementsAre(9, 9, 9));
}

TEST_F(RoomSequenceTest, UnknownRoomNeedsARecentVerification) {
  cluster.run_for(1min);
  EXPECT_THAT(exchange_sequence(7, 10s), testing::IsEmpty());
  EXPECT_THAT(exchange_sequence(6, 1s), testing::ElementsAre(7, 7, 7));
}

}  // namespace
}  // namespace cuckoo::store
