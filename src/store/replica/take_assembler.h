#pragma once

#include "store/replica/blob_copier.h"
#include "store/replica/open_take_hasher.h"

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

/// Builds the manifests of seals.
class TakeAssembler {
 public:
  TakeAssembler(Replica& replica, BlobCopier& copier);

  /// The result keeps the revision number of input.base if readers would see no difference.
  Future<Result<SealedTake>> assemble_take(AssemblyInput input);

 private:
  /// One call of assemble_take().
  struct Assembly {
    TakeId take_id;
    Time listing_time;
    SealedTake sealed;
    std::unique_ptr<HashProgress> progress = std::make_unique<HashProgress>();
    /// Filled by merge_participant_blobs().
    std::vector<pb::TakeDescription> timelines;
  };
  /// Consumes the blobs if all are intact. Otherwise returns those that are not.
  using BlobConsumer = std::function<BlobKeys(DiskReader&, const BlobKeys&)>;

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
  OpenTakeHasher open_take_hasher_;
};

}  // namespace cuckoo::store
