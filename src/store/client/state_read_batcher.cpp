#include "store/client/state_read_batcher.h"

#include "base/check.h"

namespace cuckoo::store {

Transport::Reply StateReadBatcher::call_method(const std::string& address,
                                               const std::string& /*method*/, std::string request,
                                               Duration timeout) {
  StoreQueue& queue = queues_[address];
  CUCKOO_CHECK(queue.batch.request.add_requests()->ParseFromString(request));
  Reply reply = queue.batch.promises.emplace_back().get_future();
  if (queue.batch.promises.size() == 1)
    send_batch(address, queue.calls.try_consume(scheduler_.now()) ? 0s : kBatchInterval, timeout);
  return reply;
}

Detached StateReadBatcher::send_batch(std::string address, Duration delay, Duration timeout) {
  if (delay != 0s) {
    co_await scheduler_.sleep_for(delay);
    queues_[address].calls.try_consume(scheduler_.now());
  }
  const Batch batch = std::exchange(queues_[address].batch, {});
  auto response =
      co_await transport_.call<pb::TakeStateBatchResponse>(address, batch.request, timeout - delay);
  if (response && response->entries_size() != batch.request.requests_size())
    response = Error{ErrorCode::kUnknownOutcome, "the store has answered another number of reads"};
  for (int index = 0; const auto& promise : batch.promises) {
    if (!response) {
      promise.resolve(response.error());
    } else if (auto& entry = *response->mutable_entries(index++); entry.epoch_error().empty()) {
      promise.resolve(std::move(*entry.mutable_response()));
    } else {
      promise.resolve(Error{ErrorCode::kConflict, entry.epoch_error()});
    }
  }
}

}  // namespace cuckoo::store
