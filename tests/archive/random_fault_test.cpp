#include <gmock/gmock.h>

#include "archive/archive.pb.h"
#include "archive/layout.h"
#include "store/client/take_state.h"
#include "tests/archive/archive_cluster.h"
#include "tests/store/annotation_history.h"

namespace cuckoo::archive {
namespace {

/// Records, uploads, deletes, erases and reads while the bucket, the coordinators and one store
/// fail, all disks are rolled back, and states expire. Only user-2 is erased.
class ArchiveFaultRun {
 public:
  explicit ArchiveFaultRun(uint64_t seed)
      : cluster_(seed, {.absent_timeout = 5s, .scrub_interval = 10s}, {}, 3 + seed % 2),
        options_{.is_durable = true, .keep_duration = seed % 3 * 2s},
        target_index_(draw_index(3)) {
    cluster_.start_coordinators(options_);
  }

  /// Also saves mixes and revokes links, beside all other calls.
  void enable_annotations() { annotates_takes_ = true; }

  /// Also replaces the bucket for a while or for good, and damages objects of takes on the stores.
  void enable_bucket_changes() {
    // The cluster registers the first bucket that it sees.
    cluster_.run_for(2s);
    changes_bucket_ = true;
  }

  void run_rounds() {
    for (int round = 0; round < 40 && !testing::Test::HasFailure(); ++round) {
      if (draw_index(2) == 0) inject_fault();
      if (changes_bucket_) change_bucket();
      run_operation();
      if (annotates_takes_) start_annotation_calls();
      // Short delays hit the steps of a move, which begin once a second.
      cluster_.run_for(Duration(draw_index((draw_index(2) == 0 ? 50ms : 2000ms) / 1ns)));
      for (Take& take : takes_) {
        if (draw_index(3) == 0) check_read(cluster_, take);
      }
    }
    if (!testing::Test::HasFailure()) check_outcome();
  }

 private:
  /// kStarted: the call failed, so either outcome is right until a read shows the removal.
  enum class Removal { kNone, kStarted, kObserved, kAcknowledged };

  struct Take {
    TakeId id;
    Removal deletion = Removal::kNone;
    Removal erasure = Removal::kNone;
    uint32_t next_frame_index = 20;
    /// The bucket can have more than the stores.
    bool is_in_rollback = false;
    /// Member 1's stem, by revision.
    std::map<uint32_t, std::string> stem_hashes;
    std::shared_ptr<store::AnnotationHistory> annotations =
        std::make_shared<store::AnnotationHistory>(id);
  };

  size_t draw_index(size_t count) { return cluster_.get_random().draw_index(count); }

  void inject_fault() {
    simulator::Bucket::Faults& faults = cluster_.bucket.faults;
    auto& coordinator = cluster_.coordinators[draw_index(2)];
    harness::SimulatedDisk& disk = cluster_.stores[target_index_].disk;
    switch (draw_index(17)) {
      case 0:
        faults = {.failure_probability = 0.1, .lost_reply_probability = 0.1};
        return;
      case 1:
        faults = {.delay_probability = 0.1, .max_delay = 40s};
        return;
      case 2:
        faults = {.delay_probability = 1, .max_delay = 300ms, .corruption_probability = 0.05};
        return;
      case 3:
        // An outage of a day outlasts the delayed writes.
        faults.is_down = true;
        cluster_.run_for(40s);
        return cluster_.advance_coordinator_clocks(24h);
      case 4:
        return cluster_.start_coordinator(draw_index(2), options_);
      case 5:
        return coordinator->node.process.stall_for(Duration(draw_index(20s / 1ns)));
      case 6:
        return cluster_.start_store(target_index_);
      case 7:
        return disk.restore_image(std::exchange(old_image_, disk.copy_image()));
      case 8:
        return cluster_.stores[target_index_].node->process.stall_for(
            Duration(draw_index(10s / 1ns)));
      case 9:
        cluster_.advance_store_clocks(9 * 24h);
        return cluster_.run_for(Duration(draw_index(130s / 1ns)));
      case 10:
        return roll_back_archived_writes();
      case 11:
        return roll_back_removal();
      case 12:
        if (takes_.empty()) return;
        std::ignore = cluster_.append_to_replica(
            target_index_, {takes_[draw_index(takes_.size())].id, MemberId(1 + draw_index(2)), 1,
                            uint32_t(200 + draw_index(100))});
        return;
      default:
        faults = {};
    }
  }

  void change_bucket() {
    restore_bucket();
    switch (draw_index(10)) {
      case 0:
        real_objects_ = std::exchange(cluster_.bucket.objects, {});
        return;
      case 1:
        real_objects_ = std::exchange(cluster_.bucket.objects, make_foreign_objects());
        return;
      case 2:
        return switch_to_copy();
      case 3:
      case 4:
        return damage_object();
      default:
        return;
    }
  }

  void restore_bucket() {
    if (real_objects_) cluster_.bucket.objects = *std::exchange(real_objects_, std::nullopt);
  }

  static std::map<std::string, std::string> make_foreign_objects() {
    pb::ArchiveIdentity identity;
    identity.set_format_version(kFormatVersion);
    identity.set_id("another cluster");
    return {{kIdentityKey, encode_document(identity)}};
  }

  /// The copy has none of the takes that are on the stores. It must get them before a rollback.
  void switch_to_copy() {
    end_faults();
    cluster_.stop_coordinators();
    cluster_.run_for(20s);
    for (const Take& take : takes_) {
      if (!store::is_readable(cluster_.read_state(take.id)) || take.is_in_rollback) continue;
      std::erase_if(cluster_.bucket.objects, [&](const auto& object) {
        return parse_take_key(object.first) == take.id || object.first == make_copy_key(take.id);
      });
    }
    options_.location += "-copy";
    cluster_.start_coordinators(options_);
    cluster_.run_for(30s);
  }

  /// Of a take whose move has not begun, so that the stores can replace it.
  void damage_object() {
    if (takes_.empty()) return;
    end_faults();
    cluster_.stop_coordinators();
    cluster_.run_for(20s);
    const Take& take = takes_[draw_index(takes_.size())];
    const pb::TakeState state = cluster_.read_state(take.id);
    std::vector<std::string> keys = cluster_.find_objects(make_take_prefix(take.id));
    std::erase_if(keys, [](const std::string& key) {
      return !key.ends_with(".opus") && key.find("/annotations-") == std::string::npos;
    });
    if (store::is_readable(state) && !state.archive().is_frozen() && !take.is_in_rollback &&
        !keys.empty()) {
      const std::string& key = keys[draw_index(keys.size())];
      cluster_.bucket.objects[key].pop_back();
      if (draw_index(2) == 0) cluster_.bucket.objects.erase(key);
      // The stores have the only intact copy from here on.
      has_damaged_object_ = true;
    }
    cluster_.start_coordinators(options_);
  }

  void start_annotation_calls() {
    const Take& take = takes_[takes_.size() - 1 - draw_index(1 + draw_index(takes_.size()))];
    for (size_t call_count = draw_index(5); call_count != 0; --call_count)
      take.annotations->start_random_call(cluster_.get_client(), cluster_.get_random());
  }

  /// Outlasts the delayed writes. A restart forgets the delays of the retries.
  void end_faults() {
    restore_bucket();
    cluster_.bucket.faults = {};
    cluster_.run_for(40s);
    cluster_.start_coordinators(options_);
  }

  /// The archive has everything by then, so the old disks may change no answer.
  void roll_back_archived_writes() {
    if (has_damaged_object_) return;
    if (old_images_.empty()) return void(old_images_ = cluster_.copy_disks());
    end_faults();
    cluster_.run_for(20s);
    restore_disks(std::exchange(old_images_, {}));
  }

  /// The archive can be behind, so only a removal that is acknowledged must stay.
  void roll_back_removal() {
    // This can undo an annotation that a read has shown, but that was not acknowledged.
    if (takes_.empty() || cluster_.stores.size() != store::kReplicaCount || annotates_takes_)
      return;
    cluster_.run_for(20s);
    const ArchiveCluster::DiskImages images = cluster_.copy_disks();
    for (size_t count = 1 + draw_index(2); count > 0; --count) {
      draw_index(3) == 0 ? delete_take(takes_[draw_index(takes_.size())]) : erase_user();
      if (draw_index(2) == 0) cluster_.bucket.faults = {};
    }
    restore_disks(images);
  }

  /// A newer disk would show that the others have lost writes, and the group would wait.
  void restore_disks(const ArchiveCluster::DiskImages& images) {
    for (Take& take : takes_) take.is_in_rollback = true;
    cluster_.restore_disks(images);
    old_image_ = images[target_index_];
  }

  static void record_removal(Removal& removal, bool is_acknowledged) {
    removal = std::max(removal, is_acknowledged ? Removal::kAcknowledged : Removal::kStarted);
  }

  void delete_take(Take& take) {
    const Status status = cluster_.wait_for(cluster_.get_client().delete_take(take.id));
    EXPECT_FALSE(status.has_error(ErrorCode::kNotFound));
    record_removal(take.deletion, static_cast<bool>(status));
  }

  void erase_user() {
    const auto erasure = cluster_.wait_for(cluster_.get_client().erase_user("user-2"));
    for (Take& take : takes_) record_removal(take.erasure, static_cast<bool>(erasure));
  }

  void run_operation() {
    const size_t choice = draw_index(12);
    if (takes_.empty() || (choice < 4 && takes_.size() < 8))
      return takes_.push_back({cluster_.record_take(20, draw_index(4) != 0)});
    Take& take = takes_[draw_index(takes_.size())];
    if (choice == 10) {
      delete_take(take);
    } else if (choice == 11) {
      erase_user();
    } else {
      const MemberId member_id = choice == 9 ? 2 : 1;
      take.next_frame_index += 2;
      const Status status = cluster_.upload_range(take.id, take.next_frame_index - 2,
                                                  take.next_frame_index, member_id);
      const Removal erasure = member_id == 2 ? take.erasure : Removal::kNone;
      EXPECT_FALSE(status.has_error(ErrorCode::kPermissionDenied) && erasure == Removal::kNone);
      EXPECT_FALSE(status && erasure >= Removal::kObserved);
      EXPECT_FALSE(status.has_error(ErrorCode::kNotFound) && take.deletion == Removal::kNone);
      EXPECT_FALSE(status && take.deletion >= Removal::kObserved);
    }
  }

  static void check_removal(Removal& removal, bool is_removed) {
    ASSERT_NE(removal, is_removed ? Removal::kNone : Removal::kObserved);
    ASSERT_TRUE(is_removed || removal != Removal::kAcknowledged);
    if (is_removed) removal = std::max(removal, Removal::kObserved);
  }

  static void check_read(ArchiveCluster& cluster, Take& take) {
    SCOPED_TRACE(format_take_id(take.id));
    const auto manifest = cluster.wait_for(cluster.get_client().get_manifest(take.id));
    if (!manifest && !manifest.has_error(ErrorCode::kNotFound)) return;
    check_removal(take.deletion, !manifest);
    if (!manifest) return;
    check_removal(take.erasure, manifest->stems_size() == 1);
    const std::string& hash = manifest->stems(0).sha256();
    EXPECT_EQ(take.stem_hashes.try_emplace(manifest->revision(), hash).first->second, hash);
    EXPECT_EQ(take.stem_hashes.rbegin()->first, manifest->revision());
  }

  void check_outcome() {
    end_faults();
    for (const Take& take : takes_) {
      while (take.annotations->has_pending_call()) cluster_.run_for(1s);
    }
    cluster_.advance_coordinator_clocks(400 * 24h);
    std::vector<TakeId> take_ids;
    std::ranges::transform(takes_, std::back_inserter(take_ids), &Take::id);
    ASSERT_TRUE(cluster_.wait_until_moved(take_ids, 5min));
    cluster_.run_for(65s);
    cluster_.advance_store_clocks(1000 * 24h);
    // What only an old disk has can wait for the next comparison, which is 10 minutes away.
    for (int minute = 0; minute < 20 && !cluster_.list_stored_takes().empty(); ++minute)
      cluster_.run_for(1min);
    for (Take& take : takes_) check_read(cluster_, take);
    std::erase_if(cluster_.saved_frames, [&](const auto& entry) {
      const Take& take = *std::ranges::find(takes_, entry.first.take_id, &Take::id);
      return entry.first.member_id == 2 && take.erasure >= Removal::kObserved;
    });
    const std::unique_ptr<ArchiveCluster> restored = cluster_.restore_cluster();
    for (ArchiveCluster* cluster : {&cluster_, restored.get()}) {
      size_t kept_count = 0;
      for (Take& take : takes_) {
        check_read(*cluster, take);
        if (take.deletion >= Removal::kObserved) continue;
        ++kept_count;
        ASSERT_TRUE(cluster->verify_take(take.id));
        if (!annotates_takes_) continue;
        ASSERT_TRUE(cluster->wait_for(take.annotations->check_read(cluster->get_client())));
      }
      const auto page = cluster->wait_for(cluster->get_client().list_user_takes("user-1", "", 100));
      EXPECT_EQ(page->manifests.size(), kept_count);
    }
    EXPECT_THAT(cluster_.count_copies(), testing::IsEmpty());
    for (const TakeId take_id : cluster_.list_stored_takes())
      ADD_FAILURE() << "a store keeps " << cluster_.read_state(take_id).ShortDebugString();
    const Result<VerificationReport> report = cluster_.verify_bucket();
    EXPECT_EQ(report->damaged_take_count, 0);
    EXPECT_EQ(report->unpurged_take_count, 0);
  }

  ArchiveCluster cluster_;
  ArchiveOptions options_;
  const size_t target_index_;
  harness::SimulatedDisk::Image old_image_;
  ArchiveCluster::DiskImages old_images_;
  std::vector<Take> takes_;
  bool annotates_takes_ = false;
  bool changes_bucket_ = false;
  bool has_damaged_object_ = false;
  /// While another bucket is in place.
  std::optional<std::map<std::string, std::string>> real_objects_;
};

TEST(SlowArchiveFaults, LoseNothingAndBringNothingBack) {
  store::run_seeds("1-12", [](uint64_t seed) { ArchiveFaultRun(seed).run_rounds(); });
}

TEST(SlowArchiveFaults, LoseNoAnnotation) {
  store::run_seeds("1-6", [](uint64_t seed) {
    ArchiveFaultRun run(seed);
    run.enable_annotations();
    run.run_rounds();
  });
}

TEST(SlowArchiveFaults, LoseNothingInAnEmptyForeignCopiedOrDamagedBucket) {
  store::run_seeds("1-12", [](uint64_t seed) {
    ArchiveFaultRun run(seed);
    run.enable_bucket_changes();
    if (seed % 2 == 0) run.enable_annotations();
    run.run_rounds();
  });
}

}  // namespace
}  // namespace cuckoo::archive
