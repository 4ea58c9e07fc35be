#pragma once

#include "archive/bucket_registration.h"
#include "archive/shared_call.h"
#include "objects/object_store.h"
#include "store/client/take_catalog.h"

namespace cuckoo::archive {

/// Stands between a coordinator and its object store, with or without an archive. It lets no
/// request reach another bucket than the cluster's, and none of that bucket's answers count.
class ArchiveGuard {
 public:
  /// `bucket` is null if the coordinator has no object store. It must outlive the guard.
  ArchiveGuard(Environment environment, store::TakeCatalog& catalog, objects::ObjectStore* bucket,
               bool has_archive);

  // These are null without a bucket.

  /// Follows each write, deletion, kNotFound and empty list with confirm_identity().
  objects::ObjectStore* get_store() { return bucket_ ? &confirmed_store_ : nullptr; }
  /// Like get_store(), for audio that an erasure must remove. Refuses writes while the bucket's
  /// settings are unsafe.
  objects::ObjectStore* get_erasable_store() { return bucket_ ? &erasable_store_ : nullptr; }
  /// For a step of many requests that ends with confirm_identity().
  objects::ObjectStore* get_unconfirmed_store() { return bucket_ ? &unconfirmed_store_ : nullptr; }

  /// Checks the bucket's identity and settings, and registers it if the cluster has none. Needs
  /// etcd.
  Future<Status> check_bucket();
  /// Succeeds at once if check_bucket() has succeeded within the last minute.
  Future<Status> check_bucket_if_due();
  /// Fails with kUnavailable unless a read that starts after this call finds the cluster's bucket.
  Future<Status> confirm_identity();
  /// The last step of a deletion or erasure. Fails with kUnknownOutcome if an object store of the
  /// cluster can still have what this coordinator has removed.
  Future<Status> confirm_removal();

  /// False unless the last check_bucket() and every confirmation since have found the right bucket.
  [[nodiscard]] bool is_usable() const { return is_usable_; }
  /// As of the last check. Valid once a request to the bucket has succeeded.
  [[nodiscard]] const pb::ObjectStoreRecord& get_record() const { return record_; }

 private:
  enum class Mode { kUnconfirmed, kConfirmed, kErasable };

  class GuardedStore final : public objects::ObjectStore {
   public:
    GuardedStore(ArchiveGuard& guard, Mode mode) : guard_(guard), mode_(mode) {}
    Future<Result<Response>> send_request(Request request) override;

   private:
    ArchiveGuard& guard_;
    const Mode mode_;
  };

  /// Returns an empty id if the bucket lacks the object of make_claim_key().
  Future<Result<std::string>> read_bucket_id(uint64_t claim_id);
  /// Fails with kUnavailable unless the bucket, whose identity has `bucket_id`, is that of
  /// `record`.
  Future<Status> compare_with_record(pb::ObjectStoreRecord record, std::string bucket_id);
  /// Returns the id of a new claim, which is in the bucket with `bucket_id`.
  Future<Result<uint64_t>> write_claim(std::string bucket_id);
  Future<Result<bool>> has_object(std::string prefix);
  Future<Status> check_no_take_has_moved();
  /// Returns the record that makes the bucket with `bucket_id` the cluster's, or an empty one if
  /// nothing depends on the bucket yet.
  Future<Result<pb::ObjectStoreRecord>> adopt_bucket(BucketRegistration registration,
                                                     std::string bucket_id);
  /// Fails with kConflict if it is to be repeated.
  Future<Status> try_identity_check();
  Future<Status> check_identity();
  Future<Status> check_conditional_writes();
  Future<Status> check_identity_and_settings();
  /// Succeeds at once if the last check has found the cluster's bucket.
  Future<Status> require_identity(bool needs_registration = false);
  [[nodiscard]] bool is_other_record_in_map() const;
  [[nodiscard]] bool has_new_claim(const pb::ObjectStoreRecord& record) const {
    return initial_claim_id_ && record.claim_id() != *initial_claim_id_;
  }
  void record_refusal(const Error& error);
  Detached check_periodically();

  Environment environment_;
  store::TakeCatalog& catalog_;
  objects::ObjectStore* const bucket_;
  const bool has_archive_;
  GuardedStore unconfirmed_store_{*this, Mode::kUnconfirmed};
  GuardedStore confirmed_store_{*this, Mode::kConfirmed};
  GuardedStore erasable_store_{*this, Mode::kErasable};
  SharedCall<Result<std::string>> id_reads_;
  SharedCall<Status> identity_checks_;
  SharedCall<Status> bucket_checks_;
  SharedCall<Status> versioning_checks_;
  pb::ObjectStoreRecord record_;
  /// The coordinator archives, or has been asked to write an object.
  bool needs_registration_;
  bool is_identity_confirmed_ = false;
  /// The first one that this process has read. It writes nothing until a later one is registered,
  /// so that from then on no coordinator uses an earlier copy of the bucket, or the original of a
  /// copy.
  std::optional<uint64_t> initial_claim_id_;
  bool is_usable_ = false;
  Time next_check_time_ = Time::min();
  /// Requests get `refusal_` without a new check until `refusal_end_time_`.
  Error refusal_;
  Time refusal_end_time_ = Time::min();
  std::string logged_error_;
};

/// Returns the id in the bucket's identity document `text`.
Result<std::string> parse_archive_id(std::string_view text);

}  // namespace cuckoo::archive
