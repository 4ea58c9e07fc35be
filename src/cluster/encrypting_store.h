#pragma once

#include "base/random.h"
#include "cluster/key_value_store.h"
#include "protocol/crypto.h"

namespace cuckoo::cluster {

/// Encrypts the values under some prefixes, because etcd's log, free pages and snapshots keep a
/// value long after its deletion. A value that was stored unencrypted is read as it is.
class EncryptingStore final : public KeyValueStore {
 public:
  /// Encrypts with the first of `secrets`, and decrypts with any.
  EncryptingStore(KeyValueStore& store, Random& random, std::vector<protocol::Key> secrets,
                  std::vector<std::string> prefixes)
      : store_(store),
        random_(random),
        secrets_(std::move(secrets)),
        prefixes_(std::move(prefixes)) {}

  /// These three fail at a value that no secret decrypts, because a reader that
  /// skipped it would answer as if the key were absent. Listings and watches pass on those of the
  /// event feed encrypted, which is no valid protobuf message.
  Future<Result<KeyValue>> get(std::string key) override;
  Future<Result<RangePage>> get_range(RangeRequest request) override;
  Future<Error> watch(std::string prefix, Revision after_revision, WatchHandler handler) override;

  Future<Result<Revision>> commit(Transaction transaction) override;
  Future<Result<LeaseId>> grant_lease(Duration time_to_live) override {
    return store_.grant_lease(time_to_live);
  }
  Future<Status> renew_lease(LeaseId lease_id) override { return store_.renew_lease(lease_id); }
  Future<Status> compact_history(Revision revision) override {
    return store_.compact_history(revision);
  }

 private:
  [[nodiscard]] bool is_protected(const std::string& key) const;
  /// Returns false, and leaves `entry` unchanged, if no secret decrypts it.
  bool decrypt_entry(KeyValue& entry) const;

  KeyValueStore& store_;
  Random& random_;
  const std::vector<protocol::Key> secrets_;
  const std::vector<std::string> prefixes_;
};

}  // namespace cuckoo::cluster
