// Frames and declarations that reach a take after its seal, and the take's completeness.

#include <gmock/gmock.h>

#include "protocol/capture.h"
#include "protocol/mixer_rpc.pb.h"
#include "store/client/blob_format.h"
#include "store/replica/take_table.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::store {
namespace {

constexpr Duration kRevisionTimeout = 30s;

/// Declares positions [first_index, end_index) with the tests' payloads.
pb::CaptureDeclaration make_declaration(TakeId take_id, MemberId member_id, uint32_t first_index,
                                        uint32_t end_index, uint64_t instance_id = 1) {
  pb::CaptureDeclaration declaration;
  declaration.set_instance_id(instance_id);
  declaration.set_version(end_index + 1);
  for (uint32_t index = first_index; index < end_index; ++index) {
    protocol::add_declared_frame(
        declaration, {take_id.number, index},
        as_byte_span(make_payload({take_id, member_id, take_id.number, index})));
  }
  return declaration;
}

class Revision : public testing::Test {
 protected:
  /// Saves positions [0, saved_count) of both members, in a take of 100 positions.
  void record_and_seal(uint32_t saved_count) {
    cluster_.append_range(take_id_, 0, saved_count);
    ASSERT_TRUE(cluster_.wait_until_saved());
    cluster_.wait_for(cluster_.start_seal(description_));
  }

  /// Adds positions [first_index, end_index). `suffix` is appended to each payload.
  Status add_frames(MemberId member_id, uint32_t first_index, uint32_t end_index,
                    std::optional<pb::CaptureDeclaration> declaration = {},
                    const std::string& suffix = "") {
    TakeAddition addition{take_id_, make_description(take_id_, 0).participants(member_id - 1)};
    if (declaration) *addition.participant.add_declarations() = *declaration;
    std::map<FrameId, std::string> payloads;
    for (uint32_t index = first_index; index < end_index; ++index) {
      const FrameId frame{take_id_, member_id, take_id_.number, index};
      addition.frames.push_back(
          {{frame.segment, index}, payloads[frame] = make_payload(frame) + suffix});
    }
    const Status status = cluster_.wait_for(client_.add_to_take(addition));
    for (const auto& [frame, payload] : payloads) {
      if (!status) break;
      cluster_.appended_frames.insert(frame);
      cluster_.saved_frames.try_emplace(frame);
    }
    return status;
  }

  /// Gives store 0 alone a chunk with one frame of member 1.
  BlobKey append_to_first_store(uint32_t frame_index) {
    const FrameId frame{take_id_, 1, take_id_.number, frame_index};
    const BlobKey key{frame.segment, frame_index / kBlockFrames, 7};
    std::string blob = start_blob();
    append_chunk_frame(blob, {frame.member_id, frame_index, make_payload(frame)});
    pb::AppendRequest request;
    *request.add_chunks() = finish_chunk(blob, take_id_, key);
    request.add_group_epochs(get_group(*cluster_.get_map(), take_id_.room_id).epoch());
    EXPECT_TRUE(cluster_.wait_for(cluster_.call_store<pb::AppendResponse>(0, request, 1s)));
    return key;
  }

  /// If store 0 returns after this, it hands its takes off and deletes them.
  void replace_first_store() {
    cluster_.kill_store(0);
    cluster_.add_store("");
    cluster_.run_for(10min);
  }

  pb::Manifest get_manifest(uint32_t revision = kNewestRevision) {
    return *cluster_.wait_for(client_.get_manifest(take_id_, revision));
  }

  pb::Manifest get_manifest_after_revision() {
    cluster_.run_for(kRevisionTimeout);
    return get_manifest();
  }

  int count_frames(MemberId member_id, uint32_t revision) {
    return cluster_
        .wait_for(client_.read_stem(take_id_, member_id, {}, kMaxFramesPerPage, revision))
        ->frame_indexes_size();
  }

  void add_declaration(MemberId member_id, pb::CaptureDeclaration declaration) {
    *description_.mutable_participants(member_id - 1)->add_declarations() = std::move(declaration);
  }

  void add_placeholder(MemberId member_id, uint64_t instance_id = 1) {
    description_.mutable_participants(member_id - 1)
        ->add_declarations()
        ->set_instance_id(instance_id);
  }

  StoreCluster cluster_;
  StoreClient& client_ = cluster_.get_client();
  const TakeId take_id_ = cluster_.draw_take_id();
  pb::TakeDescription description_ = make_description(take_id_, 100);
};

bool is_complete(const pb::Manifest& manifest, MemberId member_id) {
  return manifest.description().participants(member_id - 1).is_complete();
}

TEST_F(Revision, LateFramesOfAMixerAndAnUploadAreAddedAndEarlierRevisionsStayIdentical) {
  record_and_seal(20);
  const pb::Manifest first = get_manifest();
  cluster_.append_range(take_id_, 20, 30, 1);
  ASSERT_TRUE(cluster_.wait_until_saved(1s));
  const pb::Manifest second = get_manifest_after_revision();
  ASSERT_TRUE(add_frames(1, 30, 1500));
  EXPECT_EQ(get_manifest_after_revision().revision(), 3);

  EXPECT_TRUE(cluster_.verify_take(take_id_));
  EXPECT_TRUE(cluster_.has_three_copies());
  EXPECT_EQ(get_manifest(1).DebugString(), first.DebugString());
  EXPECT_EQ(get_manifest(2).DebugString(), second.DebugString());
  EXPECT_EQ(count_frames(1, 1), 20);
  EXPECT_EQ(count_frames(1, 2), 30);
  EXPECT_EQ(count_frames(1, kNewestRevision), 1500);
  EXPECT_TRUE(cluster_.wait_for(client_.get_manifest(take_id_, 4)).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(cluster_.simulation.etcd.get_key_space().get_range({kSealPrefix})->entries.empty());
}

TEST_F(Revision, RepeatedAndConflictingFramesChangeNothing) {
  cluster_.wait_for(cluster_.start_seal(description_));
  ASSERT_TRUE(add_frames(1, 0, 20, {}, "-first"));
  const pb::Manifest expected = get_manifest_after_revision();
  ASSERT_EQ(expected.revision(), 2);
  ASSERT_TRUE(add_frames(1, 0, 20, {}, "-first"));
  ASSERT_TRUE(add_frames(1, 5, 15));  // These payloads sort before the stored ones.
  EXPECT_EQ(get_manifest_after_revision().DebugString(), expected.DebugString());
  const auto page = cluster_.wait_for(client_.read_stem(take_id_, 1, {take_id_.number, 5}, 1));
  EXPECT_THAT(page->payloads(), testing::EndsWith("-first"));
}

TEST_F(Revision, AdditionToAnOpenTakeIsInItsFirstRevision) {
  ASSERT_TRUE(add_frames(1, 20, 100, make_declaration(take_id_, 1, 0, 100)));
  record_and_seal(20);
  EXPECT_TRUE(cluster_.verify_take(take_id_));
  const pb::Manifest manifest = get_manifest_after_revision();
  EXPECT_EQ(manifest.revision(), 1);
  EXPECT_TRUE(is_complete(manifest, 1));
}

TEST_F(Revision, AdditionToAnUnknownTakeRecoversItUntilAMixerDescribesIt) {
  ASSERT_TRUE(add_frames(1, 0, 10));
  cluster_.run_for(65s);
  ASSERT_TRUE(add_frames(1, 10, 50, make_declaration(take_id_, 1, 0, 50)));
  const pb::Manifest recovered = get_manifest_after_revision();
  EXPECT_TRUE(recovered.is_recovered());
  EXPECT_EQ(recovered.description().segments(1).start_tick(), 50);
  EXPECT_TRUE(is_complete(recovered, 1));

  cluster_.wait_for(cluster_.start_seal(description_));
  const pb::Manifest described = get_manifest();
  EXPECT_FALSE(described.is_recovered());
  EXPECT_EQ(described.description().segments(1).start_tick(), 100);
  EXPECT_TRUE(is_complete(described, 1));
  EXPECT_EQ(cluster_.wait_for(client_.list_user_takes("user-1", "", 10))->manifests.size(), 1);
}

TEST_F(Revision, FormerPrimaryDoesNotReplaceALaterSavedTimeline) {
  for (const bool is_sealed_by_stores : {true, false}) {
    const TakeId take_id = cluster_.draw_take_id();
    pb::TakeDescription outdated = make_description(take_id, 5000);
    outdated.mutable_segments(1)->set_sequence(2);
    pb::TakeDescription current = outdated;
    outdated.set_stop_sequence(2);
    outdated.set_is_interrupted(true);
    pb::Segment& seek = *current.mutable_segments(1);
    seek.set_take_number(1);
    seek.set_start_tick(20);
    seek.set_start_frame_index(500);
    cluster_.get_writer().save_description(current);
    cluster_.append_range(take_id, 0, 20);
    cluster_.append_frame({take_id, 1, 2, 509});
    ASSERT_TRUE(cluster_.wait_until_saved());
    cluster_.replace_etcd();
    cluster_.run_for(is_sealed_by_stores ? 70s : 0s);
    const auto seal_and_list_ticks = [&](const pb::TakeDescription& description,
                                         size_t writer_index) {
      cluster_.wait_for(cluster_.start_seal(description, writer_index));
      const Result<pb::Manifest> manifest = cluster_.wait_for(client_.get_manifest(take_id));
      std::vector<uint32_t> ticks;
      for (const pb::Segment& segment : manifest->description().segments())
        ticks.push_back(segment.start_tick());
      return ticks;
    };
    EXPECT_EQ(seal_and_list_ticks(outdated, 1), (std::vector<uint32_t>{0, 20, 30}));

    *current.add_segments() = outdated.segments(1);
    current.mutable_segments(2)->set_sequence(3);
    current.mutable_segments(2)->set_start_tick(40);
    current.set_stop_sequence(3);
    current.set_is_interrupted(true);
    EXPECT_EQ(seal_and_list_ticks(current, 0), (std::vector<uint32_t>{0, 20, 40}));
  }
}

TEST_F(Revision, FormerPrimaryDoesNotReplaceASavedStopWithTheSameSequence) {
  for (const uint32_t stop_tick : {20, 5000}) {
    const TakeId take_id = cluster_.draw_take_id();
    pb::TakeDescription description = make_description(take_id, 20);
    description.mutable_segments(1)->set_sequence(2);
    description.set_stop_sequence(2);
    cluster_.get_writer().save_description(description);
    cluster_.append_range(take_id, 0, 20);
    ASSERT_TRUE(cluster_.wait_until_saved());
    description.mutable_segments(1)->set_start_tick(stop_tick);
    description.set_is_interrupted(true);
    cluster_.wait_for(cluster_.start_seal(description, 1));
    const Result<pb::Manifest> manifest = cluster_.wait_for(client_.get_manifest(take_id));
    EXPECT_EQ(manifest->description().segments(1).start_tick(), 20);
    EXPECT_EQ(manifest->is_recovered(), stop_tick != 20);
  }
}

TEST_F(Revision, ChunkThatOnlyAReturningReplicaHasIsAdded) {
  record_and_seal(20);
  append_to_first_store(50);
  replace_first_store();
  ASSERT_EQ(get_manifest().revision(), 1);

  cluster_.start_store(0);
  EXPECT_EQ(get_manifest_after_revision().revision(), 2);
  EXPECT_EQ(count_frames(1, 2), 21);
}

TEST_F(Revision, ChunkOfALosingManifestOnAReturningReplicaIsAdded) {
  const SealedTake loser{.chunk_keys = {append_to_first_store(50)}};
  const uint64_t epoch = get_group(*cluster_.get_map(), take_id_.room_id).epoch();
  auto proposal = make_take_message<pb::ProposeRequest>(take_id_);
  proposal.set_group_epoch(epoch);
  proposal.set_manifest_id(1);
  proposal.set_manifest_blob(encode_manifest_blob(loser, take_id_, 1));
  ASSERT_TRUE(cluster_.wait_for(cluster_.call_store<pb::Empty>(0, proposal, 1s)));
  pb::MergeStateRequest commit;
  commit.set_group_epoch(epoch);
  *commit.mutable_state() = make_take_message<pb::TakeState>(take_id_);
  commit.mutable_state()->set_manifest_id(1);
  ASSERT_TRUE(cluster_.wait_for(cluster_.call_store<pb::Empty>(0, commit, 1s)));
  replace_first_store();
  record_and_seal(20);
  ASSERT_EQ(get_manifest().revision(), 1);

  cluster_.start_store(0);
  EXPECT_EQ(get_manifest_after_revision().revision(), 2);
  EXPECT_EQ(count_frames(1, 2), 21);
}

TEST_F(Revision, AdditionSurvivesAWipeWhileEtcdIsDown) {
  record_and_seal(20);
  cluster_.run_for(1s);
  // For the stores, the outage begins here. The client needs etcd to confirm a write on two
  // replicas.
  const auto etcd_partition = cluster_.simulation.network.add_partition(
      {"store-0", "store-1", "store-2"}, {"etcd-0", "etcd-1", "etcd-2"});
  const auto partition = cluster_.simulation.network.add_partition({"client"}, {"store-2"});
  ASSERT_TRUE(add_frames(1, 20, 40));
  cluster_.simulation.etcd.kill_all_members();
  cluster_.simulation.network.heal_partition(etcd_partition);
  cluster_.stores[0].disk.wipe_contents();
  cluster_.run_for(30s);
  EXPECT_GE(cluster_.get_copy_count_range().first, 2);

  cluster_.simulation.network.heal_partition(partition);
  cluster_.simulation.etcd.restart_all_members();
  EXPECT_EQ(get_manifest_after_revision().revision(), 2);
  EXPECT_TRUE(cluster_.verify_take(take_id_));
}

TEST_F(Revision, ReadThatSawARevisionOnOneReplicaIsNeverFollowedByAnOlderOne) {
  record_and_seal(20);
  cluster_.run_for(1s);  // The first seal's key is deleted meanwhile.
  ASSERT_TRUE(add_frames(1, 20, 40));
  ASSERT_TRUE(cluster_.simulation.world.run_until(
      [&] { return cluster_.is_seal_decided(take_id_); }, kRevisionTimeout));
  // The winner reaches only the store that chose it.
  simulator::Network& network = cluster_.simulation.network;
  network.add_partition({"store-0"}, {"store-1", "store-2"});
  network.add_partition({"store-1"}, {"store-2"});
  const std::string sealer_id =
      get_preferred_sealer(*cluster_.get_map(), take_id_.room_id).node_id();
  cluster_.run_for(500ms);
  const auto partition =
      network.add_partition({"client"}, {sealer_id == "store-0" ? "store-1" : "store-0"});
  ASSERT_EQ(get_manifest().revision(), 2);
  network.heal_partition(partition);
  network.add_partition({"client"}, {sealer_id});
  EXPECT_EQ(get_manifest().revision(), 2);
}

TEST_F(Revision, StemIsCompleteOnlyOnceItHasEverythingDeclared) {
  add_declaration(1, make_declaration(take_id_, 1, 0, 60));
  add_placeholder(2);
  record_and_seal(20);
  const pb::Manifest first = get_manifest();
  EXPECT_FALSE(is_complete(first, 1));
  ASSERT_EQ(first.stems(0).missing_ranges_size(), 1);
  EXPECT_EQ(first.stems(0).missing_ranges(0).first_frame_index(), 20);
  EXPECT_EQ(first.stems(0).missing_ranges(0).frame_count(), 40);
  EXPECT_FALSE(first.stems(0).has_undeclared_from());
  EXPECT_FALSE(is_complete(first, 2));
  EXPECT_EQ(first.stems(1).undeclared_from().segment(), take_id_.number);

  ASSERT_TRUE(add_frames(1, 20, 60));
  ASSERT_TRUE(add_frames(2, 0, 0, make_declaration(take_id_, 2, 0, 20)));
  const pb::Manifest second = get_manifest_after_revision();
  EXPECT_TRUE(is_complete(second, 1));
  EXPECT_TRUE(is_complete(second, 2));
  EXPECT_EQ(second.stems(0).missing_ranges_size(), 0);
  EXPECT_FALSE(second.stems(1).has_undeclared_from());
}

TEST_F(Revision, EveryRunOfTheAppMustDeclare) {
  add_declaration(1, make_declaration(take_id_, 1, 0, 10));
  add_placeholder(1, 2);
  description_.mutable_participants(0)->set_is_complete(true);
  record_and_seal(20);
  EXPECT_FALSE(is_complete(get_manifest(), 1));
  EXPECT_EQ(get_manifest().stems(0).undeclared_from().frame_index(), 10);

  // The stem's frames 10 and 11 are in no declaration.
  cluster_.get_writer().append_declaration(take_id_, 1, make_declaration(take_id_, 1, 12, 20, 2),
                                           0);
  EXPECT_TRUE(is_complete(get_manifest_after_revision(), 1));
}

TEST_F(Revision, StemWithOtherPayloadsThanDeclaredIsIncomplete) {
  add_declaration(1, make_declaration(take_id_, 2, 0, 20));
  add_declaration(2, make_declaration(take_id_, 1, 0, 10));
  record_and_seal(20);
  EXPECT_FALSE(is_complete(get_manifest(), 1));
  EXPECT_FALSE(is_complete(get_manifest(), 2));
}

TEST_F(Revision, SealOfAFinishedTakeAddsItsDeclarationsOnce) {
  record_and_seal(20);
  add_declaration(1, make_declaration(take_id_, 1, 0, 20));
  for (const size_t writer_index : {1, 0}) {
    cluster_.wait_for(cluster_.start_seal(description_, writer_index));
    EXPECT_EQ(get_manifest().revision(), 2);
    EXPECT_TRUE(is_complete(get_manifest(), 1));
  }
}

TEST_F(Revision, AcknowledgedChunkThatNoReplicaHasIsReportedUntilACopyReturns) {
  description_.mutable_participants(0)->set_is_complete(true);
  cluster_.append_range(take_id_, 0, 20);
  ASSERT_TRUE(cluster_.wait_until_saved());
  cluster_.run_for(1s);
  const harness::SimulatedDisk::Image intact_image = cluster_.stores[0].disk.copy_image();
  for (StoreCluster::Store& store : cluster_.stores) store.disk.truncate_blobs(SIZE_MAX / 2);
  cluster_.wait_for(cluster_.start_seal(description_));
  const pb::Manifest first = get_manifest_after_revision();
  EXPECT_EQ(first.revision(), 1);
  EXPECT_EQ(first.lost_ranges_size(), 1);
  EXPECT_FALSE(is_complete(first, 1));

  cluster_.stores[0].disk.restore_image(intact_image);
  cluster_.start_store(0);
  const pb::Manifest second = get_manifest_after_revision();
  EXPECT_EQ(second.lost_ranges_size(), 0);
  EXPECT_TRUE(is_complete(second, 1));
  EXPECT_TRUE(cluster_.verify_take(take_id_));
}

TEST_F(Revision, RevisionWaitsRatherThanDropAChunkOfThePreviousOne) {
  record_and_seal(20);
  cluster_.run_for(1s);
  cluster_.kill_store(0);
  cluster_.run_for(6min);
  ASSERT_EQ(cluster_.get_store_state(0), pb::STORE_STATE_LOST);
  for (const size_t index : {1, 2}) {
    harness::SimulatedDisk& disk = cluster_.stores[index].disk;
    for (const auto& [disk_key, entry] : disk.copy_image()) {
      if (entry.blob_sequence != 0 && !parse_disk_key(disk_key)->second.is_manifest())
        disk.corrupt_blob(disk_key);
    }
    cluster_.run_for(10s);
  }
  ASSERT_TRUE(add_frames(1, 20, 30));
  EXPECT_EQ(get_manifest_after_revision().revision(), 1);

  cluster_.start_store(0);
  EXPECT_EQ(get_manifest_after_revision().revision(), 2);
  EXPECT_TRUE(cluster_.verify_take(take_id_));
}

TEST_F(Revision, ErasureReachesEveryRevisionAndLaterAdditions) {
  record_and_seal(20);
  ASSERT_TRUE(add_frames(1, 20, 30));
  cluster_.run_for(kRevisionTimeout);
  ASSERT_TRUE(add_frames(1, 30, 40, make_declaration(take_id_, 1, 0, 40)));
  ASSERT_TRUE(add_frames(2, 20, 40));
  ASSERT_EQ(cluster_.wait_for(client_.erase_user("user-1"))->erased_take_count, 1);
  EXPECT_TRUE(add_frames(1, 40, 50).has_error(ErrorCode::kPermissionDenied));
  cluster_.append_range(take_id_, 50, 60);
  const uint32_t newest_revision = get_manifest_after_revision().revision();

  ASSERT_GE(newest_revision, 3);
  for (uint32_t revision = 1; revision <= newest_revision; ++revision) {
    const pb::Manifest manifest = get_manifest(revision);
    ASSERT_EQ(manifest.stems_size(), 1);
    EXPECT_EQ(manifest.stems(0).member_id(), 2);
    EXPECT_EQ(manifest.description().participants_size(), 1);
  }
  EXPECT_EQ(count_frames(2, newest_revision), 50);
  for (const auto& [frame, copy_count] : cluster_.count_copies()) EXPECT_EQ(frame.member_id, 2);
  for (const StoreCluster::Store& store : cluster_.stores) {
    for (const auto& [disk_key, entry] : store.disk.copy_image())
      EXPECT_THAT(entry.bytes, testing::Not(testing::ContainsRegex("(user|name)-1")));
  }
  EXPECT_TRUE(cluster_.wait_for(client_.list_user_takes("user-1", "", 10))->manifests.empty());
}

TEST_F(Revision, DeletedTakeRefusesAdditionsAndAppends) {
  record_and_seal(20);
  ASSERT_TRUE(add_frames(1, 20, 30));
  EXPECT_FALSE(*cluster_.wait_for(client_.is_take_deleted(take_id_)));
  ASSERT_TRUE(cluster_.wait_for(client_.delete_take(take_id_)));
  EXPECT_TRUE(*cluster_.wait_for(client_.is_take_deleted(take_id_)));
  EXPECT_TRUE(add_frames(1, 30, 40).has_error(ErrorCode::kNotFound));
  cluster_.append_range(take_id_, 40, 50);
  EXPECT_FALSE(cluster_.wait_until_saved(kRevisionTimeout));
  EXPECT_TRUE(cluster_.count_copies().empty());
  EXPECT_TRUE(cluster_.read_take(take_id_).has_error(ErrorCode::kNotFound));
}

TEST_F(Revision, OversizedFrameIsRefused) {
  EXPECT_TRUE(add_frames(1, 0, 1, {}, std::string(kMaxPayloadBytes, 'x'))
                  .has_error(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace cuckoo::store
