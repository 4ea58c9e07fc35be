#include "store/client/quorum.h"

#include <gtest/gtest.h>

namespace cuckoo::store {
namespace {

class ReadQuorum : public testing::Test {
 protected:
  ReadQuorum() {
    for (int index = 0; index < 4; ++index) map.add_stores();
    for (const StoreIndex index : {0, 1, 2}) group.add_store_indexes(index);
  }

  bool can_seal(const std::vector<Vote>& votes) { return has_read_quorum(map, group, votes); }
  bool can_verify(const std::vector<Vote>& votes) {
    return has_read_quorum(map, group, votes, pb::TRUST_UNCHECKED);
  }

  pb::PlacementMap map;
  pb::PlacementGroup group;
};

TEST_F(ReadQuorum, TwoVotersSealOnlyIfVerifiedAndNeedLessTrustToCompareTheLongerTheThirdIsGone) {
  for (const auto& [presence, required_trust] :
       {std::pair(pb::PRESENCE_PRESENT, pb::TRUST_VERIFIED),
        {pb::PRESENCE_ABSENT, pb::TRUST_PRESUMED},
        {pb::PRESENCE_LOST, pb::TRUST_UNCHECKED}}) {
    map.mutable_stores(2)->set_presence(presence);
    for (const pb::Trust trust : {pb::TRUST_EMPTY, pb::TRUST_DAMAGED, pb::TRUST_UNCHECKED,
                                  pb::TRUST_PRESUMED, pb::TRUST_VERIFIED}) {
      EXPECT_EQ(can_seal({{0, pb::TRUST_VERIFIED}, {1, trust}}), trust == pb::TRUST_VERIFIED);
      EXPECT_EQ(can_verify({{0, pb::TRUST_VERIFIED}, {1, trust}}), trust >= required_trust);
    }
  }
}

TEST_F(ReadQuorum, OneVoterIsNoQuorumEvenIfBothOthersAreLost) {
  for (const int index : {1, 2}) map.mutable_stores(index)->set_presence(pb::PRESENCE_LOST);
  EXPECT_FALSE(can_verify({{0, pb::TRUST_VERIFIED}}));
}

TEST_F(ReadQuorum, ThreeVotersAreAQuorumUnlessTwoAreEmpty) {
  EXPECT_TRUE(can_seal({{0, pb::TRUST_DAMAGED}, {1, pb::TRUST_DAMAGED}, {2, pb::TRUST_EMPTY}}));
  EXPECT_FALSE(can_verify({{0, pb::TRUST_VERIFIED}, {1, pb::TRUST_EMPTY}, {2, pb::TRUST_EMPTY}}));
}

TEST_F(ReadQuorum, MovingGroupNeedsAQuorumOfEverySet) {
  for (const StoreIndex index : {0, 1, 3}) group.add_store_indexes(index);
  EXPECT_FALSE(can_seal({{0, pb::TRUST_VERIFIED}, {2, pb::TRUST_VERIFIED}}));
  EXPECT_FALSE(can_seal({{0, pb::TRUST_VERIFIED}, {3, pb::TRUST_VERIFIED}}));
  EXPECT_TRUE(can_seal({{0, pb::TRUST_VERIFIED}, {1, pb::TRUST_VERIFIED}}));
}

}  // namespace
}  // namespace cuckoo::store
