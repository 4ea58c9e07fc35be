#include "store/client/quorum.h"

#include <gtest/gtest.h>

namespace cuckoo::store {
namespace {

constexpr pb::Trust kEmpty = pb::TRUST_EMPTY;
constexpr pb::Trust kRecovering = pb::TRUST_RECOVERING;
constexpr pb::Trust kVerified = pb::TRUST_VERIFIED;

class ReadQuorum : public testing::Test {
 protected:
  ReadQuorum() {
    for (const StoreIndex index : {0, 1, 2}) group.add_store_indexes(index);
  }

  bool is_quorum(const std::vector<Vote>& votes) { return has_read_quorum(group, votes); }
  std::set<StoreIndex> find_awaited(const std::vector<Vote>& votes) {
    return find_awaited_stores(group, votes);
  }

  pb::PlacementGroup group;
};

TEST_F(ReadQuorum, TwoVotersMustBothBeVerified) {
  EXPECT_FALSE(is_quorum({{0, kVerified}}));
  for (const pb::Trust trust : {kEmpty, kRecovering, kVerified})
    EXPECT_EQ(is_quorum({{0, kVerified}, {1, trust}}), trust == kVerified);
}

TEST_F(ReadQuorum, EmptyVoterNeverCounts) {
  EXPECT_TRUE(is_quorum({{0, kRecovering}, {1, kRecovering}, {2, kRecovering}}));
  EXPECT_TRUE(is_quorum({{0, kVerified}, {1, kVerified}, {2, kEmpty}}));
  EXPECT_FALSE(is_quorum({{0, kVerified}, {1, kRecovering}, {2, kEmpty}}));
  EXPECT_FALSE(is_quorum({{0, kVerified}, {1, kEmpty}, {2, kEmpty}}));
}

TEST_F(ReadQuorum, MovingGroupNeedsAQuorumOfEverySet) {
  for (const StoreIndex index : {0, 1, 3}) group.add_store_indexes(index);
  EXPECT_FALSE(is_quorum({{0, kVerified}, {2, kVerified}}));
  EXPECT_FALSE(is_quorum({{0, kVerified}, {3, kVerified}}));
  EXPECT_TRUE(is_quorum({{0, kVerified}, {1, kVerified}}));
}

TEST_F(ReadQuorum, GroupAwaitsItsSilentStoresOrEmptyOnesThatNoTwoCanVerify) {
  using Indexes = std::set<StoreIndex>;
  EXPECT_EQ(find_awaited({{0, kVerified}, {1, kVerified}}), Indexes());
  EXPECT_EQ(find_awaited({{0, kVerified}, {1, kEmpty}}), Indexes{2});
  EXPECT_EQ(find_awaited({{0, kVerified}}), (Indexes{1, 2}));
  EXPECT_EQ(find_awaited({{0, kEmpty}, {1, kVerified}, {2, kEmpty}}), (Indexes{0, 2}));
  EXPECT_EQ(find_awaited({{0, kEmpty}, {1, kVerified}, {2, kRecovering}}), Indexes{0});
}

}  // namespace
}  // namespace cuckoo::store
