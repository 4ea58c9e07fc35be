#pragma once

#include <deque>
#include <limits>

#include "cluster/key_value_store.h"
#include "cluster/keys.h"

namespace cuckoo::coordinator {

/// Fails range reads or withholds the rooms' events on request, while all other calls work.
class FaultInjectingStore final : public cluster::KeyValueStore {
 public:
  explicit FaultInjectingStore(KeyValueStore& store) : store_(store) {}

  Future<Result<cluster::KeyValue>> get(std::string key) override { return store_.get(key); }
  Future<Result<cluster::RangePage>> get_range(cluster::RangeRequest request) override {
    if (fails_ranges) request.revision = std::numeric_limits<cluster::Revision>::max();
    return store_.get_range(request);
  }
  Future<Result<cluster::Revision>> commit(cluster::Transaction transaction) override {
    return store_.commit(transaction);
  }
  Future<Result<cluster::LeaseId>> grant_lease(Duration time_to_live) override {
    return store_.grant_lease(time_to_live);
  }
  Future<Status> renew_lease(cluster::LeaseId id) override { return store_.renew_lease(id); }
  Future<Status> compact_history(cluster::Revision revision) override {
    return store_.compact_history(revision);
  }
  Future<Error> watch(std::string prefix, cluster::Revision revision,
                      WatchHandler handler) override {
    return store_.watch(prefix, revision, [=, this](const auto& events) {
      if (!stalls_room_watch || prefix != cluster::kRoomPrefix) return handler(events);
      deliveries_.emplace_back([=] { handler(events); });
    });
  }

  void deliver_responses(int max_count) {
    for (; max_count-- > 0 && !deliveries_.empty(); deliveries_.pop_front()) deliveries_.front()();
  }

  bool fails_ranges = false;
  bool stalls_room_watch = false;

 private:
  KeyValueStore& store_;
  std::deque<std::function<void()>> deliveries_;
};

}  // namespace cuckoo::coordinator
