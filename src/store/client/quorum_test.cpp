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

  bool can_seal(const std::vector<Vote>& votes) {
    return has_read_quorum(map, group, votes, pb::TRUST_VERIFIED);
  }

  pb::PlacementMap map;
  pb::PlacementGroup group;
};

TEST_F(ReadQuorum, TwoVotersNeedLessTrustTheLongerTheThirdIsGone) {
  for (const auto& [presence, required_trust] :
       {std::pair(pb::PRESENCE_PRESENT, pb::TRUST_VERIFIED),
        {pb::PRESENCE_ABSENT, pb::TRUST_PRESUMED},
        {pb::PRESENCE_LOST, pb::TRUST_DAMAGED}}) {
    map.mutable_stores(2)->set_presence(presence);
    for (const pb::Trust trust : {pb::TRUST_DAMAGED, pb::TRUST_PRESUMED, pb::TRUST_VERIFIED}) {
      EXPECT_EQ(can_seal({{0, pb::TRUST_VERIFIED}, {1, trust}}), trust >= required_trust);
    }
    EXPECT_FALSE(can_seal({{0, pb::TRUST_VERIFIED}}));
    EXPECT_TRUE(can_seal({{0}, {1}, {2}}));
  }
}

TEST_F(ReadQuorum, MovingGroupNeedsAQuorumOfEverySet) {
  for (const StoreIndex index : {0, 1, 3}) group.add_store_indexes(index);
  EXPECT_FALSE(can_seal({{0, pb::TRUST_VERIFIED}, {2, pb::TRUST_VERIFIED}}));
  EXPECT_FALSE(can_seal({{0, pb::TRUST_VERIFIED}, {3, pb::TRUST_VERIFIED}}));
  EXPECT_TRUE(can_seal({{0, pb::TRUST_VERIFIED}, {1, pb::TRUST_VERIFIED}}));
}

}  // namespace
}  // namespace cuckoo::store
