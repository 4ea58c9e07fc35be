#pragma once

#include "archive/archive.h"
#include "archive/verification.h"
#include "harness/simulator/bucket.h"
#include "store/client/take_state.h"
#include "tests/store/store_cluster.h"

namespace cuckoo::archive {

inline const ArchiveOptions kMoveAtOnce{.is_durable = true, .keep_duration = 0s};

/// Stores, a bucket and two archiving coordinators. get_client() reads the archive too, but
/// archives nothing.
class ArchiveCluster : public store::StoreCluster {
 public:
  struct Coordinator {
    Coordinator(ArchiveCluster& cluster, const std::string& id, pb::NodeRole role,
                ArchiveOptions options);
    ~Coordinator() { node.process.kill(); }

    simulator::Node node;
    cluster::NodeDirectory directory;
    simulator::BucketClient bucket;
    std::unique_ptr<store::StoreClient> stores;
    ArchiveGuard guard;
    std::unique_ptr<ArchivingClient> client;
  };

  /// `objects` is what the bucket holds at the start. No coordinator runs yet.
  explicit ArchiveCluster(uint64_t seed = 1, store::StoreOptions options = {},
                          std::map<std::string, std::string> objects = {}, size_t store_count = 3);
  ~ArchiveCluster();

  simulator::Bucket bucket{simulation.network};
  std::array<std::optional<Coordinator>, 2> coordinators;
  /// Lacks the archive's settings.
  std::unique_ptr<store::StoreClient> plain_client;

  /// Also restarts them.
  void start_coordinators(ArchiveOptions options = kMoveAtOnce);
  void start_coordinator(size_t index, ArchiveOptions options);
  void stop_coordinators();
  void advance_coordinator_clocks(Duration step);
  /// A restart undoes it.
  void advance_store_clocks(Duration step);

  using DiskImages = std::vector<harness::SimulatedDisk::Image>;
  /// First waits until every replica has the last writes.
  DiskImages copy_disks();
  /// Restarts all stores at once with `accepts_data_loss`, and waits for their quorums.
  void restore_disks(const DiskImages& images, Duration delay = 15s);
  /// Deletes the room's record.
  void close_room(RoomId room_id);

  TakeId record_take(uint32_t frame_count = 20, bool is_complete = true,
                     std::optional<TakeId> take_id = {});
  pb::TakeState read_state(TakeId take_id);
  bool is_moved(TakeId take_id);
  /// Waits until the stores have dropped the takes.
  testing::AssertionResult wait_until_moved(const std::vector<TakeId>& take_ids,
                                            Duration timeout = 1min);
  /// A new cluster that has only this one's bucket, and expects the same frames.
  std::unique_ptr<ArchiveCluster> restore_cluster();
  Result<VerificationReport> verify_bucket(bool purges = false);

  /// The takes of which a running store has a state.
  [[nodiscard]] std::set<TakeId> list_stored_takes() const;
  /// Gives one store a chunk with `frame`, which is then not saved.
  bool append_to_replica(size_t store_index, const store::FrameId& frame);

  /// The keys that contain `text`, or whose content does.
  [[nodiscard]] std::vector<std::string> find_objects(std::string_view text) const;
  /// Every read and list of the takes, with errors, as text.
  std::string describe_answers(const std::vector<TakeId>& take_ids);

 private:
  std::optional<Coordinator> reader_;
  Duration clock_offset_{};
  bool has_restored_disks_ = false;
};

}  // namespace cuckoo::archive
