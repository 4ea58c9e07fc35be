#pragma once

#include <map>

#include "cluster/environment.h"

namespace cuckoo::coordinator {

/// Passes calls on to another store, and counts those of get().
class CountingStore final : public cluster::KeyValueStore {
 public:
  explicit CountingStore(Environment environment) : environment_(environment) {}

  /// The constructor's environment with this store.
  Environment get_environment() {
    return {environment_.scheduler, environment_.random, environment_.transport, *this,
            environment_.etcd_guard};
  }

  [[nodiscard]] size_t count_reads(const std::string& prefix) const {
    size_t read_count = 0;
    for (const auto& [key, count] : read_counts_) read_count += key.starts_with(prefix) ? count : 0;
    return read_count;
  }

  Future<Result<cluster::KeyValue>> get(std::string key) override {
    ++read_counts_[key];
    return store_.get(std::move(key));
  }
  Future<Result<cluster::RangePage>> get_range(cluster::RangeRequest request) override {
    return store_.get_range(std::move(request));
  }
  Future<Result<cluster::Revision>> commit(cluster::Transaction transaction) override {
    return store_.commit(std::move(transaction));
  }
  Future<Result<cluster::LeaseId>> grant_lease(Duration time_to_live) override {
    return store_.grant_lease(time_to_live);
  }
  Future<Status> renew_lease(cluster::LeaseId id) override { return store_.renew_lease(id); }
  Future<Status> compact_history(cluster::Revision revision) override {
    return store_.compact_history(revision);
  }
  Future<Error> watch(std::string prefix, cluster::Revision after_revision,
                      WatchHandler handler) override {
    return store_.watch(std::move(prefix), after_revision, std::move(handler));
  }

 private:
  Environment environment_;
  KeyValueStore& store_ = environment_.key_value_store;
  std::map<std::string, size_t> read_counts_;
};

}  // namespace cuckoo::coordinator
