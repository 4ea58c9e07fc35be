#include "store/client/take_annotations.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace cuckoo::store {
namespace {

pb::TakeAnnotations draw_annotations(Random& random) {
  pb::TakeAnnotations annotations;
  if (const uint64_t nonce = random() % 4; nonce != 0) {
    annotations.mutable_mix_ballot()->set_number(1 + random() % 2);
    annotations.mutable_mix_ballot()->set_nonce(nonce);
    annotations.set_mix(annotations.mix_ballot().DebugString());
    if (random() % 2 == 0) annotations.add_former_mix_nonces(nonce);
  }
  if (const uint64_t number = random() % 3; number != 0) {
    annotations.mutable_proposal()->mutable_ballot()->set_number(number);
    annotations.mutable_proposal()->set_mix(std::to_string(number));
  }
  if (random() % 2 == 0) annotations.add_generation_nonces(1 + random() % 3);
  annotations.mutable_promised_ballot()->set_number(random() % 4);
  annotations.set_link_generation(random() % 3);
  const uint64_t first_id = random() % 600;
  for (uint64_t count = random() % 300; count != 0; --count)
    annotations.add_revoked_link_ids(first_id + count);
  return merge_annotations(annotations, {});
}

TEST(TakeAnnotationsTest, MergeInAnyOrderWithinTheLimitAndRestoreNoLink) {
  SeededRandom random(1);
  int overflow_count = 0;
  for (int round = 0; round < 3000; ++round) {
    const pb::TakeAnnotations first = draw_annotations(random);
    const pb::TakeAnnotations second = draw_annotations(random);
    const pb::TakeAnnotations third = draw_annotations(random);
    const pb::TakeAnnotations merged = merge_annotations(merge_annotations(first, second), third);
    ASSERT_EQ(merged.SerializeAsString(),
              merge_annotations(merge_annotations(third, second), first).SerializeAsString());
    ASSERT_LE(merged.revoked_link_ids_size(), kMaxMergedRevokedLinks);
    for (const pb::TakeAnnotations* part : {&first, &second, &third}) {
      ASSERT_TRUE(includes_annotations(merged, *part));
      ASSERT_EQ(merge_annotations(merged, *part).SerializeAsString(), merged.SerializeAsString());
      ASSERT_EQ(includes_annotations(*part, merged),
                part->SerializeAsString() == merged.SerializeAsString());
    }
    overflow_count += merged.link_generation() == 3 ? 1 : 0;
  }
  EXPECT_GT(overflow_count, 0);
}

}  // namespace
}  // namespace cuckoo::store
