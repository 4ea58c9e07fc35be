#pragma once

#include <map>

#include "base/scheduler.h"
#include "base/token_bucket.h"
#include "cluster/transport.h"
#include "store/client/replica.pb.h"

namespace cuckoo::store {

/// A transport for calls with pb::TakeStateRequest, and no others. It sends each at once, until a
/// store gets too many: those are then sent together, because a call costs far more than a read.
class StateReadBatcher final : public Transport {
 public:
  static constexpr Duration kBatchInterval = 2ms;
  /// Calls that are never delayed after a pause, as in a render's sequence of reads.
  static constexpr int kBurstCallCount = 64;

  StateReadBatcher(Scheduler& scheduler, Transport& transport)
      : scheduler_(scheduler), transport_(transport) {}

  Reply call_method(const std::string& address, const std::string& method, std::string request,
                    Duration timeout) override;
  void set_method_handler(const std::string& method, Handler handler) override {
    transport_.set_method_handler(method, std::move(handler));
  }

 private:
  struct Batch {
    pb::TakeStateBatchRequest request;
    std::vector<Promise<Result<std::string>>> promises;
  };
  struct StoreQueue {
    TokenBucket calls{1s / kBatchInterval, kBurstCallCount};
    Batch batch;
  };

  Detached send_batch(std::string address, Duration delay, Duration timeout);

  Scheduler& scheduler_;
  Transport& transport_;
  std::map<std::string, StoreQueue> queues_;
};

}  // namespace cuckoo::store
