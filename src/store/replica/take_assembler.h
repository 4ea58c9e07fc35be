#pragma once

#include "store/replica/blob_copier.h"
#include "store/replica/manifest_builder.h"

namespace cuckoo::store {

/// What a manifest is built from.
struct AssemblyInput {
  TakeId take_id;
  /// The manifest to extend, without `erased_member_ids`. Nothing for the take's first.
  std::optional<SealedTake> base;
  uint64_t base_manifest_id = 0;
  /// The chunks and participant entries that `base` lacks.
  BlobKeys new_keys;
  /// The mixer's. It is derived from the frames if neither this nor `base` has one.
  std::optional<pb::TakeDescription> description;
  std::vector<MemberId> erased_member_ids;
  /// The highest DiskIdentity.revision_floor of the fenced replicas.
  uint32_t revision_floor = 0;
  bool is_final = false;

  /// Returns revision_floor if the take of `manifest` may have started before that time, else 0.
  [[nodiscard]] uint32_t get_min_number(const pb::Manifest& manifest) const;
  /// False if the manifest would equal `base`.
  [[nodiscard]] bool has_news() const;
  [[nodiscard]] bool needs_manifest() const {
    return !(base && base->is_final) && (is_final || has_news());
  }
};

/// Builds the manifests of seals. The earlier blocks of an open take are hashed while it is still
/// recorded, by the replica that its mixer will ask first, so a seal usually reads only the last
/// blocks. That progress is only in memory.
class TakeAssembler {
 public:
  TakeAssembler(Replica& replica, BlobCopier& copier);

  /// The result keeps the revision number of input.base if readers would see no difference.
  Future<Result<SealedTake>> assemble_take(AssemblyInput input);

 private:
  struct Progress {
    /// Reads the block. Adds it unless chunks are absent or corrupt, and returns those.
    BlobKeys add_block(DiskReader& reader, TakeId take_id, const BlobKeys& keys,
                       const LateChunks& late_chunks);
    /// Adds the blocks on the local disk that the recording has left behind.
    void add_complete_blocks(DiskReader& reader, TakeId take_id);
    /// Sorts after the keys of the added blocks, and before all others.
    [[nodiscard]] BlobKey get_end_key() const;

    ManifestBuilder builder;
    BlobRuns chunks;
  };
  using ProgressMap = std::map<TakeId, std::unique_ptr<Progress>>;

  /// One call of assemble_take().
  struct Assembly {
    TakeId take_id;
    Time listing_time;
    SealedTake sealed;
    std::unique_ptr<Progress> progress = std::make_unique<Progress>();
    /// Filled by merge_participant_blobs().
    std::vector<pb::TakeDescription> timelines;
  };
  /// Consumes the blobs if all are intact. Otherwise returns those that are not.
  using BlobConsumer = std::function<BlobKeys(DiskReader&, const BlobKeys&)>;

  Detached follow_open_takes();
  /// Starts and drops progress, so that it exists for those of `take_ids` that this store is to
  /// seal.
  void select_takes(const std::vector<TakeId>& take_ids);

  /// Copies the blobs that `consumer` misses from peers, and adds to lost_keys those that none has.
  Future<Status> consume_blobs(Assembly& assembly, BlobKeys keys, BlobConsumer consumer);
  Future<Status> hash_chunks(Assembly& assembly);
  Future<Status> merge_participant_blobs(Assembly& assembly, BlobKeys keys, bool is_derived,
                                         pb::TakeDescription& description);
  /// Sets the manifest of `assembly`, whose chunks must be hashed.
  Future<Status> describe_take(Assembly& assembly, const AssemblyInput& input);
  Future<Status> check_completeness(Assembly& assembly);

  Replica& replica_;
  BlobCopier& copier_;
  ProgressMap progress_;
  /// The entries of progress_ that a disk job is using.
  std::map<TakeId, Progress*> busy_takes_;
};

}  // namespace cuckoo::store
