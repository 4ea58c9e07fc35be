// What one member can add to a take is bounded, so that the take can always be sealed.

#include "protocol/capture.h"
#include "store/client/blob_format.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

size_t count_blobs(StoreCluster& cluster) {
  return std::ranges::count_if(cluster.stores[0].disk.copy_image(),
                               [](const auto& entry) { return entry.second.blob_sequence != 0; });
}

/// Repeats member 2's upload of 500 frames with other payloads. Returns the first failure.
Status repeat_upload(StoreCluster& cluster, TakeId take_id, uint32_t frame_stride,
                     size_t payload_size) {
  Status status;
  for (int upload_index = 0; status && upload_index < 80; ++upload_index) {
    const std::string payload(payload_size, static_cast<char>(upload_index));
    TakeAddition addition{take_id, make_description(take_id, 0).participants(1)};
    for (uint32_t index = 0; index < 500; ++index)
      addition.frames.push_back({{take_id.number, index * frame_stride}, payload});
    status = cluster.wait_for(cluster.get_client().add_to_take(addition));
  }
  return status;
}

TEST(Quota, UploadsOfTooManyBlobsOrBytesAreRefusedForThatMemberAlone) {
  for (const bool is_one_block : {false, true}) {
    StoreCluster cluster;
    const TakeId take_id = cluster.draw_take_id();
    cluster.append_range(take_id, 0, 1);
    const Status status = is_one_block ? repeat_upload(cluster, take_id, 1, kMaxPayloadBytes)
                                       : repeat_upload(cluster, take_id, kBlockFrames, 3);
    ASSERT_TRUE(status.has_error(ErrorCode::kRateLimited));
    EXPECT_LT(count_blobs(cluster), 17'000);
    EXPECT_TRUE(cluster.upload_range(take_id, 1, 100));
    cluster.wait_for(cluster.start_seal(make_description(take_id, 100)));
    EXPECT_EQ(cluster.wait_for(cluster.get_client().get_manifest(take_id))->stems(0).frame_count(),
              100);
  }
}

TEST(Quota, RepeatedUploadIsChargedOnce) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  for (int attempt = 0; attempt < 600; ++attempt)
    ASSERT_TRUE(cluster.upload_range(take_id, 0, 500));
}

TEST(Quota, StreamOfScatteredFramesEndsAtTheQuotaAndOthersAreStillSaved) {
  StoreCluster cluster;
  const TakeId take_id = cluster.draw_take_id();
  for (uint32_t step = 0; step < 300; ++step) {
    for (uint32_t block = 0; block < 100; ++block)
      cluster.append_frame({take_id, 2, take_id.number, block * kBlockFrames + step});
    cluster.append_frame({take_id, 1, take_id.number, 100 * kBlockFrames + 10 * step});
    cluster.run_for(200ms);
  }
  cluster.run_for(1s);
  EXPECT_LT(count_blobs(cluster), 18'000);
  EXPECT_EQ(std::ranges::count_if(cluster.saved_frames,
                                  [](const auto& entry) { return entry.first.member_id == 1; }),
            300);
  cluster.wait_for(cluster.start_seal(make_description(take_id, 100)));
  EXPECT_TRUE(cluster.verify_take(take_id));
}

TEST(Quota, OversizedDeclarationsCountAsUndeclaredAndStopNoRevision) {
  StoreCluster cluster;
  const TakeId take_id = cluster.record_takes(1)[0];
  const auto declare_run = [&](MemberId member_id, uint32_t run, int range_count) {
    TakeAddition addition{take_id};
    addition.participant.set_member_id(member_id);
    addition.participant.set_user_id("user-" + std::to_string(member_id));
    pb::CaptureDeclaration& declaration = *addition.participant.add_declarations();
    declaration.set_instance_id(run);
    declaration.set_version(1);
    for (int index = 0; index < range_count; ++index)
      protocol::append_position(*declaration.mutable_ranges(), run, 2 * index);
    ASSERT_TRUE(cluster.wait_for(cluster.get_client().add_to_take(addition)));
  };
  for (uint32_t run = 1; run <= 60; ++run) declare_run(2 + run % 10, run, 4096);
  declare_run(1, 1, 4096);
  ASSERT_TRUE(cluster.upload_range(take_id, 20, 30));
  cluster.run_for(30s);
  const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take_id));
  EXPECT_LT(manifest->ByteSizeLong(), 2 << 20);
  EXPECT_EQ(manifest->stems(0).frame_count(), 30);
  for (const pb::Stem& stem : manifest->stems())
    EXPECT_EQ(stem.has_undeclared_from(), stem.member_id() != 1);
}

}  // namespace
}  // namespace cuckoo::store
