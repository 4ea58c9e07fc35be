#pragma once

#include "base/semaphore.h"
#include "objects/object_store.h"

namespace cuckoo::objects {

/// Limits the requests that background work has in flight, so that others do not queue behind them.
class ThrottledStore final : public ObjectStore {
 public:
  ThrottledStore(Scheduler& scheduler, ObjectStore& store, size_t max_request_count)
      : store_(store), permits_(scheduler, max_request_count) {}

  Future<Result<Response>> send_request(Request request) override {
    co_await permits_.acquire_permit();
    Result<Response> response = co_await store_.send_request(std::move(request));
    permits_.release_permit();
    co_return std::move(response);
  }

 private:
  ObjectStore& store_;
  Semaphore permits_;
};

}  // namespace cuckoo::objects
